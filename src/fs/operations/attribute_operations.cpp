#include "fs/operations/attribute_operations.h"

#include "fs/inode/privileges.h"
#include "fs/operations/xattr_operations.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr size_t kMaxProvisionalCount = 65'536;

// `cached` is null if this node has no Inode of `id`.
Attributes make_file_attributes(InodeId id, const InodeFields& fields, const Inode* cached) {
  // A marked file must not look sparse: `tar --sparse` would take its failed read for a hole.
  const bool has_lost_data =
      fields.has_mapped_holes ||
      (cached != nullptr ? cached->get_lost_offset() : fields.first_deferred_offset).has_value();
  const uint64_t block_count = std::max<uint64_t>(
      fields.block_count + (cached != nullptr ? cached->get_dirty_hole_count() : 0),
      has_lost_data ? divide_rounding_up(fields.size, kBlockSize) : 0);
  const bool is_empty_after_loss = fields.size == 0 && fields.first_deferred_offset;
  return {
      .id = id,
      .mode = fields.mode,
      .link_count = fields.link_count,
      .user_id = fields.user_id,
      .group_id = fields.group_id,
      .device_number = fields.device_number,
      .size = fields.size,
      .allocated_size = block_count * kBlockSize,
      .access_time = fields.access_time,
      .modification_time = fields.modification_time,
      .change_time = fields.change_time,
      .max_cache_duration = is_empty_after_loss ? 0s : Duration::max(),
      .is_empty_after_loss = is_empty_after_loss,
  };
}

}  // namespace

void apply_index_fields(Attributes& attributes, const DirectoryIndexFields& index) {
  attributes.link_count = attributes.link_count == 0 ? 0 : 2 + index.subdirectory_count;
  attributes.size = kBlockSize;
  attributes.modification_time = index.modification_time;
  attributes.change_time = std::max(attributes.change_time, index.change_time);
}

void apply_shared_time(Attributes& attributes, const DirectoryIndexFields& index, Timestamp time) {
  if (time > index.change_time) {
    attributes.modification_time = time;
    attributes.change_time = std::max(attributes.change_time, time);
  }
}

Attributes AttributeOperations::make_attributes(const Inode& inode, const Directory* directory) {
  const InodeFields& fields = inode.get_fields();
  Attributes attributes = make_file_attributes(inode.get_id(), fields, &inode);
  if (directory != nullptr) {
    apply_index_fields(attributes, directory->get_fields());
  }
  return attributes;
}

Attributes AttributeOperations::report_attributes(const LockedFile& file) {
  const Directory* directory = file.directory.directory.get();
  Attributes attributes = make_attributes(*file.inode, directory);
  if (directory == nullptr) {
    return attributes;
  }
  const DirectoryIndexFields& index = directory->get_fields();
  if (index.is_shared) {
    const Timestamp time = std::max(index.change_time, times_.report_shared_time(*directory));
    apply_shared_time(attributes, index, directory->term_summary.get_modification_time(time));
    attributes.max_cache_duration = DirectoryTimes::kMaxCacheDuration;
  }
  if (index.has_term()) {
    attributes.link_count += index.is_removed ? 0 : directory->term_summary.subdirectory_delta;
    attributes.is_provisional = true;
    if (provisional_directories_.size() >= kMaxProvisionalCount) {
      provisional_directories_.erase(provisional_directories_.begin());
    }
    provisional_directories_.insert(index.directory);
  }
  // The kernel stores a timeout before the attributes, so a concurrent stat could take the
  // provisional ones for valid.
  if (index.has_term() || provisional_directories_.erase(index.directory) > 0) {
    attributes.max_cache_duration = 0s;
  }
  return attributes;
}

Task<Result<Attributes>> AttributeOperations::get_exact_attributes(InodeId id) {
  return and_then(get_attributes(id),
                  [this](const Attributes& attributes) -> Task<Result<Attributes>> {
                    if (attributes.is_provisional) {
                      return query_and_report(attributes.id);
                    }
                    return attributes;
                  });
}

Task<Result<Attributes>> AttributeOperations::query_and_report(InodeId id) {
  DirectoryTerms& terms = times_.get_terms();
  for (uint32_t retry_count = 0;; ++retry_count) {
    LockedFile file{CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead))};
    const bool has_term = file.directory->get_fields().has_term();
    if (const Result<> result =
            has_term ? co_await terms.refresh_summary(file.directory) : Result<>();
        result) {
      file.inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
      Attributes attributes = CO_TRY(co_await lock_times_and_report(std::move(file)));
      attributes.is_provisional = false;
      co_return attributes;
    }
    file = {};
    CO_TRY(co_await terms.wait_for_retry(retry_count));
  }
}

