#!/bin/bash
# The setup script that measure.sh gives to the guests of the peer harness. See docs/peers.md.
# /exchange/rollfs is the binary. With /exchange/disk.key, the guests mount the stand-in on the host.
# Without it, each guest mounts its own FUSE floor.
set -euo pipefail

disk_url=tcp://198.18.0.254:7600
export ROLLFS_DISK_KEY_FILE=/exchange/disk.key

mount_floor() {
  setsid rollfs bench floor --mounts "$MOUNT_POINT" >/run/floor.log 2>&1 &
  timeout 60 sh -c 'until grep -q mounted /run/floor.log; do sleep 0.1; done'
  NODE_INDEX=0 NODE_COUNT=1 fsload populate >/dev/null
}

# The guests cache the host's root filesystem, and fault its pages in over 9p.
cp /exchange/rollfs /usr/local/bin/rollfs
if [[ -e $ROLLFS_DISK_KEY_FILE ]]; then
  case $1 in
    format) rollfs mkfs "$disk_url" ;;
    mount) rollfs mount "$disk_url" "$MOUNT_POINT" -o "$MOUNT_OPTIONS" ;;
  esac
elif [[ $1 == mount ]]; then
  mount_floor
fi
