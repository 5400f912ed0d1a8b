#!/bin/busybox sh
# shellcheck shell=dash disable=SC2317,SC2120
# Process 1 of a guest of san-test.sh, which calls the functions below through a serial port. The
# kernel command line sets GUEST_INDEX. Guests 0 to 2 are the nodes, and guest 3 is the target.

readonly target_name=iqn.2027-01.invalid.rollfs:farm
readonly subsystem_name=nqn.2027-01.invalid.rollfs:farm
readonly first_portal=198.18.0.101 second_portal=198.18.0.102
readonly gateway=198.18.0.1 second_gateway=198.18.0.3

wait_until() {
  local _
  for _ in $(seq 300); do
    if "$@" >/dev/null 2>&1; then
      return 0
    fi
    sleep 0.2
  done
  echo "timeout: $*"
  return 1
}

# LIO writes its persistent registrations to a file, and leaves their restoration to user space.
restore_lio_registrations() {
  [ -f /var/target/pr/aptpl_farm ] || return 0
  tr -d '\0' </var/target/pr/aptpl_farm |
    awk '/^PR_REG_START/ {line = ""; next} /^PR_REG_END/ {print line; next} {line = line $0 ","}' |
    while read -r registration; do
      echo "$registration" >"$1/pr/res_aptpl_metadata"
    done
}

# Usage: add_lio_portal DEVICE_DIRECTORY GROUP_NUMBER PORTAL
# LIO shares the write permission among the sessions of a host within one portal group.
add_lio_portal() {
  local group=/sys/kernel/config/target/iscsi/$target_name/tpgt_$2 index access
  mkdir -p "$group/lun/lun_0" "$group/np/$3:3260"
  ln -s "$1" "$group/lun/lun_0/farm"
  echo 0 >"$group/attrib/authentication"
  for index in 0 1 2; do
    access=$group/acls/$target_name-node$index/lun_0
    mkdir -p "$access"
    ln -s "$group/lun/lun_0" "$access/farm"
  done
  echo 1 >"$group/enable"
}

# Usage: start_lio [BACKING_DEVICE]
start_lio() {
  local device=/sys/kernel/config/target/core/iblock_0/farm
  mkdir -p /exchange/target/pr "$device"
  ln -s /exchange/target /var/target
  echo "udev_path=${1:-/dev/vda}" >"$device/control"
  echo farm >"$device/wwn/vpd_unit_serial"
  echo EXAMPLE >"$device/wwn/vendor_id" # As on a NAS product.
  echo 1 >"$device/enable"
  restore_lio_registrations "$device"
  add_lio_portal "$device" 1 "$first_portal"
  add_lio_portal "$device" 2 "$second_portal"
}

# A write to one sector, which a new volume does not use, takes 10 s.
# For a backing store that holds a write. Writeback throttling would delay all others behind it. The
# target closes the first session of guest 1 after 6 s of silence.
start_holding_lio() {
  local access=/sys/kernel/config/target/iscsi/$target_name/tpgt_1/acls/$target_name-node1
  echo 0 >/sys/block/vda/queue/wbt_lat_usec
  start_lio
  echo 3 | tee "$access/attrib/nopin_timeout" "$access/attrib/nopin_response_timeout"
}

start_tgt() {
  tgtd
  wait_until tgtadm --lld iscsi --mode target --op new --tid 1 --targetname "$target_name"
  tgtadm --lld iscsi --mode logicalunit --op new --tid 1 --lun 1 --backing-store /dev/vda
  tgtadm --lld iscsi --mode target --op bind --tid 1 --initiator-address ALL
}

start_nvmet() {
  local subsystem=/sys/kernel/config/nvmet/subsystems/$subsystem_name
  local port=/sys/kernel/config/nvmet/ports/1
  mkdir -p "$subsystem/namespaces/1" "$port"
  echo 1 >"$subsystem/attr_allow_any_host"
  echo /dev/vda >"$subsystem/namespaces/1/device_path"
  if [ -f "$subsystem/namespaces/1/resv_enable" ]; then # Linux 6.13
    echo 1 >"$subsystem/namespaces/1/resv_enable"
  fi
  echo 1 >"$subsystem/namespaces/1/enable"
  echo ipv4 >"$port/addr_adrfam"
  echo tcp >"$port/addr_trtype"
  echo "$first_portal" >"$port/addr_traddr"
  echo 4420 >"$port/addr_trsvcid"
  ln -s "$subsystem" "$port/subsystems/farm"
}

