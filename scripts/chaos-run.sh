#!/usr/bin/env bash
# Runs `bench farm` and `bench history` under `cluster chaos` on a temporary local cluster, then
# prints the verdict of check-chaos-run.sh. docs/development/bench.md describes the output.
# Usage: [NODES=64] [DURATION_S=1800] [SEED=N] [SCALE=1] [RATE=5000] [FAULTS=A,B] \
#          [OLD_EXECUTABLE=PATH] chaos-run.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
# SCALE and RATE go to `farm`, HISTORY_INTERVAL (100ms) to `history`, FAULTS (all) to `cluster chaos`,
# SEED (random) to all three, and MOUNT_OPTIONS (cache_size=256M) to every node.
# With OLD_EXECUTABLE, the cluster starts on that release, and is upgraded live and downgraded in a
# cycle, with a finalize and a rollback. Otherwise cycle-snapshots.py runs too, unless SNAPSHOTS is 0.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_directory=$2
duration_s=${DURATION_S:-1800}
node_count=${NODES:-64}
seed=${SEED:-$RANDOM}
# shellcheck source=scripts/cluster-run-common.sh
source "$(dirname "$0")/cluster-run-common.sh"
# shellcheck source=scripts/upgrade-cycle.sh
source "$(dirname "$0")/upgrade-cycle.sh"

# The farm continues for this long after the last fault, so that the last recovery is under load.
readonly recovery_margin_s=15

# Prints the versions that the nodes report, asking one at a time.
sample_statuses() {
  while sleep 0.2; do
    timeout 1 "$rollfs" status "$cluster_directory/mnt/$((RANDOM % node_count))" --json |
      jq -c '{view_epoch, protocol_version,
              members: [.members[]? | {name, supported_protocol_versions}]}' || true
  done
}

if [[ -v OLD_EXECUTABLE ]]; then
  old_rollfs=$(realpath "$OLD_EXECUTABLE")
  prepare_cluster_directory
  set_restart_executable "$old_rollfs"
  start_cluster "$node_count" --binary "$(get_restart_executable)"
else
  start_cluster "$node_count"
fi
print_progress "seed $seed: setting up the workloads"
# The history starts before the farm and ends after it, so its space check covers both.
start_history --seed "$seed" \
  --interval "${HISTORY_INTERVAL:-100ms}" --record "$output_directory/run.history"
start_workload farm trial: --seed "$seed" --duration $((duration_s + recovery_margin_s))s \
  --scale "${SCALE:-1}" --rate "${RATE:-5000}" --tolerate-node-failures
if [[ ! -v OLD_EXECUTABLE && ${SNAPSHOTS:-1} == 1 ]]; then
  start_program snapshots cycling \
    "$(dirname "$0")/cycle-snapshots.py" "$rollfs" "$mountpoints" "$duration_s"
fi

print_progress "injecting faults for $duration_s s"
"$rollfs" cluster chaos "$cluster_directory" --seed "$seed" --duration "${duration_s}s" \
  ${FAULTS:+--faults "$FAULTS"} >"$output_directory/faults.jsonl" 2>"$output_directory/chaos.log" &
workload_pids[chaos]=$!
sample_statuses >"$output_directory/statuses.jsonl" 2>/dev/null &
workload_pids[statuses]=$!
if [[ -v OLD_EXECUTABLE ]]; then
  cycle_upgrades "$old_rollfs" $((SECONDS + duration_s)) &>"$output_directory/upgrades.log" &
  workload_pids[upgrades]=$!
fi

# The verdict reports each failure of these steps.
wait_for_workload chaos || stop_workload farm || true
print_progress "waiting for the final checks"
[[ ! -v workload_pids[farm] ]] || wait_for_workload farm || true
[[ ! -v workload_pids[upgrades] ]] || wait_for_workload upgrades || true
[[ ! -v workload_pids[snapshots] ]] || wait_for_workload snapshots || true
stop_workload statuses || true
stop_workload history || true
stop_and_check_cluster || true
cp -r "$cluster_directory/logs" "$output_directory"
"$(dirname "$0")/check-chaos-run.sh" "$output_directory"
rm "$output_directory/run.history"
