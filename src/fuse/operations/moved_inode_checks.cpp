// Handles an inode that another node has moved between the requests of a rename() or rmdir(). If
// both lookups of a rename find it, vfs_rename() takes the names for hard links and returns 0. And
// the kernel applies the success of a change to the inodes that it has looked up.
#include <sys/stat.h>

#include "base/probe.h"
#include "fuse/operations/operations.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

bool may_hold_outdated_lookup(const Request& request, const NameRevoker& revoker) {
  return get_pending_request(request).arrival_time - ResolvedNames::kRetentionDuration <
         revoker.get_outdated_lookup_expiry();
}

}  // namespace

std::vector<Name> Operations::list_other_names(const Request& request, NameView name,
                                               InodeId id) const {
  std::vector<Name> names = resolved_names_.list_other_names(
      request.header.pid, name, id, get_pending_request(request).arrival_time);
  if (!names.empty() && request.worker_job) {
    names.clear();
  }
  return names;
}

// A revalidation holds no lock and moves no dentry. If it gave the table its name now, the rename's
// own LOOKUP of that name would be taken for a revalidation too.
bool Operations::is_check_overtaken(const Request& request, NameView name, InodeId id) const {
  const KernelInodeId inode = table_.find_inode(id);
  return request.header.pid == 0 && table_.get_inode(inode).is_directory &&
         table_.find_name(name) != inode && !list_other_names(request, name, id).empty();
}

// The LOOKUP of a running move can have been such a revalidation.
bool Operations::has_dentry(NameView name) const {
  const KernelInodeId inode = table_.find_name(name);
  const std::shared_ptr<NamePin> pin =
      metadata_cache_.get_name_pins().find_pin(table_.get_inode(inode).id);
  return inode != 0 && !(pin && pin->target && name == *pin->target);
}

void Operations::end_lookups(const Request& request) {
  if (request.header.pid != 0) {
    resolved_names_.forget_lookups(request.header.pid);
  }
}

Task<LookupCaller> Operations::inspect_caller(const Request& request) {
  return call_on_worker(
      workers_, [thread_id = request.header.pid] { return inspect_lookup_caller(thread_id); });
}

// All uninspectable threads share one record, so only the kernel's locks can show that none of them
// holds a name.
Task<ParentLockState> Operations::probe_uninspectable_locks(const Request& request, InodeId id,
                                                            std::vector<Name> names) {
  if (request.header.pid != 0) {
    co_return ParentLockState::kUnknown;
  }
  const ParentLockState state =
      co_await probe_parent_locks(loop_, worker_, table_, table_.find_inode(id), names);
  if (state != ParentLockState::kUnknown) {
    co_return state;
  }
  // A rename that takes a lock afterward holds the file only through a later reply.
  const uint64_t lookup_count = table_.get_inode(table_.find_inode(id)).lookup_count;
  if (co_await name_invalidator_.try_pass_parent_locks(names) &&
      table_.get_inode(table_.find_inode(id)).lookup_count == lookup_count) {
    resolved_names_.exclude_names(0, id, names);
    co_return ParentLockState::kUnlocked;
  }
  co_return ParentLockState::kLocked;
}

