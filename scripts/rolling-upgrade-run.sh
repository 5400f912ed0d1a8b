#!/usr/bin/env bash
# Under `bench farm` and `bench history`, takes a temporary local cluster from the old binary to the
# new one, finalizes, rolls back and returns to the old binary. docs/bench.md describes the output.
# Usage: [NODES=64] [METHOD=live|remount] [SCALE=1] [RATE=5000] \
#          rolling-upgrade-run.sh OLD_EXECUTABLE NEW_EXECUTABLE OUTPUT_DIRECTORY
set -euo pipefail
(($# == 3)) || { echo "usage: $0 OLD_EXECUTABLE NEW_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

old_rollfs=$(realpath "$1")
rollfs=$(realpath "$2")
output_directory=$3
node_count=${NODES:-64}
method=${METHOD:-live}
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"
[[ $method == live || $method == remount ]] || fail "METHOD is $method, not live or remount"

# Usage: replace_binaries EXECUTABLE NAME
replace_binaries() {
  print_progress "$2: replacing $node_count binaries"
  if [[ $method == live ]]; then
    "$(dirname "$0")/measure-upgrade-pause.py" --binary "$1" --mounts "$mountpoints" --all \
      --inodes 0 --probe-interval 0.05 >"$output_directory/$2.jsonl"
    jq -r -s --arg name "$2" '. as $rows | "own_ms", "others_ms", "baseline_others_ms"
      | . as $key | [$rows[][$key]] | sort
      | "\($name) \($key): median \(.[length / 2 | floor]), maximum \(.[-1])"' \
      "$output_directory/$2.jsonl"
    return
  fi
  local index
  for ((index = 0; index < node_count; ++index)); do
    "$rollfs" cluster node "$cluster_directory" "$index" stop
    "$rollfs" cluster node "$cluster_directory" "$index" start --binary "$1"
  done
}

# Usage: change_version finalize|rollback
change_version() {
  print_progress "$1"
  "$rollfs" upgrade "$1" "$cluster_directory/mnt/0"
  sleep 10
}

start_cluster "$node_count" --binary "$old_rollfs"
farm_options=(--scale "${SCALE:-1}" --rate "${RATE:-5000}")
history_options=(--interval "${HISTORY_INTERVAL:-100ms}")
if [[ $method == live ]]; then
  history_options+=(--record "$output_directory/run.history")
else
  farm_options+=(--tolerate-node-failures) # An unmount ends the jobs of its node.
fi
start_workload history recording --duration 86400s "${history_options[@]}"
start_workload farm trial: --duration "${DURATION_S:-600}s" "${farm_options[@]}"

sleep 20 # The new directories become shared and split.
replace_binaries "$rollfs" upgrade
change_version finalize
change_version rollback
replace_binaries "$old_rollfs" downgrade
kill -0 "${workload_pids[farm]}" || fail "bench farm ended before the last step; raise DURATION_S"

print_progress "waiting for the final checks"
wait_for_workload farm || fail "bench farm failed: $(jq -r .failure "$output_directory/farm.json")"
stop_workload history || fail "bench history found violations; see history.json"
if [[ $method == live ]]; then
  "$rollfs" bench history --check "$output_directory/run.history" --faulty-nodes none >&2 ||
    fail "a call of bench history failed"
  rm "$output_directory/run.history"
fi
! grep -E '^[-0-9]+ [0-9:.]+ (warning|error): ' "$cluster_directory"/logs/node-*.log ||
  fail "a node logged a problem"
stop_and_check_cluster || fail "fsck failed; see $output_directory/fsck.json"
echo "verdict: passed"
