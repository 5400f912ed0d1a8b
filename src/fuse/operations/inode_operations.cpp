#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "format/xattrs.h"
#include "fs/inode/privileges.h"
#include "fuse/host/request_caller.h"
#include "fuse/host/system_call_matching.h"
#include "fuse/operations/operations.h"
#include "fuse/operations/owner_checks.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// copy_file_range() returns a short count beyond this size, so that its caller can take signals.
constexpr uint64_t kMaxCopySize = 64 * kMiB;

AttributeChanges decode_attribute_changes(const fuse_setattr_in& input) {
  const auto has_flag = [&](uint32_t flag) { return (input.valid & flag) != 0; };
  AttributeChanges changes{.clears_privileges = has_flag(FATTR_KILL_SUIDGID)};
  if (has_flag(FATTR_MODE)) {
    changes.permissions = input.mode & ALLPERMS;
  }
  if (has_flag(FATTR_UID)) {
    changes.user_id = input.uid;
  }
  if (has_flag(FATTR_GID)) {
    changes.group_id = input.gid;
  }
  if (has_flag(FATTR_SIZE)) {
    changes.size = input.size;
  }
  if (has_flag(FATTR_ATIME)) {
    changes.access_time = has_flag(FATTR_ATIME_NOW)
                              ? NewTime(CurrentTime())
                              : Timestamp{static_cast<int64_t>(input.atime), input.atimensec};
  }
  if (has_flag(FATTR_MTIME)) {
    changes.modification_time = has_flag(FATTR_MTIME_NOW)
                                    ? NewTime(CurrentTime())
                                    : Timestamp{static_cast<int64_t>(input.mtime), input.mtimensec};
  }
  return changes;
}

// chown(path, -1, -1) sends a SETATTR without flags, as does a write to a file with privileges.
Task<std::optional<bool>> is_in_chown(WorkerThreads& workers, uint32_t thread_id) {
  std::vector<int64_t> numbers{SYS_fchown, SYS_fchownat};
#ifdef SYS_chown
  numbers.insert(numbers.end(), {SYS_chown, SYS_lchown});
#endif
  return is_in_system_call(workers, thread_id, std::move(numbers));
}

// Unlike a change of the data, one of the attributes reaches the other kernels, whose may_linkat()
// uses the stored set-ID bits. Returns true if a bit was cleared.
Task<Result<bool>> clear_privileges_before_write(Filesystem& filesystem, InodeId id, Caller& caller,
                                                 AttributeTracker& tracker) {
  const Attributes file = CO_TRY(co_await filesystem.get_attributes(id));
  InodeFields fields{.mode = file.mode, .user_id = file.user_id, .group_id = file.group_id};
  clear_privileges_after_write(fields, &caller);
  if (fields.mode != file.mode) {
    CO_TRY(co_await filesystem.set_attributes(id, {.clears_privileges = true, .caller = &caller}));
  } else if ((file.mode & (S_ISUID | S_ISGID)) == 0) {
    tracker.record_no_set_id_bits();
  }
  co_return fields.mode != file.mode;
}

// Writes `buffers` after the first `copied_size` bytes of the copy, and returns their size.
Task<Result<size_t>> write_chunk(Filesystem& filesystem, const Request& request, InodeId target,
                                 uint64_t copied_size, BufferList buffers) {
  const auto input = request.get_argument<fuse_copy_file_range_in>();
  const Buffer data = concatenate_buffers(buffers);
  if (data.empty()) {
    co_return 0;
  }
  if (RecordedChange* const change = get_pending_request(request).recorded_change) {
    change->copied_size = copied_size;
    change->receipt.set_state(ChangeState::kNoEffect);
    change->receipt.private_write_end = 0;
    change->pending_copied_size = copied_size + data.size();
  }
  RequestCaller caller(request.header);
  CO_TRY(co_await filesystem.write(target, input.off_out + copied_size, data.get_span(),
                                   {.clears_privileges = true,
                                    .caller = &caller,
                                    .may_be_deferred = false,
                                    .receipt = get_receipt(request)}));
  co_return data.size();
}

