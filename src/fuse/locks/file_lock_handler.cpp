#include "fuse/locks/file_lock_handler.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/host/fatal_signal.h"
#include "fuse/host/process_status.h"
#include "fuse/protocol/file_handle.h"

namespace rollfs {
namespace {

constexpr Duration kTimeoutCheckInterval = 1s;
// The bytes that SQLite locks in its WAL index.
constexpr LockRange kWriterByte{120, 120};
constexpr LockRange kTransactionBytes{120, 127};
constexpr uint64_t kConnectionByte = 128;

// Adjacent shared locks of one owner merge.
bool is_connection_lock(const FileLock& lock) {
  return lock.mode == FileLockMode::kShared && lock.range.first >= kTransactionBytes.first &&
         lock.range.last == kConnectionByte;
}

FileLockKind get_lock_kind(const fuse_lk_in& input) {
  return (input.lk_flags & FUSE_LK_FLOCK) != 0 ? FileLockKind::kFlock : FileLockKind::kFcntl;
}

EntryKind get_entry_kind(FileLockKind kind) {
  return kind == FileLockKind::kFlock ? EntryKind::kFlockOwner : EntryKind::kFcntlOwner;
}

FileLock decode_lock(const fuse_lk_in& input) {
  const FileLockMode mode = input.lk.type == F_WRLCK   ? FileLockMode::kExclusive
                            : input.lk.type == F_RDLCK ? FileLockMode::kShared
                                                       : FileLockMode::kUnlocked;
  return {.range = {input.lk.start, input.lk.end},
          .mode = mode,
          .owner = get_lock_kind(input) == FileLockKind::kFlock ? input.fh : input.owner,
          .process_id = input.lk.pid};
}

fuse_lk_out encode_conflict(const std::optional<FileLock>& lock) {
  if (!lock) {
    return {.lk = {.type = F_UNLCK}};
  }
  const uint32_t type = lock->mode == FileLockMode::kExclusive ? F_WRLCK : F_RDLCK;
  return {.lk = {lock->range.first, lock->range.last, type, lock->process_id}};
}

}  // namespace

FileLockHandler::FileLockHandler(EventLoop& loop, FuseChannel channel, InodeTable& table,
                                 LostLockBarrier& lost_locks, CloseBarrier& close_barrier,
                                 RequestScheduler& scheduler, MappingHooks mappings)
    : loop_(loop),
      channel_(channel),
      table_(table),
      lost_locks_(lost_locks),
      close_barrier_(close_barrier),
      scheduler_(scheduler),
      mappings_(std::move(mappings)),
      tasks_(loop) {}

void FileLockHandler::attach_manager(FileLockManager& manager) {
  manager_ = &manager;
  for (LockCall& call : calls_) {
    check_descriptor(call);  // An earlier daemon may have received the FLUSH.
    call.execution.spawn(execute_call(call));
  }
}

void FileLockHandler::detach_manager() {
  for (LockCall& call : calls_) {
    call.execution.cancel_all();
    call.has_changed_locks = false;
  }
  for (const auto& [key, file_handle] : std::exchange(owners_, {})) {
    if (confirmed_owners_.contains(key) && (manager_ == nullptr || holds_lock(key))) {
      record_loss(key.inode, file_handle);
    }
    withdraw_owner(key);
  }
  manager_ = nullptr;
}

void FileLockHandler::record_loss(KernelInodeId inode, uint64_t file_handle) {
  count_probe("fuse.file_lock_lost");
  lost_locks_.record_loss(inode, file_handle);
  table_.record_loss(inode);
}

void FileLockHandler::publish_state() {
  for (const auto& [key, file_handle] : owners_) {
    publish_owner(key, file_handle);
  }
}

void FileLockHandler::recover_state() {
  for (const FileLockKind kind : {FileLockKind::kFcntl, FileLockKind::kFlock}) {
    for (const RecordedEntry& entry : table_.get_record().list_entries(get_entry_kind(kind))) {
      record_loss(entry.inode, entry.value);
      withdraw_owner({entry.inode, kind, entry.key});
    }
  }
}

void FileLockHandler::publish_owner(OwnerKey key, uint64_t file_handle) {
  confirmed_owners_.insert(key);
  lost_locks_.start_monitoring();
  lost_locks_.set_locked(key.inode, true);
  table_.get_record().set_entry(get_entry_kind(key.kind), key.inode, key.owner, file_handle);
}

void FileLockHandler::withdraw_owner(OwnerKey key) {
  confirmed_owners_.erase(key);
  const auto other = confirmed_owners_.lower_bound({.inode = key.inode});
  lost_locks_.set_locked(key.inode, other != confirmed_owners_.end() && other->inode == key.inode);
  table_.get_record().erase_entry(get_entry_kind(key.kind), key.inode, key.owner);
}

void FileLockHandler::stop() {
  is_stopped_ = true;
  while (!calls_.empty()) {
    fail_call(calls_.front(), ENOTCONN);
  }
}

void FileLockHandler::suspend() {
  for (LockCall& call : calls_) {
    call.execution.cancel_all();
  }
  // Without a manager, detach_manager() takes each owner for a lost lock.
  std::erase_if(owners_, [&](const auto& entry) { return !holds_lock(entry.first); });
  std::erase_if(confirmed_owners_, [&](OwnerKey key) { return !owners_.contains(key); });
  manager_ = nullptr;
}

void FileLockHandler::save_state(StateWriter& writer) const {
  writer.write_count(owners_.size());
  for (const auto& [key, file_handle] : owners_) {
    writer.write(key.inode, key.kind == FileLockKind::kFlock, key.owner, file_handle);
  }
  writer.write_count(0);  // See restore_state().
  writer.write_count(calls_.size());
  for (const LockCall& call : calls_) {
    writer.write(as_message(call.header), as_message(call.input), call.has_changed_locks);
  }
  writer.write_count(0);
}

Result<> FileLockHandler::restore_state(StateReader& reader) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    const OwnerKey key{reader.read<KernelInodeId>(),
                       reader.read<bool>() ? FileLockKind::kFlock : FileLockKind::kFcntl,
                       reader.read<uint64_t>()};
    reader.require(key.inode < table_.get_id_limit(), "a locked inode is unknown");
    reader.read_into(owners_[key]);
    confirmed_owners_.insert(key);
  }
  // This map and the last list are empty, but part of handover format 2.
  reader.read<std::map<uint64_t, pid_t>>();
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto header = ArgumentReader(reader.read<Bytes>()).read<fuse_in_header>();
    const auto input = ArgumentReader(reader.read<Bytes>()).read<fuse_lk_in>();
    reader.require(header.nodeid < table_.get_id_limit(), "the inode of a lock call is unknown");
    tasks_.spawn_inline(supervise_call(header, input));
    reader.read_into(calls_.back().has_changed_locks);
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    reader.read<pid_t>();
    reader.read_descriptor();
  }
  return reader.get_status();
}

