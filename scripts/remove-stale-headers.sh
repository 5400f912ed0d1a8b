#!/usr/bin/env bash
# Removes the precompiled headers if a package with headers has changed since the last call.
# Ninja misses that change, since installed files keep the times of their package.
# Usage: remove-stale-headers.sh BUILD_DIRECTORY
set -euo pipefail
(($# == 1)) || { echo "usage: $0 BUILD_DIRECTORY" >&2 && exit 2; }

readonly versions_path=$1/header-packages.txt

mkdir -p "$1"
versions=$(dpkg-query --show '*-dev' | awk 'NF == 2')
# A new package cannot have been part of a precompiled header.
if [[ ! -f $versions_path ]] || grep -qvxFf <(echo "$versions") "$versions_path"; then
  find "$1" -name '*.pch' -delete
fi
echo "$versions" >"$versions_path"
