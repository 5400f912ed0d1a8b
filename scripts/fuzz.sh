#!/usr/bin/env bash
# Runs each fuzz target, or the named ones, on one core each. Corpora are kept between runs.
# Usage: fuzz.sh BUILD_DIRECTORY JOB_COUNT SECONDS [TARGET...]
set -euo pipefail

export build_directory=$1 seconds=$3
readonly job_count=$2
shift 3
targets=("$@")
if ((${#targets[@]} == 0)); then
  mapfile -t targets < <("$build_directory/rollfs_fuzzer" --list)
fi

run_target() {
  local -r directory=$build_directory/runs/$1
  mkdir -p "$directory"
  if SPDLOG_LEVEL=off UBSAN_OPTIONS=print_stacktrace=1 "$build_directory/rollfs_fuzzer" \
    "--target=$1" "--seeds=$directory/corpus" "-artifact_prefix=$directory/" \
    "-max_total_time=$seconds" -max_len=8192 -timeout=30 -malloc_limit_mb=256 \
    "$directory/corpus" >"$directory/log" 2>&1; then
    echo "$1: $(tail -n 1 "$directory/log"), no finding"
  else
    echo "$1: FAILED, see $directory/log" >&2
    return 1
  fi
}
export -f run_target

# shellcheck disable=SC2016 # The inner shell expands its own argument.
printf '%s\n' "${targets[@]}" | xargs -n 1 -P "$job_count" bash -c 'run_target "$1"' fuzz
