#!/usr/bin/env bash
# Measures the stalls of the surviving nodes of a temporary local cluster while others fail.
# docs/development/bench.md describes the cases and the output.
# Usage: [NODES=64] [LOCK_RESOURCES=2000000] [CASES="kill ..."] \
#          measure-node-loss.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
# NODES is at least 10. CASES defaults to "kill pause isolate kill-8 kill-coordinator", and
# MOUNT_OPTIONS to cache_size=256M.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_directory=$2
node_count=${NODES:-64}
read -r -a cases <<<"${CASES:-kill pause isolate kill-8 kill-coordinator}"
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"

readonly settle_time_s=3 recovery_timeout_s=120
((node_count >= 10)) || fail "NODES is $node_count, expected at least 10"

get_status() { "$rollfs" status "$cluster_directory/mnt/$1" --json; }

get_all_statuses() {
  local index
  for ((index = 0; index < node_count; ++index)); do
    get_status "$index"
  done
}

# Usage: wait_for_members NODE MEMBER_COUNT
wait_for_members() {
  local deadline=$((SECONDS + recovery_timeout_s))
  until get_status "$1" | jq -e --argjson count "$2" \
    '.state == "serving" and (.members | length) == $count and .recoveries == []' >/dev/null; do
    ((SECONDS < deadline)) || fail "node $1 does not see $2 members after $recovery_timeout_s s"
    sleep 0.2
  done
}

# Usage: apply_node_action ACTION NODE...
apply_node_action() {
  printf '%s\n' "${@:2}" | xargs -P 0 -I '{}' "$rollfs" cluster node "$cluster_directory" '{}' "$1" >&2
}

# Usage: run_case NAME FAULT_ACTION REPAIR_ACTION NODE...
run_case() {
  local victims=("${@:4}") resource_count fault_time repair_time victim
  resource_count=$(get_all_statuses | jq -s 'map(.lock_resource_count) | add')
  print_progress "$1: $2 ${victims[*]}"
  sleep "$settle_time_s"
  fault_time=$EPOCHREALTIME
  apply_node_action "$2" "${victims[@]}"
  wait_for_members "$observer" $((node_count - ${#victims[@]}))
  sleep "$settle_time_s"
  repair_time=$EPOCHREALTIME
  apply_node_action "$3" "${victims[@]}"
  for victim in "${victims[@]}"; do
    wait_for_members "$victim" "$node_count"
  done
  sleep 1
  jq -n -c "{case: \"$1\", lock_resource_count: $resource_count, fault_unix_time: $fault_time,
             repair_unix_time: $repair_time, end_unix_time: $EPOCHREALTIME}" \
    >>"$output_directory/faults.jsonl"
}

start_cluster "$node_count"
coordinator=$(get_all_statuses | jq -s 'map(.is_coordinator) | index(true)')
mapfile -t others < <(seq 0 $((node_count - 1)) | grep -vx "$coordinator")
observer=${others[0]}
faulty_nodes=("${others[@]: -8}")

start_workload node-loss measuring --lock-resources "${LOCK_RESOURCES:-2000000}" --duration 3600s \
  --faulty-nodes "$(IFS=, && echo "$coordinator,${faulty_nodes[*]}")" --keep-files
for name in "${cases[@]}"; do
  case $name in
    kill) run_case "$name" kill start "${faulty_nodes[0]}" ;;
    pause) run_case "$name" pause resume "${faulty_nodes[1]}" ;;
    isolate) run_case "$name" isolate reconnect "${faulty_nodes[2]}" ;;
    kill-8) run_case "$name" kill start "${faulty_nodes[@]}" ;;
    kill-coordinator)
      get_status "$coordinator" | jq -e .is_coordinator >/dev/null ||
        fail "node $coordinator is no longer the coordinator"
      run_case "$name" kill start "$coordinator"
      ;;
    *) fail "unknown case: $name" ;;
  esac
done
stop_workload node-loss || fail "$(tail -n 1 "$output_directory/node-loss.log")"

# A stall counts for the phase in which it ends, so that one that began before the fault counts too.
jq -s --slurpfile reports "$output_directory/node-loss.json" '
  $reports[0] as $report
  | def get_index: (. - $report.start_unix_time) * 10 | floor;
    def get_longest_stall($first_index; $last_index):
      [.longest_stall_ms_per_100ms | to_entries[]
       | select(.key + .value / 100 | . >= $first_index and . < $last_index) | .value] | max;
  map((.fault_unix_time | get_index) as $fault | (.repair_unix_time | get_index) as $repair
      | (.end_unix_time | get_index) as $last
      | def summarize:
          {rate_before: (.completed_per_100ms[$fault - 20:$fault] | add / 2),
           stall_ms: get_longest_stall($fault; $repair),
           rejoin_stall_ms: get_longest_stall($repair; $last),
           completed_per_100ms: .completed_per_100ms[$fault - 10:$repair]};
      {case, lock_resource_count, private: ($report.private | summarize),
       shared: ($report.shared | summarize)})' \
  "$output_directory/faults.jsonl" >"$output_directory/cases.json"

readonly row_format='%-18s%11s%11s%11s%11s%11s%11s%11s\n'
# shellcheck disable=SC2059
{
  printf "$row_format" '' lock private private private shared shared shared
  printf "$row_format" case resources 'per s' 'stall ms' 'rejoin ms' 'per s' 'stall ms' 'rejoin ms'
  jq -r '.[] | .case, .lock_resource_count,
         (.private, .shared | (.rate_before | round), .stall_ms, .rejoin_stall_ms)' \
    "$output_directory/cases.json" | xargs printf "$row_format"
}
stop_and_check_cluster || fail "fsck failed; see $output_directory/fsck.json"
