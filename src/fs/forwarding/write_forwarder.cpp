#include "fs/forwarding/write_forwarder.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "disk/disk_pacer.h"
#include "fs/forwarding/file_server.h"
#include "fs/policy/hint.h"
#include "fs/request_waits.h"
#include "runtime/cancellation.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Enough to learn the receipt file, lose the server, and learn the receipt file of the next one.
constexpr int kMaxAttemptCount = 5;
constexpr Duration kLockTimeout = 20ms;  // About five moves of a lock.

Task<Result<>> wait_for_lock(const Volume& volume, InodeId id) {
  const LockGuard guard =
      CO_TRY(co_await volume.lock(LockType::kInode, id.number, LockMode::kExclusive));
  co_return {};
}

bool has_exclusive_lock(const Volume& volume, InodeId id) {
  return static_cast<bool>(volume.locks.acquire_if_cached(
      make_lock_name(LockType::kInode, id.number), LockMode::kExclusive));
}

}  // namespace

WriteForwarder::WriteForwarder(const NamespaceServices& services, Transport& transport,
                               WriteServer& server, std::function<TimePoint()> get_lease_expiry)
    : volume_(services.volume),
      inodes_(services.inodes),
      files_(services.files),
      transport_(transport),
      server_(server),
      get_lease_expiry_(std::move(get_lease_expiry)) {
  transport_.set_handler(Channel::kWrite, std::bind_front(&WriteForwarder::receive_message, this));
}

Task<Result<>> WriteForwarder::write(InodeId id, uint64_t offset, ByteSpan data,
                                     const WriteOptions& options) {
  // A downconversion can wait for a store.
  return volume_.pacer.needs_admission(data.size()) && !options.is_store &&
                 !is_scratch_write(id, offset)
             ? admit_and_write(id, offset, data, options)
             : route_write(id, offset, data, options);
}

bool WriteForwarder::is_scratch_write(InodeId id, uint64_t offset) const {
  const std::shared_ptr<Inode> inode = inodes_.find(id.number);
  return inode && inode->get_fields().link_count == 0 &&
         offset < ScratchJournal::kDefaultMemorySize / ScratchJournal::kMinFileCount;
}

// Entries become durable in order, so data that waited in a transaction would delay later commits.
Task<Result<>> WriteForwarder::admit_and_write(InodeId id, uint64_t offset, ByteSpan data,
                                               WriteOptions options) {
  // The kernel can keep pages locked during the write, for which a downconversion would wait.
  const auto is_urgent = [&, had_lock = has_exclusive_lock(volume_, id)] {
    return !options.retained_lock.expired() || (had_lock && !has_exclusive_lock(volume_, id));
  };
  co_await volume_.pacer.admit_transfer({offset, data.size()}, is_urgent);
  co_return co_await route_write(id, offset, data, options);
}

Task<Result<>> WriteForwarder::route_write(InodeId id, uint64_t offset, ByteSpan data,
                                           const WriteOptions& options) {
  if (options.receipt != nullptr && options.receipt->private_write_end != 0) {
    count_probe("fs.private_write_repeated");
    WriteOptions positional = options;
    positional.is_append = false;
    positional.end_check = EndCheck::kNone;
    return files_.write(id, options.receipt->private_write_end - data.size(), data, positional);
  }
  if (RetainedLock lock = options.retained_lock.lock()) {
    return files_.write_part(std::move(lock), offset, data, options);
  }
  // A server that writes for other nodes does so for this one too, without the check.
  if (options.end_check == EndCheck::kNonBlocking &&
      (!has_exclusive_lock(volume_, id) || server_.is_serving(id))) {
    return make_error(kErrorNotAtEnd);
  }
  if (data.empty() || data.size() > kMaxForwardedSize || options.is_store ||
      options.end_check != EndCheck::kNone) {
    return files_.write(id, offset, data, options);
  }
  const bool is_contended =
      apply_hint(volume_, files_.get_contention().is_contended(id.number, options.is_append));
  if ((!is_contended && !options.is_append) || !has_better_writer(id)) {
    return files_.write(id, offset, data, options);
  }
  return is_contended ? forward_write(id, offset, data, options)
                      : lock_or_forward(id, offset, data, options);
}

// If N nodes stayed in the queue of the lock, each would send its size to N watchers.
Task<Result<>> WriteForwarder::lock_or_forward(InodeId id, uint64_t offset, ByteSpan data,
                                               WriteOptions options) {
  std::ignore =
      co_await run_with_timeout(volume_.get_loop(), kLockTimeout, wait_for_lock(volume_, id));
  if (!has_better_writer(id)) {
    co_return co_await files_.write(id, offset, data, options);
  }
  count_probe("fs.append_left_lock_queue");
  co_return co_await forward_write(id, offset, data, options);
}

