#include "node/control/work_report.h"

#include <sys/resource.h>

#include "base/work_counters.h"
#include "node/control/lock_queries.h"

namespace rollfs {
namespace {

int64_t to_microseconds(timeval time) { return (time.tv_sec * 1'000'000) + time.tv_usec; }

}  // namespace

nlohmann::json encode_work_counters() {
  const WorkCounters& counters = get_work_counters();
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  // An initializer list would allocate an array for each entry, which the counters would include.
  nlohmann::json output;
  output["user_time_us"] = to_microseconds(usage.ru_utime);
  output["system_time_us"] = to_microseconds(usage.ru_stime);
  output["context_switches"] = usage.ru_nvcsw + usage.ru_nivcsw;
  if (kCountsLibraryCalls) {
    output["threads_created"] = get_created_thread_count();
    output["malloc_calls"] = counters.malloc_calls;
  }
  output["coroutine_frames"] = counters.coroutine_frames;
  output["loop_iterations"] = counters.loop_iterations;
  output["fuse_requests"] = counters.fuse_requests;
  output["offloaded_replies"] = counters.offloaded_replies;
  output["peer_messages"] = counters.peer_messages;
  for (size_t type = 0; type < counters.lock_messages.size(); ++type) {
    if (const uint64_t count = counters.lock_messages.at(type); count > 0) {
      output["lock_messages." + get_lock_type_name(type)] = count;
    }
  }
  uint64_t command_count = 0;
  for (const auto& [name, count] :
       {std::pair{"disk_commands.read", counters.disk_reads},
        {"disk_commands.cached_write", counters.disk_cached_writes},
        {"disk_commands.durable_write", counters.disk_durable_writes},
        {"disk_commands.flush", counters.disk_flushes},
        {"disk_commands.discard", counters.disk_discards},
        {"disk_commands.reservation", counters.disk_reservation_commands}}) {
    output[name] = count;
    command_count += count;
  }
  output["disk_commands"] = command_count;
  return output;
}

}  // namespace rollfs
