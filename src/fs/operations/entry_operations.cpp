#include "fs/operations/entry_operations.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/operations/lost_descendants.h"
#include "fs/operations/xattr_operations.h"
#include "fs/policy/hint.h"
#include "fs/quota/project_rules.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr uint32_t kMaxLinkCount = (uint32_t{1} << 31) - 3;

// The locked bucket of a name that is to be added. It has room for the name, unless that exists.
struct NewName : LockedEntry {
  std::string_view name;
  uint64_t hash = 0;
  NameExclusion exclusion;
  bool is_scratch_file = false;
  // Set if the name stays out of its bucket, which is then locked only in PR.
  std::optional<NameProposal> proposal;
};

Task<Result<NewName>> lock_new_name(const NamespaceServices& services, InodeId parent,
                                    NameProposal proposal, const NewFile& file) {
  const std::string_view name = proposal.name;
  const uint64_t hash = CO_TRY(check_and_hash_name(name, services.volume.superblock));
  NewName locked{{}, name, hash, NameExclusion(services.pending_names)};
  for (uint32_t retry_count = 0;; ++retry_count) {
    locked.unlock();
    locked.directory = CO_TRY(co_await (
        S_ISDIR(file.mode) ? services.sharing.lock_for_subdirectory_update(parent)
                           : services.sharing.lock_for_update(parent, file.is_opened_for_update)));
    if (locked.directory->get_fields().is_removed) {
      co_return make_error(ENOENT);
    }
    locked.is_scratch_file = services.scratch.predict_scratch_file(locked.directory, file);
    locked.proposal = services.pending_names.should_add(locked.directory, proposal)
                          ? std::optional(proposal)
                          : std::nullopt;
    locked.bucket = CO_TRY(co_await services.sharing.lock_bucket_or_yield(
        locked.directory, hash, locked.proposal ? LockMode::kProtectedRead : LockMode::kExclusive,
        retry_count));
    if (!locked.bucket.bucket) {
      continue;
    }
    locked.entry = locked.bucket->find(hash, name);
    if (locked.entry != nullptr) {
      co_return locked;
    }
    if (!(locked.proposal ? locked.exclusion.check_pending_name(*locked.directory, hash)
                          : locked.exclusion.check_new_name(*locked.directory, hash))) {
      locked.unlock();
      CO_TRY(co_await locked.exclusion.acquire_locks());
    } else if (locked.bucket->has_capacity_for(name)) {
      co_return locked;
    } else {
      locked.unlock();
      CO_TRY(co_await services.sharing.ensure_bucket_capacity(parent, name, hash));
    }
  }
}

Task<Result<>> add_pending_capacity(const NamespaceServices& services, const NewName& new_name) {
  return new_name.proposal ? services.pending_names.add_capacity(*new_name.proposal) : Result<>();
}

// Follows the last suspension. If it returns true, the operation starts again.
bool is_pending_name_refused(const NamespaceServices& services, const NewName& new_name) {
  if (!new_name.proposal || services.pending_names.can_add(*new_name.proposal)) {
    return false;
  }
  count_probe("fs.pending_name_refused");
  return true;
}

// Returns the time of the change if other nodes may see it late.
std::optional<Timestamp> insert_name(const NamespaceServices& services, NewName& new_name,
                                     const Inode& inode) {
  BucketEntry entry{new_name.hash, std::string(new_name.name), inode.get_id(),
                    inode.get_fields().mode & S_IFMT};
  if (new_name.proposal) {
    services.pending_names.add(*new_name.directory, std::move(entry));
  } else {
    new_name.bucket->put(std::move(entry));
    services.sharing.score_change(new_name.directory, *new_name.bucket, new_name.hash);
  }
  return services.times.record_change(new_name.directory, new_name.is_scratch_file,
                                      inode.is_directory() ? 1 : 0);
}

