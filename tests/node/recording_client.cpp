#include "node/recording_client.h"

#include <map>

#include "base/checksum.h"
#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

using enum OperationKind;

// For this long, a server can tell the sender of a forwarded write its outcome.
constexpr Duration kReceiptLifetime = 25s;

std::string get_symlink_target(FileToken token) {
  return fmt::format("{:x<{}}", token, 1 + (token * 131 % kMaxSymlinkLength));
}

bool may_need_space(OperationKind kind) {
  return kind == kCreate || kind == kOpenOrCreate || kind == kLink || kind == kRename ||
         kind == kWrite || kind == kAppend || kind == kTruncate || kind == kChangeRange;
}

// Under a snapshot, these need a copy of an inode.
bool may_need_copy(const Operation& operation) {
  return may_need_space(operation.kind) || operation.kind == kUnlink ||
         operation.kind == kRemoveDirectory || operation.changes_permissions;
}

// True in the cases in which no record can show whether `operation` has taken effect.
bool may_have_unknown_outcome(const Workload& workload, const Operation& operation, int code) {
  switch (code) {
    case kErrorInterrupted:
      return operation.spans_rejoin && operation.kind == kSynchronize;
    case kErrorReplayUnknown:
      return workload.may_have_disk_errors;
    case kErrorForwardingUnknown:
      return workload.may_have_disk_errors ||
             workload.simulator.get_elapsed_time() - operation.invocation_time >= kReceiptLifetime;
    default:
      return code == EIO && workload.may_have_disk_errors;
  }
}

}  // namespace

Operation& RecordingClient::record_invocation(Operation operation) {
  operation.incarnation = incarnation_of_handles_;
  return workload_.history.record_invocation(operation);
}

template <typename T>
Task<Result<T>> RecordingClient::record_call(Operation& operation, Task<Result<T>> call) {
  const ScopeExit record_response([&] { workload_.history.record_response(operation); });
  if (incarnation_of_handles_ != get_incarnation()) {
    co_return make_error(kErrorInterrupted);
  }
  // The mount executes a call in a later incarnation if it has not started or is repeatable.
  bool has_returned = false;
  const ScopeExit record_incarnation([&] {
    operation.incarnation =
        has_returned
            ? first_incarnation_ + static_cast<IncarnationIndex>(mount_.get_reply_detach_count())
            : get_incarnation();
  });
  const bool had_snapshot = workload_.may_have_snapshot();
  const size_t snapshot_count = workload_.snapshots.size();
  Result<T> result = co_await call;
  has_returned = true;
  operation.spans_rejoin = incarnation_of_handles_ != get_incarnation();
  if (result) {
    operation.is_outcome_known = true;
  } else if (!operation.spans_rejoin ||
             (result.error().code != ESTALE && result.error().code != EIO)) {
    // Otherwise the rejoin has invalidated a reference, which check_handle() verifies.
    record_error(operation, result.error(),
                 had_snapshot || workload_.snapshots.size() != snapshot_count);
  }
  co_return result;
}

void RecordingClient::record_error(Operation& operation, const Error& error,
                                   bool may_overlap_snapshot) {
  if (may_have_unknown_outcome(workload_, operation, error.code)) {
    return;
  }
  operation.is_outcome_known = true;
  // For the model, either is a refusal without an effect.
  operation.error_code = error.code == EDQUOT ? ENOSPC : error.code;
  // Only a full slot table can refuse a write to preallocated blocks.
  const bool is_reserved = operation.kind == kWrite && operation.token == kPreallocatedFile &&
                           workload_.orphan_batch_size == 0;
  const bool needs_copy = error.code == ENOSPC && may_overlap_snapshot && may_need_copy(operation);
  if (workload_.may_lack_space(error.code) &&
      (needs_copy || (may_need_space(operation.kind) && !is_reserved))) {
    count_probe("workload.out_of_space");
    return;
  }
  // Whether one of these is right is for the model to decide.
  const bool is_namespace_error =
      operation.kind <= kRename &&
      std::set{ENOENT, EEXIST, EISDIR, ENOTDIR, ENOTEMPTY, EINVAL}.contains(error.code);
  if (!is_namespace_error) {
    workload_.report_violation(
        fmt::format("unexpected error of {}: {}", operation.to_string(), error.to_string()));
  }
}

Task<std::optional<Handle>> RecordingClient::record_entry_call(Operation operation,
                                                               Task<Result<Entry>> call) {
  Operation& recorded = record_invocation(operation);
  const Result<Entry> entry = co_await record_call(recorded, std::move(call));
  if (!entry) {
    co_return std::nullopt;
  }
  const Handle file{entry->attributes.id, entry->attributes.user_id, operation.partition};
  recorded.result_token = file.token;
  mount_.record_open(file.id);
  check_identity(recorded, file, entry->attributes);
  if (recorded.kind == kOpenOrCreate && entry->was_created != (file.token == recorded.token)) {
    workload_.report_violation("was_created is wrong in " + recorded.to_string());
  }
  co_return file;
}

