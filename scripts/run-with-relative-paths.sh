#!/usr/bin/env bash
# Runs a command, with each argument that is a path below DIRECTORY made relative.
# Usage: run-with-relative-paths.sh DIRECTORY COMMAND [ARGUMENTS...]
set -euo pipefail

directory=$1
shift
relative_directory=$(realpath --relative-to=. "$directory")
exec "${@/#"$directory"\//"$relative_directory"/}"
