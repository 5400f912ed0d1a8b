#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "fuse/host/request_caller.h"
#include "fuse/operations/name_checks.h"
#include "fuse/operations/operations.h"

namespace rollfs {
namespace {

NewFile make_new_file(const Request& request, uint32_t mode, uint32_t umask) {
  return {.mode = mode,
          .user_id = request.header.uid,
          .group_id = request.header.gid,
          .umask = umask,
          .receipt = get_receipt(request)};
}

bool is_stale(const Result<>& result) { return !result && result.error().code == ESTALE; }

void record_link_removal(InodeTable& table, KernelInodeId inode, const Request& request) {
  if (inode != 0 && !table.get_inode(inode).is_directory) {
    table.get_inode(inode).metadata.link_removal = {request.header.unique, request.header.pid};
  }
}

Result<RenameMode> decode_rename_flags(uint32_t flags) {
  switch (flags & ~uint32_t{RENAME_WHITEOUT}) {
    case 0:
      return RenameMode::kReplace;
    case RENAME_NOREPLACE:
      return RenameMode::kNoReplace;
    case RENAME_EXCHANGE:
      return RenameMode::kExchange;
    default:
      return make_error(EINVAL);
  }
}

}  // namespace

Task<Result<Reply>> Operations::create_and_open(Request& request) {
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_create_in>();
  const std::string_view name = arguments.read_string();
  const InodeId parent = CO_TRY(resolve_inode(request.header.nodeid));
  NewFile file = make_new_file(request, input.mode, input.umask);
  file.is_exclusive = (input.flags & O_EXCL) != 0;
  file.is_opened_for_update = (input.flags & O_ACCMODE) == O_RDWR;
  file.is_opened_for_writing =
      (input.flags & O_ACCMODE) != O_RDONLY && (input.flags & O_DSYNC) == 0;
  file.may_defer_commit = may_defer_commit(request);
  NameChecker checker(request.header, table_, file.mode);
  file.check_name = checker.make_check({request.header.nodeid, name});
  const Entry entry = CO_TRY(co_await filesystem_.create(parent, name, std::move(file)));

  if (!entry.was_created) {
    Result<> result = co_await check_existing_file(request, entry.attributes);
    if (result && (input.flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) {
      result = co_await filesystem_.check_use(entry.attributes.id, ExclusiveUse::kWrite);
    }
    if (!result) {
      if (result.error().code == ESTALE) {
        retries_.begin_retry(request.header.pid, {{request.header.nodeid, name}},
                             entry.attributes.id);
      } else {
        filesystem_.drop_references(entry.attributes.id, 1);
      }
      co_return Failure(std::move(result.error()));
    }
  }
  const Reply reply = CO_TRY(add_entry(request, name, entry));
  end_lookups(request);
  CreateReply body{std::get<fuse_entry_out>(reply.body), make_open_reply(request.entry_inode)};
  if (!entry.was_created && (input.flags & O_TRUNC) != 0) {
    open_files_.begin_open(request,
                           request.entry_inode);  // Else a seal could follow the truncation.
    RequestCaller caller(request.header, /*is_known_unprivileged=*/true);
    const AttributeChanges changes{
        .size = 0,
        .clears_privileges = (input.open_flags & FUSE_OPEN_KILL_SUIDGID) != 0,
        .caller = &caller,
        .receipt = get_receipt(request)};
    const Attributes attributes =
        CO_TRY(co_await filesystem_.set_attributes(entry.attributes.id, changes));
    body.entry.attr = encode_attributes(attributes);
    co_await page_invalidator_.invalidate_pages(request.entry_inode);
  }
  const bool is_new_file = entry.was_created && !entry.may_be_renamed;
  const Duration duration =
      is_new_file ? metadata_cache_.choose_new_file_duration(request.header.nodeid) : 0s;
  if (duration > 0s) {
    resolved_names_.share_name({request.header.nodeid, name});
  }
  get_lock_queue(request).record_release(request.header.pid, loop_.get_time());
  if (entry.is_commit_pending ||
      (entry.was_created && duration == 0s && can_keep_creation(request))) {
    table_.get_record().keep_creation(*get_receipt(request), request.entry_inode,
                                      request.header.pid);
  }
  co_return Reply{
      .body = body,
      .max_name_duration = duration,
      .max_attribute_duration = entry.is_commit_pending
                                    ? 0s
                                    : std::min(duration, get_attribute_duration(entry.attributes)),
      .has_new_file = is_new_file};
}

Task<Result<Reply>> Operations::create_temporary_file(Request& request) {
  const auto input = request.get_argument<fuse_create_in>();
  const InodeId parent = CO_TRY(resolve_inode(request.header.nodeid));
  NewFile file = make_new_file(request, input.mode, input.umask);
  NameChecker checker(request.header, table_, file.mode);
  file.check_name = checker.make_check({request.header.nodeid, {}});
  const Entry entry = CO_TRY(co_await filesystem_.create_temporary_file(parent, std::move(file)));
  const Reply reply = CO_TRY(add_entry(request, {}, entry));
  CreateReply body{std::get<fuse_entry_out>(reply.body), make_open_reply(request.entry_inode)};
  // No path finds this dentry. Overlayfs revalidates it for each later link, and no LOOKUP could
  // tell which file it means.
  body.entry.entry_valid = INT32_MAX;
  co_return Reply{.body = body};
}

Task<Result<Reply>> Operations::create_special_file(Request& request) {
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_mknod_in>();
  NewFile file = make_new_file(request, input.mode, input.umask);
  file.device_number = input.rdev;
  return create_entry(request, arguments.read_string(), std::move(file));
}

Task<Result<Reply>> Operations::create_directory(Request& request) {
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_mkdir_in>();
  return create_entry(request, arguments.read_string(),
                      make_new_file(request, S_IFDIR | input.mode, input.umask));
}

Task<Result<Reply>> Operations::create_symlink(Request& request) {
  ArgumentReader arguments(request.arguments);
  const std::string_view name = arguments.read_string();
  NewFile file = make_new_file(request, S_IFLNK | ACCESSPERMS, /*umask=*/0);
  file.symlink_target = arguments.read_string();
  return create_entry(request, name, std::move(file));
}

std::shared_ptr<NamePin> Operations::pin_directory(NameView name) {
  const KernelInode& inode = table_.get_inode(table_.find_name(name));
  return inode.is_directory ? metadata_cache_.get_name_pins().pin_current_name(
                                  inode.id, /*is_renamer_waiting=*/true)
                            : nullptr;
}

Task<Result<Reply>> Operations::remove_name(Request& request) {
  const bool is_retry = retries_.is_retrying(request.header.pid);
  const std::string_view name = ArgumentReader(request.arguments).read_string();
  const InodeId parent = CO_TRY(resolve_inode(request.header.nodeid));
  const NameView full_name{request.header.nodeid, name};
  const bool is_rmdir = request.header.opcode == FUSE_RMDIR;
  RenameExpectations expected{resolved_names_.list_directories(request.header.pid, full_name)};
  NameChecker checker(request.header, table_);
  const NameCheck check = checker.make_check(full_name);
  Result<> result;
  do {
    Task<Result<>> removal = is_rmdir
                                 ? filesystem_.remove_directory(
                                       parent, name, check, expected.source, get_receipt(request))
                                 : filesystem_.unlink(parent, name, check, get_receipt(request));
    result = co_await removal;
  } while (is_stale(result) && co_await erase_removed_directories(expected));
  CO_TRY(co_await end_name_change(request, full_name, full_name, is_retry, std::move(result)));
  // The kernel marks the directory as dead, which it would stay if a rejoin undid the removal.
  if (is_rmdir) {
    CO_TRY(co_await filesystem_.synchronize(parent));
  }
  const KernelInodeId inode = resolved_names_.remove_name(full_name);
  record_link_removal(table_, inode, request);
  request.unlinked_inodes = {inode};
  get_lock_queue(request).record_release(request.header.pid, loop_.get_time());
  const KernelInode& removed = table_.get_inode(inode);
  if (removed.open_count > 0) {
    metadata_cache_.record_scratch_file(request.header.nodeid, removed.lookup_count > 1);
  }
  co_return Reply{};
}

Task<Result<Reply>> Operations::rename(Request& request) {
  const bool is_retry = retries_.is_retrying(request.header.pid);
  ArgumentReader arguments(request.arguments);
  const fuse_rename2_in input =
      request.header.opcode == FUSE_RENAME2
          ? arguments.read<fuse_rename2_in>()
          : fuse_rename2_in{.newdir = arguments.read<fuse_rename_in>().newdir};
  const NameView source{request.header.nodeid, arguments.read_string()};
  const NameView target{input.newdir, arguments.read_string()};
  const RenameMode mode = CO_TRY(decode_rename_flags(input.flags));
  const InodeId source_parent = CO_TRY(resolve_inode(source.parent));
  const InodeId target_parent = CO_TRY(resolve_inode(target.parent));
  std::shared_ptr<NamePin> source_pin = pin_directory(source);
  std::shared_ptr<NamePin> target_pin =
      mode == RenameMode::kExchange ? pin_directory(target) : nullptr;
  retries_.prepare_change(request.header.pid, {source_parent, target_parent});
  RenameExpectations expected{resolved_names_.list_directories(request.header.pid, source),
                              resolved_names_.list_directories(request.header.pid, target)};
  const std::shared_ptr<const void> change =
      expected.source.empty() && expected.target.empty()
          ? nullptr
          : directory_mover_.begin_directory_change(source.parent, target.parent);
  NameChecker checker(request.header, table_);
  const NewFile whiteout{
      .mode = S_IFCHR, .user_id = request.header.uid, .group_id = request.header.gid};
  const RenameChecks checks{checker.make_check(source), checker.make_check(target),
                            (input.flags & RENAME_WHITEOUT) != 0 ? &whiteout : nullptr};
  Result<> result;
  do {
    result = co_await filesystem_.rename(source_parent, source.text, target_parent, target.text,
                                         mode, checks, expected, get_receipt(request));
  } while (is_stale(result) && co_await erase_removed_directories(expected));
  CO_TRY(co_await end_name_change(request, source, target, is_retry, std::move(result)));

  if (RecordedChange* const recorded = get_pending_request(request).recorded_change;
      recorded != nullptr && std::exchange(recorded->are_names_moved, true)) {
    co_return Reply{};
  }
  const auto [source_inode, target_inode] =
      resolved_names_.move_name(source, target, mode == RenameMode::kExchange);
  request.unlinked_inodes = {source_inode, target_inode};
  if (mode == RenameMode::kReplace) {
    record_link_removal(table_, target_inode, request);
  }
  if (source_pin) {
    metadata_cache_.get_name_pins().keep_until_moved(std::move(source_pin), target);
  }
  if (target_pin) {
    metadata_cache_.get_name_pins().keep_until_moved(std::move(target_pin), source);
  }
  NameRevoker& revoker = metadata_cache_.get_name_revoker();
  revoker.record_rename(request.header.pid, source_inode, source.parent, target);
  if (mode == RenameMode::kExchange) {
    revoker.record_rename(request.header.pid, target_inode, target.parent, source);
  }
  co_return Reply{};
}

Task<Result<Reply>> Operations::create_entry(Request& request, std::string_view name,
                                             NewFile file) {
  const InodeId parent = CO_TRY(resolve_inode(request.header.nodeid));
  NameChecker checker(request.header, table_, file.mode);
  file.check_name = checker.make_check({request.header.nodeid, name});
  const Entry entry = CO_TRY(co_await filesystem_.create(parent, name, std::move(file)));
  if (S_ISDIR(entry.attributes.mode)) {
    directory_mover_.watch_directory(entry.attributes.id);
  }
  co_return add_entry(request, name, entry);
}

Result<Reply> Operations::add_entry(Request& request, std::string_view name, const Entry& entry) {
  const Attributes& attributes = entry.attributes;
  // A crash has undone the removal. The kernel never revives a directory, so it gets a new inode.
  if (const KernelInodeId old_inode = table_.find_inode(attributes.id); attributes.link_count > 0) {
    KernelInode& state = table_.get_inode(old_inode);
    if (std::exchange(state.is_unlinked, false) && state.is_directory) {
      table_.mark_freed(old_inode);
      if (std::exchange(state.has_reference, false)) {
        filesystem_.drop_references(attributes.id, 1);
      }
    }
  }
  const Result<KernelInodeId> inode = table_.add_lookup(attributes.id, S_ISDIR(attributes.mode));
  if (!inode || std::exchange(table_.get_inode(*inode).has_reference, true)) {
    filesystem_.drop_references(attributes.id, 1);
  }
  request.entry_inode = TRY(inode);
  if (!name.empty()) {
    resolved_names_.record_lookup(request.header.pid, {request.header.nodeid, name}, *inode,
                                  attributes.link_count == 1);
  }
  return Reply{.body = encode_entry(*inode, attributes),
               .max_name_duration = entry.is_name_cacheable ? Duration::max() : 0s};
}

fuse_entry_out Operations::encode_entry(KernelInodeId inode, const Attributes& attributes) const {
  // The kernel has created the root with generation 0, and would mark it bad for another one.
  return {.nodeid = table_.get_node_id(inode),
          .generation = inode == FUSE_ROOT_ID ? 0 : attributes.id.generation,
          .attr = encode_attributes(attributes)};
}

}  // namespace rollfs