void RecordingClient::check_identity(const Operation& operation, const Handle& file,
                                     const Attributes& attributes) {
  if (attributes.id != file.id || (attributes.mode & S_IFMT) != get_file_type(file.token) ||
      (file.id != kRootInode && attributes.user_id != file.token)) {
    workload_.report_violation(
        fmt::format("{}: expected file {:x} in inode {}.{}, found file {:x} of mode {:#o}",
                    operation.to_string(), file.token, file.id.number, file.id.generation,
                    attributes.user_id, attributes.mode));
  }
}

Task<std::optional<Handle>> RecordingClient::open_shared_file(FileToken token) {
  if (token == kSharedDirectories.front()) {
    co_return Handle{.id = kRootInode, .token = token};
  }
  co_return co_await record_entry_call({.kind = kOther, .token = token},
                                       mount_.lookup(kRootInode, Workload::get_shared_name(token)));
}

Task<std::optional<Handle>> RecordingClient::lookup_entry(EntryName name) {
  return record_entry_call({.kind = kLookup, .partition = name.partition, .key = name.get_key()},
                           mount_.lookup(name.directory.id, get_text(name)));
}

Task<std::optional<Handle>> RecordingClient::create_entry(EntryName name, uint32_t file_type,
                                                          bool is_exclusive) {
  const FileToken token = workload_.allocate_token(file_type);
  const NewFile file{.mode = file_type | 0755,
                     .user_id = token,
                     .symlink_target = S_ISLNK(file_type) ? get_symlink_target(token) : "",
                     .is_exclusive = is_exclusive,
                     .is_opened_for_update = (token >> 4) % 4 != 0};
  return record_entry_call({.kind = is_exclusive ? kCreate : kOpenOrCreate,
                            .partition = name.partition,
                            .key = name.get_key(),
                            .token = token},
                           mount_.create(name.directory.id, get_text(name), file));
}

Task<std::optional<Handle>> RecordingClient::link_entry(EntryName name, Handle file) {
  return record_entry_call(
      {.kind = kLink, .partition = name.partition, .key = name.get_key(), .token = file.token},
      mount_.link(file.id, name.directory.id, get_text(name)));
}

Task<> RecordingClient::remove_entry(EntryName name, bool is_directory) {
  Operation& operation = record_invocation({.kind = is_directory ? kRemoveDirectory : kUnlink,
                                            .partition = name.partition,
                                            .key = name.get_key()});
  const std::string text = get_text(name);
  std::ignore = co_await record_call(operation,
                                     is_directory ? mount_.remove_directory(name.directory.id, text)
                                                  : mount_.unlink(name.directory.id, text));
}

Task<> RecordingClient::rename_entry(EntryName source, EntryName target, RenameMode mode) {
  Operation& operation = record_invocation({.kind = kRename,
                                            .partition = source.partition,
                                            .key = source.get_key(),
                                            .target_key = target.get_key(),
                                            .rename_mode = mode});
  std::ignore =
      co_await record_call(operation, mount_.rename(source.directory.id, get_text(source),
                                                    target.directory.id, get_text(target), mode));
}

Task<> RecordingClient::list_directory(Handle directory, uint32_t partition, size_t batch_size) {
  std::map<std::string, uint32_t> file_types;
  const Operation* first_call = nullptr;
  for (uint64_t cookie = 0;;) {
    Operation& operation = record_invocation({.kind = kOther, .token = directory.token});
    first_call = first_call != nullptr ? first_call : &operation;
    const auto entries =
        co_await record_call(operation, mount_.read_directory(directory.id, cookie, batch_size));
    if (!entries) {
      co_return;
    }
    if (entries->empty()) {
      break;
    }
    for (const DirectoryEntry& entry : *entries) {
      if (!file_types.emplace(entry.name, entry.file_type).second) {
        workload_.report_violation(
            fmt::format("{} listed '{}' twice", operation.to_string(), entry.name));
        co_return;
      }
    }
    cookie = entries->back().next_cookie;
  }
  for (uint32_t index = 0; index < workload_.get_name_count(partition, directory.token); ++index) {
    const auto entry = file_types.find(workload_.get_entry_name(partition, index));
    workload_.history.record_observation(
        *first_call,
        {.kind = kListEntry,
         .partition = partition,
         .key = {directory.token, index},
         .result_token = entry == file_types.end() ? kNoFile : make_token(0, entry->second),
         .spans_rejoin = incarnation_of_handles_ != get_incarnation()});
  }
}