uint64_t get_copied_size(const Request& request) {
  const RecordedChange* const change = get_pending_request(request).recorded_change;
  if (change == nullptr) {
    return 0;
  }
  return is_applied(&change->receipt) ? change->pending_copied_size : change->copied_size;
}

}  // namespace

Task<Result<Reply>> Operations::get_attributes(Request& request) {
  if (may_ignore_acls() && table_.get_inode(request.header.nodeid).is_directory) {
    return request.worker_job ? and_then(read_attributes(request),
                                         [](Reply&& reply) {
                                           reply.max_attribute_duration = 0s;
                                           return std::move(reply);
                                         })
                              : read_attributes_without_acl(request);
  }
  const ChangeReceipt* creation =
      table_.get_record().find_creation(request.header.nodeid, request.header.pid);
  return creation != nullptr ? confirm_creation(request, *creation) : read_attributes(request);
}

// Each path through a busy directory sends a GETATTR, and must not depend on the server of its
// term.
Task<Result<Attributes>> Operations::fetch_attributes(const Request& request, InodeId id) {
  return and_then(filesystem_.get_provisional_attributes(id),
                  [this, &request, id](const Attributes& attributes) -> Task<Result<Attributes>> {
                    if (!attributes.is_provisional || request.worker_job ||
                        is_checking_permissions(request.header.pid)) {
                      return attributes;
                    }
                    return filesystem_.get_attributes(id);
                  });
}

Task<Result<Reply>> Operations::read_attributes(Request& request) {
  const InodeId id = TRY(resolve_inode(request.header.nodeid));
  const Attributes* pushed = permissions_.find_pushed_attributes(request);
  return and_then(pushed != nullptr ? Result<Attributes>(*pushed) : fetch_attributes(request, id),
                  [this, &request, inode = request.header.nodeid](Attributes attributes) {
                    // tar opens no empty file, and so would get no error. A writer needs the size.
                    if (attributes.is_empty_after_loss && table_.get_inode(inode).open_count == 0 &&
                        !request.worker_job) {
                      attributes.size = 1;
                    }
                    // A running link() can have found the file by that name. See NameInvalidator.
                    if (const KernelInode& file = table_.get_inode(inode);
                        attributes.link_count == 0 && request.worker_job && !file.is_directory &&
                        file.open_count == 0 && !file.names.empty()) {
                      attributes.link_count = 1;
                      attributes.max_cache_duration = 0s;
                    }
                    return Reply{.body = fuse_attr_out{.attr = encode_attributes(attributes)},
                                 .max_attribute_duration = get_attribute_duration(attributes)};
                  });
}

// Also serves O_TRUNC, which the kernel sends after the OPEN and all of its own checks.
Task<Result<Reply>> Operations::set_attributes(Request& request) {
  if (request.worker_job) {
    Reply reply = CO_TRY(co_await get_attributes(request));
    reply.max_attribute_duration = 0s;
    co_return reply;
  }
  auto input = request.get_argument<fuse_setattr_in>();
  const KernelInodeId inode = request.header.nodeid;
  const InodeId id = CO_TRY((input.valid & FATTR_FH) != 0 ? resolve_open_file(inode, input.fh)
                                                          : resolve_inode(inode));
  if (input.valid == 0 && !table_.get_inode(inode).is_directory &&
      CO_TRY(co_await is_from_chown(request, id))) {
    input.valid = FATTR_KILL_SUIDGID;
  }
  AttributeChanges changes = decode_attribute_changes(input);
  if (!table_.get_inode(inode).is_directory) {
    CO_TRY(co_await correct_privilege_removal(request, id, changes));
    input.valid &= changes.clears_privileges ? ~0U : ~uint32_t{FATTR_KILL_SUIDGID};
  }
  changes.check_owner = std::bind_front(&OwnerChecker::check_attribute_change,
                                        OwnerChecker(request.header, get_tracker(inode)), input);
  if (needs_permission_check(request)) {
    changes.check_access = std::bind_front(&Operations::check_attribute_access, this,
                                           std::cref(request), get_tracker(inode));
  }
  RequestCaller caller(request.header, /*is_known_unprivileged=*/changes.size.has_value());
  changes.caller = &caller;
  changes.receipt = get_receipt(request);
  changes.requires_same_size = request.end_check != EndCheck::kNone;
  const Attributes attributes = CO_TRY(co_await filesystem_.set_attributes(id, changes));
  // The kernel drops pages only if the size differs from its cached size, which may be stale.
  if (changes.size) {
    co_await page_invalidator_.invalidate_pages(inode);
  }
  co_return Reply{.body = fuse_attr_out{.attr = encode_attributes(attributes)}};
}

