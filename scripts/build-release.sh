#!/usr/bin/env bash
# Builds the rollfs executable of an earlier release from its commit in releases.txt.
# Usage: build-release.sh VERSION OUTPUT_EXECUTABLE
# Copies rollfs-VERSION from $ROLLFS_RELEASE_DIRECTORY instead, if that is set.
# Keeps each build in $XDG_CACHE_HOME/rollfs, or ~/.cache/rollfs, for all checkouts.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 VERSION OUTPUT_EXECUTABLE" >&2 && exit 2; }

repository=$(dirname "$(realpath "$0")")/..
commit=$(awk -v version="$1" '$1 == version { print $NF }' "$repository/releases.txt")
[[ -n $commit ]] || { echo "error: releases.txt does not list release $1" >&2 && exit 1; }

if [[ -n ${ROLLFS_RELEASE_DIRECTORY:-} ]]; then
  exec install -D "$ROLLFS_RELEASE_DIRECTORY/rollfs-$1" "$2"
fi

cached_executable=${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/rollfs/rollfs-$commit
if [[ -x $cached_executable ]]; then
  exec install -D "$cached_executable" "$2"
fi

if ! git -C "$repository" cat-file -e "$commit" 2>/dev/null; then
  echo "error: git lacks commit $commit of release $1; fetch the full history," \
    "or set ROLLFS_RELEASE_DIRECTORY to a directory that has rollfs-$1" >&2
  exit 1
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git -C "$repository" archive "$commit" | tar -x -C "$work_directory"
cmake -S "$work_directory" -B "$work_directory/build" -G Ninja --log-level=WARNING \
  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS="-O2 -DNDEBUG"
cmake --build "$work_directory/build" --parallel "${JOBS:-$("$repository/scripts/count-jobs.sh")}" \
  --target rollfs -- --quiet
install -D "$work_directory/build/rollfs" "$2"
install -D "$2" "$cached_executable.$$"
mv "$cached_executable.$$" "$cached_executable"
