#!/usr/bin/env bash
# Prints the verdict on the output directory of chaos-run.sh, and exits with status 0 if it passed.
# Usage: check-chaos-run.sh OUTPUT_DIRECTORY
set -euo pipefail
(($# == 1)) || { echo "usage: $0 OUTPUT_DIRECTORY" >&2 && exit 2; }

program=$(realpath "$(dirname "$0")/chaos-verdict.jq")
cd "$1"
touch fsck.json
[[ -e snapshots.json ]] || echo '{"failures": []}' >snapshots.json

# A node writes the first kind of line whenever it loses its membership.
line_pattern="warning: node '.*' joins again|warning: stores .* are lost|error: "
line_pattern+="|warning: view [0-9]+ demotes"
verdict=$(
  { grep -HE "^[-0-9]+ [0-9:.]+ ($line_pattern)" logs/node-*.log || (($? == 1)); } |
    jq -R -n -r -L "${program%/*}" -f "$program" \
      --slurpfile faults faults.jsonl --slurpfile farm farm.json \
      --slurpfile history history.json --slurpfile fsck fsck.json --rawfile chaos_log chaos.log \
      --slurpfile statuses statuses.jsonl --slurpfile snapshots snapshots.json
)
tee verdict.txt <<<"$verdict"
[[ $verdict == *$'\nverdict: passed' ]]
