#include "fs/directory/directory_watcher.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/request_waits.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {
namespace {

constexpr size_t kMaxQueueFollowerCount = 64;

// The value of a kDirectoryName lock. It can be outdated, since release 1.3.1 only passes it on.
struct WireNameHint {
  uint8_t layout;
  Le64 name_hash;
};
constexpr uint8_t kNameHintLayout = 1;

std::string find_name_in_bucket(const Bucket& bucket, InodeId id) {
  const auto found = std::ranges::find(bucket.get_entries(), id, &BucketEntry::inode);
  return found == bucket.get_entries().end() ? "" : found->name;
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                                   DirectoryCache& directories, PendingNames& pending_names,
                                   NameResolver& resolver)
    : volume_(volume),
      inodes_(inodes),
      references_(references),
      directories_(directories),
      pending_names_(pending_names),
      resolver_(resolver),
      followers_(volume.get_loop()),
      queue_followers_(volume.get_loop()) {
  volume.set_hooks(LockType::kDirectoryName, *this);
  volume.kernel_cache.set_directory_locator(*this);
}

Task<Result<DirectoryWatcher::SubdirectoryGuards>> DirectoryWatcher::lock_subdirectories(
    std::set<InodeId> parents, LockMode mode) {
  SubdirectoryGuards guards;
  for (const InodeId parent : parents) {
    const auto frozen = frozen_parents_.find(parent);
    if (frozen != frozen_parents_.end() && !frozen->second.expired()) {
      guards.push_back(frozen->second.lock());
    } else {
      LockGuard guard = CO_TRY(co_await volume_.lock(LockType::kRename, parent.number + 1, mode));
      guards.push_back(std::make_shared<LockGuard>(std::move(guard)));
    }
  }
  co_return guards;
}

Task<Result<SubdirectoryFreeze>> DirectoryWatcher::lock_subdirectories(std::set<InodeId> parents) {
  SubdirectoryGuards guards = CO_TRY(co_await lock_subdirectories(parents, LockMode::kExclusive));
  std::erase_if(frozen_parents_, [](const auto& entry) { return entry.second.expired(); });
  for (auto guard = guards.begin(); const InodeId parent : parents) {
    frozen_parents_[parent] = *guard++;
  }
  co_return std::make_shared<SubdirectoryGuards>(std::move(guards));
}

Task<> DirectoryWatcher::watch_name(InodeId id) {
  Result<LockGuard> guard =
      co_await volume_.lock(LockType::kDirectoryName, id.number, LockMode::kProtectedRead);
  if (guard) {
    keep_name_guard(id, std::move(*guard));
  }
}

Task<Result<LockGuard>> DirectoryWatcher::lock_name(RecordNumber number,
                                                    std::optional<uint64_t> new_name_hash) {
  const auto request = requested_names_.insert(number);
  const ScopeExit finish_request([&] { requested_names_.erase(request); });
  references_.set_name_guard(number, {});
  LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kDirectoryName, number, LockMode::kExclusive));
  if (new_name_hash) {
    guard.set_value(LockValue(as_bytes(WireNameHint{kNameHintLayout, *new_name_hash})));
  }
  co_return guard;
}

Task<> DirectoryWatcher::wait_for_other_nodes(std::array<RecordNumber, 2> numbers) {
  for (const RecordNumber number : numbers) {
    if (number != 0) {
      // It fails only if the incarnation ends, which does not undo the rename.
      std::ignore = co_await lock_name(number);
    }
  }
}

void DirectoryWatcher::stop() {
  is_stopped_ = true;
  followers_.cancel_all();
  queue_followers_.cancel_all();
  queued_directories_.clear();
}

void DirectoryWatcher::handle_conflict(LockName name, LockMode /*requested_mode*/) {
  references_.set_name_guard(name.number, {});
}

Task<Result<>> DirectoryWatcher::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                        LockMode target_mode,
                                                        LockValue& /*value*/) {
  if (const std::optional<InodeId> id = references_.find(name.number);
      id && target_mode != LockMode::kProtectedRead) {
    const WaitLedger::Entry wait = add_kernel_wait(volume_, name);
    co_await volume_.kernel_cache.revoke_name(*id);
    spawn_follower(*id, volume_.kernel_cache.pin_name(*id, /*is_renamer_waiting=*/true));
    co_await yield_to_loop();  // So that the new request leaves in one batch with the release.
  }
  co_return {};
}

