#!/usr/bin/env bash
# Runs the training workloads of `make profile` on a temporary local cluster, and leaves the counts
# of an instrumented executable in OUTPUT_DIRECTORY/*.profraw.
# Usage: record-profile.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_directory=$(realpath --canonicalize-missing "$2")
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"

# The counts of the load generator are discarded.
export LLVM_PROFILE_FILE=/dev/null
LLVM_PROFILE_FILE=$output_directory/%m.profraw start_cluster 16

# Usage: run_workload NAME MOUNTPOINTS [ARGUMENTS...]
run_workload() {
  print_progress "training with bench $1"
  "$rollfs" bench "$1" --mounts "${@:2}" >"$output_directory/$1.log" 2>&1 &
  workload_pids[$1]=$!
  wait_for_workload "$1" || fail "bench $1 failed; see $output_directory/$1.log"
}

# The caches are full, and the asset directories no longer shared, only after 60 s.
run_workload farm "$mountpoints" --scale 0.15 --rate 2000 --duration 80s --seed 1
two_mountpoints=$cluster_directory/mnt/0,$cluster_directory/mnt/1
run_workload sequential "$two_mountpoints" --size 256M
run_workload listing "$two_mountpoints" --files 10000
for workload in append small-write; do
  run_workload "$workload" "$two_mountpoints" --duration 1s
done
stop_and_check_cluster || fail "fsck failed; see $output_directory/fsck.json"
