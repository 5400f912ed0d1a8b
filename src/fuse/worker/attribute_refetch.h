// Makes the kernel fetch the attributes of a file. No notification can lower the size that it has
// cached, or change the permissions.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "format/file_types.h"
#include "fuse/protocol/channel.h"
#include "fuse/protocol/node_id.h"
#include "fuse/worker/internal_call.h"

namespace rollfs {

struct MountedFile {
  dev_t device_number = 0;
  FuseNodeId node_id = 0;
  InodeId id;
  std::string path;  // From the root of the volume. Used only without CAP_DAC_READ_SEARCH.
};

struct alignas(uint64_t) ThreadDescriptor {
  pid_t thread_id = 0;
  int descriptor = -1;
};

enum class RefetchOutcome : uint8_t {
  kStored,       // The cached value is that of a GETATTR that began during the call.
  kDiscarded,    // The kernel has discarded the reply.
  kUnreachable,  // This process cannot open the file.
};

// These send requests to the mount, so the event loop must not call them.
// A smaller size also counts as stored. Sets `handle` once it has opened the file.
RefetchOutcome refetch_size(const MountedFile& file, FuseChannel channel,
                            std::atomic<ThreadDescriptor>* handle = nullptr);
// Sends no request. Returns nothing unless the refetch with `handle` has the file open.
std::optional<uint64_t> read_cached_size(const MountedFile& file, ThreadDescriptor handle);
// Returns an O_PATH descriptor, or an invalid one. The caller has an InternalCall.
FileDescriptor open_mounted_file(const MountedFile& file);
// For the mode, the owner and the group, and a link count above 0, without which link() fails.
RefetchOutcome refetch_permissions(const MountedFile& file);
// Makes the kernel store all attributes, through a SETATTR of the access time that the daemon does
// not execute. Waits for the kernel's lock on the inode. Only the owner and root can reach a file
// so.
RefetchOutcome force_attributes(const MountedFile& file);
// The same for an open file, which it also finds on a detached mount.
void force_size(const MountedFile& file, FuseChannel channel);

}  // namespace rollfs
