#include "fs/directory/directory_watcher.h"

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {

DirectoryWatcher::DirectoryWatcher(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                                   DirectoryCache& directories)
    : volume_(volume),
      inodes_(inodes),
      references_(references),
      directories_(directories),
      followers_(volume.get_loop()) {
  volume.set_hooks(LockType::kDirectoryName, *this);
  volume.kernel_cache.set_directory_locator(*this);
}

Task<Result<LockGuard>> DirectoryWatcher::lock_name(RecordNumber number) {
  const auto request = requested_names_.insert(number);
  const ScopeExit finish_request([&] { requested_names_.erase(request); });
  references_.set_name_guard(number, {});
  co_return co_await volume_.lock(LockType::kDirectoryName, number, LockMode::kExclusive);
}

Task<> DirectoryWatcher::wait_for_other_nodes(RecordNumber number) {
  // It fails only if the incarnation ends, which does not undo the rename.
  std::ignore = co_await lock_name(number);
}

void DirectoryWatcher::stop() {
  is_stopped_ = true;
  followers_.cancel_all();
}

void DirectoryWatcher::handle_conflict(LockName name, LockMode /*requested_mode*/) {
  references_.set_name_guard(name.number, {});
}

Task<Result<>> DirectoryWatcher::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                        LockMode target_mode,
                                                        LockValue& /*value*/) {
  if (const std::optional<InodeId> id = references_.find(name.number);
      id && target_mode != LockMode::kProtectedRead) {
    co_await volume_.kernel_cache.revoke_name(*id);
    start_following(*id, volume_.kernel_cache.pin_name(*id, /*is_renamer_waiting=*/true));
    co_await yield_to_loop();  // So that the new request leaves in one batch with the release.
  }
  co_return {};
}

void DirectoryWatcher::start_following(InodeId id, std::shared_ptr<void> pin) {
  if (!is_stopped_) {
    followers_.spawn(follow_directory(id, std::move(pin)));
  }
}

Task<> DirectoryWatcher::follow_directory(InodeId id, [[maybe_unused]] std::shared_ptr<void> pin) {
  Result<LockGuard> guard =
      co_await volume_.lock(LockType::kDirectoryName, id.number, LockMode::kProtectedRead);
  if (!guard || references_.find(id.number) != id) {
    co_return;
  }
  count_probe("fs.directory_followed");
  co_await volume_.kernel_cache.follow_directory(id);
  // If the lock was evicted from the cache, it must not be again.
  if (guard->get_conflicting_mode() == LockMode::kNull && !requested_names_.contains(id.number)) {
    references_.set_name_guard(id.number, std::move(*guard));
  }
}

Task<Result<DirectoryLocation>> DirectoryWatcher::locate_directory(InodeId id,
                                                                   std::string likely_name) {
  const InodeFields fields = CO_TRY(co_await inodes_.read_fields(id));
  if (fields.link_count == 0 || !S_ISDIR(fields.mode)) {
    co_return make_error(ENOENT);
  }
  const LockedDirectory parent =
      CO_TRY(co_await directories_.lock(fields.parent, LockMode::kProtectedRead));
  const bool is_unchanged = CO_TRY(co_await has_entry(parent, likely_name, id));
  if (is_unchanged) {
    co_return DirectoryLocation{fields.parent, std::move(likely_name)};
  }
  std::string name;
  const std::function<bool(const Bucket&)> search_bucket = [&](const Bucket& bucket) {
    const auto found = std::ranges::find(bucket.get_entries(), id, &BucketEntry::inode);
    if (found != bucket.get_entries().end()) {
      name = found->name;
    }
    return name.empty();
  };
  CO_TRY(co_await directories_.visit_buckets(parent, 0, search_bucket));
  if (name.empty()) {
    co_return make_error(ENOENT);
  }
  co_return DirectoryLocation{fields.parent, std::move(name)};
}

Task<Result<bool>> DirectoryWatcher::has_entry(const LockedDirectory& parent, std::string_view name,
                                               InodeId id) {
  if (name.empty()) {
    co_return false;
  }
  const uint64_t hash = hash_name(name, volume_.superblock);
  const LockedBucket bucket =
      CO_TRY(co_await directories_.lock_bucket(parent, hash, LockMode::kProtectedRead));
  const BucketEntry* entry = bucket->find(hash, name);
  co_return entry != nullptr && entry->inode == id;
}

}  // namespace rollfs
