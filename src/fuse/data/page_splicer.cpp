#include "fuse/data/page_splicer.h"

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t kMaxDescriptorCount = 512;
constexpr size_t kMaxOffsetCountPerJob = 4096;
// Without CAP_DAC_READ_SEARCH, the open walks a path, on which the flush can hold a lock.
constexpr Duration kSpliceTimeout = 1s;

}  // namespace

Task<Result<PagePipe>> PageSplicer::splice_pages(KernelInodeId inode,
                                                 std::vector<FileRange> ranges) {
  const auto last_job = last_jobs_.find(inode);
  if (last_job == last_jobs_.end() ? last_jobs_.size() == kMaxDescriptorCount
                                   : last_job->second->get_result().error_code == EPERM) {
    co_return make_error(EPERM);
  }
  if (last_splice_ && !last_splice_->is_finished()) {
    co_return make_error(ETIMEDOUT);
  }
  std::optional<PagePipe> pipe = PagePipe::create();
  if (!pipe) {
    co_return make_error(EMFILE);
  }
  const auto write_end = std::make_shared<FileDescriptor>(std::move(pipe->write_end));
  const std::shared_ptr<WorkerJob> job = last_splice_ = last_jobs_[inode] = worker_.start_job(
      {WorkerJobKind::kSplicePages, inode}, {.ranges = std::move(ranges)}, write_end);
  if (!co_await job->wait_until(loop_.get_time() + kSpliceTimeout)) {
    count_probe("fuse.page_splice_timed_out");
    co_return make_error(ETIMEDOUT);
  }
  pipe->write_end = std::move(*write_end);
  if (const int error_code = job->get_result().error_code; error_code != 0) {
    co_return make_error(error_code);
  }
  co_return std::move(*pipe);
}

Task<std::vector<uint64_t>> PageSplicer::select_dirty_pages(KernelInodeId inode,
                                                            std::vector<uint64_t> offsets) {
  std::vector<uint64_t> dirty_offsets;
  for (std::span<const uint64_t> remaining = offsets;
       !remaining.empty() && last_jobs_.contains(inode);) {
    const auto batch = remaining.first(std::min(remaining.size(), kMaxOffsetCountPerJob));
    remaining = remaining.subspan(batch.size());
    const WorkerResult result = co_await worker_.run_job({WorkerJobKind::kSelectDirtyPages, inode},
                                                         {.offsets = {batch.begin(), batch.end()}});
    std::ranges::copy(result.dirty_offsets, std::back_inserter(dirty_offsets));
    if (!last_jobs_.contains(inode)) {  // The job can have opened the file again.
      worker_.start_job(WorkerJobKind::kCloseFile, inode);
    }
  }
  co_return dirty_offsets;
}

void PageSplicer::close_file(KernelInodeId inode) {
  if (const auto last_job = last_jobs_.extract(inode)) {
    closes_.spawn_inline(close_after_job(inode, last_job.mapped()));
  }
}

Task<> PageSplicer::close_all_files() {
  while (!last_jobs_.empty()) {
    close_file(last_jobs_.begin()->first);
  }
  return closes_.join();
}

Task<> PageSplicer::close_after_job(KernelInodeId inode, std::shared_ptr<WorkerJob> job) {
  co_await job->wait();
  co_await worker_.run_job(WorkerJobKind::kCloseFile, inode);
}

}  // namespace rollfs
