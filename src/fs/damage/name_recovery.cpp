#include "fs/damage/name_recovery.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "format/repair_rules.h"
#include "fs/damage/home_reader.h"
#include "fs/space/sector_replacement.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentInodeCount = 32;

// A directory whose names cannot change.
struct FrozenDirectory {
  LockGuard names_guard;
  LockedDirectory locked;
  std::set<InodeId> inodes;  // Those that it lists.
};

struct UnnamedInode {
  InodeId id;
  RecordNumber parent = 0;  // As of the check.
  bool is_certain = false;  // Its link count includes a name that no directory has.
};

class NameRecovery {
 public:
  NameRecovery(const NamespaceServices& services, const NameCounter& counter,
               std::set<InodeId> repaired_directories, bool is_last_count)
      : services_(services),
        volume_(services.volume),
        counter_(counter),
        repaired_directories_(std::move(repaired_directories)),
        is_last_count_(is_last_count) {}

  Task<Result<std::set<InodeId>>> run(std::set<InodeId> candidates) {
    std::vector<Task<Result<>>> tasks;
    tasks.reserve(candidates.size());
    for (const InodeId id : candidates) {
      tasks.push_back(add_candidate(id));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(tasks), kMaxConcurrentInodeCount));
    while (!candidates_.empty()) {
      auto next = candidates_.extract(candidates_.begin());
      if (!counter_.get_damaged_directories().contains(next.key())) {
        CO_TRY(co_await check_children(next.key(), std::move(next.mapped())));
      }
    }
    if (!unnamed_inodes_.empty()) {
      CO_TRY(co_await fill_lost_and_found());
    }
    CO_TRY(co_await volume_.log.checkpoint());
    co_return std::move(undecided_inodes_);
  }

 private:
  // Returns nothing if the inode has no link any more, or is damaged.
  Task<Result<std::optional<LockedInode>>> lock_linked_inode(InodeId id, LockMode mode) {
    Result<LockedInode> inode = co_await services_.inodes.lock(id, mode);
    if (!inode && inode.error().code != ESTALE) {
      CO_TRY(require_damage(inode.error()));
    }
    if (!inode || (*inode)->get_fields().link_count == 0) {
      co_return std::nullopt;
    }
    co_return std::move(*inode);
  }

  Task<Result<>> add_candidate(InodeId id) {
    if (id == kRootInode || !checked_inodes_.insert(id).second) {
      co_return {};
    }
    const auto inode = CO_TRY(co_await lock_linked_inode(id, LockMode::kProtectedRead));
    if (inode) {
      const InodeFields& fields = (*inode)->get_fields();
      candidates_[get_parent_number(fields)].insert(id);
      if (!fields.has_removed_link) {
        certain_parents_.insert(get_parent_number(fields));
      }
    }
    co_return {};
  }

  // Fails with ESTALE or ENOTDIR unless `id` is a linked directory.
  Task<Result<FrozenDirectory>> freeze_directory(InodeId id) {
    // This also waits for the pending names of failed nodes.
    CO_TRY(co_await services_.resolver.lock_for_listing(id, /*cookie=*/0));
    FrozenDirectory directory;
    directory.names_guard = CO_TRY(co_await services_.pending_names.exclude_names(id));
    directory.locked = CO_TRY(co_await services_.directories.lock(id, LockMode::kExclusive));
    // The release makes the kernel forget absent names and listings.
    volume_.locks.release_when_idle(make_lock_name(LockType::kDirectoryIndex, id.number));
    if (directory.locked->get_fields().is_removed) {
      co_return make_error(ESTALE);
    }
    const std::function<bool(const Bucket&)> collect_inodes = [&](const Bucket& bucket) {
      for (const BucketEntry& entry : bucket.get_entries()) {
        directory.inodes.insert(entry.inode);
      }
      return true;
    };
    CO_TRY(co_await services_.directories.visit_buckets(directory.locked, 0, collect_inodes));
    co_return directory;
  }

  // Returns nothing if the record holds no linked directory.
  Task<Result<std::optional<FrozenDirectory>>> freeze_parent(RecordNumber number) {
    const Result<InodeId> id = co_await services_.inodes.identify_inode(number);
    if (!id) {
      if (id.error().code != ESTALE) {
        CO_TRY(require_damage(id.error()));
      }
      CO_TRY(co_await erase_if_damaged(number));
      co_return std::nullopt;
    }
    Result<FrozenDirectory> directory = co_await freeze_directory(*id);
    if (!directory && (directory.error().code == ESTALE || directory.error().code == ENOTDIR)) {
      co_return std::nullopt;
    }
    co_return CO_TRY(std::move(directory));
  }

  // No entry names the directory. If its record became readable again, so would the old names of
  // the files that go to lost+found.
  Task<Result<>> erase_if_damaged(RecordNumber number) {
    if (!volume_.superblock.is_valid_record(number) ||
        (!certain_parents_.contains(number) && counter_.list_buckets(number).empty())) {
      co_return {};  // The record may have had another owner since.
    }
    const LockGuard guard =
        CO_TRY(co_await volume_.lock(LockType::kInode, number, LockMode::kExclusive));
    const Result<Metadata> record = co_await read_home_record(volume_, number);
    if (record) {
      co_return {};
    }
    CO_TRY(require_damage(record.error()));
    log_warning("directory {} has lost both its name and its inode", number);
    CO_TRY(co_await replace_sector(volume_, volume_.superblock.get_record_offset(number),
                                   MetadataType::kFreeRecord, {}));
    co_return {};
  }

  Task<Result<>> check_children(RecordNumber parent, std::set<InodeId> children) {
    std::optional<FrozenDirectory> directory = CO_TRY(co_await freeze_parent(parent));
    const InodeId id = directory ? directory->locked->get_id() : InodeId();
    for (const InodeId child : children) {
      const std::optional<UnnamedInode> unnamed = CO_TRY(
          co_await check_child(child, parent, directory && directory->inodes.contains(child)));
      if (unnamed && unnamed->is_certain && directory && repaired_directories_.contains(id)) {
        CO_TRY(co_await add_name(directory->locked, *unnamed));
      } else if (unnamed) {
        unnamed_inodes_.push_back(*unnamed);
      }
    }
    // The scan has missed a directory that is new, or that is intact only in a cache.
    if (directory && !counter_.is_counted_directory(id)) {
      directory.reset();
      CO_TRY(co_await add_candidate(id));
    }
    co_return {};
  }

  // Returns nothing if `id` has all its names or is undecided. The caller has frozen `parent`, if
  // that exists.
  Task<Result<std::optional<UnnamedInode>>> check_child(InodeId id, RecordNumber parent,
                                                        bool is_listed) {
    const auto inode = CO_TRY(co_await lock_linked_inode(id, LockMode::kProtectedRead));
    if (!inode) {
      co_return std::nullopt;
    }
    const InodeFields& fields = (*inode)->get_fields();
    const bool has_moved = get_parent_number(fields) != parent;
    const bool is_in_last_parent = is_listed || (has_moved && !fields.has_removed_link);
    if (is_in_last_parent && fields.link_count == 1) {
      co_return std::nullopt;
    }
    if (counter_.is_suspect(id)) {
      // An offline repair of release 1.3.0 can have moved a file without setting its last parent.
      co_return UnnamedInode{id, parent, !is_in_last_parent && S_ISDIR(fields.mode)};
    }
    const uint32_t name_count = counter_.get_name_count(id);
    // A file without a last parent has got no name in format 2, so its count is exact.
    if (!is_in_last_parent && !fields.has_removed_link && name_count < fields.link_count) {
      co_return UnnamedInode{id, parent, /*is_certain=*/true};
    }
    if (!counter_.is_scanned(id) || !counter_.has_changed(id, fields)) {
      if (name_count >= fields.link_count) {
        co_return std::nullopt;
      }
    } else if (!is_last_count_) {
      // The count can have missed a name, doubled one, or included one that no longer exists.
      undecided_inodes_.insert(id);
      co_return std::nullopt;
    } else if (is_in_last_parent || ((name_count > 0 || has_moved) &&
                                     fields.link_count >= counter_.get_link_count(id))) {
      // A file that had a name still has one unless its link count has fallen.
      if (fields.link_count > 1) {
        undecided_inodes_.insert(id);
      }
      co_return std::nullopt;
    }
    co_return UnnamedInode{id, parent, /*is_certain=*/false};
  }

  // Returns a bucket with room for `entry`, to whose name it appends '+' while that exists.
  Task<Result<LockedBucket>> lock_new_name(const LockedDirectory& directory, BucketEntry& entry) {
    while (true) {
      entry.hash = CO_TRY(check_and_hash_name(entry.name, volume_.superblock));
      LockedBucket bucket = CO_TRY(
          co_await services_.directories.lock_bucket(directory, entry.hash, LockMode::kExclusive));
      if (bucket->find(entry.hash, entry.name) != nullptr) {
        entry.name += '+';
      } else if (bucket->has_capacity_for(entry.name)) {
        co_return bucket;
      } else {
        RecordClaim claim = CO_TRY(co_await services_.space.claim_record());
        CO_TRY(co_await services_.directories.split_bucket(directory, get_hash_key(entry.hash),
                                                           {&claim, 1}, ClaimContent::kArbitrary,
                                                           SpacePriority::kRemoval));
      }
    }
  }

  Task<Result<>> add_name(const LockedDirectory& directory, UnnamedInode unnamed) {
    BucketEntry entry{.name = fmt::format("#{}", unnamed.id.number), .inode = unnamed.id};
    const LockedBucket bucket = CO_TRY(co_await lock_new_name(directory, entry));
    const auto locked = CO_TRY(co_await lock_linked_inode(unnamed.id, LockMode::kExclusive));
    if (!locked) {
      co_return {};
    }
    Inode& inode = **locked;
    const bool has_moved = get_parent_number(inode.get_fields()) != unnamed.parent;
    if (has_moved && inode.get_fields().link_count == 1 && !inode.get_fields().has_removed_link) {
      co_return {};
    }
    const Reservation reservation =
        CO_TRY(co_await services_.space.reserve(0, SpacePriority::kRemoval));
    const InodeId parent = directory->get_id();
    InodeFields& fields = inode.modify_fields();
    DirectoryIndexFields& index = directory->modify_fields();
    index.modification_time = index.change_time = volume_.get_timestamp();
    if (inode.is_directory()) {
      fields.parent = parent;
      ++index.subdirectory_count;
    } else {
      fields.last_parent = parent.number;
      fields.link_count += unnamed.is_certain ? 0 : 1;
    }
    log_warning("inode {} has lost a name, and is now {} in directory {}", unnamed.id.number,
                entry.name, parent.number);
    entry.file_type = fields.mode & S_IFMT;
    bucket->put(std::move(entry));
    directory->invalidate_bucket_values();
    volume_.kernel_cache.invalidate_attributes(unnamed.id);
    co_return {};
  }

  Task<Result<InodeId>> find_or_create_lost_and_found() {
    const ScopeExit release_root([this] {
      volume_.locks.release_when_idle(make_lock_name(LockType::kDirectoryIndex, kRootInode.number));
    });
    for (size_t suffix = 0;; ++suffix) {
      const std::string name = add_name_suffix(kLostAndFoundName, suffix);
      const Attributes found =
          CO_TRY(co_await create_file(services_, kRootInode, name,
                                      {.mode = kPrivateDirectoryMode, .is_exclusive = false},
                                      SpacePriority::kRemoval))
              .attributes;
      if (found.id.number != 0) {  // Otherwise it is the placeholder of a damaged file.
        services_.references.drop(found.id, 1);
      }
      if (is_private_directory(found.mode, found.user_id)) {
        co_return found.id;
      }
    }
  }

  Task<Result<>> fill_lost_and_found() {
    const InodeId id = CO_TRY(co_await find_or_create_lost_and_found());
    const LockGuard rename_guard =
        CO_TRY(co_await volume_.lock(LockType::kRename, 0, LockMode::kExclusive));
    const FrozenDirectory directory = CO_TRY(co_await freeze_directory(id));
    for (const UnnamedInode& unnamed : unnamed_inodes_) {
      if (!directory.inodes.contains(unnamed.id)) {
        count_probe("fs.name_added_to_lost_and_found");
        CO_TRY(co_await add_name(directory.locked, unnamed));
      }
    }
    co_return {};
  }

  const NamespaceServices& services_;
  Volume& volume_;
  const NameCounter& counter_;
  std::set<InodeId> repaired_directories_;
  bool is_last_count_;
  std::set<InodeId> checked_inodes_;
  std::set<InodeId> undecided_inodes_;
  std::set<RecordNumber> certain_parents_;
  std::map<RecordNumber, std::set<InodeId>> candidates_;  // By get_parent_number().
  std::vector<UnnamedInode> unnamed_inodes_;              // They go to lost+found.
};

