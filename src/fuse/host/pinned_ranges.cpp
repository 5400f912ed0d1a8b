#include "fuse/host/pinned_ranges.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>

#include "fuse/host/asynchronous_calls.h"
#include "fuse/host/file_transfers.h"
#include "fuse/host/process_files.h"
#include "fuse/host/process_scan.h"
#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

using Path = std::filesystem::path;

bool allows_direct_reads(const Path& link, dev_t own_device) {
  uint32_t flags = 0;
  find_status_field(read_descriptor_status(link), "flags") >> std::oct >> flags;
  return (flags & O_DIRECT) != 0 && (flags & O_ACCMODE) != O_WRONLY &&
         get_cached_status(link).device != own_device;
}

// FOPEN_DIRECT_IO pins the buffer without O_DIRECT. `link` is /proc/PID/task/TID/fd/NUMBER.
bool may_pin_read_buffers(const Path& link, dev_t own_device) {
  const CachedStatus source = get_cached_status(link);
  const pid_t thread_id = std::stoi(link.parent_path().parent_path().filename());
  return source.device != 0 && source.device != own_device &&
         (allows_direct_reads(link, own_device) ||
          (source.is_regular_file &&
           read_filesystem_type(thread_id, source.device).value_or("").starts_with("fuse")));
}

bool has_pinning_source(pid_t process_id, dev_t own_device) {
  return has_descriptor_link(
      process_id, [&](const Path& link) { return may_pin_read_buffers(link, own_device); });
}

// `call` is a read. If its descriptor was closed while it runs, its source is unknown.
bool may_pin_buffer(dev_t own_device, const Path& thread, const BlockedSystemCall& call) {
  const Path link = thread / "fd" / std::to_string(static_cast<uint32_t>(call.arguments[0]));
  if (std::error_code error; std::filesystem::is_symlink(link, error)) {
    return may_pin_read_buffers(link, own_device);
  }
  const std::optional<BlockedSystemCall> later_call =
      try_read_blocked_system_call(std::stoi(thread.filename()));
  return later_call && later_call->number == call.number && later_call->arguments == call.arguments;
}

// Returns the parts of `mappings` that [begin_address, end_address) covers.
PinnedRanges list_mapped_ranges(const std::vector<FileMapping>& mappings, uint64_t begin_address,
                                uint64_t end_address) {
  PinnedRanges ranges;
  for (const FileMapping& mapping : mappings) {
    const uint64_t begin = std::max(begin_address, mapping.begin_address);
    const uint64_t end = std::min(end_address, mapping.end_address);
    if (const uint64_t offset = mapping.file_offset + begin - mapping.begin_address; begin < end) {
      ranges.emplace(mapping.inode_number, FileRange{offset, offset + end - begin});
    }
  }
  return ranges;
}

// `call` is a process_vm_writev(), which names its target in the PID namespace of `thread`.
bool may_write_to_mapping(const Path& thread, const BlockedSystemCall& call, dev_t device) {
  std::error_code error;
  return !std::filesystem::equivalent(thread / "ns/pid", "/proc/self/ns/pid", error) ||
         !list_writable_mappings(fmt::format("/proc/{}", static_cast<pid_t>(call.arguments[0])),
                                 device)
              .empty();
}

// Returns the parts of `mappings` in the buffers of the blocked reads of `threads` that
// `is_selected` accepts. Returns nothing if one of them writes to the mappings of another process.
std::optional<PinnedRanges> list_blocked_buffers(
    const std::vector<Path>& threads, dev_t device, const std::vector<FileMapping>& mappings,
    const std::function<bool(const Path& thread, const BlockedSystemCall&)>& is_selected) {
  PinnedRanges ranges;
  for (const Path& thread : threads) {
    const pid_t thread_id = std::stoi(thread.filename());
    const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
    if (call && call->number == SYS_process_vm_writev &&
        may_write_to_mapping(thread, *call, device)) {
      return std::nullopt;
    }
    if (!call || mappings.empty()) {
      continue;
    }
    PinnedRanges call_ranges;
    for (const iovec& buffer : list_read_buffers(thread_id, *call)) {
      const auto address = reinterpret_cast<uint64_t>(buffer.iov_base);
      call_ranges.merge(list_mapped_ranges(mappings, address, address + buffer.iov_len));
    }
    // A thread of io_uring shows the system call of the thread that has created it.
    if (!call_ranges.empty() && !is_io_uring_worker(thread_id) && is_selected(thread, *call)) {
      ranges.merge(call_ranges);
    }
  }
  return ranges;
}

}  // namespace

uint64_t read_storage_counter(pid_t process_id) {
  uint64_t size = 0;
  find_status_field(read_thread_file(process_id, "../../io"), "read_bytes") >> size;
  return size;
}

// Each sign suffices by itself: the source of a pending read can be closed or replaced, a ring can
// be invisible, and a running thread shows no call.
std::optional<PinnedRanges> scan_pinned_ranges(dev_t device) {
  if (!can_inspect_all_processes()) {
    return std::nullopt;
  }
  PinnedRanges ranges;
  for (const pid_t process_id : list_processes()) {
    const Path directory = Path("/proc") / std::to_string(process_id);
    const std::vector<FileMapping> mappings = list_writable_mappings(directory, device);
    std::optional<PinnedRanges> buffers =
        list_blocked_buffers(list_proc_directory(directory / "task"), device, mappings,
                             [](const Path&, const BlockedSystemCall&) { return true; });
    if (!buffers) {
      return std::nullopt;
    }
    ranges.merge(*buffers);
    if (!mappings.empty() && (find_asynchronous_use(process_id) != AsynchronousUse::kNone ||
                              has_pinning_source(process_id, device))) {
      ranges.merge(list_mapped_ranges(mappings, 0, UINT64_MAX));
    }
  }
  return ranges;
}

// A read can end before any inspection of its thread, and an asynchronous one has no thread. Its
// descriptor and its effect on the counter last longer.
ProcessUse classify_process(pid_t process_id, uint64_t first_counter, dev_t device,
                            RecordNumber inode_number) {
  const Path directory = Path("/proc") / std::to_string(process_id);
  const std::vector<Path> threads = list_proc_directory(directory / "task");
  if (threads.empty()) {
    return ProcessUse::kExited;
  }
  std::vector<FileMapping> mappings = list_writable_mappings(directory, device);
  std::erase_if(mappings,
                [&](const FileMapping& mapping) { return mapping.inode_number != inode_number; });
  if (list_blocked_buffers(threads, device, mappings, std::bind_front(may_pin_buffer, device)) !=
      PinnedRanges()) {
    return ProcessUse::kDirectReader;
  }
  if (mappings.empty()) {
    return ProcessUse::kHarmless;
  }
  const AsynchronousUse use = find_asynchronous_use(process_id);
  const auto is_direct = [&](const Path& link) { return allows_direct_reads(link, device); };
  return use == AsynchronousUse::kHiddenFiles ||
                 (use == AsynchronousUse::kDescriptors && has_pinning_source(process_id, device)) ||
                 (read_storage_counter(process_id) != first_counter &&
                  has_descriptor_link(process_id, is_direct))
             ? ProcessUse::kDirectReader
             : ProcessUse::kHarmless;
}

}  // namespace rollfs
