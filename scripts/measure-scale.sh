#!/usr/bin/env bash
# Measures temporary local clusters of increasing size, then kills 5% of the nodes of a large one
# under `bench farm` and `bench history`. docs/development/bench.md describes the output.
# Usage: [NODE_COUNTS="1 4 ..."] [LOSS_NODES=1000] [SCALE=0.1] [RATE=2000] [DURATION_S=30] \
#          measure-scale.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
# NODE_COUNTS (1 4 16 64 256 1000) may be empty, and LOSS_NODES=0 omits the loss. DURATION_S applies
# to the warm-up, to the measurement, and to `farm` before and after the kill. SCALE and RATE go to
# `farm`, and MOUNT_OPTIONS (cache_size=16M) to every node.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

rollfs=$(realpath "$1")
duration_s=${DURATION_S:-30}
farm_options=(--scale "${SCALE:-0.1}" --rate "${RATE:-2000}")
: "${MOUNT_OPTIONS:=cache_size=16M}"
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"

# Usage: measure_cluster NODE_COUNT OUTPUT_DIRECTORY
measure_cluster() (
  output_directory=$2
  start_time=$EPOCHREALTIME
  start_cluster "$1"
  mount_time=$(jq -n "$EPOCHREALTIME - $start_time")
  start_workload farm trial: "${farm_options[@]}" --warm-up "${duration_s}s" \
    --duration "${duration_s}s" --keep-files
  wait_for_workload farm || fail "$(tail -n 1 "$2/farm.log")"
  # At least 64 threads in total, so that a small cluster is saturated too.
  "$rollfs" bench unlink-storm --mounts "$mountpoints" --json --threads $(((63 + $1) / $1)) \
    --duration "$((duration_s / 3))s" >"$2/storm.json" 2>"$2/storm.log"
  stop_and_check_cluster || fail "fsck failed; see $2/fsck.json"
  jq -c -s "{node_count: $1, mount_s: $mount_time, closed_loop_rate: .[1].phases.scratch.rate}
    + (.[0] | (.scratch | {achieved_rate, p50_ms, p99_ms}) + {background_p99_ms: .background.p99_ms})" \
    "$2/farm.json" "$2/storm.json"
)

# Usage: measure_node_loss NODE_COUNT OUTPUT_DIRECTORY
measure_node_loss() (
  output_directory=$2
  victims=$(seq -s , 1 20 $(($1 - 1)))
  start_cluster "$1"
  # Each client makes one step per 5 ms and node, so the total load is independent of NODE_COUNT.
  start_workload history recording --duration 86400s --interval $((5 * $1))ms --orphan-size 1M \
    --faulty-nodes "$victims"
  start_workload farm trial: "${farm_options[@]}" --duration $((2 * duration_s))s \
    --tolerate-node-failures
  sleep "$duration_s"
  print_progress "killing nodes $victims"
  tr , '\n' <<<"$victims" | xargs -P 0 -I '{}' "$rollfs" cluster node "$cluster_directory" '{}' kill >&2
  wait_for_workload farm || fail "$(tail -n 1 "$2/farm.log")"
  history_status=0
  stop_workload history || history_status=$?
  stop_and_check_cluster || fail "fsck failed; see $2/fsck.json"
  ((history_status == 0)) || fail "$(tail -n 1 "$2/history.log")"
  jq -c -e ".mounts | del(.[$victims]) | select(all(.errors == []))
    | {survivor_count: length, longest_stall_ms: map(.longest_stall_ms) | max}" "$2/farm.json" |
    tee "$2/survivors.json" || fail "a call failed on a surviving node; see $2/farm.json"
  jq -e '.longest_stall_ms <= 30000' "$2/survivors.json" >/dev/null ||
    fail "a call on a surviving node stalled for over 30 s; see $2/farm.json"
)

for node_count in ${NODE_COUNTS-1 4 16 64 256 1000}; do
  measure_cluster "$node_count" "$2/$node_count"
done
((${LOSS_NODES:=1000} == 0)) || measure_node_loss "$LOSS_NODES" "$2/loss"
