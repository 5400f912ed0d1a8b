#include "fs/directory/name_lock_set.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "fs/directory/ancestry_locks.h"

namespace rollfs {
namespace {

constexpr uint32_t kMaxDirectoryChangeCount = 2;

std::optional<BucketEntry> copy_entry(const Bucket& bucket, const LockedName& name) {
  const BucketEntry* entry = bucket.find(name.hash, name.name);
  return entry == nullptr ? std::nullopt : std::optional(*entry);
}

const LockedName& get_other_name(std::span<const LockedName> names, const LockedName& name) {
  return &name == &names.front() ? names.back() : names.front();
}

std::vector<AncestryQuery> list_ancestry_queries(std::span<const LockedName> names) {
  std::vector<AncestryQuery> queries;
  for (const LockedName& name : names) {
    if (name.entry && name.is_directory()) {
      queries.push_back({name.entry->inode, get_other_name(names, name).parent, name.is_removed});
    }
  }
  return queries;
}

LockMode get_bucket_mode(const LockedName& name) {
  return name.proposal ? LockMode::kProtectedRead : LockMode::kExclusive;
}

}  // namespace

Task<Result<>> NameLockSet::lock(std::span<LockedName> names) {
  for (LockedName& name : names) {
    name.hash = CO_TRY(check_and_hash_name(name.name, services_.volume.superblock));
  }
  for (bool is_frozen = false;;) {
    const bool is_locked = CO_TRY(co_await try_lock(names));
    if (is_locked) {
      co_return {};
    }
    count_probe("fs.name_changed_while_locking");
    guards_ = {};
    exclusion_.release_locks();
    ++retry_count_;
    if (directory_change_count_ >= kMaxDirectoryChangeCount && !std::exchange(is_frozen, true)) {
      count_probe("fs.subdirectories_frozen");
      CO_TRY(co_await lock_subdirectories(names, LockMode::kExclusive));
    }
  }
}

Task<Result<>> NameLockSet::lock_subdirectories(std::span<LockedName> names, LockMode mode) {
  subdirectory_guards_.clear();
  const std::set<InodeId> parents = {names.front().parent, names.back().parent};
  subdirectory_guards_ = CO_TRY(co_await services_.watcher.lock_subdirectories(parents, mode));
  co_return {};
}

Task<Result<>> NameLockSet::lock_times() {
  for (auto& [number, directory] : guards_.directories) {
    CO_TRY(co_await services_.times.lock_for_persistent_change(directory));
  }
  co_return {};
}

Task<Result<bool>> NameLockSet::try_lock(std::span<LockedName> names) {
  std::map<RecordNumber, uint64_t> named_directories;  // With the hash of the other name.
  for (LockedName& name : names) {
    const bool is_current = CO_TRY(co_await read_entry(name, names.front()));
    if (!is_current) {
      co_return false;
    }
    if (name.entry && name.is_directory()) {
      named_directories[name.entry->inode.number] = get_other_name(names, name).hash;
    }
  }
  if (!named_directories.empty() && subdirectory_guards_.empty()) {
    CO_TRY(co_await lock_subdirectories(names, LockMode::kProtectedRead));
  }
  Result<> ancestry;
  if (!named_directories.empty() && names.front().parent != names.back().parent) {
    LockedAncestry locked = CO_TRY(
        co_await lock_ancestry(services_.volume, services_.inodes, list_ancestry_queries(names)));
    guards_.name_guards = std::move(locked.guards);
    ancestry = std::move(locked.result);
  }
  for (const auto& [number, new_name_hash] : named_directories) {
    LockGuard guard = CO_TRY(co_await services_.watcher.lock_name(number, new_name_hash));
    guards_.name_guards.push_back(std::move(guard));
  }
  do {
    guards_.buckets.clear();
    guards_.directories.clear();
    CO_TRY(co_await exclusion_.acquire_locks());
    CO_TRY(co_await lock_directories(names, !named_directories.empty()));
    const bool is_unchanged = CO_TRY(co_await lock_buckets(names));
    if (!is_unchanged) {
      co_return false;
    }
  } while (!exclude_pending_names(names));
  CO_TRY(std::move(ancestry));  // Only now is it known to concern the current entries.
  for (LockedName& name : names) {
    name.directory_rules = CO_TRY(co_await read_directory_rules(services_, *name.directory));
  }
  // Only the inode lock keeps a pending name from being removed.
  Result<> result = co_await lock_inodes(names);
  if (is_pending_entry_stale(names.front())) {
    co_return false;
  }
  CO_TRY(std::move(result));
  if (const std::optional<NameProposal> proposal = names.back().proposal) {
    CO_TRY(co_await services_.pending_names.add_capacity(*proposal));
  }
  co_return true;
}

bool NameLockSet::is_pending_entry_stale(const LockedName& name) const {
  const BucketEntry* entry = services_.pending_names.find(name.parent, name.hash, name.name);
  return name.is_pending && (entry == nullptr || *entry != name.entry);
}

bool NameLockSet::confirm_pending_names(std::span<const LockedName> names) {
  if (const LockedName& name = names.front(); name.is_pending && name.entry) {
    guards_.pending_name = services_.pending_names.try_lock_name(name.parent, *name.entry);
  }
  const std::optional<NameProposal>& proposal = names.back().proposal;
  return (!names.front().is_pending || guards_.pending_name) &&
         (!proposal || services_.pending_names.can_add(*proposal));
}

// Other nodes look a renamed directory up at once, which would move its name to the bucket.
void NameLockSet::propose_name(LockedName& name, const LockedName& first,
                               const LockedDirectory& directory) {
  const NameProposal proposal{name.name};
  const bool becomes_pending = name.may_become_pending && !name.entry && first.entry &&
                               !first.is_directory() &&
                               services_.pending_names.should_add(directory, proposal);
  name.proposal = becomes_pending ? std::optional(proposal) : std::nullopt;
}

// Returns false if the entry is already stale, or if the set must yield the index lock.
Task<Result<bool>> NameLockSet::read_entry(LockedName& name, const LockedName& first) {
  const BucketEntry* pending = services_.pending_names.find(name.parent, name.hash, name.name);
  name.is_pending = name.may_stay_pending && pending != nullptr;
  if (name.is_pending) {
    name.entry = *pending;
  } else {
    const LockedDirectory directory =
        CO_TRY(co_await services_.directories.lock(name.parent, LockMode::kProtectedRead));
    name.entry.reset();
    propose_name(name, first, directory);
    const LockedBucket bucket = CO_TRY(co_await services_.sharing.lock_bucket_or_yield(
        directory, name.hash, get_bucket_mode(name), retry_count_));
    if (!bucket.bucket) {
      co_return false;
    }
    name.entry = copy_entry(*bucket, name);
  }
  if (!name.entry || !name.is_directory()) {
    co_return true;
  }
  // The reference keeps the number from being reused by a mkdir, whose lock order differs.
  Result<InodeReference> reference = co_await services_.references.acquire(name.entry->inode);
  if (reference) {
    guards_.references.push_back(std::move(*reference));
    co_return true;
  }
  if (reference.error().code != ESTALE) {
    co_return Failure(reference.error());
  }
  if (!stale_ids_.insert(name.entry->inode).second) {
    co_return make_error(kErrorCorrupt, "directory {} lists inode {}, which does not exist",
                         name.parent.number, name.entry->inode.number);
  }
  record_directory_change();
  co_return false;
}

void NameLockSet::record_directory_change() {
  count_probe("fs.directory_changed_while_locking");
  ++directory_change_count_;
}

Task<Result<>> NameLockSet::lock_directories(std::span<LockedName> names, bool moves_directory) {
  std::set<InodeId> ids;
  for (LockedName& name : names) {
    ids.insert(name.parent);
    name.directory = &guards_.directories[name.parent.number];
    name.removed_directory = nullptr;
    if (name.entry && name.is_directory() && name.is_removed) {
      ids.insert(name.entry->inode);
      name.removed_directory = &guards_.directories[name.entry->inode.number];
    }
  }
  for (const InodeId id : ids) {
    const bool is_removed = std::ranges::any_of(names, [id](const LockedName& name) {
      return name.removed_directory != nullptr && name.entry->inode == id;
    });
    DirectorySharing& sharing = services_.sharing;
    LockedDirectory directory =
        CO_TRY(co_await (is_removed        ? services_.directories.lock(id, LockMode::kExclusive)
                         : moves_directory ? sharing.lock_for_subdirectory_update(id)
                                           : sharing.lock_for_update(id)));
    guards_.directories[id.number] = std::move(directory);
  }
  co_return {};
}

// Returns false if a directory has come or gone under a name since it was read, or if the set must
// yield an index lock. No lock so far depends on the other entries.
Task<Result<bool>> NameLockSet::lock_buckets(std::span<LockedName> names) {
  std::map<RecordNumber, const LockedName*> names_by_bucket;
  for (LockedName& name : names) {
    name.bucket = nullptr;
    if (name.is_pending) {
      continue;
    }
    const Extent range =
        CO_TRY(co_await DirectoryCache::find_bucket(*name.directory, get_hash_key(name.hash)));
    propose_name(name, names.front(), *name.directory);
    if (names_by_bucket.contains(range.value)) {
      name.proposal.reset();  // The other name needs the bucket in EX.
    }
    names_by_bucket[range.value] = &name;
    name.bucket = &guards_.buckets[range.value];
  }
  for (const auto& [number, name] : names_by_bucket) {
    LockedBucket bucket = CO_TRY(co_await services_.sharing.lock_bucket_or_yield(
        *name->directory, name->hash, get_bucket_mode(*name), retry_count_));
    if (!bucket.bucket) {
      co_return false;
    }
    guards_.buckets[number] = std::move(bucket);
  }
  for (LockedName& name : names) {
    if (name.is_pending) {
      continue;
    }
    const bool was_directory = name.is_directory();
    const std::optional<BucketEntry> previous =
        std::exchange(name.entry, copy_entry(**name.bucket, name));
    if (name.entry != previous && (was_directory || name.is_directory())) {
      record_directory_change();
      co_return false;
    }
  }
  co_return true;
}

bool NameLockSet::exclude_pending_names(std::span<LockedName> names) {
  bool are_excluded = true;
  for (const LockedName& name : names) {
    if (name.proposal && name.entry) {
      are_excluded = false;  // The name has appeared, so its bucket is needed in EX.
    } else if (name.proposal) {
      are_excluded &= exclusion_.check_pending_name(**name.directory, name.hash);
    } else if (!name.entry) {
      are_excluded &= exclusion_.check_new_name(**name.directory, name.hash);
    } else if (name.removed_directory != nullptr) {
      are_excluded &= exclusion_.check_directory(**name.removed_directory);
    }
  }
  return are_excluded;
}

Task<Result<>> NameLockSet::lock_inodes(std::span<LockedName> names) {
  std::set<InodeId> ids;
  for (LockedName& name : names) {
    name.inode = nullptr;
    if (name.entry) {
      ids.insert(name.entry->inode);
      name.inode = &guards_.inodes[name.entry->inode.number];
    }
  }
  for (const InodeId id : ids) {
    const bool is_required = std::ranges::any_of(names, [id](const LockedName& name) {
      return name.entry && name.entry->inode.number == id.number &&
             (!name.is_removed || name.is_directory());
    });
    Result<LockedInode> inode = co_await services_.lock_listed_inode(id);
    if (inode) {
      guards_.inodes[id.number] = std::move(*inode);
    } else if (is_required || inode.error().code != kErrorCorrupt) {
      co_return Failure(inode.error());
    }
  }
  co_return {};
}

}  // namespace rollfs
