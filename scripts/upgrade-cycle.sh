# shellcheck shell=bash
# Sourced by chaos-run.sh: upgrades a local cluster in a cycle while faults make commands fail.
# shellcheck disable=SC2154

# A node that the faults restart runs this file, so it must support the active protocol.
get_restart_executable() { realpath -s "$output_directory/restart-executable"; }

# Usage: set_restart_executable EXECUTABLE
set_restart_executable() {
  local link
  link=$(get_restart_executable)
  ln -sfn "$1" "$link.new"
  mv -T "$link.new" "$link"
}

# Usage: run_upgrade_command SUBCOMMAND NODE_INDEX [OPTIONS...]
run_upgrade_command() {
  print_progress "upgrade $*"
  "$rollfs" upgrade "$1" "$cluster_directory/mnt/$2" "${@:3}"
}

# Usage: upgrade_all_nodes EXECUTABLE
# Skips the nodes that fail. The upgrades overlap, so a paused node delays no other.
upgrade_all_nodes() {
  set_restart_executable "$1"
  local index
  for index in $(shuf -i "0-$((node_count - 1))"); do
    run_upgrade_command node "$index" --binary "$1" &
    sleep 0.5
  done
  wait
}

# Usage: cycle_upgrades OLD_EXECUTABLE END_TIME
# END_TIME is a value of SECONDS.
cycle_upgrades() {
  while ((SECONDS < $2)); do
    upgrade_all_nodes "$rollfs"
    run_upgrade_command finalize $((RANDOM % node_count)) || continue
    # The pauses exceed the 10 s without entry caching and write forwarding after an upgrade.
    sleep 25
    upgrade_all_nodes "$rollfs"
    sleep 20
    until run_upgrade_command rollback $((RANDOM % node_count)) || ! has_protocol_change rollback; do
      ((SECONDS < $2)) || return 0
      sleep 1
    done
    upgrade_all_nodes "$1"
  done
}
