#include "fuse/cache/inode_pruning.h"

namespace rollfs {
namespace {

// This many add about 1 ms to the pause.
constexpr size_t kSmallTableInodeCount = 1024;
// The FORGETs of one batch delay the other requests.
constexpr size_t kBatchInodeCount = 512;
constexpr Duration kBatchDelay = 1ms;

}  // namespace

Task<> prune_idle_inodes(EventLoop& loop, WorkerThreads& workers, FuseChannel channel,
                         const InodeTable& table) {
  // Descending, since a directory usually precedes its entries, which keep it in use.
  KernelInodeId inode = table.get_id_limit() - 1;
  while (inode > FUSE_ROOT_ID && table.get_inode_count() > kSmallTableInodeCount) {
    std::vector<KernelInodeId> batch;
    for (; inode > FUSE_ROOT_ID && batch.size() < kBatchInodeCount; --inode) {
      if (table.get_inode(inode).lookup_count > 0) {
        batch.push_back(inode);
      }
    }
    const auto result = std::make_shared<Result<>>();
    const std::shared_ptr<WorkerThreads::Job> job = workers.start_job(
        [channel, batch = std::move(batch), result] { *result = channel.prune_inodes(batch); });
    co_await job->wait();
    if (!*result) {
      co_return;
    }
    co_await sleep_for(loop, kBatchDelay);
  }
}

}  // namespace rollfs
