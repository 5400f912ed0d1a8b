#!/usr/bin/env bash
# Creates snapshots under `bench farm`, and prints as JSON the longest call before and during the
# creations, and the daemons' counters per scratch file afterward. Compare with SNAPSHOT_COUNT=0.
# Usage: [NODES=64] [SCALE=1] [RATE=5000] [SNAPSHOT_COUNT=24] \
#          measure-snapshots.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_directory=$2
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"

start_cluster "${NODES:-64}"
start_workload farm trial: --seed 1 --duration 60s --counter-start 45s \
  --scale "${SCALE:-1}" --rate "${RATE:-5000}"
sleep 15
for ((index = 0; index < ${SNAPSHOT_COUNT:-24}; ++index)); do
  "$rollfs" snapshot create "$cluster_directory/mnt/0" "snapshot-$index" --json
  sleep 0.9
done >"$output_directory/creations.json"
wait_for_workload farm
stop_and_check_cluster
jq -c --slurpfile creations "$output_directory/creations.json" '
  def find_longest_call($first_s; $last_s):
    [.mounts[].longest_stall_ms_per_100ms[10 * $first_s : 10 * $last_s][]] | max;
  {longest_call_before_ms: find_longest_call(5; 15), longest_call_during_ms: find_longest_call(15; 45),
   attempt_count: ($creations | map(.attempt_count) | add),
   max_drain_ms: ($creations | map(.drain_ms) | max), max_hold_ms: ($creations | map(.hold_ms) | max),
   per_scratch_file: (.window.counters | map_values(.per_scratch_file))}' "$output_directory/farm.json"