void FileLockHandler::start_request(const Request& request) {
  if (is_stopped_) {
    channel_.send_error(request.header.unique, ENOTCONN);
    return;
  }
  tasks_.spawn_inline(supervise_call(request.header, request.get_argument<fuse_lk_in>()));
}

void FileLockHandler::interrupt_request(uint64_t request_id) {
  for (LockCall& call : calls_) {
    if (call.header.unique == request_id && call.header.opcode == FUSE_SETLKW &&
        !call.is_committing_stores) {
      call.is_interrupted = true;
      call.answered.notify_all();
      if (!call.has_changed_locks) {  // EINTR promises that nothing has changed.
        fail_call(call, EINTR);
      }
      return;
    }
  }
}

// A call whose descriptor is closed ends with EBADF, whatever the reply, and no unlock follows.
// The sender of `request` is runnable or blocked in it, so the event loop waits only briefly.
void FileLockHandler::record_close(const Request& request) {
  const auto input = request.get_argument<fuse_flush_in>();
  for (auto next = calls_.begin(); next != calls_.end();) {
    LockCall& call = *next++;
    if (call.header.nodeid != request.header.nodeid || call.input.owner != input.lock_owner ||
        call.input.fh != input.fh || call.input.lk.type == F_UNLCK) {
      continue;
    }
    check_descriptor(call);
    const std::optional<int> descriptor = read_lock_descriptor(call.header.pid);
    if (call.is_descriptor_closed ||
        (descriptor && is_closing_descriptor(request.header.pid, *descriptor))) {
      fail_call(call, EBADF);
    }
  }
  release_process_locks(request.header.nodeid, input.lock_owner);
  flushed_descriptions_.emplace(request.header.nodeid, input.fh);
}