// Locks the bucket that lists the file `name` in EX. A pending name moves there first.
Task<Result<LockedEntry>> lock_listed_file(const NamespaceServices& services, InodeId parent,
                                           std::string_view name, uint64_t hash) {
  NameExclusion exclusion(services.pending_names);
  for (uint32_t retry_count = 0;; ++retry_count) {
    LockedEntry locked;
    locked.directory = CO_TRY(co_await services.sharing.lock_for_update(parent));
    const Extent range =
        CO_TRY(co_await DirectoryCache::find_bucket(locked.directory, get_hash_key(hash)));
    // A node that has opened the file has both locks, so both are requested in one round trip.
    if (const std::optional<InodeId> id = services.buckets.guess_inode(range.value, hash, name);
        id && services.references.find(id->number) == id) {
      services.volume.locks.prefetch(make_lock_name(LockType::kInode, id->number),
                                     LockMode::kExclusive);
    }
    locked.bucket = CO_TRY(co_await services.sharing.lock_bucket_or_yield(
        locked.directory, hash, LockMode::kExclusive, retry_count));
    if (!locked.bucket.bucket) {
      continue;
    }
    locked.entry = locked.bucket->find(hash, name);
    if (locked.entry != nullptr && S_ISDIR(locked.entry->file_type)) {
      co_return make_error(EISDIR);
    }
    if (locked.entry != nullptr) {
      co_return locked;
    }
    if (exclusion.check_name(*locked.directory, hash)) {
      co_return make_error(ENOENT);
    }
    locked.unlock();
    CO_TRY(co_await exclusion.acquire_locks());
  }
}

// Other nodes hold the locks of an unused record only briefly, when they follow a stale name.
Task<Result<NewInode>> prepare_inode(const NamespaceServices& services, bool is_directory) {
  const Volume& volume = services.volume;
  NewInode inode;
  inode.record = CO_TRY(co_await services.space.claim_record());
  const RecordNumber number = inode.record.get_number();
  if (is_directory) {
    inode.index_record = CO_TRY(co_await services.space.claim_record());
    inode.bucket_record = CO_TRY(co_await services.space.claim_record());
  }
  services.space.get_records().prefetch_inode_locks();
  volume.locks.prefetch(make_lock_name(LockType::kInode, number), LockMode::kExclusive);
  if (is_directory) {
    inode.index_guard =
        CO_TRY(co_await volume.lock(LockType::kDirectoryIndex, number, LockMode::kExclusive));
  }
  inode.open_guard = CO_TRY(co_await volume.lock(LockType::kOpen, number, LockMode::kExclusive));
  inode.inode_guard = CO_TRY(co_await volume.lock(LockType::kInode, number, LockMode::kExclusive));
  co_return inode;
}

Result<> check_new_file(const NewFile& file) {
  const uint32_t mode = file.mode;
  if (S_ISLNK(mode) &&
      (file.symlink_target.empty() || file.symlink_target.size() > kMaxSymlinkLength)) {
    return make_error(file.symlink_target.empty() ? ENOENT : ENAMETOOLONG);
  }
  if (!S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode) && !S_ISCHR(mode) && !S_ISBLK(mode) &&
      !S_ISFIFO(mode) && !S_ISSOCK(mode)) {
    return make_error(EINVAL);
  }
  return {};
}

// Also loads the ACLs.
Task<Result<LockedInode>> lock_parent(const NamespaceServices& services, InodeId parent) {
  return and_then(
      services.inodes.lock(parent, LockMode::kProtectedRead), [&services](LockedInode&& locked) {
        const bool needs_load =
            services.volume.superblock.may_have_acls() && !locked->xattrs.is_empty();
        Task<Result<>> load = needs_load ? locked->xattrs.load() : Result<>();
        return and_then(std::move(load),
                        [inode = std::move(locked)]() mutable { return std::move(inode); });
      });
}

struct Inheritance {
  Xattrs acls;
  uint32_t project_id = 0;
  QuotaCharge charge;
  bool seals_on_close = false;
};