// A rejoin pins every directory of the kernel at once, and each follower reads from the disk.
void DirectoryWatcher::start_following(InodeId id, std::shared_ptr<void> pin) {
  if (is_snapshot_inode(id)) {
    return;
  }
  if (!pin) {
    spawn_follower(id, nullptr);
  } else if (!is_stopped_) {
    queued_directories_.emplace_back(id, std::move(pin));
    if (queue_followers_.get_task_count() < kMaxQueueFollowerCount) {
      queue_followers_.spawn(follow_queued_directories());
    }
  }
}

Task<> DirectoryWatcher::follow_queued_directories() {
  while (!queued_directories_.empty()) {
    auto [id, pin] = std::move(queued_directories_.front());
    queued_directories_.pop_front();
    co_await follow_directory(id, std::move(pin));
    co_await sleep_for(volume_.get_loop(), 0s);  // Lets the reactor poll.
  }
}

void DirectoryWatcher::spawn_follower(InodeId id, std::shared_ptr<void> pin) {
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
  const auto hint = ByteReader(guard->get_value()).read<WireNameHint>();
  const auto entry = hint.layout == kNameHintLayout ? name_hashes_.emplace(id, hint.name_hash)
                                                    : name_hashes_.end();
  const ScopeExit erase_hint([&] {
    if (entry != name_hashes_.end()) {
      name_hashes_.erase(entry);
    }
  });
  co_await volume_.kernel_cache.follow_directory(id);
  keep_name_guard(id, std::move(*guard));
}

// The guard keeps the lock from being evicted from the cache, which would start another follower.
void DirectoryWatcher::keep_name_guard(InodeId id, LockGuard guard) {
  if (guard.get_conflicting_mode() == LockMode::kNull && !requested_names_.contains(id.number)) {
    references_.set_name_guard(id.number, std::move(guard));
  }
}

Task<Result<DirectoryLocation>> DirectoryWatcher::locate_directory(InodeId id,
                                                                   std::string likely_name) {
  if (id == kSnapshotListInode) {
    co_return DirectoryLocation{kRootInode, std::string(kSnapshotListName)};
  }
  const InodeFields fields = CO_TRY(co_await inodes_.read_fields(id));
  if (fields.link_count == 0 || !S_ISDIR(fields.mode)) {
    co_return make_error(ENOENT);
  }
  if (const BucketEntry* entry = pending_names_.find_by_inode(fields.parent, id)) {
    co_return DirectoryLocation{fields.parent, entry->name};
  }
  std::vector<uint64_t> hashes;
  if (const auto hint = name_hashes_.find(id); hint != name_hashes_.end()) {
    hashes.push_back(hint->second);
  }
  if (!likely_name.empty()) {
    hashes.push_back(hash_name(likely_name, volume_.superblock));
  }
  std::string name;
  for (const uint64_t hash : hashes) {
    name = CO_TRY(co_await find_name(fields.parent, hash, id));
    if (!name.empty()) {
      co_return DirectoryLocation{fields.parent, std::move(name)};
    }
  }
  count_probe("fs.parent_scanned");
  const LockedDirectory parent =
      CO_TRY(co_await resolver_.lock_for_listing(fields.parent, /*cookie=*/0));
  const std::function<bool(const Bucket&)> search_bucket = [&](const Bucket& bucket) {
    name = find_name_in_bucket(bucket, id);
    return name.empty();
  };
  CO_TRY(co_await directories_.visit_buckets(parent, 0, search_bucket));
  if (name.empty()) {
    co_return make_error(ENOENT);
  }
  co_return DirectoryLocation{fields.parent, std::move(name)};
}

Task<Result<std::string>> DirectoryWatcher::find_name(InodeId parent, uint64_t hash, InodeId id) {
  const LockedDirectory directory =
      CO_TRY(co_await directories_.lock(parent, LockMode::kProtectedRead));
  const LockedBucket bucket =
      CO_TRY(co_await directories_.lock_bucket(directory, hash, LockMode::kProtectedRead));
  co_return find_name_in_bucket(*bucket, id);
}

}  // namespace rollfs