NodeId WriteForwarder::find_server(InodeId id) const { return find_file_server(*volume_.view, id); }

bool WriteForwarder::has_better_writer(InodeId id) const {
  if (find_server(id).slot == volume_.slot) {
    return server_.is_serving(id);
  }
  return !has_exclusive_lock(volume_, id);
}

Task<Result<>> WriteForwarder::forward_write(InodeId id, uint64_t offset, ByteSpan data,
                                             WriteOptions options) {
  // As a local write would, this makes the earlier changes of this node durable first.
  CO_TRY(co_await volume_.log.commit());
  WriteRequest request{
      .file = id,
      .offset = offset,
      .is_append = options.is_append,
      .clears_privileges = options.clears_privileges &&
                           (options.caller == nullptr || !options.caller->may_keep_privileges()),
      .data = Bytes(data.begin(), data.end())};
  // The kernel starts no other write during an append, and a new descriptor reads the size.
  const OpenCounts counts = volume_.kernel_cache.get_open_counts(id);
  request.defers_size = options.is_append && counts.total > 0 && counts.write_only == counts.total;
  WriteOutcome outcome = WriteOutcome::kStale;
  for (int attempt = 0; attempt < kMaxAttemptCount && outcome == WriteOutcome::kStale; ++attempt) {
    if (options.was_forwarded != nullptr) {
      *options.was_forwarded = true;
    }
    outcome = CO_TRY(co_await attempt_request(find_server(id), request, /*is_first=*/attempt == 0,
                                              options.receipt));
    if (options.receipt != nullptr && outcome != WriteOutcome::kApplied) {
      options.receipt->set_state(ChangeState::kNoEffect);
    }
  }
  if (outcome == WriteOutcome::kApplied) {
    count_probe("fs.write_forwarded");
    co_return {};
  }
  Result<> result = co_await files_.write(id, offset, data, options);
  if (!result && request.defers_size) {
    files_.get_open_files().start_restoring({id});
  }
  co_return result;
}

Task<Result<WriteOutcome>> WriteForwarder::attempt_request(NodeId server, WriteRequest& request,
                                                           bool is_first, ChangeReceipt* receipt) {
  // The guard keeps the receipt file from being freed. The server closes a file by revoking this
  // lock, so the first attempt does not ask for it again.
  request.receipt_file = servers_[server].receipt_file;
  LockGuard open_guard;
  if (request.receipt_file) {
    const LockName name = make_lock_name(LockType::kOpen, request.receipt_file->number);
    open_guard = volume_.locks.acquire_if_cached(name, LockMode::kProtectedRead);
    if (!open_guard && !is_first) {
      open_guard = CO_TRY(co_await volume_.locks.acquire(name, LockMode::kProtectedRead));
    }
  }
  if (!open_guard) {
    request.receipt_file.reset();
  }
  if (find_server(request.file) != server) {
    co_return WriteOutcome::kStale;
  }
  if (co_await IsCancelled()) {
    co_return make_error(EINTR);
  }

  ServerState& state = servers_[server];
  request.id = volume_.environment.random.generate_integer();
  // Clock rates differ by less than an eighth.
  request.deadline = state.server_time + (get_lease_expiry_() - state.reply_time) / 8 * 7;
  request.acknowledged_ids = std::exchange(state.acknowledged_ids, {});
  const ScopeExit finish([&] { server_.set_local_receipt(request.id, nullptr); });
  if (server == volume_.get_node_id()) {
    server_.set_local_receipt(request.id, receipt);
  } else if (receipt != nullptr && request.receipt_file) {
    receipt->node = volume_.get_node_id();
    receipt->inode = request.file;
    receipt->forwarded_write = {server, *request.receipt_file, request.id, state.server_time};
    receipt->set_state(ChangeState::kForwarded);
  }
  if (const std::optional<WriteReply> reply = co_await exchange_messages(server, request)) {
    if (reply->outcome == WriteOutcome::kApplied) {
      if (receipt != nullptr) {
        receipt->set_state(
            ChangeState::kApplied);  // The acknowledgement erases the server's record.
      }
      servers_[server].acknowledged_ids.push_back(request.id);
    }
    if (reply->is_contended) {
      files_.get_contention().mark_file(request.file.number);
    }
    co_return reply->outcome;
  }

  // Every other sender has waited as well, and none should now queue for the lock.
  files_.get_contention().mark_file(request.file.number);
  if (!request.receipt_file) {
    co_return WriteOutcome::kStale;
  }
  // Under `open_guard`, a missing file was freed before the request, or never committed.
  const bool has_receipt =
      CO_TRY(co_await ReceiptFile::has_receipt(inodes_, *request.receipt_file, request.id)) == true;
  count_probe(has_receipt ? "fs.receipt_found" : "fs.receipt_missing");
  if (has_receipt) {
    CO_TRY(co_await files_.get_sizes().republish_size(request.file));
  }
  co_return has_receipt ? WriteOutcome::kApplied : WriteOutcome::kStale;
}

