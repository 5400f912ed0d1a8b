// Finds the arguments of the read or write behind a request, which FUSE does not send, in /proc.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <vector>

#include "base/buffer.h"
#include "format/file_types.h"
#include "fuse/host/thread_status.h"

namespace rollfs {

enum class TransferDirection : bool { kRead, kWrite };

inline constexpr uint32_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which older headers lack.

// A thread that waits for the reply to a direct READ or WRITE.
struct BlockedTransfer {
  pid_t thread_id = 0;
  dev_t device_number = 0;
  RecordNumber inode_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// A system call or an AIO control block.
struct FileTransfer {
  [[nodiscard]] uint64_t get_size() const;
  [[nodiscard]] bool contains(const BlockedTransfer& request) const;
  // Returns the sizes of the requests into which the kernel splits the first `size` bytes.
  [[nodiscard]] std::vector<uint64_t> list_request_sizes(uint64_t size, size_t max_pages) const;
  // For a write. `has_append_mode` is true if the descriptor has O_APPEND.
  [[nodiscard]] bool is_append(bool has_append_mode) const;

  uint64_t offset = 0;
  uint32_t flags = 0;          // RWF_*
  std::vector<iovec> buffers;  // In the address space of the thread.
};

// True if `call` reads or writes one buffer of `size` bytes.
bool is_single_buffer_call(const std::optional<BlockedSystemCall>& call, uint64_t size);
// True if the call reads files into the memory of the kernel.
bool uses_kernel_buffers(const BlockedSystemCall& call);

// Returns the buffers of the synchronous read `call` of the thread, whatever its descriptor is now.
std::vector<iovec> list_read_buffers(pid_t thread_id, const BlockedSystemCall& call);

// Returns the transfers of the file of `request` that its thread may be executing: several for a
// batch of io_submit(). Returns none if this process may not trace the thread, and for io_uring,
// whose submission queue the program can overwrite while the request waits.
//
// Blocks like list_file_mappings().
std::vector<FileTransfer> list_file_transfers(const BlockedTransfer& request,
                                              TransferDirection direction);

}  // namespace rollfs
