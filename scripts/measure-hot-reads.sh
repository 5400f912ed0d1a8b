#!/usr/bin/env bash
# Prints the rates of repeated reads and mappings of files of 64 MiB. See docs/sealed-files.md.
# Usage: measure-hot-reads.sh FILE...
set -euo pipefail
(($# >= 1)) || { echo "usage: $0 FILE..." >&2 && exit 2; }

measure_reads() {
  dd if="$1" of=/dev/null bs=1M status=none
  fio --name hot --filename "$1" --readonly --size 64M --rw randread --bs 16k --invalidate 0 \
    --time_based --runtime 1 --minimal | cut -d ';' -f 8
}

measure_mappings() {
  seq 4 | xargs -P 4 -n 1 python3 -c 'import mmap, sys, time
end_time, count = time.monotonic() + 1, 0
while time.monotonic() < end_time:
    with open(sys.argv[1]) as file, mmap.mmap(file.fileno(), 32 << 20, prot=mmap.PROT_READ) as data:
        count += len(data[:: mmap.PAGESIZE]) > 0
print(count)' "$1" | awk '{ sum += $1 } END { print sum }'
}

for _ in 1 2 3; do
  for file in "$@"; do
    echo "$file: $(measure_reads "$file") reads/s, $(measure_mappings "$file") mappings/s"
  done
done
