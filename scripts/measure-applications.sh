#!/usr/bin/env bash
# Times untar, git checkout, rm -rf and Python imports on any filesystem, and verifies the files.
# SECOND_DIRECTORY is the same directory as seen by another node, on which the imports then run.
# Usage: [SOURCE_TREE=/usr/include] [PYTHON=python3] measure-applications.sh DIRECTORY [SECOND_DIRECTORY]
set -euo pipefail
(($# == 1 || $# == 2)) || { echo "usage: $0 DIRECTORY [SECOND_DIRECTORY]" >&2 && exit 2; }

source_tree=${SOURCE_TREE:-/usr/include}
python=${PYTHON:-python3}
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

library=$("$python" -c 'import os; print(os.path.dirname(os.__file__))')
mkdir -p "$tree/python/lib"
tar -c -C "$(dirname "$library")" --exclude site-packages --exclude test "$(basename "$library")" |
  tar -x -C "$tree/python/lib"
time_step python-import-first import_modules
time_step python-import-again import_modules