// FUSE sets FATTR_KILL_SUIDGID by the kind of the change and the credentials of the request, and
// ignores what overlayfs has decided for its caller.
Task<Result<>> Operations::correct_privilege_removal(const Request& request, InodeId id,
                                                     AttributeChanges& changes) {
  const bool may_have_set_id_bits = get_tracker(request.header.nodeid).may_have_set_id_bits();
  if (changes.size && !changes.clears_privileges && may_have_set_id_bits) {
    const std::optional<fuse_in_header> thread = apply_thread_credentials(request.header);
    changes.clears_privileges =
        thread && !CallerPermissions(*thread).has_global_capability(CAP_FSETID);
  }
  // A copy-up sets the size and the owners after the extended attributes.
  const bool has_descriptor = (request.get_argument<fuse_setattr_in>().valid & FATTR_FH) != 0;
  if (((changes.size && !has_descriptor) || (changes.user_id && changes.group_id)) &&
      (may_have_set_id_bits ||
       CO_TRY(co_await filesystem_.read_xattrs(id)).contains(kCapabilitiesXattr)) &&
      co_await call_on_worker(workers_, std::bind_front(is_copying_up, request.header.pid))) {
    changes.clears_privileges = false;
    changes.keeps_capabilities = true;
  }
  co_return {};
}

// A write sends it only to remove capabilities, or before it clears the set-ID bits itself. So
// beside a writable descriptor, that of an uninspectable user other than the owner changes nothing.
Task<Result<bool>> Operations::is_from_chown(const Request& request, InodeId id) {
  const fuse_in_header& header = request.header;
  if (const std::optional<bool> is_chown = co_await is_in_chown(workers_, header.pid)) {
    if (RequestCaller caller(header); !*is_chown) {
      CO_TRY(co_await clear_privileges_before_write(
          filesystem_, id, caller, table_.get_inode(header.nodeid).metadata.attributes));
    }
    co_return *is_chown;
  }
  co_return open_files_.get_open_counts(id).writable == 0 || header.uid == 0 ||
      header.uid == CO_TRY(co_await filesystem_.get_attributes(id)).user_id;
}

Task<Result<Reply>> Operations::read_symlink(Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  BufferList target = CO_TRY(co_await filesystem_.read(id, 0, kMaxSymlinkLength));
  co_return Reply{.data = std::move(target)};
}

Task<Result<Reply>> Operations::open(Request& request) {
  end_lookups(request);
  const auto check_caller = [this, &request]() -> Task<Result<>> {
    return needs_permission_check(request) ? check_open(request) : Result<>();
  };
  return and_then(and_then(table_.is_exported() ? check_handle(request) : Result<>(), check_caller),
                  [this, &request] { return open_permitted_file(request); });
}

