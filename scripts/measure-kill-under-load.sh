#!/usr/bin/env bash
# Kills one node of a temporary local cluster under the main job. Prints the operations that the
# others complete in each of the next seconds, in percent of their rate before.
# Usage: [NODES=64] [SCALE=1] [RATE=12000] [KILL_TIME_S=60] \
#          measure-kill-under-load.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_directory=$2
node_count=${NODES:-64}
kill_time_s=${KILL_TIME_S:-60}
victim=$((RANDOM % (node_count - 1) + 1))
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"
((kill_time_s >= 6)) || fail "KILL_TIME_S is $kill_time_s, expected at least 6"

start_cluster "$node_count"
start_workload farm trial: --scale "${SCALE:-1}" --rate "${RATE:-12000}" \
  --duration "$((kill_time_s + 10))s" --tolerate-node-failures --keep-files
sleep "$kill_time_s"
fault_time=$EPOCHREALTIME
"$rollfs" cluster node "$cluster_directory" "$victim" kill >&2
wait_for_workload farm || true # The kill exceeds its latency limit.
[[ -s $output_directory/farm.json ]] || fail "$(tail -n 1 "$output_directory/farm.log")"

jq -c --argjson fault_time "$fault_time" --argjson victim "$victim" '
  (($fault_time - .start_unix_time) * 10 | floor) as $fault
  | .mounts | del(.[$victim]) | map(.completed_per_100ms) | transpose | map(add)
  | (.[$fault - 50:$fault] | add / 5) as $rate
  | {rate_before: $rate,
     percent: [range($fault; $fault + 80; 10) as $index
               | .[$index:$index + 10] | add * 100 / $rate | round]}' "$output_directory/farm.json"
