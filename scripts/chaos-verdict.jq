# The rules of check-chaos-run.sh, which docs/development/bench.md lists.
# The input is lines of the nodes' logs,
# each preceded by its path. All times are Unix times in seconds.

include "call-errors";

def stall_limit: 30;
def max_printed_failure_count: 40;

def parse_log_line:
  capture("node-(?<node>[0-9]+)\\.log:(?<date>[-0-9]+ [0-9:]+)(?<fraction>\\.[0-9]+) (?<text>.*)")
  | {node: (.node | tonumber), text,
     time: ((.date | strptime("%Y-%m-%d %H:%M:%S") | mktime) + ("0" + .fraction | tonumber))};

# A round lasts from its first fault until every node is a member again.
def group_rounds:
  reduce .[] as $event ([];
    ($event.wall_time_ns / 1e9) as $time
    | if $event.event == "recovered" then .[-1].end_time = $time
      elif $event.event != "inject" then .
      elif length > 0 and .[-1].end_time == infinite then .[-1].faults += [$event]
      else . + [{start_time: $time, end_time: infinite, faults: [$event]}] end);

# These faults call for a demotion at most.
def is_mild:
  (.fault == "slow-node-disk" and .latency_ms <= 100)
  or (.fault == "periodic-pause" and .down_ms <= 100);

# A partition names its smaller side. The other nodes may be evicted only if those without a fault
# do not outnumber that side.
def may_evict($node):
  [.faults[] | select(is_mild | not) | .nodes[]] as $faulty_nodes
  | (($farm[0].mounts | length) - ($faulty_nodes | length)) as $other_count
  | ($node | IN($faulty_nodes[]))
    or any(.faults[]; (.fault | endswith("partition")) and $other_count <= (.nodes | length));

# The input is a log line. The supervisor writes these two about a daemon that was killed.
def reports_injected_crash($rounds):
  . as $line
  | (.text | test("^error: the daemon \\(pid [0-9]+\\) (has crashed;|was ended by signal 9 )"))
    and any($rounds[]; contains_time($line.time)
                       and any(.faults[]; .fault == "crash" and .nodes == [$line.node]));

# Yields [start, end] of each part of a stall outside $outages, which are in order of time.
def subtract_outages($outages):
  . as $stall
  | [$outages[] | select(.start_time < $stall.end_unix_time and .end_time > $stall.start_unix_time)]
  | [$stall.start_unix_time, (.[] | .start_time, .end_time), $stall.end_unix_time]
  | .[range(0; length; 2):][:2];

# The input is statuses of nodes at any times.
def find_version_failures:
  map(select(.view_epoch != null))
  | (select(. == []) | "no status of a member was sampled"),
    (group_by(.view_epoch)[] | . as $samples
     | ((map(.protocol_version) | unique | select(length > 1) | "has protocols \(join(" and "))"),
        ([.[] | .protocol_version as $version | .members[]
         | select(all(.supported_protocol_versions[]; . != $version))
         | "has member \(.name), which lacks protocol \($version)"] | unique[]))
     | "view \($samples[0].view_epoch) \(.)");

def count_version_changes:
  map(select(.view_epoch != null)) | sort_by(.view_epoch) | map(.protocol_version)
  | [range(1; length) as $index | select(.[$index] != .[$index - 1])] | length;

($faults | group_rounds) as $rounds
| [inputs | parse_log_line] as $log_lines
| ($log_lines | map(select(.text | startswith("warning: node")))) as $evictions
| ($log_lines | map(select(.text | startswith("warning: stores")))) as $store_losses
| [$log_lines[] | {time} + (.text | capture("demotes node [0-9]+ [(]node-(?<node>[0-9]+)[)]"))
   | .node |= tonumber] as $demotions
| ($demotions | map(. as $demotion | select(any($rounds[];
    contains_time($demotion.time) and any(.faults[].nodes[]; . == $demotion.node)) | not)))
  as $other_demotions
| $farm[0] as $farm | $history[0] as $history | $fsck[0] as $fsck

