#!/usr/bin/env bash
# Fails with the cause and its remedy unless this user can mount a FUSE filesystem.
set -euo pipefail

report_failure() {
  echo "error: cannot mount FUSE filesystems: $1." >&2
  echo "  $2" >&2
  echo "  'make test-simulated' runs the tests that need no mount." >&2
  exit 1
}

readonly container_options="--device /dev/fuse --cap-add SYS_ADMIN --security-opt apparmor=unconfined"
readonly cap_sys_admin=21

if [[ ! -c /dev/fuse ]]; then
  report_failure "/dev/fuse does not exist" \
    "Run 'modprobe fuse', or start the container with: $container_options"
fi
if ! (: <>/dev/fuse) 2>/dev/null; then
  report_failure "user $(id -un) cannot open /dev/fuse" \
    "Run as root, or run 'chmod 666 /dev/fuse'. A container needs: $container_options"
fi
# The bounding set limits root and the set-user-ID fusermount3 alike.
capabilities=$(awk '$1 == "CapBnd:" { print $2 }' /proc/self/status)
if (((0x$capabilities >> cap_sys_admin & 1) == 0)); then
  report_failure "the capability CAP_SYS_ADMIN is not available" \
    "Start the container with: $container_options"
fi
if ((EUID != 0)) && [[ ! -u $(command -v fusermount3) ]]; then
  report_failure "fusermount3 is missing or not set-user-ID" \
    "Run as root, or reinstall the package fuse3."
fi
