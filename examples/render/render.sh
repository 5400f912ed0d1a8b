#!/usr/bin/env bash
# Renders scene.pov with POV-Ray on every node of a temporary cluster, kills one node in the middle
# of a frame, and compares all frames with a render on the local disk.
# Usage: [NODE_COUNT=4] [FRAME_COUNT=12] render.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY
set -euo pipefail

if (($# != 2)); then
  echo "usage: render.sh ROLLFS_EXECUTABLE OUTPUT_DIRECTORY" >&2
  exit 1
fi
if ! hash povray pngtopnm; then
  echo "error: install the packages povray and netpbm" >&2
  exit 1
fi

rollfs=$(realpath "$1")
scene=$(realpath "$(dirname "$0")/scene.pov")
readonly output_directory=$2 node_count=${NODE_COUNT:-4} frame_count=${FRAME_COUNT:-12}
readonly width=480 height=270 killed_node=0
if ((node_count < 2 || frame_count < 3 * node_count)); then
  echo "error: NODE_COUNT=$node_count must be at least 2," \
    "and FRAME_COUNT=$frame_count at least 3 times NODE_COUNT" >&2
  exit 1
fi
mapfile -t frames < <(seq -w 1 "$frame_count")
mkdir -p "$output_directory"
directory=$(mktemp -d --tmpdir rollfs-render-XXXXXX)

clean_up() {
  local exit_status=$?
  if [[ -f $directory/run/cluster.json ]]; then
    "$rollfs" cluster down "$directory"
  fi
  wait
  if ((exit_status == 0)); then
    rm -rf --one-file-system "$directory"
  else
    rm -rf "$directory/image"
    echo "The render failed. Its logs are in $directory/logs" >&2
  fi
}
trap clean_up EXIT

# Usage: create_job JOB_DIRECTORY
create_job() {
  mkdir -p "$1"/{locks,partial,frames}
  cp "$scene" "$1"
  touch "$1/started.log"
}

# Usage: render_frame WORKER_NAME FRAME
# Renders under a temporary name and then renames, so that frames/ holds only complete frames.
render_frame() {
  local worker_name=$1 frame=$2
  if [[ -e frames/$frame.png ]]; then
    return
  fi
  if [[ -e partial/$frame.pov-state ]]; then
    echo "$worker_name: rendering abandoned frame $frame again"
  fi
  echo "$worker_name $frame" >>started.log
  povray +Iscene.pov "+Opartial/$frame.png" "+W$width" "+H$height" +A0.1 -J -D +WT1 \
    "+K$(awk "BEGIN { print $frame / $frame_count }")" >&2
  sync "partial/$frame.png"
  mv "partial/$frame.png" frames/
  echo "$worker_name: finished frame $frame"
}

# Usage: run_worker WORKER_NAME JOB_DIRECTORY
# A worker claims a frame with flock, so the claims of a dead node end with its eviction. The first
# pass skips claimed frames. The second waits for each claim and renders what is still missing.
run_worker() {
  local worker_name=$1 frame
  exec 2>>"$directory/logs/render-$worker_name.log"
  cd "$2"
  for frame in "${frames[@]}"; do
    if flock --nonblock 3; then
      render_frame "$worker_name" "$frame"
    fi 3>>"locks/$frame"
  done
  for frame in "${frames[@]}"; do
    {
      flock 3
      render_frame "$worker_name" "$frame"
    } 3>>"locks/$frame"
  done
}

# Usage: start_workers NAME_PREFIX JOB_DIRECTORY...
# Starts one worker per directory, and sets worker_pids.
start_workers() {
  local name_prefix=$1 job_directory
  worker_pids=()
  for job_directory in "${@:2}"; do
    run_worker "$name_prefix${#worker_pids[@]}" "$job_directory" &
    worker_pids+=($!)
  done
}

wait_for_workers() {
  local pid
  for pid in "${worker_pids[@]}"; do
    wait "$pid"
  done
}

# Usage: is_rendering_later_frame WORKER_NAME JOB_DIRECTORY
# Succeeds while POV-Ray has a state file for a frame of the worker other than its first.
is_rendering_later_frame() {
  local frame
  frame=$(grep "^$1 " "$2/started.log" | tail -n +2 | tail -n 1 | cut -d ' ' -f 2)
  [[ -s $2/partial/$frame.pov-state ]]
}

echo "== Rendering $frame_count frames on the local disk"
local_job=$directory/local
create_job "$local_job"
mkdir "$directory/logs"
local_jobs=()
node_jobs=()
for ((index = 0; index < node_count; ++index)); do
  local_jobs+=("$local_job")
  node_jobs+=("$directory/mnt/$index/job")
done
SECONDS=0
start_workers local "${local_jobs[@]}"
wait_for_workers
echo "Rendered in $SECONDS s"

echo "== Rendering them on $node_count nodes"
"$rollfs" cluster up "$directory" --nodes "$node_count"
surviving_job=${node_jobs[-1]}
create_job "$surviving_job"
SECONDS=0
start_workers node "${node_jobs[@]}"
until is_rendering_later_frame "node$killed_node" "$surviving_job"; do
  if ! kill -0 "${worker_pids[killed_node]}"; then
    echo "error: the worker of node $killed_node exited before its second frame" >&2
    exit 1
  fi
  sleep 0.05
done
echo "Killing node $killed_node"
"$rollfs" cluster node "$directory" "$killed_node" kill
unset 'worker_pids[killed_node]' # This worker fails with its mount.
wait_for_workers
echo "Rendered in $SECONDS s"

echo "== Comparing the frames"
repeated_count=$(($(wc -l <"$surviving_job/started.log") - frame_count))
if ((repeated_count != 1)); then
  echo "error: $repeated_count frames were rendered again, expected 1" >&2
  exit 1
fi
# A PNG file holds the time of its render, so only the pixels can be equal.
for frame in "${frames[@]}"; do
  pngtopnm "$local_job/frames/$frame.png" >"$directory/expected.ppm"
  pngtopnm "$surviving_job/frames/$frame.png" | cmp - "$directory/expected.ppm"
done
cp "$surviving_job"/frames/*.png "$output_directory"
"$rollfs" cluster down "$directory"
"$rollfs" cluster fsck "$directory"
echo "All $frame_count frames match the local render. They are in $output_directory"
