#!/usr/bin/env bash
# Measures transfers, appends and everyday programs of one binary, each on a new local cluster with
# the default latencies. BENCH is the load generator, which can be newer than ROLLFS.
# Usage: [BENCH=ROLLFS] [NODES=64] measure-workloads.sh ROLLFS OUTPUT_DIRECTORY [MEASUREMENT...]
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 ROLLFS OUTPUT_DIRECTORY [MEASUREMENT...]" >&2 && exit 2; }

rollfs=$(realpath "$1")
output_root=$2
shift 2
(($# > 0)) || set -- sequential sequential-close streams small-write append append-follow \
  stat applications
script_directory=$(dirname "$0")
# shellcheck source=scripts/cluster-run-common.sh
source "$script_directory/cluster-run-common.sh"

# A disk allocates no memory for a write. In a virtual machine, the first use of a page can cost ten
# times its transfer.
preallocate_image() {
  local stripe
  for stripe in "$cluster_directory"/image/stripe-*; do
    printf '%s\0' "if=$stripe" "of=$stripe"
  done | xargs -0 -n 2 -P 8 dd bs=4M conv=notrunc status=none
}

run_bench() { "${BENCH:-$rollfs}" bench "$@" --mounts "$mountpoints"; }

# Usage: measure_workload NAME
# NAME is "applications", or a workload of `rollfs bench` with the optional suffix "-close".
measure_workload() {
  output_directory=$output_root/$1
  local node_count=2
  [[ $1 != append* ]] || node_count=${NODES:-64}
  [[ $1 != *-close ]] || MOUNT_OPTIONS=${MOUNT_OPTIONS:-cache_size=256M},durability=close
  if [[ $1 == sequential* || $1 == streams* ]]; then
    start_cluster "$node_count" --size 8G
    "$rollfs" cluster down "$cluster_directory"
    preallocate_image
    start_cluster "$node_count" --size 8G
    run_bench sequential --size 512M >/dev/null # The same for the caches of the daemons.
  else
    start_cluster "$node_count" --size 200T
  fi
  if [[ $1 == applications ]]; then
    "$script_directory/measure-applications.sh" "$cluster_directory"/mnt/{0,1}
  else
    run_bench "${1%-close}"
  fi | tee "$output_directory/report.txt"
}

for name; do
  echo "== $name"
  (measure_workload "$name")
done
