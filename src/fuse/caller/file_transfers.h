// Finds the arguments of the read or write behind a request, which FUSE does not send, in /proc.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <vector>

#include "base/buffer.h"
#include "format/file_types.h"
#include "fuse/caller/thread_status.h"

namespace rollfs {

enum class TransferDirection : bool { kRead, kWrite };

// A thread that waits for the reply to a direct READ or WRITE.
struct BlockedTransfer {
  pid_t thread_id = 0;
  dev_t device_number = 0;
  RecordNumber inode_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// A system call, an AIO control block or an io_uring submission.
struct FileTransfer {
  [[nodiscard]] uint64_t get_size() const;
  [[nodiscard]] bool contains(const BlockedTransfer& request) const;

  uint64_t offset = 0;
  uint32_t flags = 0;          // RWF_*
  std::vector<iovec> buffers;  // In the address space of the thread.
  // False if the transfer may be of another file, or if `buffers` may have been reused since.
  bool is_exact = true;
  bool is_being_submitted = true;  // If false, it may have finished long ago.
  bool is_only_request = false;    // The newest entry of a ring that has one request in flight.
  bool may_have_reused_vector = false;
  bool is_ring_entry = false;
  bool has_registered_file = false;  // It may be any file.
  bool has_unknown_offset = false;   // The position of a registered file.
  // Its ring has requests in flight, but no more than entries of the file, whose writes run in
  // order.
  bool is_in_complete_ring = false;
};

// True if the call reads files into the memory of the kernel.
bool uses_kernel_buffers(const BlockedSystemCall& call);

// Returns the transfers of the file of `request` that its thread may be executing. There can be
// several: a batch of io_submit(), or the submission queues of the process, which keep finished
// entries and can have lost the right one. Those of a queue are listed newest first. Returns none
// if this process may not trace the thread.
//
// Blocks like list_file_mappings().
std::vector<FileTransfer> list_file_transfers(const BlockedTransfer& request,
                                              TransferDirection direction);

// True if the buffers of `transfer` have `data` from their byte `index` on. Blocks too.
bool has_data_in_memory(pid_t thread_id, const FileTransfer& transfer, uint64_t index,
                        ByteSpan data);
// True if a submission queue of the thread's process has an IORING_OP_FTRUNCATE. Blocks too.
bool has_ring_truncation(pid_t thread_id);

}  // namespace rollfs