// Authorizes `file`, and applies what it inherits from `parent` to its mode and group.
Task<Result<Inheritance>> inherit_from_parent(const NamespaceServices& services, InodeId parent,
                                              NewFile& file) {
  return and_then(
      lock_parent(services, parent),
      [&services, &file](LockedInode&& locked) -> Result<Inheritance> {
        const LockedInode inode = std::move(locked);
        file.mode &= ~TRY(
            run_name_check(file.check_name, get_access_rules(services.volume, *inode), nullptr));
        if ((inode->get_fields().mode & S_ISGID) != 0) {
          file.group_id = inode->get_fields().group_id;
          file.mode |= S_ISDIR(file.mode) ? S_ISGID : 0;
        }
        Xattrs acls = inherit_permissions(*inode, file);
        const uint32_t project_id = inode->get_fields().project_id;
        return Inheritance{
            std::move(acls),
            project_id,
            {{file.user_id, file.group_id, project_id}, {S_ISLNK(file.mode) ? 1 : 0, 1}},
            inode->get_fields().seals_on_close && (S_ISREG(file.mode) || S_ISDIR(file.mode))};
      });
}

InodeFields make_fields(const Volume& volume, const NewFile& file) {
  const Timestamp now = volume.get_timestamp();
  return {.generation = static_cast<uint32_t>(volume.environment.random.generate_integer()),
          .mode = file.mode,
          .link_count = 1,
          .user_id = file.user_id,
          .group_id = file.group_id,
          .device_number = file.device_number,
          .access_time = now,
          .modification_time = now,
          .change_time = now};
}

void pass_first_reference(const NamespaceServices& services, InodeId id, LockGuard open_guard) {
  services.references.insert_created(id, std::move(open_guard)).pass_to_caller();
}

// Returns nothing if the name can no longer be pending.
Task<Result<std::optional<Entry>>> create_at_name(const NamespaceServices& services,
                                                  NewName& new_name, NewFile file,
                                                  SpacePriority priority) {
  const InodeId parent = new_name.directory->get_id();
  Inheritance inherited = CO_TRY(co_await inherit_from_parent(services, parent, file));
  QuotaReservation quota = CO_TRY(co_await services.quotas.reserve(inherited.charge));
  const bool is_directory = S_ISDIR(file.mode);
  if (is_directory && new_name.directory->get_fields().subdirectory_count >= kMaxLinkCount) {
    co_return make_error(EMLINK);
  }
  CO_TRY(co_await add_pending_capacity(services, new_name));
  NewInode prepared = CO_TRY(co_await prepare_inode(services, is_directory));
  if (!new_name.is_scratch_file) {
    CO_TRY(co_await services.times.lock_for_persistent_change(new_name.directory));
  }
  Reservation reservation =
      CO_TRY(co_await services.space.reserve(S_ISLNK(file.mode) ? 1 : 0, priority));
  if (is_pending_name_refused(services, new_name)) {
    co_return std::nullopt;
  }

  InodeFields fields = make_fields(services.volume, file);
  fields.project_id = inherited.project_id;
  fields.seals_on_close = inherited.seals_on_close;
  const InodeId id{prepared.record.get_number(), fields.generation};
  record_logged_change(services.volume, file.receipt, id);
  if (is_directory) {
    fields.index_record = prepared.index_record.get_number();
    fields.parent = parent;
    services.directories.create(id, std::move(prepared.index_record),
                                std::move(prepared.bucket_record), fields.change_time);
  } else {
    fields.last_parent = parent.number;
  }
  const std::shared_ptr<Inode> inode =
      services.inodes.create(std::move(prepared.record), fields, std::move(inherited.acls));
  quota = {};
  if (S_ISLNK(file.mode)) {
    services.files.write_initial_data(*inode, as_bytes(file.symlink_target), reservation);
  }
  if (file.is_opened_for_writing) {
    services.files.get_deferred_writes().handle_creation(*inode);
  }
  services.scratch.record_creation(id, file, parent, new_name.hash,
                                   insert_name(services, new_name, *inode));
  pass_first_reference(services, id, std::move(prepared.open_guard));
  reservation = {};
  const bool defers_commit =
      file.may_defer_commit && S_ISREG(file.mode) && !new_name.directory.announcement;
  if (defers_commit) {
    services.deferred_creations.start_commit(*inode);
  } else {
    CO_TRY(co_await (new_name.proposal
                         ? services.pending_names.commit_change(parent, /*is_removal=*/false)
                         : services.volume.log.commit()));
    CO_TRY(co_await DirectoryTimes::wait_until_visible(new_name.directory));
  }
  co_return Entry{.attributes = AttributeOperations::make_attributes(
                      *inode, is_directory ? services.directories.find(id.number).get() : nullptr),
                  .was_created = true,
                  .is_commit_pending = defers_commit};
}

