#!/usr/bin/env bash
# Tests the block device backend against real targets, in four QEMU guests on a private network.
# docs/development/san-tests.md describes the scenarios.
# Requires root on Debian 12 on x86-64 with qemu-system-x86,
# vde-switch, kmod, xz-utils, python3 and jq, and 6 GiB of memory.
# Usage: san-test.sh OUTPUT_DIRECTORY [SCENARIO]...
# Environment:
#   ROLLFS           the executable (default: build/release/rollfs)
#   FUSE_TEST        for fuse-test (default: build/release/fuse_test)
#   MMAP_LIBRARY     for fuse-test (default: the librollfs-mmap.so of `make package`)
#   KERNEL_PACKAGES  .deb files of another guest kernel, separated by spaces
#   ACCELERATOR      for qemu -accel (default: tcg,thread=single; with parallel threads, QEMU 7.2
#                    sometimes crashes a kernel that patches its own code)
set -euo pipefail

script_directory=$(dirname "$(realpath "$0")")
readonly build_directory=$script_directory/../build/release
readonly rollfs=${ROLLFS:-$build_directory/rollfs}
readonly fuse_test=${FUSE_TEST:-$build_directory/fuse_test}
readonly mmap_library=${MMAP_LIBRARY:-$build_directory/packaging/librollfs-mmap.so}
readonly accelerator=${ACCELERATOR:-tcg,thread=single}
readonly nodes=(0 1 2) target=3
readonly clock_skew_ms=10
tsc_khz=$(awk '$1 == "bogomips" {printf "%d", 500 * $3; exit}' /proc/cpuinfo)
readonly clock_options="tsc=reliable tsc_early_khz=$tsc_khz hpet=disable pmtmr=0"
declare -A pids=()

fail() {
  echo "error: $1" >&2
  exit 1
}

print_progress() { printf '%(%T)T %s\n' -1 "$1" >&2; }

# Usage: wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail "timeout of $1 s: ${*:2}"
    sleep 0.2
  done
}

# Guests

# Shares the directory of the scenario with a guest. Enterprise Linux has virtiofs, but no 9p.
start_file_server() {
  local socket=$state_directory/files$1
  rm -f "$socket"
  /usr/lib/qemu/virtiofsd --socket-path="$socket" \
    -o "source=$directory,cache=none,sandbox=chroot,log_level=err" 2>>"$directory/virtiofsd.log" &
  pids[files$1]=$!
  wait_until 10 test -S "$socket"
}

# All guests count time with the TSC of the host, also while paused, and at the same rate, since they
# have no timer to calibrate it with. The HPET would wrap in a pause of 21 s.
# Their kernel avoids cmpxchg16b (feature 141), after which QEMU 7.2 has left invalid flags.
start_guest() {
  local index=$1 prefix=$directory/guest$1 options=(-smp 2)
  if ((index == target)); then
    options=(-smp 1 -drive "if=none,id=disk,format=raw,file=$backing_store" -device
      "virtio-blk-pci,drive=disk,logical_block_size=$sector_size,physical_block_size=$sector_size")
  fi
  rm -f "$prefix.ready" "$state_directory/jobs$index".{in,out}
  mkfifo "$state_directory/jobs$index".{in,out}
  start_file_server "$index"
  qemu-system-x86_64 -nodefaults -display none -no-reboot -accel "$accelerator" \
    -cpu Westmere -m 1024 "${options[@]}" \
    -kernel "$output_directory/image/vmlinuz" -initrd "$output_directory/image/initramfs.cpio" \
    -append "console=ttyS0 panic=-1 mitigations=off clearcpuid=141 $clock_options \
GUEST_INDEX=$index" \
    -chardev "file,id=console,path=$prefix.console,append=on" -serial chardev:console \
    -netdev "vde,id=network,sock=$state_directory/switch" \
    -device "virtio-net-pci,netdev=network,romfile=,mac=52:54:00:00:00:0$index" \
    -object memory-backend-memfd,id=memory,size=1024M,share=on -machine memory-backend=memory \
    -chardev "socket,id=files,path=$state_directory/files$index" \
    -device vhost-user-fs-pci,chardev=files,tag=exchange \
    -chardev "pipe,id=jobs,path=$state_directory/jobs$index" \
    -device virtio-serial-pci -device virtserialport,chardev=jobs </dev/null &
  pids[$index]=$!
}