void FileLockHandler::release_process_locks(KernelInodeId inode, uint64_t owner) {
  if (const auto entry = owners_.find({inode, FileLockKind::kFcntl, owner});
      entry != owners_.end()) {
    release_owner(entry);
  }
}

void FileLockHandler::release_description_locks(KernelInodeId inode, uint64_t file_handle) {
  lost_locks_.record_release(inode, file_handle);
  flushed_descriptions_.erase({inode, file_handle});
  for (auto next = owners_.lower_bound({.inode = inode});
       next != owners_.end() && next->first.inode == inode;) {
    if (const auto entry = next++; entry->second == file_handle) {
      release_owner(entry);
    }
  }
}

// The kernel keeps an inode with a lock until its RELEASE is answered.
Task<> FileLockHandler::wait_for_closes(FileLockTarget target) {
  return close_barrier_.wait_for_releases(
      [this] { return owners_.empty() ? 0 : owners_.begin()->first.inode; },
      [this, target](KernelInodeId inode, uint64_t file_handle) {
        return table_.get_inode(inode).id.number == target.inode_number &&
               has_owner(inode, file_handle);
      });
}

// Owns the call until it is answered, and ends it after its timeout or a fatal signal.
Task<> FileLockHandler::supervise_call(fuse_in_header header, fuse_lk_in input) {
  LockCall call{.header = header, .input = input, .execution = TaskScope(loop_)};
  calls_.push_back(call);
  const TimePoint arrival_time = loop_.get_time();
  if (manager_ != nullptr) {
    call.execution.spawn_inline(execute_call(call));
  }
  while (!call.is_answered) {
    const bool is_blocking = header.opcode == FUSE_SETLKW;
    co_await call.answered.wait_until(is_blocking && !call.is_interrupted
                                          ? TimePoint::max()
                                          : loop_.get_time() + kTimeoutCheckInterval);
    if (!call.is_answered && !is_blocking && scheduler_.has_timed_out(arrival_time)) {
      count_probe("fuse.lock_request_expired");
      fail_call(call, EIO);
    } else if (!call.is_answered && has_fatal_signal(static_cast<pid_t>(header.pid))) {
      fail_call(call, EINTR);
    }
  }
}