# Usage: log_in PORTAL DEVICE
log_in() {
  iscsiadm -m node -T "$target_name" -p "$1" -o new
  wait_until iscsiadm -m node -T "$target_name" -p "$1" --login
  wait_until dd if="$2" of=/dev/null count=1
}

# Usage: start_iscsid RECOVERY_TIMEOUT_SECONDS PING_TIMEOUT_SECONDS
start_iscsid() {
  mkdir -p /etc/iscsi
  echo "InitiatorName=$target_name-node$GUEST_INDEX" >/etc/iscsi/initiatorname.iscsi
  cat >/etc/iscsi/iscsid.conf <<CONFIGURATION
node.session.timeo.replacement_timeout = $1
node.conn[0].timeo.noop_out_interval = 2
node.conn[0].timeo.noop_out_timeout = $2
CONFIGURATION
  iscsid
}

# Each connect function makes /dev/farm the shared disk.
connect_iscsi() {
  start_iscsid 120 30
  log_in "$first_portal" /dev/sda
  ln -s sda /dev/farm
}

replace_session() {
  wait_until iscsiadm -m node --logout
  wait_until test ! -b /dev/sda
  log_in "$first_portal" /dev/sda
}

# Usage: connect_multipath [PING_TIMEOUT_SECONDS]. Builds the map that multipathd would build.
connect_multipath() {
  start_iscsid 2 "${1:-3}"
  log_in "$first_portal" /dev/sda
  log_in "$second_portal" /dev/sdb
  dmsetup create farm --noudevsync --uuid mpath-farm --table "0 $(cat /sys/block/sda/size) \
multipath 1 queue_if_no_path 0 1 1 round-robin 0 2 1 /dev/sda 1 /dev/sdb 1"
  ln -s dm-0 /dev/farm
}

connect_nvme() {
  nvme connect --transport tcp --traddr "$first_portal" --trsvcid 4420 --nqn "$subsystem_name" \
    --hostnqn "$subsystem_name-node$GUEST_INDEX" \
    --hostid "00000000-0000-4000-8000-00000000000$GUEST_INDEX"
  wait_until dd if=/dev/nvme0n1 of=/dev/null count=1
  ln -s nvme0n1 /dev/farm
}

# Usage: set_device_state DEVICE offline|running
set_device_state() { echo "$2" >"/sys/block/$1/device/state"; }

block_first_portal() { ip route add blackhole "$first_portal"; }
unblock_first_portal() { ip route del blackhole "$first_portal"; }

# Stands in for the path checker of multipathd.
reinstate_path() {
  wait_until grep -q running "/sys/block/$1/device/state"
  dmsetup message farm 0 reinstate_path "/dev/$1"
}

# A device-mapper table claims its devices as rollfs does, and issues no command.
is_host_lock_free() {
  dmsetup create probe --noudevsync --table '0 8 linear /dev/sda 0' &&
    wait_until dmsetup remove probe --noudevsync
}

# Usage: mount_volume [OPTIONS]
mount_volume() {
  rollfs mount /dev/farm /mnt -o "cache_size=64M,${1:-}" --log-file "/exchange/node$GUEST_INDEX.log"
}

unmount_volume() {
  umount /mnt
  wait_until has_daemon_exited
}

write_marked_file() { yes LATE | dd of=/mnt/late bs=64k count=1 iflag=fullblock conv=fsync; }

# Writes more than the pools of two nodes hold.
write_numbered_files() {
  local index
  for index in $(seq 40); do
    yes intact | dd "of=/mnt/numbered$GUEST_INDEX-$index" bs=280k count=1 iflag=fullblock conv=fsync
  done
}

export_volume() {
  exportfs -i -o rw,fsid=0,no_subtree_check,no_root_squash 198.18.0.0/24:/mnt
  rpc.nfsd --grace-time 10 --lease-time 10 8
}

start_nfs_server() {
  mkdir -p /var/lib/nfs/v4recovery /run/rpcbind
  touch /var/lib/nfs/etab /var/lib/nfs/rmtab
  echo _rpc:x:100:100::/:/bin/false >>/etc/passwd
  mount -t nfsd nfsd /proc/fs/nfsd
  sysctl -w fs.leases-enable=0
  rpcbind
  rpc.mountd
  export_volume
}

remount_gateway() {
  rpc.nfsd 0
  exportfs -ua
  unmount_volume
  mount_volume export,hard
  export_volume
}

