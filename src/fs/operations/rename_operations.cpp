#include "fs/operations/rename_operations.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/directory/name_lock_set.h"
#include "fs/operations/lost_descendants.h"
#include "fs/quota/project_rules.h"

namespace rollfs {
namespace {

Task<Result<>> check_is_empty(const NamespaceServices& services, const LockedDirectory& directory) {
  bool is_empty = true;
  const std::function<bool(const Bucket&)> check_bucket = [&](const Bucket& bucket) {
    is_empty = bucket.get_entries().empty();
    return is_empty;
  };
  CO_TRY(co_await services.directories.visit_buckets(directory, 0, check_bucket));
  if (!is_empty) {
    co_return make_error(ENOTEMPTY);
  }
  co_return {};
}

Task<Result<ProjectChange>> prepare_move(const NamespaceServices& services,
                                         const LockedName& source, const LockedName& target,
                                         RenameMode mode) {
  return prepare_project_change(
      services.quotas, **source.inode, source.directory_rules.project_id,
      target.directory_rules.project_id,
      mode == RenameMode::kExchange ? target.inode->inode.get() : nullptr);
}

// Makes `name` refer to `inode`, or to nothing if that is null.
void assign_name(const NamespaceServices& services, const LockedName& name, Inode* inode) {
  const LockedDirectory& parent = *name.directory;
  const int subdirectory_delta =
      (inode != nullptr && inode->is_directory() ? 1 : 0) - (name.is_directory() ? 1 : 0);
  if (name.is_pending) {
    CHECK(inode == nullptr);
    services.pending_names.remove(*parent, name.hash);
  } else if (inode == nullptr) {
    (*name.bucket)->erase(name.hash, name.name);
  } else {
    InodeFields& fields = inode->modify_fields();
    fields.change_time = services.volume.get_timestamp();
    BucketEntry entry{name.hash, std::string(name.name), inode->get_id(), fields.mode & S_IFMT};
    if (name.proposal) {
      services.pending_names.add(*parent, std::move(entry));
    } else {
      (*name.bucket)->put(std::move(entry));
    }
    if (inode->is_directory()) {
      fields.parent = name.parent;
    } else {
      fields.last_parent = name.parent.number;
    }
  }
  services.times.record_change(parent, /*is_scratch_file=*/false, subdirectory_delta);
  if (!name.is_pending && !name.proposal) {
    services.sharing.score_change(parent, **name.bucket, name.hash);
  }
}

// Removes the link of the file that `name` referred to when it was locked.
void drop_old_link(const NamespaceServices& services, const LockedName& name) {
  if (name.is_damaged()) {
    log_warning("replaced the damaged inode {}, whose space only a repair can free",
                name.entry->inode.number);
    return;
  }
  if (name.removed_directory != nullptr) {
    (*name.removed_directory)->modify_fields().is_removed = true;
  }
  services.orphans.drop_link(**name.inode, services.volume.get_timestamp());
}

Result<uint32_t> check_name(const LockedName& name, const NameCheck& check) {
  return run_name_check(check, name.directory_rules,
                        name.entry ? name.inode->inode.get() : nullptr);
}

Result<> check_entry(const LockedName& name, const ExpectedInodes& expected) {
  if (name.is_damaged() &&
      check_expected_inodes(expected, make_placeholder_id(name.entry->inode.number))) {
    return {};
  }
  return check_expected_inodes(expected, name.entry ? name.entry->inode : InodeId{});
}

// Returns 0 unless the rename of `name` moves a directory.
RecordNumber get_moved_directory(const LockedName& name) {
  return name.is_directory() && !name.is_removed ? name.entry->inode.number : 0;
}

// Returns a directory that the rename moves, and that needs check_lost_descendants().
std::optional<InodeId> find_unchecked_directory(std::span<const LockedName> names,
                                                const std::set<InodeId>& checked_directories) {
  for (const LockedName& name : names) {
    if (get_moved_directory(name) != 0 && may_have_lost_descendant((*name.inode)->get_fields()) &&
        !checked_directories.contains(name.entry->inode)) {
      return name.entry->inode;
    }
  }
  return std::nullopt;
}

Result<> check_rename(const LockedName& source, const LockedName& target, RenameMode mode) {
  if (!source.entry || (mode == RenameMode::kExchange && !target.entry) ||
      (*target.directory)->get_fields().is_removed) {
    return make_error(ENOENT);
  }
  if (target.entry && mode == RenameMode::kNoReplace) {
    return make_error(EEXIST);
  }
  if (target.entry && mode == RenameMode::kReplace &&
      source.is_directory() != target.is_directory()) {
    return make_error(source.is_directory() ? ENOTDIR : EISDIR);
  }
  return {};
}

// These two return false, and change nothing, if NameLockSet::confirm_pending_names() does.

Task<Result<bool>> try_remove_directory(const NamespaceServices& services,
                                        const ParentAndName& target, ChangeReceipt* receipt,
                                        bool uses_pending_names) {
  LockedName name{target.parent, target.name, /*is_removed=*/true, uses_pending_names};
  NameLockSet locks(services);
  CO_TRY(co_await locks.lock({&name, 1}));
  if (!name.is_directory()) {
    co_return make_error(name.entry ? ENOTDIR : ENOENT);
  }
  CO_TRY(check_name(name, target.check));
  CO_TRY(co_await check_is_empty(services, *name.removed_directory));
  CO_TRY(check_entry(name, target.expected_inodes));
  CO_TRY(co_await locks.lock_times());
  Reservation reservation = CO_TRY(co_await services.space.reserve(0, SpacePriority::kRemoval));
  if (!locks.confirm_pending_names({&name, 1})) {
    co_return false;
  }
  record_logged_change(services.volume, receipt);
  assign_name(services, name, nullptr);
  drop_old_link(services, name);
  reservation = {};
  CO_TRY(co_await services.volume.log.commit());
  CO_TRY(co_await DirectoryTimes::wait_until_visible(*name.directory));
  co_return true;
}

Task<Result<bool>> try_rename_entry(const NamespaceServices& services, const ParentAndName& source,
                                    const ParentAndName& target, RenameMode mode,
                                    ChangeReceipt* receipt, bool uses_pending_names) {
  std::array names = {LockedName{source.parent, source.name},
                      LockedName{target.parent, target.name, mode != RenameMode::kExchange}};
  names.front().may_stay_pending =
      uses_pending_names && mode != RenameMode::kExchange && source.whiteout == nullptr;
  // The insertion of a pending name may use the reserve of a full volume.
  names.back().may_become_pending = uses_pending_names && !services.space.is_short_of_space();
  const auto& [from, to] = names;
  NameLockSet locks(services);
  std::set<InodeId> checked_directories;
  DirectoryFlagger flagger(services);
  while (true) {
    CO_TRY(co_await locks.lock(names));
    CO_TRY(check_rename(from, to, mode));
    if (const std::optional<InodeId> id = find_unchecked_directory(names, checked_directories)) {
      locks.unlock();
      CO_TRY(co_await check_lost_descendants(services, *id));
      checked_directories.insert(*id);
      continue;
    }
    flagger.add_name(**from.inode, to.parent, /*keeps_old_name=*/false);
    if (mode == RenameMode::kExchange) {
      flagger.add_name(**to.inode, from.parent, /*keeps_old_name=*/false);
    }
    if (flagger.has_pending_directories()) {
      locks.unlock();
      CO_TRY(co_await flagger.flag_directories());
      continue;
    }
    if (to.entry || (*to.bucket)->has_capacity_for(to.name)) {
      break;
    }
    locks.unlock();
    CO_TRY(co_await services.sharing.ensure_bucket_capacity(to.parent, to.name, to.hash));
  }
  Result<> expectation = check_entry(from, source.expected_inodes);
  if (expectation) {
    expectation = check_entry(to, target.expected_inodes);
  }
  if (from.inode == to.inode) {
    CO_TRY(std::move(expectation));
    co_return true;  // POSIX: two links of one file stay as they are.
  }
  // Both checks run in any case, because the kernel repeats a call only once.
  Result<uint32_t> target_permission = check_name(to, target.check);
  CO_TRY(check_name(from, source.check));
  CO_TRY(std::move(target_permission));
  if (to.removed_directory != nullptr) {
    CO_TRY(co_await check_is_empty(services, *to.removed_directory));
  }
  CO_TRY(std::move(expectation));
  CO_TRY(services.losses.check_publication(**from.inode));
  if (mode == RenameMode::kExchange) {
    CO_TRY(services.losses.check_publication(**to.inode));
  }
  ProjectChange source_project = CO_TRY(co_await prepare_move(services, from, to, mode));
  ProjectChange target_project;
  if (mode == RenameMode::kExchange) {
    target_project = CO_TRY(co_await prepare_move(services, to, from, mode));
  }
  std::optional<PreparedWhiteout> whiteout;
  if (source.whiteout != nullptr) {
    const uint32_t project_id = from.directory_rules.project_id;
    const bool leaves_project = (*from.inode)->get_fields().project_id == project_id &&
                                source_project.project_id != project_id;
    whiteout = CO_TRY(co_await prepare_whiteout(services, from.directory_rules, *source.whiteout,
                                                leaves_project));
  }
  CO_TRY(co_await locks.lock_times());

  const std::array moved_directories{get_moved_directory(from), get_moved_directory(to)};
  if (receipt != nullptr) {
    receipt->moved_directories = moved_directories;
  }
  const bool reuses_bucket = (*to.bucket)->has_local_change();
  {
    // A changed bucket frees its old block, unless a snapshot retains that.
    const bool uses_space = !to.entry && ((*to.bucket)->needs_block_for(to.name) ||
                                          !services.volume.snapshots.epochs.empty());
    const Reservation reservation = CO_TRY(co_await services.space.reserve(
        0, uses_space ? SpacePriority::kGrowth : SpacePriority::kRemoval));
    if (!locks.confirm_pending_names(names)) {
      co_return false;
    }
    record_logged_change(services.volume, receipt);
    (*from.inode)->protect_data();
    if (mode == RenameMode::kExchange) {
      (*to.inode)->protect_data();
    }
    Inode* replacement = mode == RenameMode::kExchange ? to.inode->inode.get() : nullptr;
    if (whiteout) {
      replacement =
          services.inodes.create(std::move(whiteout->inode.record), whiteout->fields, {}).get();
      whiteout->quota = {};
    }
    assign_name(services, from, replacement);
    assign_name(services, to, from.inode->inode.get());
    apply_project_change(**from.inode, std::move(source_project));
    if (mode == RenameMode::kExchange) {
      apply_project_change(**to.inode, std::move(target_project));
    } else if (to.entry) {
      drop_old_link(services, to);
    }
  }
  // The guards keep local calls from seeing a rename that a crash would undo.
  CO_TRY(co_await services.volume.log.commit());
  for (const LockedName& name : names) {
    CO_TRY(co_await DirectoryTimes::wait_until_visible(*name.directory));
  }
  // Where nodes publish files, the next name in this bucket is probably that of another node.
  if (!to.entry && !to.proposal && !reuses_bucket) {
    services.buckets.release(std::move(*to.bucket));
  }
  locks.unlock();
  whiteout.reset();
  co_await services.watcher.wait_for_other_nodes(moved_directories);
  co_return true;
}

Task<Result<>> run_with_fallback(std::function<Task<Result<bool>>(bool)> try_operation) {
  const bool is_complete = CO_TRY(co_await try_operation(/*uses_pending_names=*/true));
  if (!is_complete) {
    count_probe("fs.pending_name_abandoned");
    CO_TRY(co_await try_operation(/*uses_pending_names=*/false));
  }
  co_return {};
}

}  // namespace

Task<Result<>> remove_empty_directory(const NamespaceServices& services, ParentAndName target,
                                      ChangeReceipt* receipt) {
  co_return co_await run_with_fallback(
      std::bind_front(try_remove_directory, std::cref(services), std::cref(target), receipt));
}

Task<Result<bool>> move_to_directory_project(const NamespaceServices& services, InodeId id,
                                             InodeId parent, std::string name) {
  if (const InodeFields fields = CO_TRY(co_await services.inodes.read_fields(id));
      fields.link_count != 1 || !fields.has_removed_link ||
      fields.project_id == CO_TRY(co_await services.inodes.read_fields(parent)).project_id) {
    co_return false;
  }
  LockedName locked{parent, name};
  NameLockSet locks(services);
  CO_TRY(co_await locks.lock({&locked, 1}));
  if (!locked.entry || locked.entry->inode != id || locked.is_damaged()) {
    co_return false;
  }
  Inode& inode = **locked.inode;
  ProjectChange change = CO_TRY(co_await prepare_project_change(
      services.quotas, inode, inode.get_fields().project_id, locked.directory_rules.project_id));
  if (change.project_id == inode.get_fields().project_id) {
    co_return false;
  }
  CO_TRY(co_await services.space.wait_for_admission(SpacePriority::kReclaim));
  apply_project_change(inode, std::move(change));
  co_return true;
}

Task<Result<>> rename_entry(const NamespaceServices& services, ParentAndName source,
                            ParentAndName target, RenameMode mode, ChangeReceipt* receipt) {
  co_return co_await run_with_fallback(std::bind_front(
      try_rename_entry, std::cref(services), std::cref(source), std::cref(target), mode, receipt));
}

}  // namespace rollfs