stop_process() {
  { kill -KILL "${pids[$1]}" && wait "${pids[$1]}"; } 2>/dev/null || true
  unset "pids[$1]"
}

stop_guests() {
  local name
  for name in "${!pids[@]}"; do
    stop_process "$name"
  done
  rm -rf "${state_directory:-}"
}

# Usage: start_job GUEST COMMAND. Prints the path of the job.
start_job() {
  local job
  job=$(mktemp "$directory/job.XXXXXX")
  echo "$(basename "$job") ${2//$'\n'/}" | tee "$job" 1<>"$state_directory/jobs$1.in"
  echo "$job"
}

# Prints the output of the job, and returns its status.
wait_for_job() {
  wait_until 400 test -s "$1.status"
  cat "$1.output"
  return "$(<"$1.status")"
}

try_on() { wait_for_job "$(start_job "$1" "$2")"; }

# Usage: run_on GUEST COMMAND
run_on() {
  local output
  output=$(try_on "$1" "$2") || fail "guest $1: $2: $output"
  echo "$output"
}

run_on_nodes() {
  local index jobs=()
  for index in "${nodes[@]}"; do
    jobs[index]=$(start_job "$index" "$1")
  done
  for index in "${nodes[@]}"; do
    wait_for_job "${jobs[index]}" >/dev/null ||
      fail "guest $index: $1: $(<"${jobs[index]}.output")"
  done
}

# Usage: expect_refusal GUEST COMMAND MESSAGE
expect_refusal() {
  local output
  ! output=$(try_on "$1" "$2") || fail "guest $1: $2 succeeded"
  [[ $output == *"$3"* ]] || fail "guest $1: $2 did not report '$3': $output"
  print_progress "refused: $2: $output"
}

start_holding_store() {
  "$script_directory/san-test-store.py" "$state_directory"/{store,disk} "$directory" &
  pids[store]=$!
  wait_until 10 test -S "$state_directory/store"
  backing_store=nbd:unix:$state_directory/store
}

# Usage: start_guests TARGET_FUNCTION CONNECT_FUNCTION SECTOR_SIZE [STORE_FUNCTION]
start_guests() {
  local index
  sector_size=$3
  state_directory=$(mktemp -d --tmpdir="${TMPDIR:-/dev/shm}" san-test-XXXXXX)
  backing_store=$state_directory/disk
  truncate -s 8G "$backing_store"
  "${4:-:}"
  mkfifo "$state_directory/input" # The switch exits at the end of its input, which never comes.
  vde_switch --sock "$state_directory/switch" <>"$state_directory/input" &
  pids[switch]=$!
  wait_until 10 test -S "$state_directory/switch/ctl"
  for index in "${nodes[@]}" "$target"; do
    start_guest "$index"
  done
  for index in "${nodes[@]}" "$target"; do
    wait_until 180 test -e "$directory/guest$index.ready"
  done
  run_on "$target" "$1" >/dev/null
  run_on_nodes "$2"
  print_progress "connected, on Linux $(run_on 0 'uname -r')"
}

# Usage: restart_target TARGET_FUNCTION
restart_target() {
  stop_process "$target"
  stop_process "files$target"
  start_guest "$target"
  wait_until 180 test -e "$directory/guest$target.ready"
  run_on "$target" "$1" >/dev/null
}

# Cluster state

get_status() { run_on "$1" 'rollfs status /mnt --json' | jq -r "$2"; }

has_status() { [[ $(get_status "$1" "$2") == true ]]; }

is_cluster_complete() {
  local index
  for index in "${nodes[@]}"; do
    has_status "$index" '.state == "serving" and (.members | length) == 3' || return 1
  done
}

find_coordinator() {
  local index
  for index in "${nodes[@]}"; do
    if has_status "$index" .is_coordinator; then
      echo "$index"
      return
    fi
  done
  fail "no node is the coordinator"
}

# Prints the number of distinct keys on the target, without the help of rollfs.
count_keys() {
  run_on "$1" 'if [ -b /dev/sda ]; then sg_persist --read-keys /dev/sda | grep "^ *0x"; else
    nvme resv-report /dev/nvme0n1 --eds --numd 1023 | grep rkey; fi' | sort -u | wc -l
}

