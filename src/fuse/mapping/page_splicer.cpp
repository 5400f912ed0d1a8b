#include "fuse/mapping/page_splicer.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "base/probe.h"
#include "fuse/names/inode_paths.h"
#include "fuse/worker/attribute_refetch.h"
#include "fuse/worker/internal_call.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr uint64_t kFileHandle = UINT64_MAX;  // No descriptor of a program has it.
constexpr size_t kMaxDescriptorCount = 512;
// Without CAP_DAC_READ_SEARCH, the open walks a path, on which the flush can hold a lock.
constexpr Duration kSpliceTimeout = 1s;
constexpr int kCacheStatCall = 451;  // cachestat(2), which the headers of Linux 6.1 lack.

// A descriptor on a detached copy of the mount does not make umount(2) fail with EBUSY.
FileDescriptor open_on_detached_mount(const MountedFile& file) {
  const InternalCall call;
  const FileDescriptor mount(::open_tree(open_mounted_file(file).get(), "",
                                         AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", mount.get());
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

std::optional<PagePipe> splice_ranges(int descriptor, const std::vector<FileRange>& ranges) {
  std::optional<PagePipe> pipe = PagePipe::create();
  for (const FileRange& range : ranges) {
    auto offset = static_cast<loff_t>(range.begin);
    const size_t size = range.end - range.begin;
    if (!pipe || std::cmp_not_equal(size, ::splice(descriptor, &offset, pipe->write_end.get(),
                                                   nullptr, size, 0))) {
      return std::nullopt;
    }
  }
  return pipe;
}

bool is_page_dirty(int descriptor, uint64_t offset) {
  const std::array<uint64_t, 2> range{offset, 1};
  struct {
    uint64_t cached_count = 0;
    uint64_t dirty_count = 0;
    std::array<uint64_t, 3> other_counts{};
  } status;
  return ::syscall(kCacheStatCall, descriptor, range.data(), &status, 0) == 0 &&
         status.dirty_count > 0;
}

}  // namespace

Task<std::optional<PagePipe>> PageSplicer::splice_pages(KernelInodeId inode,
                                                        std::vector<FileRange> ranges) {
  const bool is_new = !sources_.contains(inode);
  if ((last_job_ && !last_job_->is_finished()) ||
      (is_new ? sources_.size() == kMaxDescriptorCount
              : !sources_.at(inode)->descriptor.is_valid())) {
    co_return std::nullopt;
  }
  std::optional<MountedFile> file;
  if (is_new) {
    sources_[inode] = std::make_shared<Source>();
    file = {device_number_, table_.get_node_id(inode), table_.get_inode(inode).id,
            build_inode_path(table_, inode)};
  }
  const std::shared_ptr<Source> source = sources_.at(inode);
  const auto pipe = std::make_shared<std::optional<PagePipe>>();
  last_job_ = source->job =
      workers_.start_job([source, file, pipe, ranges, thread_id = worker_thread_id_] {
        *thread_id = ::gettid();
        if (file) {
          source->descriptor = open_on_detached_mount(*file);
        }
        *pipe = splice_ranges(source->descriptor.get(), ranges);
        *thread_id = 0;
      });
  if (!co_await source->job->wait_until(loop_.get_time() + kSpliceTimeout)) {
    count_probe("fuse.page_splice_timed_out");
    co_return std::nullopt;
  }
  co_return std::move(*pipe);
}

Task<std::vector<uint64_t>> PageSplicer::select_dirty_pages(KernelInodeId inode,
                                                            std::vector<uint64_t> offsets) {
  const auto found = sources_.find(inode);
  if (found == sources_.end() || !found->second->job->is_finished()) {
    return std::vector<uint64_t>();
  }
  return call_on_worker(workers_, [source = found->second, all_offsets = std::move(offsets)] {
    std::vector<uint64_t> result;
    std::ranges::copy_if(all_offsets, std::back_inserter(result),
                         std::bind_front(is_page_dirty, source->descriptor.get()));
    return result;
  });
}

bool PageSplicer::try_answer_request(const Request& request) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_RELEASE && request.get_argument<fuse_release_in>().fh == kFileHandle) {
    descriptor_count_ -= std::min<size_t>(descriptor_count_, 1);  // It can be of a crashed daemon.
    channel_.send_reply(header.unique, {});
    return true;
  }
  if (header.pid == 0 || header.pid != *worker_thread_id_) {
    return false;
  }
  switch (header.opcode) {
    case FUSE_GETATTR: {
      channel_.invalidate_attributes(header.nodeid);  // Makes the kernel discard the reply.
      const uint32_t type = table_.get_inode(header.nodeid).is_directory ? S_IFDIR : S_IFREG;
      channel_.send_reply(header.unique, as_message(fuse_attr_out{.attr = {.mode = type}}));
      return true;
    }
    case FUSE_GETXATTR:  // Of an ACL. The kernel continues with the capabilities.
      channel_.send_error(header.unique, EACCES);
      return true;
    case FUSE_OPEN:
      ++descriptor_count_;
      [[fallthrough]];
    case FUSE_OPENDIR:  // A FLUSH would block the exit of a crashed daemon.
      channel_.send_reply(
          header.unique, as_message(fuse_open_out{.fh = kFileHandle,
                                                  .open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH}));
      return true;
    default:
      return false;
  }
}

}  // namespace rollfs
