#include "fuse/names/inode_pruning.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "fuse/host/process_files.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

// This many add about 1 ms to the pause.
constexpr size_t kSmallTableInodeCount = 1024;
// The FORGETs of one batch delay the other requests.
constexpr size_t kBatchInodeCount = 512;
constexpr Duration kBatchDelay = 1ms;

}  // namespace

// A reconfiguration without parameters only calls shrink_dcache_sb() and writes dirty pages back.
void prune_all_dentries(dev_t device_number) {
  for (const std::filesystem::path& mountpoint : list_mountpoints(device_number)) {
    const FileDescriptor root(::open(mountpoint.c_str(), O_PATH | O_CLOEXEC));
    if (get_cached_status(fmt::format("/proc/thread-self/fd/{}", root.get())).device ==
        device_number) {
      const FileDescriptor context(static_cast<int>(
          ::syscall(SYS_fspick, root.get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC)));
      ::syscall(SYS_fsconfig, context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0);
      return;
    }
  }
}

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
