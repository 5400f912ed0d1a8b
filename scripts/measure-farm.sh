#!/usr/bin/env bash
# Runs the render farm workload on a temporary local cluster, then checks the volume.
# The volume has 200 TB, the latencies are the defaults, and the image is in $TMPDIR or /dev/shm.
# BENCH is the load generator.
# Usage: [BENCH=ROLLFS] [NODES=64] measure-farm.sh ROLLFS OUTPUT_DIRECTORY [BENCH_FARM_OPTIONS...]
set -euo pipefail
(($# >= 2)) ||
  { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY [BENCH_FARM_OPTIONS...]" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_directory=$2
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"

start_cluster "${NODES:-64}"
# The shell runs a trap during `wait`, but not during a foreground command.
"${BENCH:-$rollfs}" bench farm --mounts "$mountpoints" "${@:3}" >"$output_directory/farm.out" &
workload_pids[farm]=$!
wait_for_workload farm || fail "bench farm failed; see $output_directory/farm.out"
cat "$output_directory/farm.out"
echo "image size: $(du -sh "$cluster_directory/image" | cut -f 1)" >&2
stop_and_check_cluster || fail "fsck failed; see $output_directory/fsck.json"
echo "fsck: clean" >&2
