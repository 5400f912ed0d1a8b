// Computes the checksums of the blocks of a transaction, on a worker thread during a stream.
#pragma once

#include "base/stream_detector.h"
#include "format/log_entry.h"
#include "runtime/environment.h"

namespace rollfs {

class WorkerThreads;

// The consecutive blocks of one disk write.
struct StagedBlocks {
  BlockChecksum checksum;
  BufferList data;
};

class BlockChecksummer {
 public:
  explicit BlockChecksummer(Environment environment) : environment_(environment) {}

  // Sets the checksums of `staged`, which has `size` bytes, unless a worker should compute them.
  bool try_compute_inline(std::span<StagedBlocks> staged, uint64_t size);
  // Without a reactor, the event loop stands in for the worker.
  Task<std::vector<BlockChecksum>> compute_on_worker(std::vector<StagedBlocks> staged);

 private:
  Environment environment_;
  StreamDetector detector_;
  std::shared_ptr<WorkerThreads> workers_;
};

}  // namespace rollfs
