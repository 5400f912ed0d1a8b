#include "wal/block_checksummer.h"

#include <ranges>

#include "base/checksum.h"
#include "base/probe.h"
#include "runtime/worker_threads.h"

namespace rollfs {
namespace {

void compute_checksums(std::span<StagedBlocks> staged) {
  for (StagedBlocks& blocks : staged) {
    for (const Buffer& part : blocks.data) {
      blocks.checksum.checksum = compute_checksum(part.get_span(), blocks.checksum.checksum);
    }
  }
}

}  // namespace

bool BlockChecksummer::try_compute_inline(std::span<StagedBlocks> staged, uint64_t size) {
  if (size >= StreamDetector::kMinTransferSize &&
      detector_.record_transfer(size, environment_.loop.get_time())) {
    return false;
  }
  compute_checksums(staged);
  return true;
}

Task<std::vector<BlockChecksum>> BlockChecksummer::compute_on_worker(
    std::vector<StagedBlocks> staged) {
  count_probe("wal.checksummed_on_worker");
  const auto shared = std::make_shared<std::vector<StagedBlocks>>(std::move(staged));
  if (environment_.reactor == nullptr) {
    compute_checksums(*shared);
  } else {
    if (!workers_) {
      workers_ = std::make_shared<WorkerThreads>(*environment_.reactor);
    }
    const auto job = workers_->start_job([shared] { compute_checksums(*shared); });
    co_await job->wait();
  }
  const auto checksums = std::views::transform(*shared, &StagedBlocks::checksum);
  co_return std::vector(checksums.begin(), checksums.end());
}

}  // namespace rollfs