count_rejected_writes() {
  grep -cE '(critical nexus|reservation conflict) error.*WRITE' "$directory/guest$1.console" || true
}

has_key_count() { (($(count_keys "$1") == $2)); }

# Steps

check_disk_from() { run_on "$1" 'rollfs disk check /dev/farm --json' | jq -r "$2"; }

# Usage: check_persistence TARGET_FUNCTION
check_persistence() {
  local holder
  holder=$(check_disk_from 0 .holder)
  restart_target "$1"
  run_on_nodes 'if [ -b /dev/dm-0 ]; then reinstate_path sda; reinstate_path sdb; fi'
  [[ $(check_disk_from 1 '"\(.previous_holder) \(.has_tested_other_host)"') == "$holder true" ]] ||
    fail "the second disk check did not find and preempt key $holder"
  print_progress "passed: disk check on two hosts, with a power loss of the target in between"
}

# Usage: create_cluster [MOUNT_OPTIONS_OF_GUEST_1 [MKFS_OPTIONS]]
create_cluster() {
  run_on 0 "rollfs mkfs ${2:-} /dev/farm"
  run_on 2 mount_volume >/dev/null # The coordinator.
  run_on 0 mount_volume >/dev/null
  run_on 1 "mount_volume ${1:-}" >/dev/null
  wait_until 60 is_cluster_complete
  expect_refusal 1 'rollfs disk check /dev/farm' 'is in use'
  expect_refusal 1 'rollfs mkfs --force /dev/farm' 'is in use'
  expect_refusal 1 'rollfs mount /dev/farm /tmp' 'in use on this host'
  has_key_count 0 3 || fail "the target does not have three keys"
}

start_history() {
  local index
  run_on_nodes 'run_chrony -q'
  history_jobs=()
  for index in "${nodes[@]}"; do
    history_jobs[index]=$(start_job "$index" "rollfs bench history --mounts /mnt --name run \
--node-count 3 --first-node $index --duration 100s --record /tmp/history")
  done
  for index in "${nodes[@]}"; do
    wait_until 120 grep -qs recording "${history_jobs[index]}.output"
  done
  sleep 10
}

# Usage: check_history FAULTY_NODES
check_history() {
  local index
  for index in "${nodes[@]}"; do
    wait_for_job "${history_jobs[index]}" >"$directory/history$index.log" ||
      fail "the workload failed; see $directory/history$index.log"
  done
  for index in "${nodes[@]}"; do # The network must be idle for a precise measurement.
    run_on "$index" "cp /tmp/history /exchange/node$index.history; run_chrony -Q" |
      awk -v limit="$clock_skew_ms" '/wrong by/ {offset = 2000 * $6; is_measured = 1}
        END {exit !(is_measured && offset ^ 2 < limit ^ 2)}' ||
      fail "the clock of guest $index is off by more than half of $clock_skew_ms ms"
  done
  "$rollfs" bench history --check "$directory"/node?.history --faulty-nodes "$1" \
    --clock-skew "${clock_skew_ms}ms" | tee "$directory/history.txt"
}

# Usage: pause_until_fenced GUEST
pause_until_fenced() {
  local observer=$((($1 + 1) % 3)) start_time=$SECONDS rejoin_count rejected_count
  rejected_count=$(count_rejected_writes "$1")
  rejoin_count=$(get_status "$1" .rejoin_count)
  kill -STOP "${pids[$1]}"
  wait_until 15 has_key_count "$observer" 2
  print_progress "guest $1 is paused, and lost its key after $((SECONDS - start_time)) s"
  wait_until 10 has_status "$observer" '(.members | length) == 2 and .recoveries == []'
  kill -CONT "${pids[$1]}"
  wait_until 60 has_status "$1" ".rejoin_count > $rejoin_count"
  wait_until 60 is_cluster_complete
  (($(count_rejected_writes "$1") > rejected_count)) ||
    fail "the target rejected no write of guest $1"
  print_progress "passed: the target rejected the writes of guest $1, which then rejoined"
}

upgrade_node() {
  local before
  before=$(get_status "$1" .)
  run_on "$1" 'cp /bin/rollfs /tmp/rollfs; rollfs upgrade node /mnt --binary /tmp/rollfs'
  has_status "$1" "($before) as \$before | .pid != \$before.pid and
    .incarnation == \$before.incarnation" || fail "guest $1 did not continue its incarnation"
  expect_refusal "$1" 'rollfs mount /dev/farm /tmp' 'in use on this host'
}

