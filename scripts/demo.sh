#!/usr/bin/env bash
# Runs the render farm workload on a temporary local cluster, then checks the volume.
# Usage: [DEMO_NODES=N] [DEMO_DURATION=30s] demo.sh ROLLFS_EXECUTABLE
set -euo pipefail

rollfs=$(realpath "$1")

# The full job is 64 nodes and 5,000 scratch files/s on 32 cores. The demo scales with the cores,
# leaves some of them idle, and shrinks the 15 GB of assets so that their creation takes seconds.
core_count=$(nproc)
core_count=$((core_count > 32 ? 32 : core_count))
node_count=${DEMO_NODES:-$((2 * core_count))}
scratch_rate=$((100 * core_count))
scale=$(printf '0.%03d' $((3 * core_count)))
duration=${DEMO_DURATION:-30s}

directory=$(mktemp -d --tmpdir rollfs-demo-XXXXXX)
step_pid=

clean_up() {
  local exit_status=$?
  trap '' INT TERM HUP PIPE
  set +e
  if [[ -n $step_pid ]]; then
    kill "$step_pid" 2>/dev/null
  fi
  if [[ -f $directory/run/cluster.json ]] && ! "$rollfs" cluster down "$directory"; then
    echo "error: the cluster in $directory did not stop" >&2
    exit 1
  fi
  wait
  # A status above 128 is that of an interruption.
  if ((exit_status == 0 || exit_status > 128)); then
    rm -rf --one-file-system "$directory"
  else
    rm -rf "$directory/image"
    echo "The demo failed. Its logs are in $directory/logs" >&2
  fi
  exit "$exit_status"
}
trap clean_up EXIT
trap 'exit 129' HUP
trap 'exit 130' INT
trap 'exit 143' TERM

# Usage: run_step TITLE ROLLFS_ARGUMENTS...
# The shell runs a trap during `wait`, but not during a foreground command.
run_step() {
  printf '\n== %s\n' "$1"
  "$rollfs" "${@:2}" &
  step_pid=$!
  local step_status=0
  wait "$step_pid" || step_status=$?
  step_pid=
  return "$step_status"
}

mountpoints=$directory/mnt/0
for ((index = 1; index < node_count; ++index)); do
  mountpoints+=,$directory/mnt/$index
done

run_step "Starting $node_count nodes on a sparse 200 TB disk (0.5 ms disk, 0.2 ms network latency)" \
  cluster up "$directory" --nodes "$node_count" -o cache_size=256M
run_step "Running the render farm workload: $scratch_rate scratch files/s for $duration" \
  bench farm --mounts "$mountpoints" --rate "$scratch_rate" --scale "$scale" --duration "$duration"
run_step "Unmounting" cluster down "$directory"
run_step "Checking the volume" cluster fsck "$directory"
printf '\nThe demo passed: every byte read was correct and fsck is clean.\n'
