#!/usr/bin/env bash
# Runs the main job at each rate on a new local cluster, and prints the scratch latencies as CSV.
# Each trial takes 10 s, after a warm-up of 5 s. BENCH is the load generator.
# Usage: [BENCH=ROLLFS] [NODES=64] [SCALE=1] measure-latency.sh ROLLFS OUTPUT_DIRECTORY RATE...
set -euo pipefail
(($# >= 3)) || { echo "usage: $0 ROLLFS OUTPUT_DIRECTORY RATE..." >&2 && exit 2; }

mkdir -p "$2"
echo rate,p50_ms,p99_ms,p999_ms,background_p99_ms,warm_up_p99_ms
for rate in "${@:3}"; do
  log=$2/$rate.log
  "$(dirname "$0")/measure-farm.sh" "$1" "$2/$rate" --rate "$rate" --scale "${SCALE:-1}" \
    --warm-up 5s --duration 10s --keep-files --json >/dev/null 2>"$log" ||
    { tail -n 3 "$log" >&2 && exit 1; }
  # The report omits the warm-up, so its p99 comes from the first progress line.
  warm_up_p99_ms=$(awk '$3 == "scratch" && $5 == "p99" { print $6; exit }' "$log")
  jq -r --argjson warm_up_p99_ms "$warm_up_p99_ms" '
    [.rate, (.scratch | .p50_ms, .p99_ms, .p999_ms), .background.p99_ms, $warm_up_p99_ms]
    | map(. * 10 | round / 10) | @csv' "$2/$rate/farm.out"
done
