#!/usr/bin/env bash
# Runs one scenario in its own mount namespace, where the namespaces of others cannot pin its mounts.
# Usage: run.sh [--expect-failure] BUILD_DIRECTORY SCENARIO [--control]
# Exits with 0 for the right behavior, with 3 for a violation, and otherwise for a failed set-up.
# With --expect-failure, a violation gives 0 and the right behavior gives 77.
# ROLLFS_BINARY replaces the executable under test.
set -euo pipefail

readonly violation_status=3 skip_status=77 timeout_s=600

is_failure_expected=false
if [[ ${1:-} == --expect-failure ]]; then
  is_failure_expected=true
  shift
fi
(($# >= 2)) || { echo "usage: $0 [--expect-failure] BUILD_DIRECTORY SCENARIO [--control]" >&2 && exit 2; }

build_directory=$(realpath "$1")
scenario=$(realpath "$2")
executable=$(realpath "${ROLLFS_BINARY:-$build_directory/rollfs}")
PYTHONPATH=$(dirname "$(realpath "$0")")
export PYTHONPATH PYTHONDONTWRITEBYTECODE=1 PYTHONUNBUFFERED=1 TMPDIR=/dev/shm
export ROLLFS_1_2_0_BINARY=$build_directory/rollfs-1.2.0
export ROLLFS_1_3_0_BINARY=$build_directory/rollfs-1.3.0
export ROLLFS_1_3_1_BINARY=$build_directory/rollfs-1.3.1
export ROLLFS_LAGGING_CLOCK=$build_directory/tests/liblagging_clock.so

# A daemon that inherited a pipe would keep it open.
output_path=$(mktemp)
trap 'rm -f "$output_path"' EXIT
status=0
cd /
unshare --mount --propagation private timeout --kill-after 60 "$timeout_s" \
  python3 "$scenario" "$executable" "${@:3}" </dev/null >>"$output_path" 2>&1 || status=$?
cat "$output_path"

if $is_failure_expected && ((status == violation_status)); then
  exit 0
elif $is_failure_expected && ((status == 0)); then
  exit "$skip_status"
fi
exit "$status"
