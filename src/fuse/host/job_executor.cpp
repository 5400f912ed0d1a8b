#include "fuse/host/job_executor.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>

#include "fuse/host/process_files.h"

namespace rollfs {
namespace {

constexpr int kCacheStatCall = 451;  // cachestat(2), which the headers of Linux 6.1 lack.

Result<> check_call(int64_t return_value) {
  return return_value < 0 ? make_error(errno) : Result<>();
}

Result<KernelAttributes> read_attributes(int descriptor, int sync_flag) {
  struct statx status{};
  TRY(check_call(::statx(descriptor, "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &status)));
  return KernelAttributes{
      {status.stx_mode, status.stx_uid, status.stx_gid}, status.stx_nlink, status.stx_size};
}

Result<> send_empty_change(int descriptor) {
  const std::array<timespec, 2> times = {{{.tv_nsec = UTIME_NOW}, {.tv_nsec = UTIME_OMIT}}};
  return check_call(::utimensat(descriptor, "", times.data(), AT_EMPTY_PATH));
}

// The prescribed replies count as a success.
Result<> look_up_name(int directory, const std::string& name) {
  struct statx status{};
  const Result<> result =
      check_call(::statx(directory, name.c_str(),
                         AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0, &status));
  return result || result.error().code == ENOENT || result.error().code == EINTR ? Result<>()
                                                                                 : result;
}

Result<> splice_ranges(int descriptor, int pipe, const std::vector<FileRange>& ranges) {
  if (int used_size = 0; ::ioctl(pipe, FIONREAD, &used_size) != 0 || used_size > 0) {
    return make_error(EIO);  // An earlier worker has ended during this job.
  }
  for (const FileRange& range : ranges) {
    auto offset = static_cast<loff_t>(range.begin);
    const size_t size = range.end - range.begin;
    if (std::cmp_not_equal(size, ::splice(descriptor, &offset, pipe, nullptr, size, 0))) {
      return make_error(EIO);
    }
  }
  return {};
}

// A `size` of 0 reaches the end of the file.
Result<uint64_t> count_dirty_pages(int descriptor, uint64_t offset, uint64_t size) {
  const std::array<uint64_t, 2> range{offset, size};
  struct {
    uint64_t cached_count = 0;
    uint64_t dirty_count = 0;
    std::array<uint64_t, 3> other_counts{};
  } status;
  TRY(check_call(::syscall(kCacheStatCall, descriptor, range.data(), &status, 0)));
  return status.dirty_count;
}

bool is_page_dirty(int descriptor, uint64_t offset) {
  return count_dirty_pages(descriptor, offset, 1).value_or(0) > 0;
}

Result<> write_back_pages(const FileDescriptor& file, uint64_t min_dirty_size) {
  if (min_dirty_size > 0) {
    if (const Result<uint64_t> count = count_dirty_pages(file.get(), 0, 0);
        count && *count * ::getpagesize() < min_dirty_size) {
      return make_error(ECANCELED);
    }
  }
  return check_call(::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT));
}

// Returns 0 or an errno. The kernel compares the value, so an unreadable page raises no SIGBUS.
int wake_changed_futex(int descriptor, const FutexWait& wait) {
  const auto page_size = static_cast<size_t>(::getpagesize());
  const size_t page_offset = wait.file_offset % page_size;
  void* page = ::mmap(nullptr, page_size, PROT_READ, MAP_SHARED, descriptor,
                      static_cast<off_t>(wait.file_offset - page_offset));
  if (page == MAP_FAILED) {
    return errno;
  }
  ::madvise(page, page_size, MADV_RANDOM);
  char* word = static_cast<char*>(page) + page_offset;
  const bool is_done =
      ::syscall(SYS_futex, word, FUTEX_CMP_REQUEUE, 0, 0UL, word, wait.expected_value) >= 0 ||
      (errno == EAGAIN && ::syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX) >= 0);
  return is_done ? 0 : errno;
}

// A page fault locks its address space until the READ is answered, and that can wait for another
// job. So a child process maps the file.
Result<> wake_changed_futexes(FileDescriptor file, const std::vector<FutexWait>& waits) {
  const pid_t child = ::fork();
  TRY(check_call(child));
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    const int descriptor = ::dup2(file.get(), 0);
    ::close_range(1, ~0U, 0);
    int error_code = 0;
    for (const FutexWait& wait : waits) {
      error_code = std::max(error_code, wake_changed_futex(descriptor, wait));
    }
    ::_exit(error_code);
  }
  int status = 0;
  TRY(check_call(TEMP_FAILURE_RETRY(::waitpid(child, &status, 0))));
  return status == 0 ? Result<>() : make_error(WIFEXITED(status) ? WEXITSTATUS(status) : EINTR);
}

}  // namespace

Result<WorkerResult> JobExecutor::execute_job(const WorkerCall& call,
                                              const StageReporter& report_stage) {
  std::shared_ptr<const OpenedInode> inode;
  int target = -1;
  const auto open_target = [&]() -> Result<> {
    inode = opener_.open_inode(call.target, report_stage);
    target = inode ? inode->descriptor.get() : -1;
    return inode ? Result<>() : make_error(ESTALE);
  };
  WorkerResult result;
  switch (call.key.kind) {
    case WorkerJobKind::kReadCachedAttributes:
      TRY(open_target());
      break;
    case WorkerJobKind::kRefreshAttributes:
    case WorkerJobKind::kFetchPermissions:
    case WorkerJobKind::kFetchPushedPermissions:
      TRY(open_target());
      result.fetched = TRY(read_attributes(target, AT_STATX_FORCE_SYNC));
      break;
    case WorkerJobKind::kForceAttributes:
    case WorkerJobKind::kHoldInodeLock:
    case WorkerJobKind::kForcePermissions:
    case WorkerJobKind::kForcePushedPermissions:
      TRY(open_target());
      TRY(send_empty_change(target));
      break;
    case WorkerJobKind::kOpenHandle:
      TRY(opener_.open_handle(call.target, report_stage));
      break;
    case WorkerJobKind::kRevalidateName:
    case WorkerJobKind::kDropName:
    case WorkerJobKind::kProbeDirectoryLock:
      TRY(open_target());
      TRY(look_up_name(target, call.arguments.path.at(0).name));
      break;
    case WorkerJobKind::kMoveDirectory:
      TRY(move_directory(call, report_stage));
      break;
    case WorkerJobKind::kSplicePages: {
      const SharedDescriptor file = TRY(open_file(call, report_stage));
      TRY(splice_ranges(file->get(), call.pipe->get(), call.arguments.ranges));
      break;
    }
    case WorkerJobKind::kSelectDirtyPages: {
      const SharedDescriptor file = TRY(open_file(call, report_stage));
      std::ranges::copy_if(call.arguments.offsets, std::back_inserter(result.dirty_offsets),
                           std::bind_front(is_page_dirty, file->get()));
      break;
    }
    case WorkerJobKind::kCloseFile:
      replace_open_file(call.key.inode, nullptr);
      break;
    case WorkerJobKind::kWriteBackPages:
      TRY(open_target());
      TRY(write_back_pages(reopen_file(target, report_stage), call.arguments.min_dirty_size));
      break;
    case WorkerJobKind::kWakeFutexes:
      TRY(open_target());
      TRY(wake_changed_futexes(reopen_file(target, report_stage), call.arguments.waits));
      break;
  }
  if (inode) {
    result.cached = TRY(read_attributes(inode->descriptor.get(), AT_STATX_DONT_SYNC));
  }
  return result;
}

// Stays within the mount. Fails with ESTALE only if the kernel has failed to get a lock that a move
// between parents merely tries.
Result<> JobExecutor::move_directory(const WorkerCall& call, const StageReporter& report_stage) {
  std::span<const PathElement> path = call.arguments.path;
  // Unlike the path, a handle is not outdated by the rename of an ancestor.
  std::shared_ptr<const OpenedInode> start =
      call.key.inode == 0 ? nullptr : opener_.open_inode(call.target, report_stage);
  if (start) {
    path = path.last(1);
  } else if (start = opener_.open_ancestor(path, report_stage); !start) {
    return make_error(EXDEV);
  }
  FileDescriptor parent;
  FileDescriptor directory(::dup(start->descriptor.get()));
  for (const PathElement& element : path) {
    parent = std::move(directory);
    if (get_cached_status(fmt::format("/proc/thread-self/fd/{}", parent.get())).device !=
        opener_.get_device_number()) {
      return make_error(EXDEV);
    }
    directory = FileDescriptor(::openat(parent.get(), element.name.c_str(),
                                        O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    TRY(check_call(directory.get()));
  }
  // The daemon reads this GETATTR after the lookups that were queued before the move.
  std::ignore = read_attributes(parent.get(), AT_STATX_FORCE_SYNC);
  return {};
}

Result<JobExecutor::SharedDescriptor> JobExecutor::open_file(const WorkerCall& call,
                                                             const StageReporter& report_stage) {
  if (const std::scoped_lock lock(mutex_); open_files_.contains(call.key.inode)) {
    return open_files_.at(call.key.inode);
  }
  const std::shared_ptr<const OpenedInode> inode = opener_.open_inode(call.target, report_stage);
  if (!inode || !inode->is_detached) {
    return make_error(EPERM);
  }
  SharedDescriptor file =
      std::make_shared<FileDescriptor>(reopen_file(inode->descriptor.get(), report_stage));
  if (!file->is_valid()) {
    return make_error(EPERM);
  }
  replace_open_file(call.key.inode, file);
  return file;
}

JobExecutor::SharedDescriptor JobExecutor::replace_open_file(KernelInodeId inode,
                                                             const SharedDescriptor& file) {
  const std::scoped_lock lock(mutex_);
  SharedDescriptor previous = std::exchange(open_files_[inode], file);
  if (!file) {
    open_files_.erase(inode);
  }
  return previous;
}

}  // namespace rollfs
