#include <sys/stat.h>

#include "base/probe.h"
#include "fuse/operations/operations.h"
#include "runtime/continuation.h"

namespace rollfs {

Duration Operations::get_entries_age(InodeId directory, TimePoint start_time) {
  const std::optional<TimePoint> stable_since = filesystem_.get_entries_stable_time(directory);
  return stable_since && *stable_since < start_time
             ? std::max(start_time - *stable_since, filesystem_.estimate_entries_age(directory))
             : 0s;
}

Task<Result<Reply>> Operations::lookup(Request& request) {
  const std::string_view name = ArgumentReader(request.arguments).read_string();
  if (name == ".") {
    return lookup_handle(request);
  }
  if (const WorkerJobKey job = request.worker_job.value_or(WorkerJobKey());
      job.inode == request.header.nodeid &&
      (job.kind == WorkerJobKind::kRevalidateName || job.kind == WorkerJobKind::kDropName ||
       job.kind == WorkerJobKind::kProbeDirectoryLock)) {
    return lookup_for_job(request, name, job);
  }
  return name == ".." ? lookup_parent(request) : lookup_name(request, name);
}

Task<Result<Reply>> Operations::lookup_for_job(Request& request, std::string_view name,
                                               WorkerJobKey job) {
  const NameView full_name{request.header.nodeid, name};
  const InodeId id = table_.get_inode(job.entry_inode).id;
  if (job.kind == WorkerJobKind::kProbeDirectoryLock) {
    std::vector<Name> names = resolved_names_.list_other_names(0, full_name, id, TimePoint());
    std::erase_if(names, [&](const Name& other) { return other.parent != full_name.parent; });
    resolved_names_.exclude_names(0, id, names);
    co_return make_error(EINTR);
  }
  const auto has_name = [&] { return table_.find_name(full_name) == job.entry_inode; };
  if (has_name() && job.kind == WorkerJobKind::kDropName) {
    table_.remove_name(full_name);
    co_return make_error(ENOENT);
  }
  if (has_name() && table_.get_inode(job.entry_inode).has_reference) {
    const Result<Attributes> attributes = co_await filesystem_.get_provisional_attributes(id);
    if (attributes && has_name() && table_.find_inode(id) == job.entry_inode) {
      request.entry_inode = CO_TRY(table_.add_lookup(id, S_ISDIR(attributes->mode)));
      co_return Reply{.body = encode_entry(request.entry_inode, *attributes)};
    }
  }
  co_return make_error(EINTR);
}

Task<Result<Reply>> Operations::lookup_name(Request& request, std::string_view name,
                                            bool ignores_pin, InodeId checked_inode) {
  const InodeId parent = CO_TRY(resolve_inode(request.header.nodeid));
  const TimePoint start_time = loop_.get_time();
  const NameView full_name{request.header.nodeid, name};
  NamePins& pins = metadata_cache_.get_name_pins();
  std::shared_ptr<NamePin> pin = pins.find_pin(full_name);
  const bool is_revalidation = retries_.is_retrying(request.header.pid, full_name) &&
                               (co_await inspect_caller(request)).is_revalidating == true;
  Task<Result<Entry>> task = start_task(loop_, filesystem_.lookup(parent, name));
  const bool has_waited = !task.is_ready();
  Result<Entry> entry = co_await task;
  // The kernel can keep its dentry after an error other than ENOENT, so the table keeps the name.
  if (!entry && entry.error().code != ENOENT) {
    co_return Failure(std::move(entry.error()));
  }
  const auto id = entry ? std::optional(entry->attributes.id) : std::nullopt;
  const auto drop_entry = [&] {
    if (id) {
      filesystem_.drop_references(*id, 1);
    }
  };
  if (get_pending_request(request).state == RequestState::kAbandoned) {
    drop_entry();
    co_return make_error(EINTR);
  }
  pin = pin ? pin : pins.find_pin(full_name);
  if (pin && id != pin->directory && !ignores_pin &&
      !(retries_.has_freeze(request.header.pid) && id &&
        retries_.is_retrying(request.header.pid, full_name))) {
    drop_entry();
    co_return co_await lookup_pinned_name(request, name, *pin, start_time, id);
  }
  if (co_await directory_mover_.may_detach_mounts(request, full_name, id)) {
    drop_entry();
    co_return make_error(EINTR);  // Unlike any other reply, this keeps the dentry.
  }
  if (entry && S_ISDIR(entry->attributes.mode) &&
      co_await directory_mover_.wait_for_lock_holders(get_pending_request(request), *id)) {
    drop_entry();
    co_return co_await lookup_name(request, name, ignores_pin, checked_inode);
  }
  if (id && (id != checked_inode || is_check_overtaken(request, full_name, *id))) {
    std::vector<Name> other_names = list_other_names(request, full_name, *id);
    if (const std::optional<Name> source =
            find_possible_source(request, full_name, *id, has_waited);
        source && other_names.empty()) {
      if (!co_await has_lost_source(request, *source)) {
        Result<Reply> reply = co_await lookup_name(request, name, ignores_pin, *id);
        drop_entry();
        co_return reply;
      }
      other_names.push_back(*source);
    }
    if (!other_names.empty()) {
      drop_entry();
      const std::optional<Reply> reply = CO_TRY(co_await check_moved_inode(
          request, full_name, entry->attributes, std::move(other_names)));
      if (reply) {
        co_return *reply;
      }
      co_return co_await lookup_name(request, name, ignores_pin, *id);
    }
  }
  if (const std::optional<InodeId> file =
          retries_.record_lookup(request.header.pid, full_name, id.has_value(), is_revalidation)) {
    co_return co_await lookup_found_file(request, name, *file);
  }
  if (entry && !S_ISDIR(entry->attributes.mode)) {
    link_retries_.record_lookup(request.header.pid, parent, name, *id);
  }
  const Duration age = get_entries_age(parent, start_time);
  const Duration name_duration = metadata_cache_.choose_lookup_duration(request.header.nodeid, age);
  if (!entry) {
    get_lock_queue(request).record_acquisition(request.header.pid, start_time);
    resolved_names_.record_lookup(request.header.pid, full_name, 0);
    if (table_.get_inode(request.header.nodeid).is_unlinked) {
      name_invalidator_.release_name(full_name);
    }
    if (name_duration > 0s) {
      co_return Reply{.body = fuse_entry_out{.nodeid = 0}, .max_name_duration = name_duration};
    }
    co_return Failure(std::move(entry.error()));
  }
  Reply reply = CO_TRY(add_entry(request, name, *entry));
  if (!S_ISDIR(entry->attributes.mode)) {
    reply.max_name_duration = name_duration;
    if (name_duration > 0s) {
      resolved_names_.share_name(full_name);
    }
  } else if (pins.record_actual_name(entry->attributes.id, full_name) ||
             resolved_names_.has_displaced_inodes(full_name) ||
             !metadata_cache_.may_cache_subdirectory(request.header.nodeid, request.entry_inode,
                                                     age)) {
    reply.max_name_duration = 0s;
  }
  if (S_ISDIR(entry->attributes.mode) && pins.find_pin(entry->attributes.id) == nullptr) {
    table_.get_inode(request.entry_inode).metadata.has_outdated_name = false;
    if (!entry->is_name_cacheable) {
      directory_mover_.watch_directory(entry->attributes.id);
    }
  }
  if (caches_lookup_attributes_ && !(S_ISDIR(entry->attributes.mode) && may_ignore_acls())) {
    reply.max_attribute_duration = get_attribute_duration(entry->attributes);
  }
  co_return reply;
}

Task<Result<Reply>> Operations::lookup_pinned_name(Request& request, std::string_view name,
                                                   NamePin& pin, TimePoint start_time,
                                                   std::optional<InodeId> actual_inode) {
  const NameView full_name{request.header.nodeid, name};
  Result<Attributes> attributes = make_error(ENOENT);
  // A rename may hold the dentry under its other name, from which this reply would move it.
  bool may_move_held_dentry = false;
  if (const std::vector<Name> names = list_other_names(request, full_name, pin.directory);
      !names.empty()) {
    const LookupCaller caller = co_await inspect_caller(request);
    const ParentLockState locks = co_await probe_uninspectable_locks(request, pin.directory, names);
    may_move_held_dentry = (caller.is_renaming == true || locks == ParentLockState::kLocked) &&
                           !caller.is_revalidating.value_or(has_dentry(full_name));
  }
  if (!may_move_held_dentry && co_await metadata_cache_.get_name_pins().must_resolve(
                                   pin, request, full_name, start_time, actual_inode)) {
    attributes = co_await filesystem_.get_provisional_attributes(pin.directory);
  }
  // A removal does not wait for the pin, and leaves nothing to protect.
  if (!attributes || attributes->link_count == 0 ||
      !table_.get_inode(table_.find_inode(pin.directory)).has_reference) {
    co_return co_await lookup_name(request, name, /*ignores_pin=*/true);
  }
  if (is_check_overtaken(request, full_name, pin.directory)) {
    co_return co_await lookup_name(request, name);
  }
  count_probe("fuse.pinned_name_resolved");
  request.entry_inode = CO_TRY(table_.add_lookup(pin.directory, /*is_directory=*/true));
  if (pin.local_move_time == TimePoint::max()) {
    resolved_names_.record_lookup(request.header.pid, full_name, request.entry_inode);
  }
  retries_.record_lookup(request.header.pid, full_name, /*exists=*/true, /*is_revalidation=*/true);
  co_return Reply{.body = encode_entry(request.entry_inode, *attributes)};
}

Task<Result<Reply>> Operations::lookup_found_file(Request& request, std::string_view name,
                                                  InodeId id) {
  const Result<Attributes> attributes = co_await filesystem_.get_provisional_attributes(id);
  if (!attributes) {
    filesystem_.drop_references(id, 1);
    co_return Failure(attributes.error());
  }
  const Reply reply = CO_TRY(add_entry(request, name, {*attributes}));
  name_invalidator_.release_inode(request.entry_inode);
  co_return reply;
}

}  // namespace rollfs