# The rounds in which each node was killed, crashed, stopped or evicted.
| [$rounds[] | . as $round
   | ([(.faults[] | select(.fault | IN("kill", "crash", "stop")) | .nodes[]),
       ($evictions[] | select(.time as $time | $round | contains_time($time)) | .node)]
      | unique[]) as $node
   | {node: $node, start_time, end_time,
      ends_mount: any(.faults[]; (.fault | IN("kill", "stop")) and any(.nodes[]; . == $node)),
      has_lost_stores: any($store_losses[];
                           .node == $node and (.time as $time | $round | contains_time($time)))}] as $outages

| [({workload: "farm", nodes: $farm.mounts}, {workload: "history", nodes: $history.nodes})
   | .workload as $workload | .nodes // [] | to_entries[] | .key as $node
   | .value + {workload: $workload, node: $node,
               outages: ($outages | map(select(.node == $node)))}] as $reports

| [(select($chaos_log != "") | "cluster chaos failed: \($chaos_log)"),
   (select($rounds == [] or $rounds[-1].end_time == infinite)
    | "the fault log does not end with a recovery"),
   (select($farm.ok != true) | "farm: \($farm.failure // "no report; see farm.log")"),
   (select($history == null) | "history: no report; see history.log"),
   # The stalls are judged per node below.
   ($history.violations_by_rule // {} | del(.stall) | to_entries[] | select(.value > 0)
    | "history: \(.value) x \(.key)"),
   ($statuses | find_version_failures),
   (($snapshots[0].failures // ["no report; see snapshots.log"])[] | "snapshots: \(.)"),
   (select($fsck.is_clean != true) | "fsck: \($fsck.problems // "no report")"),
   ($log_lines[] | select((.text | startswith("error")) and (reports_injected_crash($rounds) | not))
    | "node \(.node) logged at \(.time | format_time): \(.text)"),
   ($evictions[] | . as $eviction
    | select(any($rounds[]; contains_time($eviction.time) and may_evict($eviction.node)) | not)
    | "healthy node \(.node) lost its membership at \(.time | format_time): \(.text)"),
   ($reports[] | . as $report
    | (.errors[] | describe_unexplained_error($report.outages)),
      (.stalls[]? | .call as $call | subtract_outages($report.outages)
       | select(.[1] - .[0] > stall_limit)
       | "stall of \(.[1] - .[0] | round) s from \(.[0] | format_time) in \($call)")
    | "\($report.workload) on healthy node \($report.node): \(.)")] as $failures

| ([$rounds[].faults[].fault] | group_by(.) | map("\(length) \(.[0])") | join(", ")) as $fault_counts
| "faults: \($rounds | length) rounds: \($fault_counts)",
  "outages: \($outages | length), on \($outages | map(.node) | unique | length) nodes",
  "demotions: \($demotions | length), \($other_demotions | length) of them without a fault of that node",
  "farm: \($farm.scratch.count) scratch files, \($farm.background.count) background calls,"
    + " \($farm.frames.count) frames, \($farm.error_count) failed calls",
  "history: \([$history.nodes[]?.call_count] | add) calls,"
    + " \([$history.nodes[]?.errors[].count] | add // 0) failed;"
    + " space returned after \($history.space_reclaim_s) s",
  ($snapshots[0] | select(.snapshot_count)
   | "snapshots: \(.snapshot_count) in \(.attempt_count) attempts; longest hold \(.max_hold_ms) ms"),
  "versions: \($statuses | length) statuses, \($statuses | count_version_changes) protocol changes",
  "longest call: \([$reports[].longest_stall_ms] | max // 0 | round) ms on any node,"
    + " \([$reports[] | select(.outages == []) | .longest_stall_ms] | max // 0 | round) ms on the"
    + " nodes without an outage",
  ($failures[:max_printed_failure_count][] | "failure: \(.)"),
  if $failures == [] then "verdict: passed" else "verdict: \($failures | length) failures" end