// Counts no name in a directory that is freed or damaged, which can only cause another count.
Task<Result<>> lock_and_count_names(const NamespaceServices& services, InodeId parent, InodeId id,
                                    std::vector<LockedDirectory>& directories,
                                    uint32_t& name_count) {
  directories.push_back(CO_TRY(co_await services.directories.lock(parent, LockMode::kExclusive)));
  services.volume.locks.release_when_idle(make_lock_name(LockType::kDirectoryIndex, parent.number));
  const std::function<bool(const Bucket&)> count_entries = [&](const Bucket& bucket) {
    name_count += std::ranges::count(bucket.get_entries(), id, &BucketEntry::inode);
    return true;
  };
  if (!directories.back()->get_fields().is_removed) {
    CO_TRY(co_await services.directories.visit_buckets(directories.back(), 0, count_entries));
  }
  co_return {};
}

Result<> require_absence_or_damage(const Error& error) {
  return error.code == ESTALE || error.code == ENOTDIR ? Result<>() : require_damage(error);
}

}  // namespace

Task<Result<uint32_t>> count_unproven_links(const NamespaceServices& services, InodeId id,
                                            std::set<InodeId>& parents) {
  const Result<InodeFields> earlier = co_await services.inodes.read_fields(id);
  if (!earlier) {
    CO_TRY(require_absence_or_damage(earlier.error()));
    co_return 0U;
  }
  if (const Result<InodeId> parent = co_await services.inodes.identify_inode(earlier->last_parent);
      parent && *parent != id) {
    parents.insert(*parent);
  }
  std::vector<LockGuard> names_guards;
  for (const InodeId parent : parents) {
    LockGuard guard = CO_TRY(co_await services.pending_names.exclude_names(parent));
    names_guards.push_back(std::move(guard));
  }
  std::vector<LockedDirectory> directories;
  uint32_t name_count = 0;
  for (const InodeId parent : parents) {
    if (const Result<> result =
            co_await lock_and_count_names(services, parent, id, directories, name_count);
        !result) {
      CO_TRY(require_absence_or_damage(result.error()));
    }
  }
  const Result<InodeFields> fields = co_await services.inodes.read_fields(id);
  if (!fields) {
    CO_TRY(require_absence_or_damage(fields.error()));
    co_return 0U;
  }
  // A name that is newer than this call still exists, unless a link has been removed.
  if (fields->last_parent != earlier->last_parent && !fields->has_removed_link &&
      std::ranges::count(parents, fields->last_parent, &InodeId::number) == 0) {
    ++name_count;
  }
  co_return fields->link_count - std::min(name_count, fields->link_count);
}

Task<Result<std::set<InodeId>>> recover_names(const NamespaceServices& services,
                                              const NameCounter& counter,
                                              std::set<InodeId> candidates,
                                              std::set<InodeId> repaired_directories,
                                              bool is_last_count) {
  NameRecovery recovery(services, counter, std::move(repaired_directories), is_last_count);
  co_return co_await recovery.run(std::move(candidates));
}

}  // namespace rollfs