Task<Result<AttributeOperations::LockedFile>> AttributeOperations::lock_file(InodeId id,
                                                                             LockMode index_mode,
                                                                             LockMode inode_mode) {
  if (directories_.find(id.number)) {
    return lock_directory(id, index_mode, inode_mode);
  }
  return and_then(inodes_.lock(id, inode_mode),
                  [=, this](LockedInode&& inode) -> Task<Result<LockedFile>> {
                    if (!inode->is_directory()) {
                      return LockedFile{.inode = std::move(inode)};
                    }
                    inode = {};  // The index lock comes first.
                    return lock_directory(id, index_mode, inode_mode);
                  });
}

Task<Result<AttributeOperations::LockedFile>> AttributeOperations::lock_directory(
    InodeId id, LockMode index_mode, LockMode inode_mode) {
  return and_then(directories_.lock(id, index_mode), [=, this](LockedDirectory&& locked) {
    return and_then(inodes_.lock(id, inode_mode),
                    [directory = std::move(locked)](LockedInode&& inode) mutable {
                      return LockedFile{std::move(directory), std::move(inode)};
                    });
  });
}

Task<Result<Attributes>> AttributeOperations::get_attributes(InodeId id) {
  return files_.get_remote_reader().should_forward(id) ? read_remotely(id) : read_under_lock(id);
}

Task<Result<Attributes>> AttributeOperations::read_remotely(InodeId id) {
  const std::optional<InodeFields> fields =
      co_await files_.get_remote_reader().read_stat_fields(id);
  if (!fields) {
    co_return co_await read_under_lock(id);
  }
  Attributes attributes = make_file_attributes(id, *fields, /*cached=*/nullptr);
  attributes.max_cache_duration = 0s;
  co_return attributes;
}

Task<Result<Attributes>> AttributeOperations::read_under_lock(InodeId id) {
  if (inodes_.contains(id.number) || directories_.find(id.number)) {
    return lock_and_report(id);
  }
  return and_then(inodes_.read_stat_fields(id),
                  [this, id](const InodeFields& fields) -> Task<Result<Attributes>> {
                    if (S_ISDIR(fields.mode)) {
                      return lock_and_report(id);
                    }
                    return make_file_attributes(id, fields, inodes_.find(id.number).get());
                  });
}

Task<Result<Attributes>> AttributeOperations::lock_and_report(InodeId id) {
  return and_then(lock_file(id, LockMode::kProtectedRead, LockMode::kProtectedRead),
                  [this](LockedFile&& file) -> Task<Result<Attributes>> {
                    if (file.inode->is_directory()) {
                      if (!times_.try_lock_for_reading(file.directory)) {
                        return lock_times_and_report(std::move(file));
                      }
                      sharing_.check_writers(*file.directory);
                    }
                    return report_attributes(file);
                  });
}

Task<Result<Attributes>> AttributeOperations::lock_times_and_report(LockedFile file) {
  CO_TRY(co_await times_.lock_for_reading(file.directory));
  sharing_.check_writers(*file.directory);
  co_return report_attributes(file);
}

Task<Result<QuotaReservation>> AttributeOperations::prepare_owners(
    const Inode& inode, const AttributeChanges& changes) {
  const InodeFields& fields = inode.get_fields();
  const QuotaOwners owners(changes.user_id.value_or(fields.user_id),
                           changes.group_id.value_or(fields.group_id), fields.project_id);
  if (owners == get_quota_owners(fields)) {
    co_return {};
  }
  // The new accounts take entries of the slot table.
  CO_TRY(co_await space_.wait_for_admission(SpacePriority::kRemoval));
  co_return co_await quotas_.reserve_transfer(get_quota_owners(fields), owners,
                                              inode.get_charged_amount());
}

Task<Result<Reservation>> AttributeOperations::prepare_xattrs(Inode& inode,
                                                              const AttributeChanges& changes) {
  if (!inode.is_directory() && !changes.keeps_capabilities &&
      (changes.size || changes.user_id || changes.group_id)) {
    CO_TRY(co_await remove_capabilities(inode, space_));
  }
  if (!changes.permissions || inode.xattrs.is_empty()) {
    co_return Reservation();
  }
  CO_TRY(co_await inode.xattrs.load());
  co_return co_await space_.reserve(0, SpacePriority::kRemoval);
}

Task<Result<Attributes>> AttributeOperations::finish_applied_change(InodeId id) {
  LockedFile file = CO_TRY(co_await lock_file(id, LockMode::kProtectedRead, LockMode::kExclusive));
  if (file.inode->is_directory()) {
    CO_TRY(co_await times_.lock_for_reading(file.directory));
  }
  CO_TRY(co_await volume_.log.commit());  // The result can include a pending write.
  const Attributes attributes = report_attributes(file);
  file.directory = {};
  CO_TRY(co_await files_.get_open_files().get_permissions().publish_change(file.inode, attributes));
  co_return attributes;
}

