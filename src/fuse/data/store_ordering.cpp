// The part of WritablePages that makes stores durable before the calls that publish them.
#include <fcntl.h>

#include "fs/shared_memory/shared_memory_formats.h"
#include "fuse/data/renamed_names.h"
#include "fuse/data/writable_pages.h"
#include "fuse/host/process_status.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxSharedMemorySize = Filesystem::kMaxAtomicStoreSize;
constexpr Duration kSharedMemoryFlushInterval = 100ms;

bool is_synchronization(const Request& request) {
  return request.header.opcode == FUSE_FSYNC ||
         (request.header.opcode == FUSE_WRITE &&
          (request.get_argument<fuse_write_in>().flags & O_DSYNC) != 0);
}

// True if `path` leads from `start`, which must be referenced, to `target`.
Task<Result<bool>> is_path_to_inode(Filesystem& filesystem, InodeId start,
                                    std::span<const std::string> path, InodeId target) {
  if (path.empty()) {
    co_return start == target;
  }
  const Result<Entry> entry = co_await filesystem.lookup(start, path.front());
  if (!entry) {
    const bool is_missing = entry.error().code == ENOENT || entry.error().code == ENOTDIR;
    co_return is_missing ? Result<bool>(false) : Failure(entry.error());
  }
  const InodeId child = entry->attributes.id;
  Result<bool> result = co_await is_path_to_inode(filesystem, child, path.subspan(1), target);
  filesystem.drop_references(child, 1);
  co_return result;
}

Task<Result<>> check_descendants(Filesystem& filesystem, StoreErrors& errors, InodeId directory) {
  const std::vector<StoreErrors::LostDescendant> files = errors.list_lost_descendants(directory);
  for (const StoreErrors::LostDescendant& file : files) {
    const bool is_descendant =
        CO_TRY(co_await is_path_to_inode(filesystem, directory, file.path, file.id));
    CO_TRY(co_await errors.clear_obsolete_loss(file.id));
    if (is_descendant && !errors.check_publication(file.id)) {
      co_return make_error(file.error_code, "inode {} below the renamed directory has lost data",
                           file.id.number);
    }
  }
  co_return {};
}

}  // namespace

// Processes coordinate through a small file that they map and lock by ranges, such as the WAL index
// of SQLite or the lock file of LMDB. They never synchronize it, because a local crash ends all of
// its users. Here those on other nodes continue with its durable content, which must be recent and
// consistent. A flush yields a consistent state, since a thread blocks at its first access to a
// dropped page.
bool WritablePages::is_shared_memory(const File& file) const {
  return file.state == PageState::kWritable && file.data_end <= kMaxSharedMemorySize &&
         services_.has_range_lock(file.inode);
}

// A new one has no header yet.
bool WritablePages::is_lmdb_lock_file(KernelInodeId inode) const {
  return services_.has_range_lock(inode) &&
         std::ranges::any_of(services_.table.list_names(inode), [](const Name& name) {
           return find_lmdb_data_name(name.text).has_value();
         });
}

// The last store of a transaction need not be followed by any system call.
Task<> WritablePages::flush_shared_memory_periodically() {
  while (!files_.empty()) {
    co_await sleep_for(services_.loop, kSharedMemoryFlushInterval);
    for (const auto& [inode, file] : files_) {
      if (is_shared_memory(file)) {
        recall_file(inode);
      }
    }
  }
}

void WritablePages::update_transaction_state(KernelInodeId inode) {
  if (!files_.contains(inode) || filesystem_ == nullptr) {
    return;
  }
  if (const WalIndexUse use = services_.get_wal_index_use(inode); use != WalIndexUse::kNone) {
    filesystem_->try_set_transaction_state(services_.table.get_inode(inode).id,
                                           use == WalIndexUse::kWriting);
  }
}

