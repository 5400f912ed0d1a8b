#!/bin/bash
# Runs the load generator of the peer harness on one filesystem, and prints the result lines of the
# harness. Requires root and vde_plug. See docs/peers.md.
set -euo pipefail

filesystems='ocfs2|gfs2|rollfs|floor|moosefs|glusterfs|rollfs-native'
if (($# != 5)) || [[ ! $4 =~ ^($filesystems)$ ]]; then
  echo "usage: $0 ROLLFS_BINARY HARNESS_DIRECTORY WORK_DIRECTORY $filesystems NODE_COUNT" >&2
  exit 2
fi
# The namespaces isolate the stand-in, and end every process and mount when this script exits.
if (($$ != 1)); then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
rollfs=$(realpath "$1") harness=$(realpath "$2") work_directory=$(realpath "$3")
filesystem=$4 node_count=$5
export CLUSTER_NAME=$filesystem-$node_count LABEL=$filesystem
export WORKLOADS=${WORKLOADS:-scratch-shared scratch-private publish hot-read ping-pong}
state_directory=$work_directory/clusters/$CLUSTER_NAME
rm -rf "$state_directory"
trap 'rm -rf "$state_directory/image"' EXIT
ip link set lo up
# The switch of the guests uses datagram sockets. The default of 10 drops part of each 64 KiB burst.
sysctl --quiet net.unix.max_dgram_qlen=512

# Runs while the guests boot. The harness has created the exchange directory before the switch.
prepare_guests() {
  until [[ -S $state_directory/switch/ctl ]]; do sleep 0.1; done
  cp "$rollfs" "$state_directory/exchange/rollfs"
  [[ $filesystem == rollfs ]] || return 0
  (umask 077 && head -c 32 /dev/urandom >"$state_directory/exchange/disk.key")
  ip tuntap add dev tap0 mode tap
  ip address add 198.18.0.254/24 dev tap0
  ip link set tap0 up
  vde_plug "vde://$state_directory/switch" tap://tap0 &
  "$rollfs" disk serve "$state_directory/image" --size 16G --listen 198.18.0.254:7600 \
    --key-file "$state_directory/exchange/disk.key"
}

measure_guests() {
  prepare_guests >&2 &
  "$harness/measure.sh" "$work_directory" throughput none "$node_count" \
    "$(dirname "$(realpath "$0")")/guest-setup.sh"
}

# Usage: run_fsload WORKLOAD [SECONDS]. Runs one process per mount.
run_fsload() {
  seq 0 $((node_count - 1)) |
    NODE_COUNT=$node_count COORDINATOR_ADDRESS=127.0.0.1 xargs -P 0 -I INDEX_VALUE \
      env NODE_INDEX=INDEX_VALUE MOUNT_POINT="$state_directory/mnt/INDEX_VALUE" \
      timeout 300 "$work_directory/assets/fsload" "$@" |
    sed -n -e "s/^result /filesystem=$LABEL experiment=throughput /p" -e '/failed/p'
}

measure_native() {
  local workload
  "$rollfs" cluster up "$state_directory" --nodes "$node_count" --disk-latency 0s \
    --network-rtt 0s >&2
  for workload in $WORKLOADS; do
    [[ $workload != hot-read ]] || run_fsload populate
    for _ in $(seq "${RUN_COUNT:-3}"); do
      run_fsload "$workload" "${DURATION_SECONDS:-5}"
    done
  done
  "$rollfs" cluster down "$state_directory" >&2
  "$rollfs" cluster fsck "$state_directory" >&2
}

case $filesystem in
  rollfs-native) measure_native ;;
  rollfs) measure_guests ;;
  floor) WORKLOADS="scratch-private hot-read" measure_guests ;; # The guests share no files.
  *) "$harness/measure.sh" "$work_directory" throughput "$filesystem" "$node_count" ;;
esac