Task<Result<std::optional<Reply>>> Operations::check_moved_inode(Request& request, NameView name,
                                                                 Attributes file,
                                                                 std::vector<Name> other_names) {
  const uint32_t thread_id = request.header.pid;
  const bool is_directory = S_ISDIR(file.mode);
  if (is_directory && thread_id != 0 && retries_.has_freeze(thread_id) &&
      !resolved_names_.has_found_inode(thread_id, name, file.id)) {
    co_return std::nullopt;  // A retry uses no cached name.
  }
  const LookupCaller caller = co_await inspect_caller(request);
  if (caller.is_renaming == false ||
      (!is_directory && co_await has_all_links(file, name, other_names))) {
    resolved_names_.forget_lookups(thread_id);
    if (is_directory || file.link_count == 1) {
      resolved_names_.exclude_names(thread_id, file.id, other_names);
    }
    co_return std::nullopt;
  }
  const ParentLockState locks = co_await probe_uninspectable_locks(request, file.id, other_names);
  const bool keeps_names = locks == ParentLockState::kLocked;
  if (locks == ParentLockState::kUnlocked ||
      (keeps_names && list_other_names(request, name, file.id).empty())) {
    co_return std::nullopt;
  }
  // An unknown call may have used its retry for another moved inode on its path. A retry holds only
  // names that have been looked up since it began.
  if (!caller.is_renaming && !keeps_names && retries_.is_retrying(thread_id)) {
    const TimePoint time = retries_.get_start_time(thread_id) + ResolvedNames::kRetentionDuration;
    if (resolved_names_.list_other_names(thread_id, name, file.id, time).empty()) {
      co_return std::nullopt;
    }
  }
  const KernelInodeId known_inode = table_.find_name(name);
  // Some kernels ignore the error of a revalidation. Another inode makes all send a second LOOKUP.
  if (caller.is_revalidating.value_or(has_dentry(name))) {
    const bool has_same_inode = known_inode == table_.find_inode(file.id);
    if (is_directory && (caller.is_revalidating || has_same_inode)) {
      co_return std::nullopt;  // A directory has one dentry, and a revalidation does not move it.
    }
    // A substitute would detach the mounts on a dentry that has probably been valid throughout.
    if (has_same_inode && !resolved_names_.is_outdated(name) &&
        (!keeps_names || file.link_count > 1) &&
        (!caller.is_renaming || co_await directory_mover_.may_be_mountpoint(name))) {
      if (caller.is_renaming) {
        resolved_names_.exclude_names(thread_id, file.id, other_names);
      } else if (!keeps_names) {
        co_return std::nullopt;
      }
      co_return make_error(EINTR);  // Unlike ESTALE, this keeps the dentry.
    }
    resolved_names_.displace_name(name);
    co_return CO_TRY(add_substitute(request, file));
  }
  // The record of a retry can be that of an earlier call, so only the arguments identify the
  // target. ENOENT would be false for the source, and the EEXIST after a substitute can be for the
  // target.
  const bool has_unknown_role = caller.refuses_existing_target &&
                                caller.source_name == caller.target_name &&
                                retries_.is_retried_target(thread_id, name);
  const bool is_second_conflict =
      !is_directory && !has_unknown_role &&
      (caller.is_renaming || keeps_names ? retries_.expects_lookups(thread_id)
                                         : retries_.is_retrying(thread_id, name));
  // The source of the rename is in one of these.
  std::set<KernelInodeId> parents = {resolved_names_.find_previous_parent(thread_id, name)};
  for (const Name& other : other_names) {
    parents.insert(other.parent);
  }
  if (const std::shared_ptr<NamePin> pin = metadata_cache_.get_name_pins().find_pin(file.id)) {
    parents.insert(pin->parents.begin(), pin->parents.end());
  }
  // The names must stay if this may be a revalidation after all, which a substitute does not end.
  if (!keeps_names && (!is_second_conflict || caller.is_revalidating)) {
    resolved_names_.exclude_names(thread_id, file.id, other_names);
  }
  // The kernel retries only once. With a substitute or an absent target it sends the RENAME, which
  // uses the names.
  if (is_second_conflict) {
    retries_.end_retry(thread_id);
    if (name.text == caller.target_name && name.text != caller.source_name) {
      resolved_names_.record_lookup(thread_id, name, 0);
      co_return make_error(ENOENT);
    }
    const Reply reply = CO_TRY(add_substitute(request, file));
    resolved_names_.record_lookup(thread_id, name, request.entry_inode);
    co_return reply;
  }
  count_probe("fuse.lookup_found_moved_inode");
  if (is_directory && caller.is_renaming && is_frozen_()) {
    // The RENAME of the retry would wait as long, and outlast lock_parents().
    constexpr Duration kPollInterval = 10ms;
    const auto change =
        directory_mover_.begin_directory_change(name.parent, other_names.front().parent);
    while (is_frozen_() && get_pending_request(request).state == RequestState::kRunning) {
      co_await sleep_for(loop_, kPollInterval);
    }
    co_return CO_TRY(co_await lookup_name(request, name.text));
  }
  retries_.begin_retry(thread_id, {name, other_names.front()});
  if (is_directory) {
    if (!metadata_cache_.get_name_pins().record_actual_name(file.id, name) &&
        caller.is_renaming == true) {
      directory_mover_.start_missed_move(file.id, name);
    }
    if (caller.is_renaming) {
      CO_TRY(co_await lock_parents(thread_id, name.parent, std::move(parents)));
    }
  } else if (caller.is_renaming) {
    retries_.extend_timeout(thread_id);
  }
  co_return make_error(ESTALE);
}

std::optional<Name> Operations::find_possible_source(const Request& request, NameView name,
                                                     InodeId id, bool has_waited) {
  const uint32_t thread_id = request.header.pid;
  const bool is_new = table_.get_inode(table_.find_name(name)).id != id;
  TimePoint change_time = has_waited ? TimePoint::max() : TimePoint();
  if (is_new && !has_waited) {  // Another call can have fetched the lock.
    change_time = filesystem_.get_entries_stable_time(table_.get_inode(name.parent).id)
                      .value_or(TimePoint::max());
  }
  // A retry uses no cached name.
  const bool may_hold_cached_name =
      is_new && thread_id != 0 && !request.worker_job && !retries_.is_retrying(thread_id);
  std::optional<Name> source = resolved_names_.find_possible_source(thread_id, name, change_time);
  if (NameRevoker& revoker = metadata_cache_.get_name_revoker();
      may_hold_cached_name && (may_hold_outdated_lookup(request, revoker) ||
                               (!source && !revoker.get_outdated_names().empty()))) {
    return Name{};
  }
  return source;
}