mount_nfs() {
  mkdir /nfs3 /nfs4 /second
  mount -t nfs -o vers=3,nolock,proto=tcp "$gateway:/mnt" /nfs3
  mount -t nfs -o vers=4.2 "$gateway:/" /nfs4
  mount -t nfs -o vers=4.2 "$second_gateway:/" /second
}

create_frames() {
  local index
  mkdir -p /mnt/show/shot
  for index in $(seq 200); do
    echo "$index" >"/mnt/show/shot/$index"
  done
}

# Usage: use_nfs_mount VERSION. Its last round starts after /exchange/stop has appeared. The working
# directory and the descriptors keep their file handles, so the client cannot hide an ESTALE.
use_nfs_mount() {
  local round=0 is_last=false
  cd "/nfs$1/show/shot"
  echo idle >"/mnt/show/shot/idle$1"
  exec 3>"log$1" 4<"idle$1"
  until $is_last; do
    [ ! -e /exchange/stop ] || is_last=true
    round=$((round + 1))
    echo $round >&3
    sync "log$1"
    cp $((round % 200 + 1)) "copy$1"
    mv "copy$1" "result$1"
    cmp "/mnt/show/shot/result$1" $((round % 200 + 1))
    [ $round != 1 ] || echo started
  done
  [ "$(cat <&4)" = idle ]
  seq $round | cmp - "/mnt/show/shot/log$1"
  echo "$round rounds"
}

# /mnt is another node than the gateway.
check_nfs_coherence() {
  echo old >/mnt/file
  [ "$(cat /nfs3/file /nfs4/file | xargs)" = 'old old' ]
  echo new >/mnt/file
  [ "$(cat /nfs3/file /nfs4/file | xargs)" = 'new new' ]
}

# The NFS client turns flock into an fcntl lock, which the gateway must pass to the cluster.
check_nfs_locks() {
  [ "$(flock /nfs4/file sh -c 'flock -n -E 9 /second/file true; echo $?')" = 9 ]
  flock -n /second/file true
}

check_stale_handle() {
  echo data >/mnt/removed
  exec 3>>/nfs3/removed
  rm /mnt/removed
  wait_until eval 'echo 3 >/proc/sys/vm/drop_caches; cat /proc/self/fd/3 2>&1 | grep -q Stale'
}

get_parent_pid() { awk '$1 == "PPid:" {print $2}' "/proc/$1/status"; }

# This shell does not reap orphaned processes, but their executable link is gone.
has_daemon_exited() { ! find /proc/[0-9]*/exe -exec readlink {} ';' | grep -q rollfs; }

# Usage: run_chrony -q|-Q. Sets the clock to that of the target, or prints the difference.
# The error is at most half of maxdelay.
run_chrony() {
  until chronyd -u root "$1" "server $first_portal iburst minpoll -2 maxpoll -2 maxdelay 0.004"; do
    sleep 0.2
  done 2>&1
}

boot_guest() {
  local module
  /bin/busybox --install -s /bin
  mkdir -p /proc /sys /dev /etc /exchange /mnt /run/lock /tmp /var
  ln -s /run /var/run
  echo root:x:0:0::/:/bin/sh >/etc/passwd
  mount -t proc proc /proc
  mount -t sysfs sysfs /sys
  mount -t devtmpfs devtmpfs /dev
  while read -r module; do
    insmod "/modules/$module" || echo "cannot load $module" # Some require a newer processor.
  done </modules/order
  mount -t configfs configfs /sys/kernel/config
  mount -t virtiofs exchange /exchange
  if [ -f /proc/sys/kernel/io_uring_disabled ]; then
    echo 2 >/proc/sys/kernel/io_uring_disabled # As on Enterprise Linux.
  fi
  hostname "guest$GUEST_INDEX"
  ip link set lo up
  ip link set eth0 up
  if [ "$GUEST_INDEX" = 3 ]; then
    ip address add "$first_portal/24" dev eth0
    ip address add "$second_portal/24" dev eth0
    chronyd -u root -x 'local stratum 1' 'allow 198.18.0.0/24'
  else
    ip address add "198.18.0.$((GUEST_INDEX + 1))/24" dev eth0
  fi
}

set -e
export PATH=/bin
boot_guest
set +e
touch "/exchange/guest$GUEST_INDEX.ready"
while read -r job_name command; do
  {
    (set -e && eval "$command") </dev/null >"/exchange/$job_name.output" 2>&1
    echo $? >"/exchange/$job_name.status"
  } &
done <"$(echo /dev/vport*p1)"
