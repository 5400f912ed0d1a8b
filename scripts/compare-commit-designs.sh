#!/usr/bin/env bash
# Compares the ways to commit blocks. Usage: compare-commit-designs.sh ROLLFS EMBEDDED_KIB:RING_KIB...
set -uo pipefail
rollfs=$1
cluster=/dev/shm/commit-designs
archive=$(mktemp)
tar -cf "$archive" -C /usr/include linux
file_count=$(tar -tf "$archive" | wc -l)

get_time_us() { echo $(($(date +%s%N) / 1000)); }
measure_writes() {
  local start_time
  start_time=$(get_time_us)
  dd if=/dev/shm/commit-random of="$cluster/mnt/0/$1" bs="$1" count="$2" status=none
  echo -n " $1=$(($2 * 1000000 / ($(get_time_us) - start_time)))"
}
measure_extraction() {
  local start_time
  mkdir "$cluster/mnt/0/$1"
  python3 -c "import os; os.setxattr('$cluster/mnt/0/$1', 'user.rollfs.durability', b'$1')"
  start_time=$(get_time_us)
  tar -xf "$archive" -C "$cluster/mnt/0/$1"
  echo -n " tar_$1=$((($(get_time_us) - start_time) / file_count))"
}
limit_after_setup() {
  while read -r line; do
    [[ $line != trial:*files/s* ]] || "$rollfs" cluster limit-disk $cluster --bandwidth 100M >&2
  done
}

head -c 64M /dev/urandom >/dev/shm/commit-random
for variant in "${@:2}"; do
  export ROLLFS_EMBEDDED_KIB=${variant%:*} ROLLFS_RING_KIB=${variant#*:}
  "$rollfs" cluster up $cluster --nodes 16 -o cache_size=256M >/dev/null
  echo -n "$variant"
  measure_writes 4k 2000
  measure_writes 32k 1000
  measure_writes 64k 800
  measure_extraction write
  measure_extraction close
  "$rollfs" cluster limit-disk $cluster --bandwidth 100M >/dev/null
  echo -n " limited:"
  measure_writes 32k 400
  measure_writes 64k 400
  "$rollfs" cluster limit-disk $cluster >/dev/null
  "$rollfs" bench farm --mounts "$(seq -s, -f "$cluster/mnt/%g" 0 15)" --scale 0.25 --rate 1250 \
    --duration 12s --seed 7 --keep-files --json 2> >(limit_after_setup 2>/dev/null) |
    jq -r '" scratch=\(.scratch | [.p50_ms, .p99_ms]) second=\(.scratch.kinds.second_node.p50_ms)"
      + " append=\(.background.kinds.append.p50_ms) frame=\(.frames.p50_ms) errors=\(.error_count)"'
  "$rollfs" cluster down $cluster >/dev/null
  rm -rf --one-file-system $cluster
done
rm "$archive" /dev/shm/commit-random
