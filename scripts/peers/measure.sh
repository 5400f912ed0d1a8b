#!/bin/bash
# Starts one filesystem, and runs the workload that each line of standard input names. Prints its
# results and then "finished", so that several instances can take turns. Requires root and vde_plug.
# See docs/peers.md.
set -euo pipefail

filesystems='ocfs2|gfs2|nfs|ext4|rollfs|floor|moosefs|glusterfs|rollfs-native'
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
script_directory=$(dirname "$(realpath "$0")")
export CLUSTER_NAME=$filesystem${MOUNT_OPTIONS:+-$MOUNT_OPTIONS}
export -n PYTHON # GlusterFS would run its own scripts with it.
state_directory=$work_directory/clusters/$CLUSTER_NAME
rm -rf "$state_directory"
trap 'rm -rf "$state_directory"/{image,disk.img}' EXIT
ip link set lo up
# The switch of the guests uses datagram sockets. The default of 10 drops part of each 64 KiB burst.
sysctl --quiet net.unix.max_dgram_qlen=512

# Runs while the guests boot. The harness has created the exchange directory before the switch.
prepare_guests() {
  until [[ -S $state_directory/switch/ctl ]]; do sleep 0.1; done
  cp "$rollfs" "$state_directory/exchange/rollfs"
  ln -s "$work_directory/assets/kernel" "$state_directory/exchange/kernel"
  [[ $filesystem == rollfs ]] || return 0
  (umask 077 && head -c 32 /dev/urandom >"$state_directory/exchange/disk.key")
  ip tuntap add dev tap0 mode tap
  ip address add 198.18.0.254/24 dev tap0
  ip link set tap0 up
  vde_plug "vde://$state_directory/switch" tap://tap0 &
  "$rollfs" disk serve "$state_directory/image" --size 16G --listen 198.18.0.254:7600 \
    --key-file "$state_directory/exchange/disk.key"
}

# Usage: run_harness SUBCOMMAND [ARGUMENT...]
run_harness() {
  local driver=guests.sh
  [[ ! $filesystem =~ moosefs|glusterfs ]] || driver=native.sh
  "$harness/$driver" "$work_directory" "$@"
}

start_cluster() {
  case $filesystem in
    rollfs-native)
      "$rollfs" cluster up "$state_directory" --nodes "$node_count" --disk-latency 0s \
        --network-rtt 0s ${MOUNT_OPTIONS:+-o "$MOUNT_OPTIONS"}
      ;;
    rollfs | floor)
      prepare_guests &
      run_harness start none "$node_count" "$script_directory/guest-setup.sh"
      ;;
    nfs)
      prepare_guests &
      run_harness start none $((node_count + 1)) "$script_directory/nfs-setup.sh"
      ;;
    *) run_harness start "$filesystem" "$node_count" ;;
  esac
}

stop_cluster() {
  if [[ $filesystem == rollfs-native ]]; then
    "$rollfs" cluster down "$state_directory"
    "$rollfs" cluster fsck "$state_directory"
  else
    run_harness stop
  fi
}

# Usage: run_on_all_nodes SHELL_COMMAND
run_on_all_nodes() {
  if [[ $filesystem == rollfs-native ]]; then
    seq 0 $((node_count - 1)) |
      NODE_COUNT=$node_count COORDINATOR_ADDRESS=127.0.0.1 PATH=$work_directory/assets:$PATH \
        xargs -P 0 -I INDEX_VALUE env NODE_INDEX=INDEX_VALUE \
        MOUNT_POINT="$state_directory/mnt/INDEX_VALUE" timeout 300 bash -c "$1"
  else
    # The NFS server is an additional guest, which runs no workload.
    run_harness run "((NODE_INDEX < $node_count)) || exit 0; NODE_COUNT=$node_count; $1" |
      sed -E 's/^node[0-9]+: //'
  fi
}

# Runs on node 0. A guest sees no other mount, so only the native imports run on a second node.
run_applications() {
  local second_mount=
  [[ ! $filesystem =~ moosefs|glusterfs|native ]] || second_mount="\${MOUNT_POINT%0}1"
  run_on_all_nodes "((NODE_INDEX != 0)) || SOURCE_TREE=${SOURCE_TREE:-} PYTHON=${PYTHON:-} \
    STEPS='${STEPS:-sources imports}' \
    $script_directory/../measure-applications.sh \$MOUNT_POINT $second_mount"
}

start_cluster >&2 </dev/null
while read -r workload; do
  if [[ $workload == applications ]]; then
    run_applications
  else
    run_on_all_nodes "fsload $workload ${DURATION_SECONDS:-5}"
  fi </dev/null || echo "failed workload=$workload"
  echo finished
done
stop_cluster >&2
