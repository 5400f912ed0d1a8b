#include "node/log_client.h"

#include "node/log_checker.h"

namespace rollfs {
namespace {

constexpr Duration kRoundInterval = 3s;
constexpr int kCallsPerRound = 3;
constexpr int kCallsPerBurst = 24;
constexpr uint64_t kCallsPerRead = 8;
constexpr Duration kMaxPause = 1ms;

size_t choose_record_size(Random& random) {
  return kMinLogRecordSize + random.generate_below(random.generate_below(50) == 0 ? 6000 : 200);
}

}  // namespace

Task<> append_to_log(Workload& workload, SimulatedNode& node, IncarnationIndex first_incarnation,
                     FileToken log, const bool& should_stop) {
  const Environment environment = node.get_process().get_environment();
  Random& random = environment.random;
  RecordingClient calls(workload, node.get_mount(), first_incarnation);
  std::optional<Handle> file;
  uint64_t read_offset = 0;
  int remaining_count = 0;
  while (!should_stop) {
    if (--remaining_count > 0) {
      co_await sleep_for(environment.loop, Duration(random.generate_below(kMaxPause.count())));
    } else {
      const Duration delay =
          kRoundInterval - (workload.simulator.get_elapsed_time() % kRoundInterval);
      const bool is_burst = co_await workload.wait_for_burst(environment.loop.get_time() + delay);
      remaining_count = is_burst ? kCallsPerBurst : kCallsPerRound;
    }
    co_await node.get_mount().wait_until_attached();
    calls.start_calls();
    if (file && !calls.check_handle(*file)) {
      node.get_mount().close_descriptors(file->id);
      calls.close_handle(*std::exchange(file, std::nullopt));
    }
    if (!file) {
      file = co_await calls.open_shared_file(log);
      // With a descriptor, the node watches the size and forwards its reads.
      if (file && random.generate_below(2) == 0) {
        std::ignore = co_await node.get_mount().open_descriptor(file->id, DescriptorMode::kRead);
      }
    } else if (random.generate_below(kCallsPerRead) == 0) {
      read_offset += co_await calls.read_data(*file, read_offset, Filesystem::kMaxTransferSize);
    } else {
      co_await calls.write_data(*file, std::nullopt, choose_record_size(random),
                                workload.allocate_pool_offset());
    }
  }
  if (file) {
    node.get_mount().close_descriptors(file->id);
    calls.close_handle(*file);
  }
}

}  // namespace rollfs