// Returns nothing if the name can no longer be pending.
Task<Result<std::optional<Entry>>> try_link_file(const NamespaceServices& services, InodeId id,
                                                 InodeId parent, std::string_view name,
                                                 const NameCheck& check, ChangeReceipt* receipt,
                                                 const AccessCheck& check_source) {
  InodeReference reference = CO_TRY(co_await services.references.acquire(id));
  if (services.orphans.is_temporary_file(id)) {
    // Writes the cached data now, so that the bucket is not locked meanwhile.
    CO_TRY(co_await services.files.lock_with_exact_extents(id));
  }
  const NewFile existing_file;
  DirectoryFlagger flagger(services);
  std::optional<NewName> locked_name;
  LockedInode inode;
  AccessRules rules;
  do {
    inode = {};
    locked_name.reset();
    CO_TRY(co_await flagger.flag_directories());
    locked_name.emplace(CO_TRY(co_await lock_new_name(services, parent, {name}, existing_file)));
    if (locked_name->entry != nullptr) {
      co_return make_error(EEXIST);
    }
    CO_TRY(co_await add_pending_capacity(services, *locked_name));
    rules = CO_TRY(co_await read_directory_rules(services, locked_name->directory));
    CO_TRY(run_name_check(check, rules, nullptr));
    // The log has the data of a temporary file before its name.
    inode = CO_TRY(co_await services.files.lock_with_exact_extents(id));
    flagger.add_name(*inode, parent, /*keeps_old_name=*/true);
  } while (flagger.has_pending_directories());
  NewName& new_name = *locked_name;
  CO_TRY(co_await run_access_check(services.volume, *inode, check_source));
  if (inode->is_directory()) {
    co_return make_error(EPERM);
  }
  if (const uint32_t link_count = inode->get_fields().link_count;
      (link_count == 0 && !services.orphans.is_linkable(*inode)) || link_count >= kMaxLinkCount) {
    co_return make_error(link_count == 0 ? ENOENT : EMLINK);
  }
  CO_TRY(services.losses.check_publication(*inode));
  ProjectChange project = CO_TRY(
      co_await prepare_project_change(services.quotas, *inode, std::nullopt, rules.project_id));
  CO_TRY(co_await services.times.lock_for_persistent_change(new_name.directory));
  Reservation reservation = CO_TRY(co_await services.space.reserve(0, SpacePriority::kGrowth));
  if (is_pending_name_refused(services, new_name)) {
    co_return std::nullopt;
  }

  record_logged_change(services.volume, receipt, id);
  InodeFields& fields = inode->modify_fields();
  inode->protect_data();
  if (fields.link_count++ == 0) {
    services.orphans.cancel_reclaim(*inode);
  }
  fields.change_time = services.volume.get_timestamp();
  fields.last_parent = parent.number;
  apply_project_change(*inode, std::move(project));
  insert_name(services, new_name, *inode);
  reservation = {};
  CO_TRY(co_await services.volume.log.commit());
  CO_TRY(co_await DirectoryTimes::wait_until_visible(new_name.directory));
  reference.pass_to_caller();
  co_return Entry{.attributes = AttributeOperations::make_attributes(*inode, nullptr)};
}

