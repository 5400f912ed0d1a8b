#!/usr/bin/env bash
# Under `bench farm` and `bench history`, takes a temporary local cluster from the old binary to the
# new one and back, with a finalize and a rollback. docs/bench.md describes
# the output.
# Usage: [NODES=64] [METHOD=live|remount] [SCALE=1] [RATE=5000] \
#          rolling-upgrade-run.sh OLD_EXECUTABLE NEW_EXECUTABLE OUTPUT_DIRECTORY
# SCALE, RATE, HISTORY_INTERVAL and MOUNT_OPTIONS are as in chaos-run.sh.
set -euo pipefail
(($# == 3)) || { echo "usage: $0 OLD_EXECUTABLE NEW_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

old_rollfs=$(realpath "$1")
rollfs=$(realpath "$2")
output_directory=$3
node_count=${NODES:-64}
method=${METHOD:-live}
rate=${RATE:-5000}
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"
[[ $method == live || $method == remount ]] || fail "METHOD is $method, not live or remount"

# Usage: replace_binaries EXECUTABLE NAME PROBE_WARM_UP_SECONDS
replace_binaries() {
  print_progress "$2: replacing $node_count binaries"
  if [[ $method == live ]]; then
    "$(dirname "$0")/measure-upgrade-pause.py" --binary "$1" --mounts "$mountpoints" --all \
      --inodes 0 --probe-interval 0.05 --warm-up "$3" >"$output_directory/$2.jsonl"
    return
  fi
  local index start_time
  for ((index = 0; index < node_count; ++index)); do
    start_time=$(date +%s.%N)
    "$rollfs" cluster node "$cluster_directory" "$index" stop
    "$rollfs" cluster node "$cluster_directory" "$index" start --binary "$1"
    printf '{"node": %d, "start_time": %s, "end_time": %s, "ends_mount": true}\n' \
      "$index" "$start_time" "$(date +%s.%N)" >>"$output_directory/outages.jsonl"
  done
}

# Usage: change_version finalize|rollback
change_version() {
  print_progress "$1"
  "$rollfs" upgrade "$1" "$cluster_directory/mnt/0"
  sleep 5
}

# The farm falls behind while its new directories become shared and split, and then catches up.
wait_for_steady_rate() {
  local deadline=$((SECONDS + 120))
  until awk -v rate="$rate" '$3 == "scratch" { count = (($4 / rate - 1) ^ 2 < 0.05 ^ 2) ? count + 1 : 0 }
      END { exit count < 2 }' "$output_directory/farm.log"; do
    ((SECONDS < deadline)) || fail "bench farm is not within 5% of $rate files/s after 120 s"
    sleep 0.5
  done
}

print_pauses() {
  jq -r -n -f "$(dirname "$0")/upgrade-pauses.jq" --slurpfile farm "$output_directory/farm.json" \
    --slurpfile upgrades "$output_directory/upgrade.jsonl" \
    --slurpfile downgrades "$output_directory/downgrade.jsonl"
}

# Prints the failed calls on a node that its own remount does not explain. The history reports
# the one openat() on its lost directory descriptor as an open.
list_unexplained_errors() {
  jq -r -L "$(dirname "$0")" --slurpfile outages "$output_directory/outages.jsonl" \
    'include "call-errors";
     (.nodes[]?.errors[] | select(.kind == "open ENOTCONN" and .count == 1).kind) = "other_io ENOTCONN"
     | .mounts // .nodes | to_entries[] | .key as $node | .value.errors[]
     | describe_unexplained_error($outages | map(select(.node == $node))) | "node \($node): \(.)"' \
    "$output_directory"/{farm,history}.json
}

start_cluster "$node_count" --binary "$old_rollfs"
farm_options=(--scale "${SCALE:-1}" --rate "$rate")
history_options=(--interval "${HISTORY_INTERVAL:-100ms}")
if [[ $method == live ]]; then
  history_options+=(--record "$output_directory/run.history")
else
  farm_options+=(--tolerate-node-failures) # An unmount ends the jobs of its node.
fi
start_history "${history_options[@]}"
start_workload farm trial: --duration 3600s "${farm_options[@]}"

wait_for_steady_rate
replace_binaries "$rollfs" upgrade 20
change_version finalize
sleep 20
change_version rollback
replace_binaries "$old_rollfs" downgrade 1
kill -USR1 "${workload_pids[farm]}" || fail "bench farm ended before the last step; see farm.json"

print_progress "waiting for the final checks"
wait_for_workload farm || fail "bench farm failed: $(jq -r .failure "$output_directory/farm.json")"
stop_workload history || fail "bench history found violations; see history.json"
if [[ $method == live ]]; then
  print_pauses
  "$rollfs" bench history --check "$output_directory/run.history" --faulty-nodes none >&2 ||
    fail "a call of bench history failed"
  rm "$output_directory/run.history"
else
  errors=$(list_unexplained_errors)
  [[ -z $errors ]] || fail "calls failed on nodes that were not being remounted:"$'\n'"$errors"
fi
! grep -E '^[-0-9]+ [0-9:.]+ (warning|error): ' "$cluster_directory"/logs/node-*.log ||
  fail "a node logged a problem"
stop_and_check_cluster || fail "fsck failed; see $output_directory/fsck.json"
echo "verdict: passed"
