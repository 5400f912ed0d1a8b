#include "node/orphan_client.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 100ms;

// Appends every reference that it acquires to `references`.
Task<Result<>> create_orphans(SimulatedNode& node, size_t count, const bool& should_stop,
                              std::vector<InodeId>& references) {
  SimulatedMount& mount = node.get_mount();
  const Entry directory = CO_TRY(co_await mount.lookup(kRootInode, Workload::kOrphanDirectory));
  references.push_back(directory.attributes.id);
  for (size_t index = 0; index < count && !should_stop; ++index) {
    const Entry file = CO_TRY(co_await mount.create(
        directory.attributes.id, node.get_host(), {.mode = S_IFREG | 0644, .is_exclusive = false}));
    references.push_back(file.attributes.id);
    CO_TRY(co_await mount.unlink(directory.attributes.id, node.get_host()));
  }
  co_return {};
}

bool is_expected_error(const Workload& workload, int code) {
  return workload.may_lack_space(code) ||
         ((code == EIO || code == kErrorReplayUnknown) && workload.may_have_disk_errors);
}

}  // namespace

Task<> create_orphan_batches(Workload& workload, SimulatedNode& node, const bool& should_stop) {
  for (bool follows_batch = false; !should_stop;) {
    if (follows_batch) {
      co_await sleep_for(node.get_loop(), 0s);  // Lets the reclaims start.
    } else if (!workload.take_orphan_batch_turn()) {
      co_await workload.wait_for_burst(node.get_loop().get_time() + kPollInterval);
      continue;
    }
    std::vector<InodeId> references;
    const uint64_t detach_count = node.get_mount().get_detach_count();
    const Result<> result = co_await create_orphans(
        node, follows_batch ? 1 : workload.orphan_batch_size, should_stop, references);
    // A rejoin between a create and its unlink can lose the file.
    if (!result && !is_expected_error(workload, result.error().code) &&
        (result.error().code != ENOENT || node.get_mount().get_detach_count() == detach_count)) {
      workload.report_violation(
          fmt::format("orphan batch on {}: {}", node.get_host(), result.error().to_string()));
    }
    for (const InodeId id : references) {
      node.close_file(id);
    }
    follows_batch = workload.creates_after_batch && !follows_batch;
  }
}

}  // namespace rollfs