Task<> FileLockHandler::execute_call(LockCall& call) {
  if (call.input.lk.type != F_UNLCK) {
    const auto is_other_owner = [&](KernelInodeId inode, uint64_t file_handle) {
      return inode == call.header.nodeid && file_handle != call.input.fh &&
             has_owner(inode, file_handle);
    };
    if (close_barrier_.has_page_read(is_other_owner, TimePoint::max())) {
      co_await wait_for_closes(get_target({call.header.nodeid, get_lock_kind(call.input)}));
    }
    if (call.header.opcode != FUSE_GETLK && get_lock_kind(call.input) == FileLockKind::kFcntl &&
        flushed_descriptions_.contains({call.header.nodeid, call.input.fh})) {
      co_await check_earlier_close(call);
    }
    co_await scheduler_.wait_for_lease();
  }
  const Result<std::optional<FileLock>> result = co_await perform_operation(call);
  if (!result && call.input.lk.type == F_UNLCK) {
    std::ignore = co_await mappings_.commit_stores(call.header.nodeid);  // Detects their loss.
  }
  co_await scheduler_.wait_for_lease();
  if (!result) {
    send_error(call, result.error().code);
  } else if (call.header.opcode == FUSE_GETLK) {
    const fuse_lk_out output = encode_conflict(*result);
    channel_.send_reply(call.header.unique, as_message(output));
  } else {
    const OwnerKey key{call.header.nodeid, get_lock_kind(call.input),
                       decode_lock(call.input).owner};
    if (call.input.lk.type != F_UNLCK && owners_.contains(key)) {
      publish_owner(key, owners_.at(key));
    }
    channel_.send_reply(call.header.unique, {});
  }
  finish_call(call);
}

// Returns the conflicting lock for FUSE_GETLK.
Task<Result<std::optional<FileLock>>> FileLockHandler::perform_operation(LockCall& call) {
  const KernelInode& inode = table_.get_inode(call.header.nodeid);
  if (decode_file_handle(call.input.fh).loss_count != inode.loss_count) {
    co_return make_error(EIO);
  }
  if (!inode.has_reference) {
    co_return make_error(ESTALE);
  }
  const FileLock lock = decode_lock(call.input);
  const OwnerKey key{call.header.nodeid, get_lock_kind(call.input), lock.owner};
  const bool is_unlock = lock.mode == FileLockMode::kUnlocked;
  const bool is_test = call.header.opcode == FUSE_GETLK;
  if (!lock.range.is_valid() || (is_test && is_unlock)) {
    co_return make_error(EINVAL);
  }
  if (is_test) {
    co_return co_await manager_->find_conflict(get_target(key), lock);
  }
  if (lowers_lock(key, lock)) {
    call.is_committing_stores = true;
    const ScopeExit finish_commit([&] { call.is_committing_stores = false; });
    CO_TRY(co_await mappings_.commit_stores(key.inode));
  }
  const bool is_blocking = call.header.opcode == FUSE_SETLKW;
  if (is_blocking && key.kind == FileLockKind::kFcntl) {
    CO_TRY(co_await manager_->wait_for_lock(get_target(key), lock,
                                            [&] { return can_deadlock(call); }));
  } else {
    CO_TRY(co_await manager_->set_lock(
        get_target(key), lock, is_blocking ? FileLockWait::kBlocking : FileLockWait::kNonBlocking));
  }
  call.has_changed_locks = true;
  if (lock.mode == FileLockMode::kExclusive && lock.range == kWriterByte) {
    mappings_.update_transaction_state(key.inode);
  }
  if (!is_unlock) {
    owners_[key] = call.input.fh;
    // fcntl_setlk() returns EBADF then, but no unlock reaches the daemon.
    if (call.is_descriptor_closed) {
      release_process_locks(key.inode, key.owner);
      co_return make_error(EBADF);
    }
  } else if (!holds_lock(key)) {
    withdraw_owner(key);
  }
  co_return std::nullopt;
}

// The FLUSH of another thread's close() can overtake the request of a call that has its descriptor.
Task<> FileLockHandler::check_earlier_close(LockCall& call) {
  if (co_await is_setting_process_lock(loop_, static_cast<pid_t>(call.header.pid))) {
    check_descriptor(call);
  }
}

void FileLockHandler::check_descriptor(LockCall& call) const {
  call.is_descriptor_closed |=
      is_call_descriptor_closed(call.header.pid, table_.get_inode(call.header.nodeid).id.number);
}

