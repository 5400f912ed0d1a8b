#include "fuse/cache/directory_mover.h"

#include <fcntl.h>

#include <ranges>
#include <set>

#include "base/file_descriptor.h"
#include "base/probe.h"
#include "fuse/process/process_files.h"

namespace rollfs {
namespace {

// The lookup can wait for a local call that in turn waits for the renaming node. It continues in
// the background after this time.
constexpr Duration kMoveTimeout = 1s;
constexpr Duration kPollInterval = 2ms;
// The kernel only tries the locks that a move between parents needs, and else returns ESTALE.
constexpr size_t kMaxAttemptCount = 500;

FileDescriptor open_directory(int parent, const std::string& name) {
  for (size_t attempt_count = 1;; ++attempt_count) {
    FileDescriptor directory(
        ::openat(parent, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (directory.is_valid() || errno != ESTALE || attempt_count == kMaxAttemptCount) {
      return directory;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// `names` ends with the one in the root directory. Stays within the mount with `device_number`.
void look_up_path(const std::string& mountpoint, dev_t device_number,
                  std::vector<std::string> names) {
  FileDescriptor directory = open_directory(AT_FDCWD, mountpoint);
  for (; !names.empty() && directory.is_valid(); names.pop_back()) {
    if (get_cached_status(fmt::format("/proc/self/fd/{}", directory.get())).device !=
        device_number) {
      return;
    }
    directory = open_directory(directory.get(), names.back());
  }
}

}  // namespace

Task<> DirectoryMover::move_directory(InodeId id, DirectoryLocator& locator) {
  Result<DirectoryLocation> location = co_await locate_directory(id, locator);
  if (const Name* name = find_name(id);
      !location || (name != nullptr && name->text == location->name &&
                    name->parent == table_.find_inode(location->parent))) {
    co_return;
  }
  // A concurrent rename of an ancestor can make this path wrong, or even cyclic.
  std::vector<std::string> names = {location->name};
  for (std::set<InodeId> visited = {id}; location->parent != kRootInode;) {
    const InodeId parent = location->parent;
    location = co_await locate_directory(parent, locator);
    if (!location || !visited.insert(parent).second) {
      co_return;
    }
    names.push_back(location->name);
  }
  count_probe("fuse.directory_moved");
  const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job(
      [mountpoint = mountpoint_, device_number = device_number_, names = std::move(names)] {
        look_up_path(mountpoint, device_number, names);
      });
  const TimePoint deadline = loop_.get_time() + kMoveTimeout;
  do {
    co_await job->wait_until(loop_.get_time() + kPollInterval);
  } while (!job->is_finished() && loop_.get_time() < deadline && !is_changing_directories());
}

const Name* DirectoryMover::find_name(InodeId id) const {
  const auto& names = table_.get_inode(table_.find_inode(id)).names;
  return names.empty() ? nullptr : names.front();
}

Task<Result<DirectoryLocation>> DirectoryMover::locate_directory(InodeId id,
                                                                 DirectoryLocator& locator) {
  const Name* name = find_name(id);
  return locator.locate_directory(id, name == nullptr ? "" : name->text);
}

bool DirectoryMover::is_changing_directories() const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    const uint32_t opcode = request.header.opcode;
    if (opcode != FUSE_RENAME && opcode != FUSE_RENAME2) {
      return opcode == FUSE_RMDIR;
    }
    const size_t size = opcode == FUSE_RENAME ? sizeof(fuse_rename_in) : sizeof(fuse_rename2_in);
    const std::string_view source = ArgumentReader(request.arguments.subspan(size)).read_string();
    return table_.get_inode(table_.find_name({request.header.nodeid, source})).is_directory;
  });
}

}  // namespace rollfs
