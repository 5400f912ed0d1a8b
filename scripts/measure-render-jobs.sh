#!/usr/bin/env bash
# Times the programs of a studio on any filesystem, and verifies their results.
# See docs/development/bench.md.
# Each DIRECTORY is the same directory as seen by one node. The first run fills INPUT_DIRECTORY.
# Usage: [STEPS="trees python blender sources frames"] [SEAL_COMMAND="rollfs seal --recursive"]
#   measure-render-jobs.sh INPUT_DIRECTORY DIRECTORY...
# Needs Blender, OpenImageIO, ffmpeg, git, CMake, rsync, micromamba and /usr/src/googletest.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 INPUT_DIRECTORY DIRECTORY..." >&2 && exit 2; }
inputs=$(realpath "$1")
directories=("${@:2}")
HOME=$(mktemp -d)
tree=
trap 'rm -rf --one-file-system "$HOME" ${tree:+"$tree"}' EXIT
tree=$(mktemp -d --tmpdir="$2" jobs-XXXXXX)
export HOME MAMBA_ROOT_PREFIX=$inputs/mamba OPENBLAS_NUM_THREADS=1
printf '[safe]\ndirectory=*\n[user]\nname=bench\nemail=bench\n[gc]\nauto=0\n' >"$HOME/.gitconfig"
cd "$HOME"

# Usage: time_step NAME COMMAND...
time_step() {
  local TIMEFORMAT="$1 %3R"
  { time "${@:2}" >"$HOME/output" 2>&1; } 2>&1 || { tail "$HOME/output" >&2 && exit 1; }
}

# Passes the tree as seen by each node to the command, concurrently.
run_on_all_nodes() {
  local directory pid pids=()
  for directory in "${directories[@]}"; do
    "$@" "$directory/${tree##*/}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do
    wait "$pid" || return
  done
}

seal_tree() {
  ${SEAL_COMMAND:-true} "$1" >/dev/null
}

create_inputs() {
  local index library
  mkdir -p "$inputs"/{tree,textures,blender,repository}
  cp -a /usr/share/{blender,cmake-*,perl,zoneinfo} "$inputs/tree"
  cp -a /usr/include/{linux,c++} "$inputs/repository"
  (cd "$inputs/repository" && git init -qb main && git add -Af && git commit -qm source && git repack -adq)
  micromamba create -qy -p "$inputs/environment" -c conda-forge python numpy scipy pandas
  micromamba env export --explicit -p "$inputs/environment" >"$inputs/packages.txt"
  index=0
  for library in $(ldd "$(command -v blender)" | awk '$2 == "=>" && $1 !~ /^lib[cm]\.so/ { print $3 }'); do
    install -D -t "$inputs/blender/$((index++ % 60))" "$library"
  done
  cp "$(command -v blender)" "$inputs/blender"
  for index in {0..11}; do
    oiiotool --pattern "noise:type=uniform:seed=$index" 2048x2048 3 -d half -o "$inputs/textures/$index.exr"
  done
  oiiotool --pattern fill:top=1,0,0,1:bottom=0,0,1,1 1920x1080 4 --noise:stddev=0.02 -d half -o "$inputs/frame.exr"
  head -c 512M /dev/urandom >"$inputs/asset"
}

measure_trees() {
  mkdir "$tree/tar"
  tar -cf "$HOME/tree.tar" -C "$inputs/tree" .
  time_step rsync-tree rsync -aHXS "$inputs/tree/" "$tree/rsync"
  time_step untar-tree tar -xf "$HOME/tree.tar" -C "$tree/tar"
  time_step cp-tree cp -a "$inputs/tree" "$tree/cp"
  time_step rsync-scan rsync -ainO "$inputs/tree/" "$tree/rsync"
  diff /dev/null "$HOME/output" >&2
  printf '%s\n' "$tree"/{rsync,tar,cp} | xargs -d '\n' -P 3 -n 1 diff -r --no-dereference "$inputs/tree"
  time_step rm-tree rm -rf "$tree/rsync"
}

import_modules() {
  "$1/environment/bin/python" -c 'import numpy, scipy.stats, pandas'
}