Task<bool> Operations::has_lost_source(const Request& request, Name source) {
  const LookupCaller caller = co_await inspect_caller(request);
  if (caller.is_renaming == false) {
    resolved_names_.forget_lookups(request.header.pid);
    co_return false;
  }
  if (!caller.refuses_existing_target || caller.is_revalidating != false) {
    co_return false;
  }
  NameRevoker& revoker = metadata_cache_.get_name_revoker();
  if (source.parent == 0 && may_hold_outdated_lookup(request, revoker)) {
    co_return true;
  }
  const NameView own_name{request.header.nodeid, ArgumentReader(request.arguments).read_string()};
  std::vector<Name> sources = {source};
  for (const auto& [name, expiry] : revoker.get_outdated_names()) {
    if (name.text == caller.source_name && own_name != name &&
        !retries_.is_retrying(request.header.pid)) {
      sources.push_back(name);
    }
  }
  for (const Name& name : sources) {
    if (const Result<InodeId> parent = resolve_inode(name.parent)) {
      const Result<Entry> entry = co_await filesystem_.lookup(*parent, name.text);
      if (entry) {
        filesystem_.drop_references(entry->attributes.id, 1);
      } else if (entry.error().code == ENOENT) {
        co_return true;
      }
    }
  }
  co_return false;
}

// Each rename sets the change time, so the same time before and after proves that none intervened.
Task<bool> Operations::has_all_links(Attributes file, NameView name, std::vector<Name> names) {
  if (file.link_count < 2) {
    co_return false;
  }
  names.push_back({name.parent, std::string(name.text)});
  for (const Name& link : names) {
    const Result<InodeId> parent = resolve_inode(link.parent);
    if (!parent) {
      continue;  // No call holds a dentry in a directory that the kernel has forgotten.
    }
    const Result<Entry> entry = co_await filesystem_.lookup(*parent, link.text);
    if (!entry) {
      co_return false;
    }
    filesystem_.drop_references(entry->attributes.id, 1);
    if (entry->attributes.id != file.id || entry->attributes.change_time != file.change_time) {
      co_return false;
    }
  }
  co_return true;
}

Result<Reply> Operations::add_substitute(Request& request, Attributes file) {
  constexpr uint32_t kGenerationCount = 1U << 24U;  // A persistent node identifier has 26 bits.
  file.id.generation += 1 + (substitute_count_++ % kGenerationCount);
  request.entry_inode = TRY(table_.add_lookup(file.id, S_ISDIR(file.mode)));
  table_.mark_freed(request.entry_inode);
  count_probe("fuse.inode_substituted");
  return Reply{.body = encode_entry(request.entry_inode, file)};
}

Task<bool> Operations::erase_removed_directories(RenameExpectations& expected) {
  size_t count = 0;
  for (ExpectedInodes* ids : {&expected.source, &expected.target}) {
    for (const InodeId id : ExpectedInodes(*ids)) {
      const Result<Attributes> directory = co_await filesystem_.get_provisional_attributes(id);
      if (directory ? directory->link_count == 0 : directory.error().code == ESTALE) {
        count += std::erase(*ids, id);
      }
    }
  }
  co_return count > 0;
}

Task<Result<>> Operations::end_name_change(const Request& request, NameView source, NameView target,
                                           bool is_retry, Result<> result) {
  const uint32_t thread_id = request.header.pid;
  const int error_code = result ? 0 : result.error().code;
  // The kernel unhashes both dentries after ENOENT. The repeated call waits until a pinned source
  // has moved, and then fails in its LOOKUP.
  const bool protects_directory =
      error_code == ENOENT && !is_retry &&
      ((thread_id != 0 && metadata_cache_.get_name_pins().find_pin(source) != nullptr) ||
       (source != target && table_.get_inode(table_.find_name(target)).is_directory));
  if (error_code == EINTR) {
    result = make_error(ECANCELED);  // EINTR unhashes them too, and its caller has been killed.
  }
  if (error_code != ESTALE && !protects_directory) {
    retries_.end_retry(thread_id);
    co_return result;
  }
  count_probe("fuse.name_change_retried_by_kernel");
  retries_.begin_retry(thread_id, {source, target});
  CO_TRY(co_await lock_parents(thread_id, source.parent, {target.parent}));
  co_return make_error(ESTALE);
}

Task<Result<>> Operations::lock_parents(uint32_t thread_id, KernelInodeId parent,
                                        std::set<KernelInodeId> other_parents) {
  const InodeId id = CO_TRY(resolve_inode(parent));
  std::set<InodeId> ids = {id};
  // The caller holds the kernel's lock on `parent`, also if the other one is unknown.
  std::vector changes{directory_mover_.begin_directory_change(parent, parent)};
  for (const KernelInodeId other_parent : other_parents) {
    if (const Result<InodeId> other_id = resolve_inode(other_parent);
        other_id && table_.get_inode(other_parent).is_directory) {
      ids.insert(*other_id);
      changes.push_back(directory_mover_.begin_directory_change(parent, other_parent));
    }
  }
  co_return co_await retries_.lock_parents(thread_id, std::move(ids));
}

}  // namespace rollfs