// The file is unpinned first, because the recovery locks its directory.
Task<Result<>> WritablePages::recover_shared_memory(KernelInodeId inode) {
  const FileReference reference = open_file(inode);
  File& file = *reference;
  const ChangeGuard guard(*this, file.inode);
  start_flush(file);
  CO_TRY(co_await flush_file(file.inode));
  const std::vector<Name> names = services_.table.list_names(file.inode);
  const bool has_name =
      !names.empty() && (names.back().parent == FUSE_ROOT_ID ||
                         services_.table.get_inode(names.back().parent).has_reference);
  const Name name = has_name ? names.back() : Name{.parent = FUSE_ROOT_ID};
  co_return co_await filesystem_->recover_shared_memory(services_.table.get_inode(file.inode).id,
                                                        services_.table.get_inode(name.parent).id,
                                                        name.text);
}

bool WritablePages::may_have_lost_stores(KernelInodeId inode, uint64_t file_handle) const {
  return may_be_mapped(inode) && (services_.writer.is_writing(inode) ||
                                  !services_.errors.check_descriptor(inode, file_handle));
}

// The exit discards the result of the FLUSH, and no signal can change its status any more. So the
// readers get the error.
bool WritablePages::record_close(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const uint64_t file_handle = request.get_argument<fuse_flush_in>().fh;
  // The mapping can have ended with another descriptor.
  const bool has_lost_stores = services_.errors.has_lost_mapped_stores(inode) &&
                               !services_.errors.check_descriptor(inode, file_handle);
  if ((!has_lost_stores && !may_have_lost_stores(inode, file_handle)) ||
      !is_exiting_successfully(request.header.pid)) {
    return false;
  }
  services_.writer.record_departure(inode);
  services_.errors.record_unchecked_close(inode, file_handle);
  return true;
}

Task<Result<>> WritablePages::wait_for_loss_records(KernelInodeId inode) {
  if (may_be_mapped(inode) || services_.errors.has_lost_mapped_stores(inode)) {
    co_await services_.writer.wait_for_inode(inode);
    co_await services_.errors.join();
  }
  co_return {};
}

bool WritablePages::must_follow_stores(const Request& request) const {
  return (!files_.empty() || services_.errors.has_unreported_loss()) &&
         (is_synchronization(request) || request.header.opcode == FUSE_LINK ||
          !list_renamed_names(request).empty());
}

Task<Result<>> WritablePages::commit_earlier_stores(const Request& request) {
  if (is_synchronization(request)) {
    // The other nodes must not find a durable transaction beside an unlocked mutex that predates
    // it.
    std::vector<KernelInodeId> inodes;
    for (const auto& [inode, file] : files_) {
      if (is_shared_memory(file)) {
        inodes.push_back(inode);
      }
    }
    for (const KernelInodeId inode : inodes) {
      CO_TRY(co_await flush_file(inode));
    }
    if (request.header.opcode == FUSE_FSYNC) {
      CO_TRY(co_await services_.errors.prepare_report(request));
    }
  } else if (request.header.opcode == FUSE_LINK) {
    const KernelInodeId inode = request.get_argument<fuse_link_in>().oldnodeid;
    CO_TRY(co_await commit_stores(inode));
    const InodeId id = services_.table.get_inode(inode).id;
    CO_TRY(co_await services_.errors.clear_obsolete_loss(id));
    CO_TRY(services_.errors.check_publication(id));
  }
  const std::vector<NameView> names = list_renamed_names(request);
  for (const NameView name : names) {
    CO_TRY(co_await commit_stores(services_.table.find_name(name)));
    CO_TRY(co_await check_renamed_file(name));
  }
  co_return {};
}

// The name in the table can be missing or outdated.
Task<Result<>> WritablePages::check_renamed_file(NameView name) {
  const KernelInode& parent = services_.table.get_inode(name.parent);
  if (!services_.errors.has_unreported_loss() ||
      (!parent.has_reference && name.parent != FUSE_ROOT_ID)) {
    co_return {};
  }
  const Result<Entry> entry = co_await filesystem_->lookup(parent.id, name.text);
  if (!entry) {
    co_return entry.error().code == ENOENT ? Result<>() : Failure(entry.error());
  }
  const InodeId id = entry->attributes.id;
  const Result<> result = co_await check_descendants(*filesystem_, services_.errors, id);
  filesystem_->drop_references(id, 1);
  CO_TRY(co_await services_.errors.clear_obsolete_loss(id));
  co_return result ? services_.errors.check_publication(id) : result;
}

}  // namespace rollfs
