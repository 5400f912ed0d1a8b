# shellcheck shell=bash
# Sourced by the scripts that run workloads and faults on a temporary local cluster. They set
# `rollfs` and `output_directory` first.
# shellcheck disable=SC2154

# The logs of the nodes are in local time.
export TZ=UTC

declare -A workload_pids=()
cluster_directory=

fail() {
  echo "error: $1" >&2
  exit 1
}

print_progress() { printf '%(%T)T %s\n' -1 "$1" >&2; }

# Keeps the logs and deletes the image. The workloads end before the mounts vanish under them.
clean_up() {
  local exit_status=$?
  trap '' INT TERM HUP PIPE
  set +e
  kill -KILL "${workload_pids[@]}" 2>/dev/null
  if [[ -f $cluster_directory/run/cluster.json ]]; then
    "$rollfs" cluster down "$cluster_directory" ||
      fail "the cluster in $cluster_directory did not stop"
  fi
  wait
  cp -r "$cluster_directory/logs" "$output_directory"
  rm -rf --one-file-system "$cluster_directory"
  exit "$exit_status"
}

# Creates the output directory, and sets `cluster_directory`.
prepare_cluster_directory() {
  command -v jq >/dev/null || fail "jq is not installed"
  mkdir -p "$output_directory"
  [[ -z $(ls -A "$output_directory") ]] || fail "$output_directory is not empty"
  cluster_directory=$(mktemp -d --tmpdir="${TMPDIR:-/dev/shm}" rollfs-run-XXXXXX)
  trap clean_up EXIT
  trap 'exit 129' HUP
  trap 'exit 130' INT
  trap 'exit 143' TERM
}

# Usage: start_cluster NODE_COUNT [CLUSTER_UP_OPTIONS...]
# Sets `cluster_directory`, and `mountpoints` to the value for --mounts.
start_cluster() {
  [[ -n $cluster_directory ]] || prepare_cluster_directory
  "$rollfs" cluster up "$cluster_directory" --nodes "$1" -o "${MOUNT_OPTIONS:-cache_size=256M}" \
    "${@:2}" >&2
  # The stand-in represents another machine, so the threads of the workloads must not starve it.
  # Where permitted, it gets the priority of the daemons.
  local disk_pid
  read -r disk_pid _ <"$cluster_directory/run/disk.pid"
  renice -n -10 -g "$disk_pid" >/dev/null 2>&1 || true
  # With autogroup scheduling, a nice value counts only among the threads of one session.
  echo -10 2>/dev/null >"/proc/$disk_pid/autogroup" || true
  mountpoints=$cluster_directory/mnt/0
  local index
  for ((index = 1; index < $1; ++index)); do
    mountpoints+=,$cluster_directory/mnt/$index
  done
}

# Usage: start_workload NAME READY_PREFIX ARGUMENTS...
# Runs `rollfs bench NAME` in the background, with its report in NAME.json and its progress in
# NAME.log. Returns when a line of the latter starts with READY_PREFIX.
start_workload() {
  start_program "$1" "$2" "$rollfs" bench "$1" --mounts "$mountpoints" --json "${@:3}"
}

# Usage: start_program NAME READY_PREFIX COMMAND...
start_program() {
  local log=$output_directory/$1.log
  : >"$log"
  "${@:3}" >"$output_directory/$1.json" 2>"$log" &
  workload_pids[$1]=$!
  until grep -q "^$2" "$log"; do
    kill -0 "${workload_pids[$1]}" 2>/dev/null || fail "$1 ended early: $(tail -n 3 "$log")"
    sleep 0.1
  done
}

# Usage: wait_for_workload NAME
# Returns its exit status.
wait_for_workload() {
  local exit_status=0
  wait "${workload_pids[$1]}" || exit_status=$?
  unset "workload_pids[$1]"
  return "$exit_status"
}

# Usage: start_history OPTIONS...
# Records until it is stopped.
start_history() {
  start_workload history recording --duration 86400s "$@"
}

# Usage: stop_workload NAME
stop_workload() {
  kill -TERM "${workload_pids[$1]}" 2>/dev/null || true
  wait_for_workload "$1"
}

# Usage: has_protocol_change finalize|rollback
has_protocol_change() {
  ! "$rollfs" upgrade status "$cluster_directory/mnt/$((RANDOM % node_count))" --json |
    jq -e -n "input | .$1 == null" >/dev/null
}

# Writes the report to fsck.json, and returns the exit status of fsck.
stop_and_check_cluster() {
  "$rollfs" cluster down "$cluster_directory" >&2 &&
    "$rollfs" cluster fsck "$cluster_directory" --json >"$output_directory/fsck.json"
}
