# Render jobs beside ext4 and MooseFS

The targets were to beat MooseFS in every job, and by 2 times in the geometric mean with `durability=close` and seals ("tuned"). Both are missed.

| | Root | Root, tuned | User | User, tuned |
|---|---|---|---|---|
| Speed against MooseFS, geometric mean | 1.08 | 1.34 | 1.00 | 1.27 |
| Faster jobs, of 20 | 12 | 16 | 11 | 15 |

## Runs

Commit `ecfd009f`, with `PROFILE=none`, by `scripts/measure-render-jobs.sh` on 4 mounts each, stored on tmpfs without added latency. All eight configurations ran at once, each on 4 of 32 cores, and moved to other cores for the second run.
Both ext4 runs shared one disk. No code was tuned to these inputs. Each cell has the seconds of both runs.

| Job | ext4, root | MooseFS | rollfs | Tuned | ext4, user | MooseFS | rollfs | Tuned |
|---|---|---|---|---|---|---|---|---|
| `rsync-tree` | 1.5, 1.00 | 36.6, 34.6 | 27.8, 26.1 | 26.7, 26.3 | 1.5, 0.83 | 30.3, 27.4 | 24.2, 23.1 | 23.4, 22.6 |
| `untar-tree` | 0.94, 0.43 | 15.2, 14.6 | 16.0, 15.8 | 11.2, 11.4 | 0.76, 0.30 | 10.8, 10.8 | 11.5, 12.3 | 9.3, 8.8 |
| `cp-tree` | 1.1, 0.48 | 14.3, 14.9 | 12.8, 12.2 | 10.4, 10.6 | 0.98, 0.40 | 11.9, 11.5 | 10.6, 10.8 | 9.3, 9.3 |
| `rsync-scan` | 0.10, 0.12 | 1.6, 1.7 | 1.5, 1.8 | 1.7, 1.7 | 0.09, 0.09 | 1.4, 1.5 | 1.7, 1.6 | 1.6, 1.7 |
| `rm-tree` | 0.24, 0.22 | 2.8, 2.6 | 3.7, 3.7 | 3.5, 3.6 | 0.27, 0.22 | 2.2, 2.2 | 3.6, 3.3 | 3.6, 3.6 |
| `conda-create` | 4.9, 3.7 | 31.2, 29.9 | 21.7, 21.5 | 19.8, 19.4 | 4.8, 3.4 | 29.4, 27.1 | 20.8, 20.8 | 18.2, 19.0 |
| `import-all-nodes` | 2.9, 3.0 | 7.6, 6.1 | 5.5, 3.9 | 5.5, 4.2 | 3.1, 2.5 | 6.1, 6.0 | 5.5, 4.6 | 4.4, 3.9 |
| `import-warm` | 2.3, 2.4 | 4.8, 4.2 | 3.9, 3.4 | 3.2, 3.2 | 2.4, 2.2 | 3.9, 4.1 | 3.9, 3.8 | 3.1, 3.0 |
| `blender-start` | 0.65, 0.50 | 2.9, 2.7 | 2.0, 1.8 | 1.5, 1.7 | 0.63, 0.46 | 1.9, 1.9 | 2.3, 2.1 | 1.7, 1.4 |
| `blender-render` | 5.9, 4.3 | 5.1, 5.2 | 4.9, 3.7 | 5.4, 4.0 | 5.9, 4.5 | 6.5, 4.3 | 5.5, 4.3 | 7.2, 3.7 |
| `git-clone` | 0.14, 0.17 | 3.1, 2.7 | 1.8, 1.9 | 1.6, 1.8 | 0.19, 0.16 | 2.8, 2.7 | 2.1, 1.8 | 1.9, 1.7 |
| `build-googletest` | 9.0, 8.7 | 9.8, 9.7 | 11.5, 9.6 | 9.5, 9.6 | 8.8, 7.9 | 10.9, 9.8 | 9.5, 9.0 | 9.1, 8.6 |
| `rsync-sparse` | 0.10, 0.07 | 0.16, 0.17 | 0.23, 0.25 | 0.12, 0.16 | 0.10, 0.10 | 0.19, 0.14 | 0.24, 0.26 | 0.11, 0.11 |
| `rsync-file` | 0.07, 0.06 | 0.12, 0.10 | 0.11, 0.11 | 0.10, 0.10 | 0.06, 0.07 | 0.13, 0.08 | 0.13, 0.12 | 0.10, 0.09 |
| `write-frames` | 5.6, 5.7 | 7.1, 6.8 | 10.4, 9.0 | 7.3, 5.7 | 6.0, 5.9 | 7.4, 7.6 | 9.9, 9.3 | 6.3, 5.9 |
| `encode-frames` | 1.5, 0.77 | 0.91, 0.81 | 1.4, 0.82 | 1.2, 0.81 | 1.6, 0.74 | 0.85, 0.88 | 1.1, 0.75 | 1.3, 0.76 |
| `write-log` | 0.02, 0.03 | 0.28, 0.28 | 1.1, 1.1 | 0.39, 0.49 | 0.03, 0.03 | 0.29, 0.27 | 1.2, 1.0 | 0.50, 0.44 |
| `copy-in` | 0.33, 0.30 | 1.1, 1.2 | 0.83, 0.83 | 0.42, 0.39 | 0.43, 0.29 | 1.1, 1.2 | 0.87, 0.69 | 0.43, 0.45 |
| `copy-version` | 2.0, 0.27 | 1.8, 1.9 | 0.77, 0.76 | 0.42, 0.40 | 2.1, 0.30 | 2.0, 2.1 | 0.85, 0.60 | 0.59, 0.39 |
| `list-frames` | 0.02, 0.02 | 0.35, 0.36 | 0.20, 0.21 | 0.21, 0.19 | 0.02, 0.03 | 0.31, 0.32 | 0.24, 0.21 | 0.19, 0.20 |

## What remains

- `write-log`, `write-frames` and `rsync-sparse` lose with the defaults because each write is committed. Tuned, `write-log` still takes 90 us per line, against 56.
- `rm-tree` takes 0.44 ms per entry, each with a commit. MooseFS makes nothing durable there.
- A tuned conda environment takes 12 requests and 5.5 disk writes per entry. A third of the daemon's samples are in task switches and wakeups.
- ext4 itself is only 4.3 times as fast as MooseFS in this mean, and under 1.3 times in the four jobs that are bound by the CPU.

## Failed attempts

On a machine with a load average of 100, ext4 alone varied by 4 times, so no figure from there is used.