// Returns false, and changes nothing, if a pending name can no longer be removed as such.
Task<Result<bool>> unlink_locked_name(const NamespaceServices& services, LockedEntry locked,
                                      std::string_view name, uint64_t hash, const NameCheck& check,
                                      ChangeReceipt* receipt) {
  const InodeId parent = locked.directory->get_id();
  const AccessRules rules = CO_TRY(co_await read_directory_rules(services, locked.directory));
  const InodeId id = locked.pending_entry ? locked.pending_entry->inode : locked.entry->inode;
  Result<LockedInode> inode = co_await services.lock_listed_inode(id);
  if (!inode && inode.error().code != kErrorCorrupt) {
    co_return Failure(inode.error());
  }
  CO_TRY(run_name_check(check, rules, inode ? inode->inode.get() : nullptr));
  const bool is_scratch_file = services.scratch.take_scratch_file(id, *locked.directory, hash);
  if (!is_scratch_file) {
    CO_TRY(co_await services.times.lock_for_persistent_change(locked.directory));
  }
  Reservation reservation = CO_TRY(co_await services.space.reserve(0, SpacePriority::kRemoval));

  PendingNameGuards guards;
  if (locked.pending_entry) {
    // The unlink of a scratch file must not wait for an insertion, which a lost node can block.
    guards = services.pending_names.try_lock_name(parent, *locked.pending_entry);
    const BucketEntry* entry = services.pending_names.find(parent, hash, name);
    if (entry == nullptr || entry->inode != id || (!guards && !is_scratch_file)) {
      count_probe("fs.pending_name_moved_during_unlink");
      co_return false;
    }
    services.pending_names.remove(*locked.directory, hash);
  } else {
    locked.bucket->erase(hash, name);
    services.sharing.score_change(locked.directory, *locked.bucket, hash);
    services.buckets.release(std::move(locked.bucket));
  }
  record_logged_change(services.volume, receipt);
  services.times.record_change(locked.directory, is_scratch_file);
  if (inode) {
    services.orphans.drop_link(**inode, services.volume.get_timestamp());
  } else {
    log_warning("unlinked a damaged file, whose space only a repair can free: {}",
                inode.error().to_string());
  }
  reservation = {};
  CO_TRY(co_await (locked.pending_entry
                       ? services.pending_names.commit_change(parent, /*is_removal=*/true)
                       : services.volume.log.commit()));
  CO_TRY(co_await DirectoryTimes::wait_until_visible(locked.directory));
  co_return true;
}

}  // namespace

Task<Result<LockedInode>> NamespaceServices::lock_listed_inode(InodeId id) const {
  return then(inodes.lock(id, LockMode::kExclusive),
              [id](Result<LockedInode> inode) -> Result<LockedInode> {
                if (inode ? (*inode)->get_fields().link_count == 0 : inode.error().code == ESTALE) {
                  return make_error(kErrorCorrupt, "a directory lists inode {}, which has no link",
                                    id.number);
                }
                return inode;
              });
}

Task<Result<AccessRules>> read_directory_rules(const NamespaceServices& services,
                                               const LockedDirectory& directory) {
  return and_then(lock_parent(services, directory->get_id()), [&services](LockedInode&& locked) {
    const LockedInode inode = std::move(locked);
    AccessRules rules = get_access_rules(services.volume, *inode);
    rules.project_id = inode->get_fields().project_id;
    return rules;
  });
}

Result<uint32_t> run_name_check(const NameCheck& check, const AccessRules& directory,
                                const Inode* inode) {
  if (!check) {
    return 0U;
  }
  if (inode == nullptr) {
    return check(directory, nullptr);
  }
  const InodeFields& fields = inode->get_fields();
  const Permissions file{fields.mode, fields.user_id, fields.group_id};
  return check(directory, &file);
}

Task<Result<Entry>> create_file(const NamespaceServices& services, InodeId parent,
                                std::string_view name, NewFile file, SpacePriority priority) {
  CO_TRY(check_new_file(file));
  co_await services.orphans.throttle_creation();
  for (int shortage_count = 0;;) {
    if (shortage_count == 1) {  // Each pending name holds a spare record.
      ++shortage_count;
      CO_TRY(co_await services.pending_names.insert_all_names());
    }
    NewName locked = CO_TRY(co_await lock_new_name(
        services, parent, {name, file.mode & S_IFMT, /*is_new_file=*/true}, file));
    if (locked.entry != nullptr && file.is_exclusive) {
      CO_TRY(co_await services.deferred_creations.wait_for_commits());
      co_return make_error(EEXIST);
    }
    if (locked.entry != nullptr) {
      count_probe("fs.create_found_existing_name");
      co_return co_await services.resolver.resolve_locked_entry(
          {std::move(locked.directory), std::move(locked.bucket), locked.entry});
    }
    Result<std::optional<Entry>> result = co_await create_at_name(services, locked, file, priority);
    if (!result && result.error().code == ENOSPC && services.pending_names.has_names() &&
        ++shortage_count == 1) {
      continue;
    }
    if (const std::optional<Entry> entry = CO_TRY(std::move(result))) {
      co_return *entry;
    }
  }
}

