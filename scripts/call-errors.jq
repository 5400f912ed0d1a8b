# Attributes the failed calls in the report of a workload to the outages of their node.

# A workload uses or closes each descriptor within 91 s, so it can notice a loss this much later.
def descriptor_lifetime: 100;
# A call that failed just before the recovery can be recorded just after it.
def reporting_delay: 1;

def contains_time($time): .start_time <= $time and $time <= .end_time + reporting_delay;

def is_lost_descriptor:
  test("^(read|write|sync|fsync|fstat|log_status|log_size|time_status|close|other_io) (ESTALE|EIO|ENOTCONN|ECONNABORTED)$");

def format_time: floor | strftime("%T");

# The input is one interval of failed calls. Yields nothing if $outages explain it.
def describe_unexplained_error($outages):
  (if .kind | is_lost_descriptor then descriptor_lifetime else 0 end) as $delay
  | .kind as $kind | (.previous_sync_unix_time // infinite) as $sync_time
  # A file must report a loss until its first sync after the outage, however late that comes.
  # A later mount has no loss to report.
  | def is_loss_report($time):
      .start_time as $loss_time
      | $sync_time <= .end_time and $loss_time <= $time
      and all($outages[] | select(.ends_mount); .start_time < $loss_time or $time < .start_time)
      and ($kind == "sync EIO" or (.has_lost_stores and ($kind | IN("read EIO", "write EIO"))));
    # An eviction or a crash of the daemon must not disconnect the mount.
    def may_cause_error: .ends_mount or ($kind | test("ENOTCONN|ECONNABORTED") | not);
    def is_explained($time):
      any($outages[] | select(may_cause_error);
          (.end_time += $delay | contains_time($time)) or is_loss_report($time));
    select(is_explained(.first_unix_time) and is_explained(.last_unix_time) | not)
  | "\(.count) x \(.kind) at \(.first_unix_time | format_time)";
