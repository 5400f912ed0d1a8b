#include "node/workload.h"

#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr Duration kMaxBurstPause = 300us;
constexpr Duration kMaxIdlePause = 3s;
constexpr size_t kMaxViolationCount = 10;

Result<> create_shared_file(SimulatedNode& node, FileToken token) {
  const Entry entry = TRY(node.run_task(
      node.get_mount().create(kRootInode, Workload::get_shared_name(token),
                              {.mode = get_file_type(token) | 0755, .user_id = token})));
  node.close_file(entry.attributes.id);
  return {};
}

}  // namespace

Result<> Workload::create_shared_files(SimulatedNode& node) {
  for (const FileToken token : std::span(kSharedDirectories).subspan(1)) {
    TRY(create_shared_file(node, token));
  }
  for (const FileToken token : kSharedFiles) {
    TRY(create_shared_file(node, token));
  }
  for (const FileToken token : kSharedLogs) {
    TRY(create_shared_file(node, token));
  }
  TRY(create_shared_file(node, kPolledFile));
  TRY(node.create_directory(fmt::format("/{}", kOrphanDirectory)));
  return node.synchronize_file(kRootInode);
}

Result<> Workload::enable_preallocation(SimulatedNode& node) {
  may_preallocate = true;
  const InodeId id = TRY(node.open_file("/" + get_shared_name(kPreallocatedFile)));
  const Result<> result = node.run_task(
      node.get_mount().change_range(id, {.size = kPreallocatedSize, .allocates_space = true}));
  node.close_file(id);
  return result;
}

std::string Workload::get_entry_name(uint32_t partition, uint32_t name_index) const {
  return fmt::format("{:_<{}}", fmt::format("p{}n{}", partition, name_index),
                     partitions.at(partition).name_length);
}

void Workload::start_burst(uint64_t operation_count) {
  remaining_burst_ = operation_count;
  request_full_read();
  burst_started_.notify_all();
}

Task<> Workload::wait_for_turn(Environment environment) {
  const bool is_in_burst = remaining_burst_ > 0;
  remaining_burst_ -= is_in_burst ? 1 : 0;
  const Duration max_pause = is_in_burst ? kMaxBurstPause : kMaxIdlePause;
  const Duration pause(environment.random.generate_below(max_pause.count()));
  co_await burst_started_.wait_until(environment.loop.get_time() + pause);
}

void Workload::report_violation(std::string text) {
  if (violations.size() < kMaxViolationCount) {
    violations.push_back(std::move(text));
  }
}

}  // namespace rollfs
