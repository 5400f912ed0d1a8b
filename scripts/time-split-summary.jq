# Condenses the report of measure-time-split.py into the figures of a journal table.
def round_figures: walk(if type == "number" then . * 100 | round / 100 else . end);
def get_percentiles: [.p50_ms, .p99_ms];
def get_percentages: add as $total | map_values(. * 100 / $total | round | select(. > 0));

.farm as $farm
| {
  form: $farm.scratch_form,
  errors: $farm.error_count,
  rates: [$farm.scratch.achieved_rate, $farm.background.achieved_rate],
  scratch_ms: ($farm.scratch | get_percentiles),
  kinds_ms: ($farm.scratch.kinds | map_values(select(.count > 0) | get_percentiles)),
  background_ms: ($farm.background | get_percentiles),
  frames_ms: ($farm.frames | get_percentiles),
  finish_s: (.phases | {setup, trial} | map_values(.finish_time_s | [.p50, .p90, .max])),
  last_completion_s: (.last_completion_s | [.p50, .p90, .max]),
  loop_shares: (.phases.trial | [.loop_running_share, .loop_queued_share] | map([.p50, .max])),
  # Without the threads that sleep until their next arrival.
  callers: (.phases.trial.caller_states | with_entries(select(.key | test("nanosleep|futex") | not))
    | get_percentages),
  busy_cores: (.busy_cores | map_values(select(. >= 0.1))),
  per_file: ($farm.window.counters | map_values(.per_scratch_file | select(. >= 0.05)))
}
| round_figures