Task<Result<Reply>> Operations::open_permitted_file(Request& request) {
  const InodeId id = TRY(resolve_inode(request.header.nodeid));
  return and_then(find_loss_at_open(request, id),
                  [this, &request, id](std::optional<uint64_t> lost_offset) -> Task<Result<Reply>> {
                    if (lost_offset) {
                      return open_lost_file(request, id);
                    }
                    filesystem_.record_open(id);
                    return Reply{.body = make_open_reply(request.header.nodeid)};
                  });
}

Task<Result<Reply>> Operations::read(Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  const InodeId id = TRY(resolve_open_file(request.header.nodeid, input.fh));
  if (SplitCalls::may_be_part(request)) {
    return read_part(request, id);
  }
  const auto read_data = [this, &request, id, input] {
    // A short page READ would mean the end of the file.
    return and_then(request.is_page_read() ? filesystem_.read(id, input.offset, input.size)
                                           : read_until_loss(id, input.offset, input.size),
                    [](BufferList&& data) { return Reply{.data = std::move(data)}; });
  };
  if (request.is_page_read() && filesystem_.find_latest_size(id)) {
    return and_then(filesystem_.watch_size(id),
                    [read_data](std::optional<uint64_t> /*size*/) { return read_data(); });
  }
  return read_data();
}

Task<Result<Reply>> Operations::read_part(Request& request, InodeId id) {
  const auto input = request.get_argument<fuse_read_in>();
  BufferList data;
  const Result<size_t> size = co_await split_calls_.execute_part(filesystem_, id, request, [&] {
    return and_then(
        filesystem_.read_part(request.call_lock, id, input.offset, input.size),
        [&](BufferList&& buffers) { return get_total_size(data = std::move(buffers)); });
  });
  if (!size) {
    data = CO_TRY(co_await (size.error().code == EIO
                                ? read_before_loss(id, input.offset, input.size, size.error())
                                : Task<Result<BufferList>>(Failure(size.error()))));
  }
  co_return Reply{.data = std::move(data)};
}