// SQLite ignores the result of an unlock, and would confirm a transaction whose stores are lost.
void FileLockHandler::send_error(const LockCall& call, int error_code) const {
  if (call.input.lk.type == F_UNLCK && error_code == EIO && call.header.pid != 0 &&
      mappings_.may_have_lost_stores(call.header.nodeid, call.input.fh)) {
    log_warning("sending SIGBUS to thread {}, which unlocks inode {} after a loss of stores",
                call.header.pid, table_.get_inode(call.header.nodeid).id.number);
    ::syscall(SYS_tkill, call.header.pid, SIGBUS);
  }
  channel_.send_error(call.header.unique, error_code);
}

void FileLockHandler::fail_call(LockCall& call, int error_code) {
  call.execution.cancel_all();
  send_error(call, error_code);
  finish_call(call);
}

void FileLockHandler::finish_call(LockCall& call) {
  call.unlink();
  call.is_answered = true;
  call.answered.notify_all();
}

// As in Linux, OFD locks are exempt, because another thread of their owner may release them.
Task<bool> FileLockHandler::can_deadlock(const LockCall& call) {
  bool has_lock = false;
  bool has_other_description = false;
  for (const auto& [key, file_handle] : owners_) {
    if (key.kind == FileLockKind::kFcntl && key.owner == call.input.owner && holds_lock(key)) {
      has_lock = true;
      has_other_description |= key.inode != call.header.nodeid || file_handle != call.input.fh;
    }
  }
  // The owner of an OFD lock is one description.
  if (!has_lock ||
      (has_other_description && !can_list_descriptors(static_cast<pid_t>(call.header.pid)))) {
    return has_lock;
  }
  return is_setting_process_lock(loop_, static_cast<pid_t>(call.header.pid));
}

void FileLockHandler::release_owner(OwnerTable::iterator entry) {
  manager_->release_owner(get_target(entry->first), entry->first.owner);
  withdraw_owner(entry->first);
  owners_.erase(entry);
}

bool FileLockHandler::has_owner(KernelInodeId inode, uint64_t file_handle) const {
  return std::any_of(owners_.lower_bound({.inode = inode}),
                     owners_.lower_bound({.inode = inode + 1}),
                     [&](const auto& entry) { return entry.second == file_handle; });
}

bool FileLockHandler::has_range_lock(KernelInodeId inode) const {
  return manager_ != nullptr &&
         std::ranges::any_of(manager_->get_locks(get_target({inode, FileLockKind::kFcntl})),
                             [](const FileLock& lock) { return lock.range.last < kMaxLockOffset; });
}

WalIndexUse FileLockHandler::get_wal_index_use(KernelInodeId inode) const {
  if (manager_ == nullptr) {
    return WalIndexUse::kNone;
  }
  const auto& locks = manager_->get_locks(get_target({inode, FileLockKind::kFcntl}));
  if (std::ranges::none_of(locks, is_connection_lock)) {
    return WalIndexUse::kNone;
  }
  const auto is_write_lock = [](const FileLock& lock) {
    return lock.mode == FileLockMode::kExclusive && lock.range.overlaps(kWriterByte);
  };
  const auto is_write_unlock = [&](const LockCall& call) {
    return call.is_committing_stores && call.header.nodeid == inode &&
           decode_lock(call.input).range == kWriterByte;
  };
  return std::ranges::any_of(locks, is_write_lock) && std::ranges::none_of(calls_, is_write_unlock)
             ? WalIndexUse::kWriting
             : WalIndexUse::kConnected;
}

bool FileLockHandler::lowers_lock(OwnerKey key, const FileLock& request) const {
  return std::ranges::any_of(manager_->get_locks(get_target(key)), [&](const FileLock& held) {
    return held.owner == key.owner && held.range.overlaps(request.range) &&
           held.mode > request.mode;
  });
}

bool FileLockHandler::holds_lock(OwnerKey key) const {
  return std::ranges::count(manager_->get_locks(get_target(key)), key.owner, &FileLock::owner) > 0;
}

FileLockTarget FileLockHandler::get_target(OwnerKey key) const {
  return {table_.get_inode(key.inode).id.number, key.kind};
}

}  // namespace rollfs
