#!/usr/bin/env bash
# Installs the Debian package with dpkg and uses it as an administrator would, and checks that the
# RPM has the same files and suits Enterprise Linux 9. Everything happens in private mount and PID
# namespaces, over overlays of /usr, /etc and /var, so nothing remains.
# Usage: check-package.sh DEB_PACKAGE RPM_PACKAGE [OLDER_DEB_PACKAGE]
set -euo pipefail

fail() {
  echo "error: $1" >&2
  exit 1
}

(($# >= 2)) || fail "usage: check-package.sh DEB_PACKAGE RPM_PACKAGE [OLDER_DEB_PACKAGE]"
if [[ $1 != --in-namespace ]]; then
  ((EUID == 0)) || fail "installing the package requires root"
  directory=$(mktemp -d --tmpdir rollfs-package-XXXXXX)
  trap 'rmdir "$directory"' EXIT
  unshare --mount --pid --fork --kill-child --mount-proc \
    "$0" --in-namespace "$directory" "$(realpath "$1")" "$(realpath "$2")" "$(realpath "${3:-$1}")"
  exit
fi
readonly directory=$2 package=$3 rpm_package=$4 older_package=$5

# The libraries of every installation of Enterprise Linux 9.0, and their newest symbol versions.
declare -rA newest_version_by_library=([ld-linux-x86-64.so.2]=GLIBC_2.34 [libc.so.6]=GLIBC_2.34
  [libm.so.6]=GLIBC_2.34 [libgcc_s.so.1]=GCC_7.0.0 [libblkid.so.1]=BLKID_2.30)
readonly private_library_directory=/usr/lib/rollfs

# Usage: expect_status EXIT_STATUS COMMAND...
expect_status() {
  local exit_status=0
  "${@:2}" >output.txt 2>&1 || exit_status=$?
  ((exit_status == $1)) || fail "'${*:2}' exited with $exit_status, not $1: $(cat output.txt)"
}

# Usage: expect_output PATTERN COMMAND...
expect_output() {
  expect_status 0 "${@:2}"
  grep -q -- "$1" output.txt || fail "'${*:2}' did not print '$1': $(cat output.txt)"
}

get_daemon_pid() { rollfs status "$1" --json | jq -r .pid; }

isolate_system_directories() {
  # The copies of the machine's mounts in this namespace would keep their daemons from exiting.
  umount --all --lazy --no-canonicalize --internal-only --types fuse.rollfs || true
  mount -t tmpfs tmpfs "$directory"
  cd "$directory"
  local name
  for name in usr etc var; do
    mkdir -p "upper/$name" "work/$name"
    mount -t overlay overlay "/$name" \
      -o "lowerdir=/$name,upperdir=$directory/upper/$name,workdir=$directory/work/$name"
  done
  mount -t tmpfs tmpfs /run
  rm -f /etc/dpkg/dpkg.cfg.d/* # Container images exclude the manual pages.
  export PATH=/usr/sbin:/usr/bin
}

# Usage: check_libraries ELF_FILE
check_libraries() {
  local library version newest_version
  expect_output NEEDED objdump --private-headers "$1"
  while read -r library version; do
    [[ ! -f rpm$private_library_directory/$library ]] || continue
    newest_version=${newest_version_by_library[$library]:-}
    [[ -n $newest_version ]] || fail "$1 needs $library, which Enterprise Linux 9 may lack"
    printf '%s\n' "$version" "$newest_version" | sort --check=quiet --version-sort ||
      fail "$1 needs $version of $library, which is newer than $newest_version"
  done < <(awk '$1 == "NEEDED" {print $2}
    $1 == "required" {library = $3; sub(":", "", library); next}
    library && NF == 4 {print library, $4}' output.txt)
}

# Sets `isal_library`.
check_contents() {
  expect_status 0 dpkg-deb --extract "$package" deb
  expect_status 0 rpm --install --nodeps --root "$directory/rpm" "$rpm_package"
  expect_status 0 diff --recursive --no-dereference deb/usr rpm/usr
  local file
  for file in rpm/usr/bin/rollfs "rpm$private_library_directory"/*; do
    check_libraries "$file"
  done
  isal_library=$(basename "rpm$private_library_directory"/libisal.*)
  expect_output "$isal_library => $directory/rpm/" ldd "$directory/rpm/usr/bin/rollfs"
  expect_output 'Intel Corporation' cat rpm/usr/share/doc/rollfs/copyright.isa-l
  [[ $(rpm --query --requires --provides --package "$rpm_package") != *libisal* ]] ||
    fail "the RPM requires or provides the private libisal"
  [[ $(dpkg-deb --field "$package" Depends) != *libisal* ]] ||
    fail "the Debian package depends on the system's libisal"
  [[ -z $(rpm --query --scripts --package "$rpm_package") ]] || fail "the RPM has scripts"
}

check_documentation() {
  local page
  for page in rollfs rollfs-cluster-up mount.rollfs fsck.rollfs; do
    expect_output '^.SH SYNOPSIS' zcat "/usr/share/man/man8/$page.8.gz"
  done
  # shellcheck source=/dev/null
  source /usr/share/bash-completion/completions/rollfs
  COMP_WORDS=(rollfs cluster up /tmp/farm --nod) COMP_CWORD=4
  _complete_rollfs
  [[ ${COMPREPLY[*]} == --nodes ]] || fail "--nod was completed to '${COMPREPLY[*]}'"
}

# Sets `disk`.
start_disk() {
  rollfs disk serve image --size 1T --listen 127.0.0.1:0 >disk.log 2>&1 &
  until disk=tcp://$(grep -om1 '127.0.0.1:[0-9]*' disk.log); do
    kill -0 $! || fail "the disk did not start: $(cat disk.log)"
    sleep 0.05
  done
}

check_mkfs() {
  expect_status 8 fsck.rollfs "$disk"
  expect_status 0 mkfs -t rollfs "$disk"
  expect_status 1 mkfs -t rollfs "$disk"
  expect_status 0 mkfs -t rollfs -q -f "$disk"
}

check_mount() {
  local name options=_netdev,nofail,x-systemd.requires=rollfs-storage.target
  mkdir a b bind
  for name in a b; do
    echo "$disk $directory/$name rollfs $options,log_file=$directory/$name.log 0 0"
  done >/etc/fstab
  expect_status 32 mount -o no_such_option a
  expect_status 0 mount --fake a
  expect_status 1 findmnt "$directory/a"
  expect_status 0 mount --all
  expect_status 0 mount --all
  # systemd reads this option again once the filesystem is mounted.
  expect_output _netdev findmnt --mtab --output OPTIONS "$directory/a"
  expect_status 1 mount -o remount,ro a
  expect_status 8 fsck.rollfs "$disk"
  expect_status 0 fsck.rollfs -a "$disk"
}

# Replaces the package under a mount, and then the daemon under an open file.
check_upgrade() {
  local old_pid new_pid
  old_pid=$(get_daemon_pid a)
  exec 3>a/open-file
  echo before >&3
  expect_status 0 dpkg --install "$package"
  [[ $(get_daemon_pid a) == "$old_pid" ]] || fail "installing the package replaced the daemon"
  echo installed >&3
  cp "/proc/$old_pid/cgroup" cgroup.txt
  # In a session of its own, all of whose processes are then killed, as after a logout.
  expect_status 137 bash -c "setsid --wait sh -c \
    'rollfs upgrade node a --binary /usr/bin/rollfs && kill -KILL 0' 3>&-; exit"
  new_pid=$(get_daemon_pid a)
  [[ $new_pid != "$old_pid" ]] || fail "the upgrade did not replace the daemon"
  expect_output '^/usr/bin/rollfs$' readlink "/proc/$new_pid/exe"
  expect_output " $private_library_directory/$isal_library$" cat "/proc/$new_pid/maps"
  expect_status 0 cmp cgroup.txt "/proc/$new_pid/cgroup"
  echo upgraded >&3
  exec 3>&-
  expect_output '^before installed upgraded$' xargs --arg-file b/open-file
}

check_copied_executable() {
  cp /usr/bin/rollfs rollfs-copy
  expect_output "=> $private_library_directory/$isal_library" ldd ./rollfs-copy
}

check_umount() {
  mount --bind b bind
  expect_status 0 umount b
  expect_output upgraded cat bind/open-file
  mount --bind bind b
  expect_status 0 umount bind
  exec 3<a/open-file
  expect_status 32 umount a
  exec 3<&-
  expect_status 0 umount a b
  # Without a delay: umount must have waited for both nodes to leave.
  expect_output '"was_shut_down_cleanly": true' rollfs fsck "$disk" --json
}

# Without fstab, and with the mountpoint spelled in several ways.
check_manual_mount() {
  local mountpoint daemon_pid
  : >/etc/fstab
  expect_status 0 mount -t rollfs -o cache_size=64m,log_file=a.log "$disk" a/
  daemon_pid=$(get_daemon_pid a)
  expect_status 0 umount "$directory/a"
  if grep -qs '^State:\s*[RSD]' "/proc/$daemon_pid/status"; then
    fail "umount returned before the daemon (pid $daemon_pid) had exited"
  fi
  for mountpoint in ./a "$directory/a/"; do
    expect_status 0 rollfs mount "$disk" "$mountpoint" --log-file a.log
    expect_output "^name: *$HOSTNAME:$directory/a$" rollfs status a
    expect_status 0 umount a
  done
}

check_fsck() {
  expect_status 0 fsck.rollfs -f "$disk"
  expect_status 16 fsck.rollfs -n -y "$disk"
  # Zeroes the first slot header, which follows the heartbeats of 2,048 slots.
  dd if=/dev/zero of=image/stripe-00 bs=512 count=1 seek=$((2 * 1028 + 2048)) conv=notrunc status=none
  expect_status 4 fsck.rollfs -n "$disk"
  expect_status 1 fsck.rollfs -y "$disk"
  expect_status 0 fsck.rollfs -y "$disk"
}

isolate_system_directories
check_contents
expect_status 0 dpkg --install "$older_package"
start_disk
check_mkfs
check_mount
expect_status 0 rollfs bench farm --mounts a,b --rate 100 --scale 0.002 --duration 3s
check_upgrade
expect_output "^rollfs_up{mountpoint=\"$directory/b\"} 1" rollfs metrics
check_copied_executable
check_documentation
check_umount
check_manual_mount
check_fsck
expect_status 0 dpkg --purge rollfs
[[ ! -e /usr/bin/rollfs ]] || fail "purging the package left /usr/bin/rollfs"
echo "The packages passed: $package $rpm_package"