Task<Result<Reply>> Operations::write(Request& request) {
  ArgumentReader arguments(request.arguments);
  const auto input = arguments.read<fuse_write_in>();
  if (arguments.get_remaining().empty()) {  // A rejoin has interrupted the delay of the reply.
    co_return Reply{.body = fuse_write_out{.size = input.size}};
  }
  const KernelInodeId inode = request.header.nodeid;
  const InodeId id = CO_TRY(resolve_open_file(inode, input.fh));
  RequestCaller caller(request.header, /*is_known_unprivileged=*/true);
  if (AttributeTracker& tracker = table_.get_inode(inode).metadata.attributes;
      (input.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0 && tracker.may_have_set_id_bits() &&
      !is_applied(get_receipt(request)) && !request.has_call_lock() &&
      CO_TRY(co_await clear_privileges_before_write(filesystem_, id, caller, tracker))) {
    co_await permissions_.refresh_open_file(inode);
  }
  const bool is_synchronous = (input.flags & O_DSYNC) != 0;  // O_SYNC includes this bit.
  // The kernel derives the offset of an append from its cached size, which may be stale.
  WriteOptions options{.is_append = request.is_append(),
                       .end_check = request.end_check,
                       .clears_privileges = (input.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0,
                       .caller = &caller,
                       .must_be_readable = is_synchronous,
                       .shared_data = request.share_arguments(arguments.get_remaining()),
                       .receipt = get_receipt(request)};
  const auto write_data = [&] {
    options.retained_lock = request.call_lock;
    options.may_be_deferred = !is_synchronous || !request.has_call_lock();
    return filesystem_.write(id, input.offset, arguments.get_remaining(), options);
  };
  if (SplitCalls::may_be_part(request)) {
    CO_TRY(co_await split_calls_.execute_part(filesystem_, id, request, [&] {
      return and_then(write_data(), [&] { return size_t{input.size}; });
    }));
  } else {
    CO_TRY(co_await write_data());
  }
  // A direct write bypasses the page cache, and not every kernel invalidates it.
  if (page_invalidator_.has_pages(inode)) {
    co_await page_invalidator_.invalidate_pages(inode);
  }
  if (is_synchronous && !request.has_call_lock()) {  // Else the last part does that.
    CO_TRY(co_await filesystem_.commit_file(id));
  }
  options.shared_data = {};  // The delay must not keep the data allocated.
  co_await throttle_.delay_write_reply(request);
  co_return Reply{.body = fuse_write_out{.size = input.size}};
}

Task<Result<Reply>> Operations::copy_range(Request& request) {
  const auto input = request.get_argument<fuse_copy_file_range_in>();
  const InodeId source = CO_TRY(resolve_open_file(request.header.nodeid, input.fh_in));
  const InodeId target = CO_TRY(resolve_open_file(input.nodeid_out, input.fh_out));
  const uint64_t total_size = std::min(input.len, kMaxCopySize);
  uint64_t copied_size = get_copied_size(request);
  while (copied_size < total_size) {
    const size_t size = std::min(total_size - copied_size, Filesystem::kMaxTransferSize);
    Result<BufferList> data = co_await read_until_loss(source, input.off_in + copied_size, size);
    const Result<size_t> chunk_size =
        data ? co_await write_chunk(filesystem_, request, target, copied_size, std::move(*data))
             : Result<size_t>(Failure(data.error()));
    if (!chunk_size && copied_size == 0) {
      co_return Failure(chunk_size.error());
    }
    copied_size += chunk_size.value_or(0);
    // A handover needs a moment without a running request.
    if (chunk_size.value_or(0) < size || metadata_cache_.is_handover_pending()) {
      break;
    }
    co_await sleep_for(loop_, 0s);  // Lets the reactor poll its sockets.
  }
  co_await page_invalidator_.invalidate_pages(input.nodeid_out);
  // The request does not show O_SYNC, and the kernel sends no FSYNC after it.
  if (table_.get_inode(input.nodeid_out).may_have_synchronous_descriptor) {
    CO_TRY(co_await filesystem_.commit_file(target));
  }
  co_return Reply{.body = fuse_write_out{.size = static_cast<uint32_t>(copied_size)}};
}

// Its reply reports a loss of the file.
Task<Result<Reply>> Operations::finish_close(Request& request) {
  if (const Result<InodeId> id = resolve_inode(request.header.nodeid)) {
    CO_TRY(co_await filesystem_.finish_close(*id));
  }
  co_return Reply{};
}

Task<Result<Reply>> Operations::synchronize(Request& request) {
  const auto input = request.get_argument<fuse_fsync_in>();
  const InodeId id = CO_TRY(resolve_open_file(request.header.nodeid, input.fh));
  if (request.header.opcode == FUSE_FSYNCDIR) {
    CO_TRY(co_await filesystem_.synchronize_entries(id));
  }
  const bool must_fail = loss_reports_.has_begun_report(request);
  if (filesystem_.may_acknowledge_loss(id)) {
    loss_reports_.begin_report(request);
  }
  const Result<> result = co_await filesystem_.synchronize(id);
  if (!result && result.error().code == EIO) {
    CO_TRY(co_await accept_lost_data(request, id));
  }
  CO_TRY(must_fail ? make_error(EIO) : result);
  co_return Reply{};
}

Task<Result<Reply>> Operations::get_space_usage(Request& request) {
  const SpaceUsage usage = CO_TRY(co_await filesystem_.get_tree_usage(
      resolve_inode(request.header.nodeid).value_or(kRootInode)));
  const auto block_size = static_cast<uint32_t>(usage.block_size);
  co_return Reply{.body = fuse_statfs_out{.st = {.blocks = usage.total_blocks,
                                                 .bfree = usage.free_blocks,
                                                 .bavail = usage.free_blocks,
                                                 .files = usage.total_inodes,
                                                 .ffree = usage.free_inodes,
                                                 .bsize = block_size,
                                                 .namelen = kMaxNameLength,
                                                 .frsize = block_size}}};
}

}  // namespace rollfs