Task<Result<bool>> WriteForwarder::was_write_applied(InodeId id,
                                                     ChangeReceipt::ForwardedWrite write) {
  // The server holds this lock from its check of the deadline, which has passed, until its commit.
  CO_TRY(co_await wait_for_lock(volume_, id));
  const std::optional<bool> has_receipt =
      CO_TRY(co_await ReceiptFile::has_receipt(inodes_, write.receipt_file, write.request_id));
  if (has_receipt) {
    co_return *has_receipt;
  }
  count_probe("fs.forwarded_write_queried");
  const WriteRequest query{
      .id = write.request_id, .file = id, .deadline = write.server_time, .is_query = true};
  const std::optional<WriteReply> reply = co_await exchange_messages(write.server, query);
  if (reply && reply->outcome != WriteOutcome::kRefused) {
    co_return reply->outcome == WriteOutcome::kApplied;
  }
  co_return make_error(EIO, "node {} no longer records the forwarded write {:#x}",
                       write.server.slot, write.request_id);
}

Task<std::optional<WriteReply>> WriteForwarder::exchange_messages(NodeId server,
                                                                  const WriteRequest& request) {
  PendingRequest& pending = pending_requests_[request.id];
  pending.server = server;
  pending.file = request.file;
  const ScopeExit finish([&] { pending_requests_.erase(request.id); });
  std::optional<WaitLedger::Entry> wait;
  if (server.slot != volume_.slot) {
    wait.emplace(add_remote_wait(volume_, kForwardedWriteType, request.file));
  }
  transport_.send(server, Channel::kWrite,
                  encode_forwarding_message(volume_.view->active_version, request));
  // An evicted server can still commit until it is fenced, so its receipts are final only later.
  while (!pending.reply && (volume_.view->find_member(server) != nullptr ||
                            volume_.view->find_recovery(server) != nullptr)) {
    co_await pending.changed.wait();
  }
  co_return pending.reply;
}

void WriteForwarder::handle_view_change() {
  std::erase_if(servers_, [&](const auto& entry) {
    return volume_.view->find_member(entry.first) == nullptr;
  });
  for (auto& [id, pending] : pending_requests_) {
    pending.changed.notify_all();
  }
}

Result<> WriteForwarder::receive_message(NodeId sender, ByteSpan encoded_message) {
  ForwardingMessage message = TRY(decode_forwarding_message(encoded_message));
  TRY(check_message_version(message.version, volume_.view->active_version,
                            transport_.get_previous_version()));
  if (const auto* reply = std::get_if<WriteReply>(&message.body)) {
    return accept_reply(sender, *reply);
  }
  if (const auto* request = std::get_if<ReadRequest>(&message.body)) {
    reads_.handle_request(sender, *request, server_.is_accepting());
    return {};
  }
  if (auto* reply = std::get_if<ReadReply>(&message.body)) {
    reads_.accept_reply(sender, std::move(*reply));
    return {};
  }
  auto& request = std::get<WriteRequest>(message.body);
  if (!volume_.superblock.is_valid_record(request.file.number)) {
    return make_error(EPROTO, "write request for the invalid inode {}", request.file.number);
  }
  server_.handle_request(sender, std::move(request));
  return {};
}

Result<> WriteForwarder::accept_reply(NodeId sender, const WriteReply& reply) {
  const auto pending = pending_requests_.find(reply.id);
  if (pending == pending_requests_.end() || pending->second.server != sender) {
    return make_error(EPROTO, "reply to the unknown write request {:#x}", reply.id);
  }
  if (reply.receipt_file && !volume_.superblock.is_valid_record(reply.receipt_file->number)) {
    return make_error(EPROTO, "write reply names the invalid inode {}", reply.receipt_file->number);
  }
  ServerState& state = servers_[sender];
  state.receipt_file = reply.receipt_file;
  state.server_time = reply.server_time;
  state.reply_time = volume_.get_loop().get_time();
  if (const InodeId id = pending->second.file;
      reply.size && volume_.kernel_cache.get_open_counts(id).total > 0) {
    files_.get_sizes().record_size(id, *reply.size);
    files_.get_sizes().get_served_files().insert(id.number);
  }
  pending->second.reply = reply;
  pending->second.changed.notify_all();
  return {};
}

}  // namespace rollfs