Task<Result<Entry>> create_unnamed_file(const NamespaceServices& services, InodeId parent,
                                        NewFile file) {
  if (!S_ISREG(file.mode)) {
    co_return make_error(EINVAL);
  }
  co_await services.orphans.throttle_creation();
  Inheritance inherited = CO_TRY(co_await inherit_from_parent(services, parent, file));
  QuotaReservation quota = CO_TRY(co_await services.quotas.reserve(inherited.charge));
  NewInode prepared = CO_TRY(co_await prepare_inode(services, /*is_directory=*/false));
  Reservation reservation = CO_TRY(co_await services.space.reserve(0, SpacePriority::kGrowth));

  InodeFields fields = make_fields(services.volume, file);
  fields.project_id = inherited.project_id;
  fields.seals_on_close = inherited.seals_on_close;
  fields.link_count = 0;
  fields.is_temporary = true;
  const std::shared_ptr<Inode> inode =
      services.inodes.create(std::move(prepared.record), fields, std::move(inherited.acls));
  quota = {};
  pass_first_reference(services, inode->get_id(), std::move(prepared.open_guard));
  services.orphans.add_temporary_file(inode->get_id());
  reservation = {};
  CO_TRY(co_await services.volume.log.commit());  // Its descriptor must survive a rejoin.
  co_return Entry{.attributes = AttributeOperations::make_attributes(*inode, nullptr),
                  .was_created = true};
}

Task<Result<PreparedWhiteout>> prepare_whiteout(const NamespaceServices& services,
                                                const AccessRules& parent, const NewFile& file,
                                                bool replaces_charge) {
  PreparedWhiteout whiteout{make_fields(services.volume, file)};
  InodeFields& fields = whiteout.fields;
  fields.group_id =
      (parent.permissions.mode & S_ISGID) != 0 ? parent.permissions.group_id : file.group_id;
  fields.project_id = parent.project_id;
  const QuotaCharge charge{
      {fields.user_id, fields.group_id, replaces_charge ? 0 : fields.project_id}, {0, 1}};
  whiteout.quota = CO_TRY(co_await services.quotas.reserve(charge));
  whiteout.inode = CO_TRY(co_await prepare_inode(services, /*is_directory=*/false));
  co_return whiteout;
}

Task<Result<Entry>> link_file(const NamespaceServices& services, InodeId id, InodeId parent,
                              std::string_view name, NameCheck check, ChangeReceipt* receipt,
                              AccessCheck check_source) {
  while (true) {
    const std::optional<Entry> entry =
        CO_TRY(co_await try_link_file(services, id, parent, name, check, receipt, check_source));
    if (entry) {
      co_return *entry;
    }
  }
}

Task<Result<>> unlink_file(const NamespaceServices& services, InodeId parent, std::string_view name,
                           NameCheck check, ChangeReceipt* receipt) {
  const uint64_t hash = CO_TRY(check_and_hash_name(name, services.volume.superblock));
  if (const BucketEntry* entry = services.pending_names.find(parent, hash, name);
      entry != nullptr && !S_ISDIR(entry->file_type)) {
    LockedEntry locked{.pending_entry = *entry};
    locked.directory = CO_TRY(co_await services.sharing.lock_for_update(parent));
    const bool is_unlinked = CO_TRY(
        co_await unlink_locked_name(services, std::move(locked), name, hash, check, receipt));
    if (is_unlinked) {
      co_return {};
    }
  }
  LockedEntry locked = CO_TRY(co_await lock_listed_file(services, parent, name, hash));
  CO_TRY(co_await unlink_locked_name(services, std::move(locked), name, hash, check, receipt));
  co_return {};
}

}  // namespace rollfs
