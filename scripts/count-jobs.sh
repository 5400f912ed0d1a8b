#!/usr/bin/env bash
# Prints the number of parallel jobs: one per core, with 1.5 GiB of memory for each.
set -euo pipefail

readonly job_memory_kib=$((1536 * 1024))

memory_kib=$(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo)
cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
if [[ $cgroup_limit != max ]] && ((cgroup_limit / 1024 < memory_kib)); then
  memory_kib=$((cgroup_limit / 1024))
fi

core_count=$(nproc)
job_count=$((memory_kib / job_memory_kib))
echo $((job_count < 1 ? 1 : job_count < core_count ? job_count : core_count))