Task<Result<Attributes>> AttributeOperations::set_attributes(InodeId id, AttributeChanges changes) {
  // See read_directory_rules().
  const bool changes_rules = changes.permissions || changes.user_id || changes.group_id;
  LockedFile file = CO_TRY(co_await lock_file(
      id,
      changes_rules || changes.modification_time ? LockMode::kExclusive : LockMode::kProtectedRead,
      LockMode::kExclusive));
  Inode& inode = *file.inode;
  CO_TRY(co_await run_access_check(volume_, inode, changes.check_access));
  const uint32_t forbidden_bits = CO_TRY(run_owner_check(changes.check_owner, inode.get_fields()));
  if (changes.requires_same_size && changes.size != inode.get_fields().size) {
    co_return make_error(kErrorNotAtEnd);
  }
  // It may be the kernel's rollback of a failed write, which must not end the loss of an empty
  // file.
  if (changes.requires_same_size && changes.size == inode.get_lost_offset()) {
    CO_TRY(inode.check_readable(kMaxFileSize));
  }
  if (changes.size) {
    CO_TRY(co_await files_.prepare_data_change(file.inode));
  }
  const bool sets_directory_time = inode.is_directory() && changes.modification_time;
  if (sets_directory_time) {
    CO_TRY(co_await sharing_.end_sharing(file.directory));
  } else if (inode.is_directory()) {
    CO_TRY(co_await times_.lock_for_reading(file.directory));
  }
  QuotaReservation quota = CO_TRY(co_await prepare_owners(inode, changes));
  Reservation acl_reservation = CO_TRY(co_await prepare_xattrs(inode, changes));
  const uint64_t old_size = inode.get_fields().size;
  InPlaceOverwrite overwrite;
  if (changes.size) {
    overwrite = CO_TRY(co_await files_.resize(inode, *changes.size));
  } else {
    CO_TRY(co_await space_.wait_for_record_change());
  }

  record_logged_change(volume_, changes.receipt, id);
  const Timestamp now = volume_.get_timestamp();
  InodeFields& fields = inode.modify_fields();
  const Permissions old_permissions{fields.mode, fields.user_id, fields.group_id};
  if (changes.clears_privileges) {
    clear_privileges(fields, changes.caller);
  }
  if (changes.permissions) {
    fields.mode = (fields.mode & S_IFMT) | (*changes.permissions & ~(S_IFMT | forbidden_bits));
    apply_mode_to_acl(inode);
    acl_reservation = {};
  }
  fields.user_id = changes.user_id.value_or(fields.user_id);
  fields.group_id = changes.group_id.value_or(fields.group_id);
  inode.update_charge();
  quota = {};
  fields.access_time = resolve_time(changes.access_time.value_or(fields.access_time), now);
  fields.modification_time = resolve_time(
      changes.modification_time.value_or(changes.size ? now : fields.modification_time), now);
  fields.change_time = changes.keeps_change_time ? fields.change_time : now;
  if (sets_directory_time) {
    DirectoryIndexFields& index = file.directory->modify_fields();
    index.modification_time = fields.modification_time;
    index.change_time = std::max(index.change_time, now);
  }

  DeferredWrites& deferred_writes = files_.get_deferred_writes();
  bool is_deferred = true;
  if (changes.size) {
    co_await files_.try_finish_truncation(inode, std::move(overwrite));
    is_deferred =
        deferred_writes.try_defer_data(file.inode, {std::min(*changes.size, old_size), old_size});
  }
  if (is_deferred && (!changes.size || changes_rules)) {
    is_deferred = deferred_writes.try_defer_attributes(file.inode);
  }
  if (!is_deferred || inode.has_pending_commit()) {
    CO_TRY(co_await volume_.log.commit());
  }
  const Attributes attributes = report_attributes(file);
  const bool has_new_permissions = PermissionExchange::needs_publication(
      old_permissions, {attributes.mode, attributes.user_id, attributes.group_id});
  if (has_new_permissions) {
    file.directory = {};
    CO_TRY(
        co_await files_.get_open_files().get_permissions().publish_change(file.inode, attributes));
  }
  if (std::optional<SizeChange> change = files_.get_sizes().record_change(file.inode, old_size)) {
    change->is_awaited = !change->update.has_shrunk || !files_.is_pinned(id);
    CO_TRY(co_await files_.get_sizes().commit_change(std::move(file.inode), std::move(change)));
  }
  co_return attributes;
}

}  // namespace rollfs
