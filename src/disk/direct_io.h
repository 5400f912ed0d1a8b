// Direct I/O on a block device, for the coroutines of the event loop.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "runtime/reactor.h"

namespace rollfs {

// Whatever may block on the device shares the descriptor, so that it stays open until then.
using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

// Transfers of more than 4 KiB have their own FIFO queue and a small limit in the kernel, so a
// heartbeat never waits behind a backlog of file data. An error is the errno value of the kernel,
// and a short transfer is EIO. Nothing is retried.
//
// A cancelled command that has left its queue still executes. Cancel all commands before
// destruction, which does not block: a thread keeps their buffers and descriptors until the
// kernel has completed them.
class DirectIo {
 public:
  // `sector_size` is the alignment of the buffers that the kernel receives.
  static Result<std::unique_ptr<DirectIo>> create(Reactor& reactor, uint32_t sector_size);
  virtual ~DirectIo() = default;

  virtual Task<Result<Buffer>> read(SharedDescriptor descriptor, uint64_t offset, size_t size) = 0;
  // Writes with force unit access.
  virtual Task<Result<>> write(SharedDescriptor descriptor, uint64_t offset, BufferList data) = 0;
  virtual Task<Result<>> flush(SharedDescriptor descriptor) = 0;

  // Returns when the kernel has completed every cancelled command.
  virtual Task<> drain_cancelled_commands() = 0;
};

}  // namespace rollfs
