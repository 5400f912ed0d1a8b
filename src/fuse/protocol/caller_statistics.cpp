#include "fuse/protocol/caller_statistics.h"

#include <nlohmann/json.hpp>
#include <span>

#include "fuse/process/thread_status.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

void add_process(Json& counters, uint32_t thread_id) {
  const std::string status = read_thread_status(thread_id);
  if (pid_t process_id = 0; find_status_field(status, "Tgid") >> process_id) {
    constexpr size_t kNameOffset = std::string_view("Name:\t").size();
    counters["pid"] = process_id;
    counters["command"] = status.substr(kNameOffset, status.find('\n') - kNameOffset);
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