Task<> RecordingClient::write_data(Handle file, std::optional<uint64_t> offset, size_t size,
                                   size_t pool_offset) {
  Operation& operation = record_invocation({.kind = offset ? kWrite : kAppend,
                                            .token = file.token,
                                            .offset = offset.value_or(0),
                                            .size = size,
                                            .pool_offset = pool_offset});
  std::ignore = co_await record_call(
      operation,
      mount_.write(file.id, operation.offset, get_data_pool().subspan(pool_offset, size),
                   {.is_append = !offset, .was_forwarded = &operation.may_be_forwarded}));
}

Task<> RecordingClient::truncate_file(Handle file, uint64_t size) {
  Operation& operation = record_invocation({.kind = kTruncate, .token = file.token, .size = size});
  std::ignore = co_await record_call(operation, mount_.set_attributes(file.id, {.size = size}));
}

Task<> RecordingClient::change_range(Handle file, RangeChange change) {
  Operation& operation = record_invocation({.kind = kChangeRange,
                                            .token = file.token,
                                            .offset = change.offset,
                                            .size = change.size,
                                            .zeroes_data = change.zeroes_data,
                                            .extends_file = change.extends_file});
  std::ignore = co_await record_call(operation, mount_.change_range(file.id, change));
  if (operation.error_code == EOPNOTSUPP && !change.allocates_space) {
    workload_.report_violation(
        fmt::format("EOPNOTSUPP for a hole punch: {}", operation.to_string()));
  }
}

Task<size_t> RecordingClient::read_data(Handle file, uint64_t offset, size_t size) {
  Operation& operation =
      record_invocation({.kind = kRead, .token = file.token, .offset = offset, .size = size});
  const auto buffers = co_await record_call(operation, mount_.read(file.id, offset, size));
  for (const Buffer& buffer : buffers.value_or(BufferList())) {
    operation.result_size += buffer.size();
    operation.result_checksum = compute_checksum(buffer.get_span(), operation.result_checksum);
  }
  co_return operation.result_size;
}

Task<> RecordingClient::read_symlink(Handle file) {
  Operation& operation = record_invocation({.kind = kOther, .token = file.token});
  const auto buffers = co_await record_call(operation, mount_.read(file.id, 0, kMaxSymlinkLength));
  std::string target;
  for (const Buffer& buffer : buffers.value_or(BufferList())) {
    target += as_text(buffer.get_span());
  }
  if (buffers && target != get_symlink_target(file.token)) {
    workload_.report_violation("wrong symbolic link target in " + operation.to_string());
  }
}

Task<uint64_t> RecordingClient::read_attributes(Handle file) {
  Operation& operation = record_invocation(
      {.kind = S_ISREG(get_file_type(file.token)) ? kGetSize : kOther, .token = file.token});
  const auto attributes = co_await record_call(operation, mount_.get_attributes(file.id));
  if (!attributes) {
    co_return 0;
  }
  operation.result_size = attributes->size;
  check_identity(operation, file, *attributes);
  if (attributes->link_count == 0) {
    count_probe("workload.unlinked_file_used");
    workload_.history.record_observation(
        operation, {.kind = kObserveUnlinked, .partition = file.partition, .token = file.token});
  }
  co_return attributes->size;
}

Task<> RecordingClient::change_permissions(Handle file, uint32_t permissions) {
  Operation& operation =
      record_invocation({.kind = kOther, .token = file.token, .changes_permissions = true});
  const auto attributes =
      co_await record_call(operation, mount_.set_attributes(file.id, {.permissions = permissions}));
  if (attributes) {
    check_identity(operation, file, *attributes);
  }
}

Task<> RecordingClient::synchronize_file(Handle file) {
  Operation& operation = record_invocation({.kind = kSynchronize, .token = file.token});
  std::ignore = co_await record_call(operation, mount_.synchronize(file.id));
}

Task<> RecordingClient::read_space_usage() {
  Operation& operation = record_invocation({.kind = kOther});
  const auto usage = co_await record_call(operation, mount_.get_space_usage());
  if (usage &&
      (usage->free_blocks > usage->total_blocks || usage->free_inodes > usage->total_inodes)) {
    workload_.report_violation(fmt::format("{} of {} blocks and {} of {} inodes are free",
                                           usage->free_blocks, usage->total_blocks,
                                           usage->free_inodes, usage->total_inodes));
  }
}

bool RecordingClient::check_handle(const Handle& handle) {
  const int error_code = mount_.get_reference_error(handle.id);
  if (error_code == 0) {
    return true;
  }
  if (error_code != EIO || !workload_.may_have_disk_errors) {
    Operation& operation = record_invocation({.kind = kObserveUnlinked,
                                              .partition = handle.partition,
                                              .token = handle.token,
                                              .is_outcome_known = true});
    workload_.history.record_response(operation);
  }
  return false;
}

}  // namespace rollfs
