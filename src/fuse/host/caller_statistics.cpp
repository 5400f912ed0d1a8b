#include "fuse/host/caller_statistics.h"

#include <nlohmann/json.hpp>
#include <span>

#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

void add_process(Json& counters, uint32_t thread_id) {
  if (const auto ids = read_process_ids(static_cast<pid_t>(thread_id))) {
    std::string command;
    std::getline(find_status_field("\n" + read_thread_status(ids->process_id), "Name") >> std::ws,
                 command);
    counters["pid"] = ids->process_id;
    counters["command"] = command;
  }
}

}  // namespace

Json CallerStatistics::encode_counters(TimePoint start_time) const {
  const auto encode_sets = [start_time](std::span<const EntrySet> sets) {
    Json output = Json::object();
    for (const EntrySet& set : sets) {
      for (const Entry& entry : set) {
        if (entry.serial_number == 0) {
          continue;
        }
        Json& counters = output[std::to_string(entry.serial_number)];
        counters = {{"uid", entry.user_id},
                    {"request_count", entry.request_count},
                    {"read_bytes", entry.read_size},
                    {"written_bytes", entry.written_size}};
        if (entry.thread_id != 0 && entry.time >= start_time) {
          add_process(counters, entry.thread_id);
        }
      }
    }
    return output;
  };
  return {{"users", encode_sets(user_sets_)}, {"threads", encode_sets(thread_sets_)}};
}

}  // namespace rollfs
