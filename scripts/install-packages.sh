#!/usr/bin/env bash
# Installs the missing Debian packages of each named group.
# Usage: install-packages.sh {build|test|lint|package|instrumentation}...
set -euo pipefail

# Only the previous release, which the tests build, needs liburing-dev.
declare -A packages_by_group=(
  [build]="binutils ccache clang-19 lld-19 cmake ninja-build pkgconf fuse3
           libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libgmock-dev libgtest-dev
           libisal-dev libsodium-dev libspdlog-dev libxxhash-dev libzstd-dev nlohmann-json3-dev jq
           libblkid-dev liburing-dev git xz-utils"
  [test]="acl attr fio gcc gcc-multilib libc6-dev liblmdb-dev python3 restic rsync"
  [lint]="clang-format-19 clang-tidy-19 python3 shellcheck"
  [package]="binutils dpkg-dev file rpm"
  [instrumentation]="libclang-rt-19-dev llvm-19"
)

missing_packages=()
for group in "$@"; do
  for package in ${packages_by_group[$group]}; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
done
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

report_failure() {
  echo "error: $1. Install these Debian 12 packages and try again:" >&2
  echo "  ${missing_packages[*]}" >&2
  exit 1
}

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
command -v apt-get >/dev/null || report_failure "apt-get is not available"
if ((EUID != 0)); then
  command -v sudo >/dev/null || report_failure "installing packages requires root or sudo"
  apt_get=(sudo "${apt_get[@]}")
fi

echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update || report_failure "apt-get update failed"
"${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}" ||
  report_failure "apt-get install failed"
