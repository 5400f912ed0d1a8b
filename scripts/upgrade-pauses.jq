# The table of rolling-upgrade-run.sh. $upgrades and $downgrades are the rows of
# measure-upgrade-pause.py, and $farm is the report of the farm that ran meanwhile.

def own_limit_ms: 250;
def others_limit_ms: 50;

# Adds the longest calls of the farm that ended in the window of the row.
def add_farm_calls:
  [(.start_unix_time, .end_unix_time) - $farm[0].start_unix_time | . * 10 | round] as [$first, $last]
  | [$farm[0].mounts[].longest_stall_ms_per_100ms[$first:$last] | max] as $longest
  | .mount_index as $index
  | .farm_own_ms = $longest[$index] | .farm_others_ms = ($longest | del(.[$index]) | max);

def pad_text($width): . + " " * ([$width - length, 1] | max);

def summarize_values($limit_ms):
  map(values) | sort
  | if . == [] then ""
    else "\(.[length / 2 | floor] | round), \(.[-1] | ceil);"
      + " \(map(select(. > $limit_ms)) | length) of \(length) above \($limit_ms)" end;

def format_line($name; $with_upgrade; $control):
  ($name | pad_text(40)) + ($with_upgrade | pad_text(32)) + $control;

format_line("ms: median, maximum"; "with an upgrade"; "control"),
({upgrade: $upgrades, downgrade: $downgrades} | to_entries[] | .key as $direction
 | .value | map(add_farm_calls)
 | (["reported_pause_ms", "pause of the daemon", own_limit_ms],
    ["own_ms", "probe, that node", own_limit_ms],
    ["farm_own_ms", "farm call, that node", own_limit_ms],
    ["others_ms", "probe, other nodes", others_limit_ms],
    ["farm_others_ms", "farm call, other nodes", others_limit_ms]) as [$key, $name, $limit_ms]
 | format_line("\($direction): \($name)";
     map(select(.is_control | not)[$key]) | summarize_values($limit_ms);
     map(select(.is_control)[$key]) | summarize_values($limit_ms)))
