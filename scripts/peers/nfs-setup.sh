#!/bin/bash
# The setup script for NFS that measure.sh gives to the guests of the peer harness. See docs/peers.md.
# The last guest exports ext4 with the kernel's server, and the others mount it with NFS 4.2.
# /exchange/kernel is the unpacked package of their kernel.
set -euo pipefail

start_server() {
  modprobe --dirname /exchange/kernel nfsd
  mount -t ext4 -o noatime "$SHARED_DEVICE" "$MOUNT_POINT"
  mount -t nfsd nfsd /proc/fs/nfsd
  exportfs -i -o rw,sync,fsid=0,no_subtree_check,no_root_squash "198.18.0.0/24:$MOUNT_POINT"
  rpc.mountd --no-nfs-version 3
  rpc.nfsd --no-nfs-version 3 --grace-time 10 16
  touch /exchange/nfs.ready
}

mount_export() {
  modprobe --dirname /exchange/kernel nfsv4
  until [[ -e /exchange/nfs.ready ]]; do sleep 0.1; done
  mount -t nfs -o "vers=4.2,$MOUNT_OPTIONS" "node$((NODE_COUNT - 1)):/" "$MOUNT_POINT"
  touch "$MOUNT_POINT/client$NODE_INDEX" # Blocks until the grace period of the server has ended.
}

if [[ $1 == format ]]; then
  mkfs.ext4 -q -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$SHARED_DEVICE"
elif ((NODE_INDEX == NODE_COUNT - 1)); then
  start_server
else
  mount_export
fi
