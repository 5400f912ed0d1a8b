#!/usr/bin/env bash
# Under `bench farm` and `bench history`, takes a temporary local cluster from the old binary to the
# new one and back, with a finalize and a rollback. Then upgrades it again, kills the
# coordinator, and runs `upgrade cluster` across a crash. docs/development/bench.md has the checks.
# Usage: [NODES=64] [METHOD=live|remount] [SCALE=1] [RATE=5000] [HISTORY=1|0] [TREE=DIRECTORY] \
#          rolling-upgrade-run.sh OLD_EXECUTABLE NEW_EXECUTABLE OUTPUT_DIRECTORY
# SCALE, RATE, HISTORY_INTERVAL and MOUNT_OPTIONS are as in chaos-run.sh. TREE, by default
# tests/, is copied to the volume under the old binary, and the copy must not change.
set -euo pipefail
(($# == 3)) || { echo "usage: $0 OLD_EXECUTABLE NEW_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

old_rollfs=$(realpath "$1")
rollfs=$(realpath "$2")
output_directory=$(realpath -m "$3")
installed_rollfs=$output_directory/installed-rollfs
node_count=${NODES:-64}
method=${METHOD:-live}
rate=${RATE:-5000}
has_history=${HISTORY:-1}
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"
[[ $method == live || $method == remount ]] || fail "METHOD is $method, not live or remount"

# Usage: record_outage NODE_INDEX START_TIME ENDS_MOUNT
record_outage() {
  printf '{"node": %d, "start_time": %s, "end_time": %s, "ends_mount": %s}\n' \
    "$1" "$2" "$EPOCHREALTIME" "$3" >>"$output_directory/outages.jsonl"
}

# Usage: get_status NODE_INDEX JQ_FILTER
get_status() { "$rollfs" status "$cluster_directory/mnt/$1" --json | jq -r "$2"; }

# Usage: has_status NODE_INDEX JQ_CONDITION
has_status() { [[ $(get_status "$@" 2>/dev/null) == true ]]; }

# Usage: wait_until COMMAND...
wait_until() {
  local deadline=$((SECONDS + 300))
  until "$@"; do
    ((SECONDS < deadline)) || fail "not true after 300 s: $*"
    sleep 0.05
  done
}

# Puts a new file at the path, as a package manager does.
install_binary() {
  install "$rollfs" "$installed_rollfs.new"
  mv "$installed_rollfs.new" "$installed_rollfs"
}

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
    start_time=$EPOCHREALTIME
    "$rollfs" cluster node "$cluster_directory" "$index" stop
    "$rollfs" cluster node "$cluster_directory" "$index" start --binary "$1"
    record_outage "$index" "$start_time" true
  done
}

# Usage: change_version finalize|rollback
change_version() {
  print_progress "$1"
  "$rollfs" upgrade "$1" "$cluster_directory/mnt/0"
  sleep 5
}

# The farm falls behind while its new directories become shared and split, and then catches up.
has_steady_rate() {
  awk -v rate="$rate" '$3 == "scratch" { count = (($4 / rate - 1) ^ 2 < 0.05 ^ 2) ? count + 1 : 0 }
    END { exit count < 2 }' "$output_directory/farm.log"
}

# Each node copies some entries of TREE.
create_tree() {
  mkdir "$cluster_directory/mnt/0/tree"
  local entry index=0
  for entry in "${TREE:-$(dirname "$0")/../tests}"/*; do
    printf '%s\0' "$entry" "$cluster_directory/mnt/$((index++ % node_count))/tree"
  done | xargs -0 -n 2 -P 16 cp -a
}

# Usage: describe_tree NODE_INDEX
describe_tree() (
  cd "$cluster_directory/mnt/$1/tree"
  {
    find . -printf '%p %y %i %m %n %U %G %s %T@ %C@ %l\n'
    find . -type f -print0 | xargs -0 -n 200 -P 16 stdbuf -oL sha256sum
  } | sort
)

# Kills and restarts the coordinator, and sets `killed_node` to its index.
kill_coordinator() {
  killed_node=0
  until has_status "$killed_node" .is_coordinator; do
    ((++killed_node < node_count)) || fail "no node is the coordinator"
  done
  local start_time=$EPOCHREALTIME
  print_progress "killing node $killed_node"
  "$rollfs" cluster node "$cluster_directory" "$killed_node" kill
  "$rollfs" cluster node "$cluster_directory" "$killed_node" start --binary "$installed_rollfs"
  record_outage "$killed_node" "$start_time" true
}

# Crashes a daemon that `upgrade cluster` has yet to reach, and sets `crashed_node` to its index.
# The command proceeds in the order of the names, and ends with its own node.
upgrade_cluster_with_crash() {
  local command=("$rollfs" upgrade cluster "$cluster_directory/mnt/0")
  local log=$output_directory/upgrade-cluster.log index start_time old_pid
  print_progress "upgrade cluster"
  install_binary
  "${command[@]}" &>"$log" &
  workload_pids[cluster_upgrade]=$!
  wait_until test -s "$log"
  crashed_node=$((node_count / 2))
  old_pid=$(get_status "$crashed_node" .pid)
  start_time=$EPOCHREALTIME
  print_progress "crashing node $crashed_node"
  "$rollfs" cluster node "$cluster_directory" "$crashed_node" crash
  wait_until has_status "$crashed_node" ".pid != $old_pid and .node_id != null"
  record_outage "$crashed_node" "$start_time" false
  ! wait_for_workload cluster_upgrade || fail "upgrade cluster ignored the crash; see $log"
  print_progress "resuming after: $(tail -n 1 "$log")"
  "${command[@]}" &>>"$log" || fail "upgrade cluster did not resume; see $log"
  for ((index = 0; index < node_count; ++index)); do
    [[ /proc/$(get_status "$index" .pid)/exe -ef $installed_rollfs ]] ||
      fail "node $index does not run $installed_rollfs"
  done
}

print_pauses() {
  jq -r -n -f "$(dirname "$0")/upgrade-pauses.jq" --slurpfile farm "$output_directory/farm.json" \
    --slurpfile upgrades "$output_directory/upgrade.jsonl" \
    --slurpfile downgrades "$output_directory/downgrade.jsonl"
}

# Prints the failed calls on a node that its own outages do not explain. The history reports
# the one openat() on its lost directory descriptor as an open.
list_unexplained_errors() {
  jq -r -L "$(dirname "$0")" --slurpfile outages "$output_directory/outages.jsonl" \
    'include "call-errors";
     (.nodes[]?.errors[] | select(.kind == "open ENOTCONN" and .count == 1).kind) = "other_io ENOTCONN"
     | .mounts // .nodes | to_entries[] | .key as $node | .value.errors[]
     | describe_unexplained_error($outages | map(select(.node == $node))) | "node \($node): \(.)"' \
    "${reports[@]}"
}

start_cluster "$node_count" --binary "$old_rollfs"
install_binary
print_progress "copying the tree"
create_tree
describe_tree 0 >"$output_directory/tree-before.txt"
# An unmount ends the descriptors of its node.
[[ $method == remount ]] ||
  start_program orphans holding "$(dirname "$0")/hold-orphans.py" --mounts "$mountpoints"
reports=("$output_directory/farm.json")
if ((has_history)); then
  start_history --interval "${HISTORY_INTERVAL:-100ms}" --record "$output_directory/run.history"
  reports+=("$output_directory/history.json")
fi
print_progress "starting bench farm"
start_workload farm trial: --duration 3600s --scale "${SCALE:-1}" --rate "$rate" \
  --tolerate-node-failures

wait_until has_steady_rate
replace_binaries "$installed_rollfs" upgrade 20
change_version finalize
sleep 20
change_version rollback
replace_binaries "$old_rollfs" downgrade 1
replace_binaries "$installed_rollfs" second-upgrade 1
change_version finalize
problems=$(grep -E '^[-0-9]+ [0-9:.]+ (warning|error): ' "$cluster_directory"/logs/node-*.log || true)
kill_coordinator
upgrade_cluster_with_crash
kill -USR1 "${workload_pids[farm]}" || fail "bench farm ended before the last step; see farm.json"

print_progress "waiting for the final checks"
if [[ $method == live ]]; then
  stop_workload orphans || fail "hold-orphans.py failed; see orphans.log"
  jq -e "all(.failures[]; .node == $killed_node)" "$output_directory/orphans.json" >/dev/null ||
    fail "an open orphan did not survive; see orphans.json"
fi
wait_for_workload farm || fail "bench farm failed: $(jq -r .failure "$output_directory/farm.json")"
((!has_history)) || stop_workload history || fail "bench history found violations; see history.json"
[[ $method == remount ]] || print_pauses
describe_tree 1 >"$output_directory/tree-after.txt"
cmp "$output_directory"/tree-{before,after}.txt || fail "the tree has changed"
stop_and_check_cluster || fail "fsck failed; see $output_directory/fsck.json"
if ((has_history)) && [[ $method == live ]]; then
  "$rollfs" bench history --check "$output_directory/run.history" \
    --faulty-nodes "$killed_node,$crashed_node" >&2 || fail "a call of bench history failed"
fi
rm -f "$installed_rollfs" "$output_directory/run.history"
errors=$(list_unexplained_errors)
[[ -z $errors ]] || fail "calls failed outside the outages of their nodes:"$'\n'"$errors"
[[ -z $problems ]] || fail "the logs show problems:"$'\n'"$problems"
echo "verdict: passed"
