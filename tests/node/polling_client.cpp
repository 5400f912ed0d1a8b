#include "node/polling_client.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 150ms;
constexpr uint64_t kPollsPerWrite = 20;
constexpr size_t kFileSize = 64;

}  // namespace

Task<> poll_shared_file(Workload& workload, SimulatedNode& node, IncarnationIndex first_incarnation,
                        bool is_writer, const bool& should_stop) {
  const Environment environment = node.get_process().get_environment();
  RecordingClient calls(workload, node.get_mount(), first_incarnation);
  std::optional<Handle> file;
  while (!should_stop) {
    co_await node.get_mount().wait_until_attached();
    calls.start_calls();
    if (file && !calls.check_handle(*file)) {
      calls.close_handle(*std::exchange(file, std::nullopt));
    }
    if (!file) {
      file = co_await calls.open_shared_file(kPolledFile);
    } else if (is_writer && environment.random.generate_below(kPollsPerWrite) == 0) {
      co_await calls.write_data(*file, 0, kFileSize, environment.random.generate_below(kMiB));
    } else {
      co_await calls.read_data(*file, 0, kFileSize);
    }
    co_await sleep_for(environment.loop, kPollInterval);
  }
  if (file) {
    calls.close_handle(*file);
  }
}

}  // namespace rollfs
