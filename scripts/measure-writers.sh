#!/usr/bin/env bash
# Times programs that write, in a local directory and on a temporary cluster with each durability.
# Prints the median seconds, and fails if a result differs from the local one.
# Usage: [RUNS=3] [USER_ID=0] [MODES="local write close"] \
#          measure-writers.sh ROLLFS_EXECUTABLE LOCAL_DIRECTORY [JOB...]
# LOCAL_DIRECTORY keeps the inputs for later runs. Needs root, g++, git, rsync, netcdf-bin,
# openimageio-tools and ffmpeg.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 ROLLFS_EXECUTABLE LOCAL_DIRECTORY [JOB...]" >&2 && exit 2; }

rollfs=$(realpath "$1")
local_directory=$(realpath "$2")
export inputs=$local_directory/inputs
shift 2
(($# > 0)) || set -- write-4k write-1m cp tar cp-a rsync rsync-sparse git ld netcdf exr ffmpeg log

# Each writes to the name `output` in its working directory.
# shellcheck disable=SC2016
declare -A commands=(
  [write-4k]='dd if="$inputs/large" of=output bs=4k count=10000 status=none'
  [write-1m]='dd if="$inputs/large" of=output bs=1M status=none'
  [cp]='cp "$inputs/large" output'
  [tar]='mkdir output && tar -xf "$inputs/tree.tar" -C output'
  [cp-a]='cp -a "$inputs/tree" output'
  [rsync]='rsync -aHXS "$inputs/tree/" output'
  [rsync-sparse]='rsync -S "$inputs/frame.exr" output'
  [git]='git clone -q "$inputs/tree.bundle" -b main --separate-git-dir=git output'
  [ld]='g++ -fuse-ld=bfd -static "$inputs/main.o" -o output -Wl,--whole-archive -lstdc++ -Wl,--no-whole-archive'
  [netcdf]='nccopy -k nc4 -c y/16,x/64 "$inputs/grid.nc" output'
  [exr]='oiiotool "$inputs/frame.exr" --attrib DateTime 2020:01:01 --nosoftwareattrib --compression zips -o:fileformatname=exr output'
  [ffmpeg]='ffmpeg -v error -f lavfi -i testsrc2=d=4:s=hd720 -c:v mjpeg -q:v 2 -f mov output'
  [log]='for line in {1..5000}; do echo "rendered tile $line"; done >output'
)

create_inputs() (
  mkdir -p "$inputs.partial/tree"
  cd "$inputs.partial"
  cp -rL /usr/include/linux /usr/share/zoneinfo/America tree
  tar -cf tree.tar -C tree .
  git init -q -b main --bare git
  git --git-dir=git --work-tree=tree add .
  git --git-dir=git --work-tree=tree -c user.name=a -c user.email=a@example.com commit -qm tree
  git --git-dir=git bundle create -q tree.bundle main
  head -c 512M /dev/urandom >large
  g++ -x c++ -c -o main.o - <<<'int main() {}'
  oiiotool --pattern noise 1920x1080 4 -d half -o frame.exr
  ncgen -o grid.nc <<<"netcdf grid { dimensions: y = 2048, x = 2048; variables: int v(y, x);
                       data: v = $(seq -s, $((2048 * 2048))); }"
  chmod -R a+rX .
  mv "$inputs.partial" "$inputs"
)

# Prints the seconds that JOB takes in the new DIRECTORY.
measure_job() {
  local job=$1 directory=$2 TIMEFORMAT=%R
  rm -rf "$directory"
  install -d -o "${USER_ID:-0}" "$directory"
  { time setpriv --reuid "${USER_ID:-0}" --regid "${USER_ID:-0}" --clear-groups \
    env -C "$directory" HOME=/ bash -c "${commands[$job]}" </dev/null 2>&3; } 3>&2 2>&1
}

[[ -d $inputs ]] || create_inputs
cluster=$(mktemp -d /dev/shm/rollfs-writers.XXXXXX)
chmod 755 "$cluster"
trap '"$rollfs" cluster down "$cluster" >/dev/null && rm -rf "$cluster" "$local_directory/job"' EXIT
"$rollfs" cluster up "$cluster" --nodes 2 -o allow_other >/dev/null
declare -A directories=([local]=$local_directory/job [write]=$cluster/mnt/0/write
  [close]=$cluster/mnt/0/close)
read -ra modes <<<"${MODES:-local write close}"

printf '%-14s' job "${modes[@]}"
for job; do
  declare -A durations=()
  for ((run = 0; run < ${RUNS:-3}; ++run)); do
    for mode in "${modes[@]}"; do
      [[ $mode == local ]] || "$rollfs" tune "$cluster/mnt/0" -o "durability=$mode"
      durations[$mode]+="$(measure_job "$job" "${directories[$mode]}")"$'\n'
    done
  done
  printf '\n%-14s' "$job"
  for mode in "${modes[@]}"; do
    printf '%-14s' "$(printf %s "${durations[$mode]}" | sort -n | sed -n "$(((${RUNS:-3} + 1) / 2))p")"
    [[ $mode == local ]] ||
      diff -rq -x .git "${directories[local]}/output" "$cluster/mnt/1/$mode/output"
  done
done
echo
