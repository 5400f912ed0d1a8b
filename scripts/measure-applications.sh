#!/usr/bin/env bash
# Times everyday programs on any filesystem, and verifies their results.
# See docs/development/bench.md.
# SECOND_DIRECTORY is the same directory as seen by another node, which runs the imports and walks.
# Usage: [SOURCE_TREE=/usr/include] [PYTHON=python3] [WALK_FILES=10000] [LISTING_FILES=100000]
#   [STEPS="sources imports walks listing"] measure-applications.sh DIRECTORY [SECOND_DIRECTORY]
set -euo pipefail
(($# == 1 || $# == 2)) || { echo "usage: $0 DIRECTORY [SECOND_DIRECTORY]" >&2 && exit 2; }

source_tree=${SOURCE_TREE:-/usr/include}
python=${PYTHON:-python3}
walk_file_count=${WALK_FILES:-10000}
listing_file_count=${LISTING_FILES:-100000}
modules=argparse,asyncio,decimal,email.message,http.server,json,logging,unittest,xml.dom.minidom

input_directory=$(mktemp -d)
tree=
trap 'rm -rf --one-file-system "$input_directory" ${tree:+"$tree"}' EXIT
tree=$(mktemp -d --tmpdir="$1" applications-XXXXXX)
second_tree=${2:-$1}/$(basename "$tree")

# Usage: time_step NAME COMMAND...
time_step() {
  local start_us=${EPOCHREALTIME/[.,]/}
  "${@:2}"
  local elapsed_ms=$(((${EPOCHREALTIME/[.,]/} - start_us) / 1000))
  printf '%-20s %d.%03d s\n' "$1" $((elapsed_ms / 1000)) $((elapsed_ms % 1000))
}

# Usage: run_git WORK_TREE ARGUMENTS...
run_git() {
  GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 git -c user.name=bench -c user.email=bench \
    -c gc.auto=0 -C "$1" "${@:2}"
}

# Fails unless every module comes from the copy of the standard library.
import_modules() {
  PYTHONHOME=$second_tree/python "$python" -S -B -c "import sys,$modules
assert asyncio.__file__.startswith(sys.argv[1]), asyncio.__file__" "$second_tree"
}

# Usage: create_files DIRECTORY FILE_COUNT FILES_PER_SUBDIRECTORY FILE_SIZE
create_files() {
  "$python" - "$@" <<'END'
import os, sys
file_count, files_per_subdirectory, file_size = map(int, sys.argv[2:])
for index in range(file_count):
    directory = f"{sys.argv[1]}/{index // files_per_subdirectory}"
    if index % files_per_subdirectory == 0:
        os.makedirs(directory)
    with open(f"{directory}/file-{index}", "xb") as file:
        file.write(os.urandom(file_size))
END
}

# Usage: expect_at_least DESCRIPTION MINIMUM VALUE
expect_at_least() {
  (($3 >= $2)) || { echo "error: $1 is $3, expected at least $2" >&2 && exit 1; }
}

list_files() {
  # shellcheck disable=SC2010,SC2012
  expect_at_least "the file count of ls" "$listing_file_count" "$(ls -l "$1" | grep -c '^-.* file-')"
}

sum_sizes() {
  expect_at_least "the total of du" $((walk_file_count * 12000)) "$(du -sB1 "$1" | cut -f1)"
}

archive_files() {
  expect_at_least "the size of the archive" $((walk_file_count * 12000)) "$(tar -cC "$1" . | wc -c)"
}

measure_sources() {
  tar -cf "$input_directory/source.tar" -C "$source_tree" .
  mkdir "$input_directory/repository"
  tar -xf "$input_directory/source.tar" -C "$input_directory/repository"
  run_git "$input_directory/repository" init -q -b main
  run_git "$input_directory/repository" add -Af
  run_git "$input_directory/repository" commit -qm source
  run_git "$input_directory/repository" repack -adq
  echo "$source_tree: $(find "$source_tree" ! -type d | wc -l) files," \
    "$(($(stat -c %s "$input_directory/source.tar") / 1000000)) MB" >&2

  mkdir "$tree/untar"
  time_step untar tar -xf "$input_directory/source.tar" -C "$tree/untar"
  diff -r --no-dereference "$source_tree" "$tree/untar"
  time_step rm-rf rm -rf "$tree/untar"

  run_git "$tree" clone -q --no-checkout --no-hardlinks "$input_directory/repository" clone
  time_step git-checkout run_git "$tree/clone" checkout -q main
  diff -r --no-dereference -x .git "$input_directory/repository" "$tree/clone"

  if command -v rsync >/dev/null; then
    time_step rsync rsync -a "$source_tree/" "$tree/rsync"
    diff -r --no-dereference "$source_tree" "$tree/rsync"
  else
    echo "skipping rsync, which is not installed" >&2
  fi
}

measure_imports() {
  library=$("$python" -c 'import os; print(os.path.dirname(os.__file__))')
  mkdir -p "$tree/python/lib"
  tar -c -C "$(dirname "$library")" --exclude site-packages --exclude test "$(basename "$library")" |
    tar -x -C "$tree/python/lib"
  time_step python-import-first import_modules
  time_step python-import-again import_modules
}

# Each program gets its own tree, so that all start with cold caches.
measure_walks() {
  local name
  for name in du tar rm; do
    create_files "$tree/$name" "$walk_file_count" 50 12000
  done
  time_step walk-du sum_sizes "$second_tree/du"
  time_step walk-tar-c archive_files "$second_tree/tar"
  time_step walk-rm-rf rm -rf "$second_tree/rm"
}

measure_listing() {
  create_files "$tree/listing" "$listing_file_count" "$listing_file_count" 0
  time_step ls-l list_files "$second_tree/listing/0"
}

for step in ${STEPS:-sources imports walks listing}; do
  declare -F "measure_$step" >/dev/null || { echo "error: unknown step $step in STEPS" >&2 && exit 2; }
  "measure_$step"
done