measure_python() {
  time_step conda-create micromamba create -qy --offline --always-copy -p "$tree/environment" -f "$inputs/packages.txt"
  import_modules "$tree" # Writes the bytecode files.
  seal_tree "$tree/environment"
  time_step import-all-nodes run_on_all_nodes import_modules
  time_step import-warm import_modules "$tree"
}

start_blender() {
  LD_LIBRARY_PATH=$(seq -s : -f "$tree/blender/%g" 0 59) "$tree/blender/blender" --version
}

render_frame() {
  blender -b --factory-startup -t 2 --python-exit-code 1 --python-expr "import bpy
for index in range(12):
    bpy.ops.mesh.primitive_cube_add(size=0.9, location=(index % 4 - 1.5, index // 4 - 1, 1.5))
    material = bpy.data.materials.new(str(index))
    material.use_nodes = True
    nodes = material.node_tree.nodes
    texture = nodes.new('ShaderNodeTexImage')
    texture.image = bpy.data.images.load(f'$1/textures/{index}.exr')
    material.node_tree.links.new(texture.outputs[0], nodes['Principled BSDF'].inputs[0])
    bpy.context.object.data.materials.append(material)
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = 'CYCLES', 4, False
scene.render.resolution_percentage, scene.render.filepath = 25, '$1/render-$BASHPID.png'
bpy.ops.render.render(write_still=True)"
}

measure_blender() {
  local image images
  cp -a "$inputs"/{blender,textures} "$tree"
  seal_tree "$tree/blender"
  seal_tree "$tree/textures"
  start_blender >/dev/null
  time_step blender-start start_blender
  time_step blender-render run_on_all_nodes render_frame
  images=("$tree"/render-*.png)
  for image in "${images[@]}"; do
    oiiotool "${images[0]}" "$image" --diff >/dev/null
  done
}

build_library() {
  cmake -S "$tree/googletest" -B "$tree/build" -DBUILD_GMOCK=OFF && cmake --build "$tree/build" -j 4
}

measure_sources() {
  time_step git-clone git clone -q --no-hardlinks "$inputs/repository" "$tree/clone"
  diff -r --no-dereference -x .git "$inputs/repository" "$tree/clone"
  cp -a /usr/src/googletest "$tree"
  time_step build-googletest build_library
}

write_frames() {
  local index
  for index in {0..9}; do
    oiiotool --threads 4 "$inputs/frame.exr" --compression zips -o "$tree/frame$index.exr" || return
  done
}

write_log() {
  local index
  for index in {1..5000}; do
    echo "$index"
  done >"$tree/log"
}

copy_durably() {
  cp "$1" "$2" && sync "$2"
}

measure_frames() {
  time_step rsync-sparse rsync -aS "$inputs/textures/0.exr" "$tree/sparse.exr"
  time_step rsync-file rsync -a "$inputs/textures/0.exr" "$tree/dense.exr"
  cmp "$inputs/textures/0.exr" "$tree/sparse.exr"
  cmp "$inputs/textures/0.exr" "$tree/dense.exr"
  time_step write-frames write_frames
  oiiotool "$inputs/frame.exr" "$tree/frame9.exr" --diff >/dev/null
  time_step encode-frames ffmpeg -nostdin -xerror -threads 4 -i "$tree/frame%d.exr" -threads 4 -preset veryfast "$tree/shot.mp4"
  time_step write-log write_log
  seq 5000 | cmp - "$tree/log"
  time_step copy-in copy_durably "$inputs/asset" "$tree/v001"
  time_step copy-version copy_durably "$tree/v001" "$tree/v002"
  dd if="$tree/v002" bs=1M status=none | cmp - "$inputs/asset"
  mkdir "$tree/shot"
  touch "$tree"/shot/frame.{1..2000}.exr
  ls -l "$tree/shot" >/dev/null
  time_step list-frames ls -l "$tree/shot"
  (($(grep -c exr "$HOME/output") == 2000))
}

[[ -e $inputs/asset ]] || create_inputs >&2
for step in ${STEPS:-trees python blender sources frames}; do
  declare -F "measure_$step" >/dev/null || { echo "error: unknown step $step in STEPS" >&2 && exit 2; }
  "measure_$step"
done
