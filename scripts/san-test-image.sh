#!/usr/bin/env bash
# Builds vmlinuz and initramfs.cpio for the guests of san-test.sh. The Debian packages of the kernel
# and the tools are downloaded and unpacked, not installed.
# Usage: san-test-image.sh ROLLFS_EXECUTABLE IMAGE_DIRECTORY [KERNEL_PACKAGE_FILE...]
set -euo pipefail

readonly tool_packages=(busybox-static chrony coreutils dmsetup nfs-kernel-server nvme-cli
  open-iscsi rpcbind sg3-utils tgt util-linux)
readonly tools=(busybox chronyd dmsetup exportfs flock iscsiadm iscsid nvme rpc.mountd rpc.nfsd
  rpcbind sg_persist tgtadm tgtd true)
readonly modules=(virtio_pci virtio_blk virtio_net virtio_console virtiofs configfs
  sd_mod iscsi_tcp dm_delay dm_multipath dm_round_robin target_core_iblock iscsi_target_mod nvme_tcp
  nvmet_tcp nfsd nfsv3 nfsv4)

script_directory=$(dirname "$(realpath "$0")")
rollfs=$(realpath "$1")
kernel_packages=()
for file in "${@:3}"; do
  kernel_packages+=("$(realpath "$file")")
done
mkdir -p "$2"
cd "$2"

unpack_packages() {
  local kernel_package_name=() file
  if ((${#kernel_packages[@]} == 0)); then
    kernel_package_name=("$(apt-cache depends linux-image-amd64 | awk '/Depends:/ {print $2}')")
  fi
  mkdir -p packages/partial unpacked.partial/usr/{bin,lib,sbin}
  ln -sf usr/bin usr/lib usr/sbin unpacked.partial
  apt-get install -qq --download-only --reinstall --no-install-recommends -o Debug::NoLocking=1 \
    -o Dir::Cache::archives="$PWD/packages" "${tool_packages[@]}" "${kernel_package_name[@]}"
  for file in packages/*.deb "${kernel_packages[@]}"; do
    dpkg-deb --fsys-tarfile "$file" | tar -x --keep-directory-symlink -C unpacked.partial
  done
  depmod -b unpacked.partial "$(basename unpacked.partial/lib/modules/*)"
  mv unpacked.partial unpacked
  rm -r packages
}

# Usage: add_program EXECUTABLE [NAME]. Also copies its shared libraries.
add_program() {
  cp "$1" "root/bin/${2:-}"
  { LD_LIBRARY_PATH=unpacked/lib/x86_64-linux-gnu:unpacked/lib ldd "$1" 2>/dev/null || true; } |
    awk '$2 == "=>" {print $3}' | xargs -r cp -L -t root/lib
}

add_modules() {
  local file files name modprobe=(modprobe -d unpacked -S "$(basename unpacked/lib/modules/*)" -D)
  {
    "${modprobe[@]}" -q crc32c_generic || true # Newer kernels do not need it.
    "${modprobe[@]}" -a "${modules[@]}"
  } | awk '$1 == "insmod" && !is_listed[$2]++ {print $2}' >modules.txt
  mapfile -t files <modules.txt
  for file in "${files[@]}"; do
    name=$(basename "$file" .xz)
    xz --decompress --force --stdout "$file" >"root/modules/$name"
    echo "$name" >>root/modules/order
  done
}

[[ -d unpacked ]] || unpack_packages
rm -rf root
mkdir -p root/{bin,etc,lib,lib64,modules}
cp /etc/{netconfig,protocols,services} root/etc/ # For the NFS server.
cp -L /lib64/ld-linux-x86-64.so.2 root/lib64/
for tool in "${tools[@]}"; do
  add_program "$(PATH=unpacked/bin:unpacked/sbin type -P "$tool")"
done
add_program "$rollfs" rollfs
add_modules
install -m 755 "$script_directory/san-test-guest.sh" root/init
(cd root && find . | ../root/bin/busybox cpio -o -H newc 2>/dev/null) >initramfs.cpio
cp "$(find unpacked/ -type f -name 'vmlinuz*' | head -n 1)" vmlinuz