fail_one_path() {
  local incarnation
  incarnation=$(get_status "$1" .incarnation)
  run_on "$1" 'block_first_portal; wait_until eval "dmsetup status farm | grep -q \" F \""' >/dev/null
  sleep 5
  run_on "$1" 'unblock_first_portal; reinstate_path sda' >/dev/null
  has_status "$1" ".incarnation == $incarnation" || fail "the path failure evicted guest $1"
  print_progress "passed: guest $1 lost and regained a path"
}

mount_with_one_path() {
  local log
  run_on "$1" 'unmount_volume; block_first_portal;
    wait_until grep -q offline /sys/block/sda/device/state; mount_volume;
    unblock_first_portal; reinstate_path sda;
    dd if=/dev/urandom of=/mnt/data bs=64k count=64 conv=fsync' >/dev/null
  log=$(<"$directory/node$1.log")
  [[ ${log##*serving} == *'registered the path sda'* ]] ||
    fail "guest $1 did not register its second path"
  has_status "$1" '.rejoin_count == 0' || fail "the new path made guest $1 rejoin"
  print_progress "passed: guest $1 mounted with one path, and registered the other later"
}

# The process loses its executable link when it exits, but remains until its write has completed.
# Its supervisor is killed too, since a new daemon would take the lock.
kill_with_write_in_flight() {
  local pid
  pid=$(get_status "$1" .pid)
  run_on "$1" "block_first_portal; sleep 1; kill -KILL \$(get_parent_pid $pid) $pid;
    wait_until test ! -e /proc/$pid/exe" >/dev/null
  expect_refusal "$1" is_host_lock_free busy
  run_on "$1" "unblock_first_portal; wait_until is_host_lock_free; umount /mnt || true;
    mount_volume" >/dev/null
  wait_until 60 is_cluster_complete
  print_progress "passed: the host lock of a killed daemon lasted until its write had completed"
}

# The write outlasts the 10 s for which the new daemon first waits for the host lock.
crash_with_write_in_flight() {
  local pid
  pid=$(get_status "$1" .pid)
  run_on "$1" "exec 3>/mnt/crash; echo before >&3; block_first_portal; sleep 1; kill -KILL $pid;
    sleep 15; unblock_first_portal; wait_until eval 'echo after >&3'" >/dev/null
  wait_until 60 has_status "$1" ".pid != $pid"
  wait_until 60 is_cluster_complete
  [[ $(run_on $((($1 + 1) % 3)) 'xargs </mnt/crash') == 'before after' ]] ||
    fail "the descriptor of guest $1 did not survive the crash"
  print_progress "passed: a new daemon continued the mount of one that had a write in flight"
}

check_volume() {
  run_on 0 'dd if=/dev/urandom of=/tmp/data bs=1M count=32; cp /tmp/data /mnt/; sync /mnt/data;
    sha256sum /mnt/data >/exchange/data.sum; cmp /tmp/data /mnt/data' >/dev/null
  run_on_nodes 'sha256sum -c /exchange/data.sum'
  run_on_nodes unmount_volume
  run_on 1 'rollfs fsck /dev/farm'
  run_on 1 'rollfs fsck --repair /dev/farm; mount_volume; sha256sum -c /exchange/data.sum' >/dev/null
}

# Scenarios

# Usage: run_single_path_test SECTOR_SIZE
run_single_path_test() {
  start_guests start_lio connect_iscsi "$1"
  check_persistence start_lio
  create_cluster export
  start_history
  pause_until_fenced 1
  pause_until_fenced 2
  upgrade_node 0
  check_history 1,2
  kill_with_write_in_flight "$(find_coordinator)"
  crash_with_write_in_flight "$(find_coordinator)"
  check_volume
}

run_iscsi() { run_single_path_test 512; }

run_iscsi_4k() { run_single_path_test 4096; }

run_multipath() {
  start_guests start_lio connect_multipath 512
  check_persistence start_lio
  create_cluster
  expect_refusal 0 'rollfs mount /dev/sda /tmp' 'in use on this host'
  start_history
  fail_one_path 0
  pause_until_fenced 1
  pause_until_fenced 2
  upgrade_node 0
  check_history 1,2
  mount_with_one_path 2
  pause_until_fenced 2
  check_volume
}

has_replayed_log() { grep -q 'replayed the log' "$directory"/node?.log; }

# On disk format 1, the replay must wait for a running write of the evicted node.
# Usage: create_late_write_cluster CONNECT_FUNCTION
create_late_write_cluster() {
  local index
  start_guests start_holding_lio "$1" 512 start_holding_store
  run_on 0 'rollfs mkfs /dev/farm' >/dev/null
  for index in 2 0 1; do
    run_on "$index" mount_volume >/dev/null
  done
  wait_until 60 is_cluster_complete
  run_on 1 'echo first >/mnt/file; sync /mnt/file' >/dev/null
}

# Has the store hold the write of the inode of /mnt/file by guest 1. The bytes of the new owner are
# the marker of the store.
hold_inode_write() {
  sleep 3 # The inode must be the only sector of its checkpoint.
  echo inode >"$directory/hold"
  run_on 1 "chown $((0x4554414c)) /mnt/file" >/dev/null
  wait_until 30 test -e "$directory/held"
}

release_write() {
  mv "$directory/held" "$directory/release"
  wait_until 5 test ! -e "$directory/release"
}

# Usage: check_unmounted_volume COMMAND EXPECTED_OUTPUT. A new mount has nothing cached.
check_unmounted_volume() {
  local output
  run_on 0 'rollfs fsck /dev/farm; mount_volume' >/dev/null
  output=$(run_on 0 "$1")
  [[ $output == "$2" ]] || fail "$1 printed '$output' instead of '$2'"
}

# Guest 1 loses its path while the target executes its data write. LIO closes the session, and then
# no preemption waits for that write. It lands after the other nodes have written files.
run_late_data() {
  local index
  create_late_write_cluster connect_iscsi
  echo data >"$directory/hold"
  start_job 1 write_marked_file >/dev/null
  wait_until 30 test -e "$directory/held"
  run_on 1 block_first_portal >/dev/null
  wait_until 60 has_replayed_log
  kill -STOP "${pids[1]}"
  wait_until 30 grep -q adopted "$directory"/node?.log
  for index in 0 2; do
    run_on "$index" write_numbered_files >/dev/null
  done
  release_write
  for index in 0 2; do
    run_on "$index" unmount_volume >/dev/null
  done
  check_unmounted_volume 'cat /mnt/numbered* | uniq | head | xargs' intact
}

# The map repeats an inode write on its second path while the target holds the first copy, which
# lands after two later changes of the inode. No node is evicted.
run_late_path() {
  create_late_write_cluster connect_multipath
  run_on 1 'dmsetup message farm 0 fail_path /dev/sdb' >/dev/null
  hold_inode_write
  run_on 1 'reinstate_path sdb; block_first_portal' >/dev/null
  run_on 0 'echo second >>/mnt/file; sync /mnt/file' >/dev/null
  run_on 2 'echo third >>/mnt/file; sync /mnt/file' >/dev/null
  has_status 1 '.rejoin_count == 0' || fail "the path failure evicted guest 1"
  sleep 3 # The checkpoint of guest 2 must precede the first copy.
  release_write
  run_on_nodes unmount_volume
  check_unmounted_volume 'xargs </mnt/file' 'first second third'
}

# Guest 1 is evicted while it aborts an inode write on an open session. Whether or not the
# preemption waits for that write, the replay must follow its release at the latest.
run_late_home() {
  local job
  create_late_write_cluster connect_iscsi
  run_on 1 'echo 2 >/sys/block/sda/device/timeout' >/dev/null
  hold_inode_write
  job=$(start_job 0 'echo second >>/mnt/file; sync /mnt/file')
  sleep 4
  start_job 0 'rollfs node evict /mnt guest1:/mnt' >/dev/null
  sleep 15
  release_write
  wait_until 60 has_replayed_log
  wait_for_job "$job" || fail "the append of guest 0 failed"
  run_on 2 'echo third >>/mnt/file; sync /mnt/file' >/dev/null
  wait_until 120 is_cluster_complete
  run_on_nodes unmount_volume
  check_unmounted_volume 'xargs </mnt/file' 'first second third'
}

# The coordinator stops while the backing store holds a write of another node. A preemption that
# waited for that write would be preempted in turn, which deadlocks LIO.
run_slow_election() {
  local job
  create_late_write_cluster connect_iscsi
  run_on 1 'echo 120 >/sys/block/sda/device/timeout' >/dev/null
  echo data >"$directory/hold"
  job=$(start_job 1 write_marked_file)
  wait_until 30 test -e "$directory/held"
  kill -STOP "${pids[2]}"
  wait_until 30 has_replayed_log
  release_write
  kill -CONT "${pids[2]}"
  wait_for_job "$job" >/dev/null || fail "the write of guest 1 failed"
  wait_until 60 is_cluster_complete
  run_on_nodes unmount_volume
  check_unmounted_volume 'head -n 1 /mnt/late' LATE
}

# Reports a verdict for each case, also after a failure.
run_late_writes() {
  local name failed_names=()
  for name in late-data late-path late-home; do
    "$0" "$output_directory" "$name" || { print_progress "FAILED: $name" && failed_names+=("$name"); }
  done
  ((${#failed_names[@]} == 0)) || fail "late writes were not survived in: ${failed_names[*]}"
}

# A path that was down during the join accepts writes under a key that no member has.
run_stale_key() {
  start_guests start_lio connect_multipath 512
  run_on 0 'rollfs mkfs /dev/farm; mount_volume' >/dev/null
  run_on 2 mount_volume >/dev/null
  run_on 1 'sg_persist --out --register-ignore --param-aptpl --param-sark=0x1234 /dev/sda;
    set_device_state sda offline; mount_volume; set_device_state sda running;
    reinstate_path sda' >/dev/null
  wait_until 60 is_cluster_complete
  has_key_count 0 4 || fail "the first path of guest 1 has lost its earlier key"
  kill -STOP "${pids[1]}"
  wait_until 30 has_replayed_log
  has_key_count 0 2 || fail "the log was replayed while a path of the evicted node had a key"
  kill -CONT "${pids[1]}"
  wait_until 60 is_cluster_complete
}

# The map has failed the first path of the coordinator, whose session has yet to time out.
run_failed_path() {
  local incarnation
  start_guests start_lio 'connect_multipath 60' 512
  create_cluster
  incarnation=$(get_status 2 .incarnation)
  run_on 2 'dmsetup message farm 0 fail_path /dev/sda; sleep 1; block_first_portal' >/dev/null
  kill -STOP "${pids[1]}"
  wait_until 11 has_replayed_log
  has_status 2 ".is_coordinator and .incarnation == $incarnation" ||
    fail "the failed path evicted the coordinator"
}

# An offline device fails every command at once. Calls must wait for it.
run_offline() {
  local job
  start_guests start_lio connect_iscsi 512
  create_cluster
  run_on 0 'echo old >/mnt/file; set_device_state sda offline' >/dev/null
  job=$(start_job 0 'echo new >/mnt/file')
  sleep 6
  run_on 0 'set_device_state sda running' >/dev/null
  wait_for_job "$job" || fail "a write failed while the device was offline"
  [[ $(run_on 1 'cat /mnt/file') == new ]] || fail "the write is lost"
  has_status 0 '.rejoin_count == 0' || fail "the offline device made guest 0 rejoin"
}

# Guest 1 is a clone of guest 0. Its first session has the identifier of guest 0's session, and so
# its registration. Its second session has another identifier.
run_cloned_host() {
  local _
  start_guests start_lio : 512
  run_on 0 'connect_iscsi; rollfs mkfs /dev/farm; mount_volume' >/dev/null
  run_on 1 'GUEST_INDEX=0; connect_iscsi' >/dev/null
  for _ in first second; do
    expect_refusal 1 mount_volume 'same initiator name'
    run_on 1 replace_session >/dev/null
  done
  run_on 0 'echo data >/mnt/file' >/dev/null
  has_status 0 '.rejoin_count == 0' || fail "the clone made guest 0 rejoin"
}

run_volatile_cache() {
  start_guests start_lio connect_multipath 512
  run_on 0 'rollfs mkfs /dev/farm' >/dev/null
  run_on 1 'echo write through >/sys/block/dm-0/queue/write_cache' >/dev/null
  run_on 2 'echo write through >/sys/block/sdb/queue/write_cache' >/dev/null
  expect_refusal 1 mount_volume 'volatile write cache'
  expect_refusal 2 mount_volume 'volatile write cache'
}

# Usage: run_nfs_clients COMMAND... Guest 1 uses NFS 3 and 4.2 until COMMAND has ended.
run_nfs_clients() {
  local version jobs=()
  rm -f "$directory/stop"
  for version in 3 4; do
    jobs[version]=$(start_job 1 "use_nfs_mount $version")
    wait_until 120 grep -qs started "${jobs[version]}.output"
  done
  "$@"
  touch "$directory/stop"
  for version in 3 4; do
    wait_for_job "${jobs[version]}" || fail "the client of NFS $version failed during: $*"
  done
  print_progress "passed: the NFS clients kept working during: $*"
}

upgrade_gateway() {
  upgrade_node 0
  run_on 0 'sleep 5; echo 2 >/proc/sys/vm/drop_caches' >/dev/null
}

run_nfs() {
  start_guests start_lio connect_iscsi 512
  run_on 2 'rollfs mkfs /dev/farm; mount_volume export,hard; create_frames;
    start_nfs_server' >/dev/null
  run_on 0 'mount_volume export,hard; start_nfs_server' >/dev/null
  run_on 1 'mount_volume; mount_nfs' >/dev/null
  run_nfs_clients upgrade_gateway
  run_nfs_clients run_on 0 remount_gateway
  run_on 1 'set -x; check_nfs_coherence; check_nfs_locks; check_stale_handle' >/dev/null
}

# Runs the tests of the FUSE layer on the kernel of the guests.
run_fuse_test() {
  local index jobs=()
  cp "$fuse_test" "$mmap_library" "$directory/"
  ldd "$fuse_test" | awk '$2 == "=>" {print $3}' | xargs cp -L -t "$directory"
  start_guests : : 512
  for index in "${nodes[@]}"; do
    jobs[index]=$(start_job "$index" "cp /exchange/fuse_test /exchange/lib* /tmp;
      LD_LIBRARY_PATH=/tmp LD_PRELOAD=librollfs-mmap.so GTEST_TOTAL_SHARDS=3
      GTEST_SHARD_INDEX=$index /tmp/fuse_test")
  done
  for index in "${nodes[@]}"; do
    wait_for_job "${jobs[index]}" >>"$directory/fuse_test.log" ||
      fail "a test failed; see $directory/fuse_test.log"
  done
  grep -q 'OK . ReadOnlyMappingTest.Shows' "$directory/fuse_test.log" ||
    fail "$mmap_library has no effect"
  grep -E '(PASSED|SKIPPED) +\] [0-9]' "$directory/fuse_test.log"
}

# Usage: run_refusal_test TARGET_FUNCTION CONNECT_FUNCTION
# The volume comes from LIO, since mkfs refuses the target too.
run_refusal_test() {
  start_guests start_lio : 512
  run_on 0 'connect_iscsi; rollfs mkfs /dev/farm; iscsiadm -m node --logout' >/dev/null
  restart_target "$1"
  run_on 1 "$2" >/dev/null
  expect_refusal 1 mount_volume 'cannot fence'
  expect_refusal 1 'rollfs disk check /dev/farm' 'cannot fence'
  expect_refusal 1 'rollfs mkfs --force /dev/farm' 'cannot fence'
  run_on 1 'rollfs fsck /dev/farm'
}

run_tgt() { run_refusal_test start_tgt connect_iscsi; }

run_nvmet() { run_refusal_test start_nvmet connect_nvme; }

(($# > 0)) || fail "usage: san-test.sh OUTPUT_DIRECTORY [SCENARIO...]"
output_directory=$(realpath -m "$1")
shift
(($# > 0)) || set -- iscsi iscsi-4k multipath late-writes slow-election stale-key \
  failed-path offline cloned-host volatile-cache nfs fuse-test tgt nvmet
for scenario; do
  declare -F "run_${scenario//-/_}" >/dev/null || fail "unknown scenario $scenario"
done
read -ra kernel_packages <<<"${KERNEL_PACKAGES:-}"
"$script_directory/san-test-image.sh" "$rollfs" "$output_directory/image" "${kernel_packages[@]}"
trap stop_guests EXIT
for scenario; do
  directory=$(mktemp -d "$output_directory/$scenario-XXXXXX")
  print_progress "scenario $scenario, with logs in $directory"
  "run_${scenario//-/_}"
  stop_guests
  print_progress "PASSED: $scenario"
done
