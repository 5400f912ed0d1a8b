#include "fs/forwarding/write_server.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/request_waits.h"

namespace rollfs {
namespace {

constexpr Duration kReceiptFileIdleTimeout = 3s;
constexpr Duration kMinAppenderTimeout = 1ms;
constexpr Duration kTimeoutPerAppender = 75us;
constexpr size_t kMaxQueuedSize = 64 * kMiB;
// Each incarnation of a sender leaves about one.
constexpr size_t kMaxUnacknowledgedCount = 65'536;

}  // namespace

WriteServer::WriteServer(const NamespaceServices& services, Transport& transport)
    : services_(services),
      volume_(services.volume),
      transport_(transport),
      file_tasks_(volume_.get_loop()),
      receipt_task_(volume_.get_loop()) {
  receipt_task_.spawn(run_receipt_files());
  services.files.get_sizes().set_appender_lister([this](InodeId id, std::vector<NodeId>& nodes) {
    if (const auto queue = queues_.find(id); queue != queues_.end()) {
      list_deferring_senders(queue->second, nodes);
    }
    if (const auto batch = locking_batches_.find(id); batch != locking_batches_.end()) {
      list_deferring_senders(*batch->second, nodes);
    }
  });
}

void WriteServer::list_deferring_senders(const Batch& writes, std::vector<NodeId>& nodes) {
  for (const PendingWrite& write : writes) {
    if (write.request.defers_size) {
      nodes.push_back(write.sender);
    }
  }
}

Task<> WriteServer::pause_until(TimePoint resume_time) {
  resume_time_ = resume_time;
  while (active_count_ > 0) {
    co_await step_finished_.wait();
  }
  file_tasks_.cancel_all();  // They only wait for their locks, or for appenders.
  replies_.clear();
  for (const auto& [id, queue] : std::exchange(queues_, {})) {
    refuse_writes(queue);
  }
  queued_size_ = 0;
  refuse_writes(std::exchange(awaiting_receipt_file_, {}));
  close_receipt_file();
}

bool WriteServer::is_idle() const {
  return active_count_ == 0 && queues_.empty() && awaiting_receipt_file_.empty() && !receipts_;
}

bool WriteServer::is_accepting() const { return volume_.get_loop().get_time() >= resume_time_; }

// The deadline keeps the write of a failed sender from following the release of its locks.
bool WriteServer::is_current(const PendingWrite& write) const {
  return receipts_ && write.request.receipt_file == receipts_->get_id() &&
         volume_.get_loop().get_time() < write.request.deadline &&
         volume_.view->find_member(write.sender) != nullptr;
}

WriteOutcome WriteServer::answer_query(const WriteRequest& query) const {
  if (unacknowledged_ids_.contains(query.id)) {
    return WriteOutcome::kApplied;
  }
  return query.deadline > history_start_time_ ? WriteOutcome::kStale : WriteOutcome::kRefused;
}

void WriteServer::record_applied_writes(InodeId file, std::span<const WriteRequestId> ids) {
  if (unacknowledged_ids_.size() >= kMaxUnacknowledgedCount) {
    unacknowledged_ids_.clear();
    history_start_time_ = volume_.get_loop().get_time();
  }
  unacknowledged_ids_.insert(ids.begin(), ids.end());
  for (const WriteRequestId id : ids) {
    if (const auto receipt = local_receipts_.find(id); receipt != local_receipts_.end()) {
      record_logged_change(volume_, receipt->second, file);
    }
  }
}

void WriteServer::set_local_receipt(WriteRequestId id, ChangeReceipt* receipt) {
  if (receipt == nullptr) {
    local_receipts_.erase(id);
  } else {
    local_receipts_[id] = receipt;
  }
}

void WriteServer::handle_request(NodeId sender, WriteRequest request) {
  PendingWrite write{sender, std::move(request)};
  if (write.request.is_query) {
    send_reply(write, answer_query(write.request));
    return;
  }
  for (const WriteRequestId id : write.request.acknowledged_ids) {
    unacknowledged_ids_.erase(id);
  }
  if (!is_accepting() || queued_size_ >= kMaxQueuedSize) {
    refuse_writes({&write, 1});
    return;
  }
  last_request_time_ = volume_.get_loop().get_time();
  if (receipts_) {
    receipts_->drop_receipts(write.request.acknowledged_ids);
  }
  if (!write.request.receipt_file) {
    request_repetition(std::move(write));
    return;
  }
  // The record of a closed receipt file may be free, and the next one may need its open lock. So
  // the sender, which holds that lock, must not wait for the next one.
  if (!is_current(write)) {
    send_reply(write, WriteOutcome::kStale);
    return;
  }
  if (sender.slot != volume_.slot) {
    services_.files.get_contention().mark_file(write.request.file.number);
  }
  const auto [queue, is_new] = queues_.try_emplace(write.request.file);
  queued_size_ += write.request.data.size();
  if (const auto replies = replies_.find(queue->first);
      replies != replies_.end() && replies->second.absent_appenders.erase(sender) > 0 &&
      replies->second.absent_appenders.empty()) {
    replies->second.changed.notify_all();
  }
  queue->second.push_back(std::move(write));
  if (is_new) {
    file_tasks_.spawn(serve_file(queue->first));
  }
}

void WriteServer::send_reply(const PendingWrite& write, WriteOutcome outcome,
                             std::optional<VersionedSize> size) {
  const WriteReply reply{
      .id = write.request.id,
      .outcome = outcome,
      .is_contended = write.is_contended,
      .receipt_file = receipts_ ? std::optional(receipts_->get_id()) : std::nullopt,
      .server_time = volume_.get_loop().get_time(),
      .size = size};
  transport_.send(write.sender, Channel::kWrite,
                  encode_forwarding_message(volume_.view->active_version, reply));
}

void WriteServer::refuse_writes(std::span<const PendingWrite> writes) {
  for (const PendingWrite& write : writes) {
    count_probe("fs.forwarded_write_refused");
    send_reply(write, WriteOutcome::kRefused);
  }
}

void WriteServer::request_repetition(PendingWrite write) {
  if (receipts_) {
    send_reply(write, WriteOutcome::kStale);
  } else {
    write.request.data = Bytes();
    awaiting_receipt_file_.push_back(std::move(write));
    receipts_changed_.notify_all();
  }
}

Task<> WriteServer::run_receipt_files() {
  while (true) {
    while (awaiting_receipt_file_.empty()) {
      co_await receipts_changed_.wait();
    }
    if (is_accepting()) {
      ++active_count_;
      // After a failure, the senders write by themselves and get the error if it affects them.
      receipts_ = (co_await ReceiptFile::create_file(services_)).value_or(nullptr);
      --active_count_;
      step_finished_.notify_all();
    }
    for (const PendingWrite& write : std::exchange(awaiting_receipt_file_, {})) {
      send_reply(write, receipts_ ? WriteOutcome::kStale : WriteOutcome::kRefused);
    }
    last_request_time_ = volume_.get_loop().get_time();
    while (receipts_ &&
           volume_.get_loop().get_time() < last_request_time_ + kReceiptFileIdleTimeout) {
      co_await receipts_changed_.wait_until(last_request_time_ + kReceiptFileIdleTimeout);
    }
    close_receipt_file();
  }
}

void WriteServer::close_receipt_file() {
  receipts_.reset();
  receipts_changed_.notify_all();
}

Task<> WriteServer::serve_file(InodeId id) {
  Batch& queue = queues_.at(id);
  while (!queue.empty()) {
    const WaitLedger::Entry obligation = add_obligation(volume_, kForwardedWriteType, id);
    Result<LockedInode> inode = co_await services_.inodes.lock(id, LockMode::kExclusive);
    const bool is_writable = inode && co_await services_.files.prepare_data_change(*inode);
    Batch batch = std::exchange(queue, {});
    for (const PendingWrite& write : batch) {
      queued_size_ -= write.request.data.size();
    }
    // A dirty page of a pinned file would undo the writes. The request of a sender recalls it.
    // A request does not show WriteOptions::must_be_readable.
    if (!is_writable || !is_accepting() || services_.files.is_pinned(id) ||
        (*inode)->get_lost_offset() || (*inode)->get_fields().has_mapped_holes) {
      refuse_writes(batch);
      continue;
    }
    ++active_count_;
    co_await apply_batch(std::move(*inode), std::move(batch));
    --active_count_;
    step_finished_.notify_all();
  }
  queues_.erase(id);
}

Task<> WriteServer::apply_batch(LockedInode inode, Batch batch) {
  const InodeId id = inode->get_id();
  locking_batches_[id] = &batch;
  const ScopeExit end_batch([&] { locking_batches_.erase(id); });
  for (PendingWrite& write : std::exchange(batch, {})) {
    if (is_current(write)) {
      batch.push_back(std::move(write));
    } else {
      count_probe("fs.forwarded_write_expired");
      request_repetition(std::move(write));
    }
  }
  const uint64_t old_size = inode->get_fields().size;
  const size_t staged_count = batch.empty() ? 0 : co_await stage_batch(*inode, batch);
  refuse_writes(std::span(batch).subspan(staged_count));
  batch.resize(staged_count);
  if (batch.empty()) {
    co_return;
  }
  // The lock stays held, so that no reader sees a write that a crash would undo and its sender
  // would then repeat. After a failure the incarnation ends, and the senders read the receipts.
  if (!co_await services_.files.commit_write(*inode)) {
    co_return;
  }
  count_probe("fs.forwarded_batch");
  const VersionedSize size = SizeExchange::get_size(*inode);
  std::optional<SizeChange> change = services_.files.get_sizes().record_change(inode, old_size);
  co_await update_own_kernel(std::move(inode));

  const auto [position, is_new] = replies_.try_emplace(id);
  Replies& replies = position->second;
  active_count_ += batch.size();
  std::ranges::move(batch, std::back_inserter(replies.writes));
  replies.size = size;
  if (change) {
    replies.change = std::move(change);
  }
  replies.changed.notify_all();
  if (is_new) {
    file_tasks_.spawn(answer_writes(id));
  }
}

// A node that has not sent its next append needs an update of the size, which all senders wait for.
// So the replies wait for such nodes, while the next batches are committed.
Task<> WriteServer::answer_writes(InodeId id) {
  Replies& replies = replies_.at(id);
  while (!replies.writes.empty()) {
    const Batch writes = std::exchange(replies.writes, {});
    const VersionedSize size = replies.size;
    std::vector<NodeId> appenders;
    list_deferring_senders(writes, appenders);
    if (std::optional<SizeChange> change = std::exchange(replies.change, std::nullopt)) {
      change->update.is_from_server = true;
      std::ranges::copy(appenders, std::back_inserter(change->skipped_nodes));
      if (writes.size() == 1) {
        change->skipped_nodes.push_back(writes.front().sender);  // Only its own call returns now.
      }
      co_await services_.files.get_sizes().publish_change(std::move(*change));
    }
    for (const PendingWrite& write : writes) {
      send_reply(write, WriteOutcome::kApplied, size);
    }
    active_count_ -= writes.size();
    step_finished_.notify_all();

    replies.absent_appenders = {appenders.begin(), appenders.end()};
    const TimePoint deadline = volume_.get_loop().get_time() + kMinAppenderTimeout +
                               (std::ssize(appenders) * kTimeoutPerAppender);
    while ((replies.writes.empty() || !replies.absent_appenders.empty()) &&
           co_await replies.changed.wait_until(deadline)) {
    }
  }
  replies_.erase(id);
}

Task<> WriteServer::update_own_kernel(LockedInode inode) {
  SizeExchange& sizes = services_.files.get_sizes();
  const InodeId id = inode->get_id();
  const VersionedSize size = SizeExchange::get_size(*inode);
  const bool is_referenced = services_.references.find(id.number) == id;
  if (is_referenced) {
    co_await services_.files.revoke_kernel_metadata(id);
  }
  const uint64_t latest_size = sizes.record_size(id, size);
  locking_batches_.erase(id);
  inode = {};  // The write-back of a dirty page may need the lock.
  if (is_referenced) {
    co_await volume_.kernel_cache.invalidate_pages(id);
    // Also without a change of the size: the local call that has set it may not have returned.
    co_await volume_.kernel_cache.update_size(id, sizes.find_latest_size(id).value_or(latest_size),
                                              /*may_have_shrunk=*/false);
  }
}

// Returns the number of writes, from the start of `batch`, that have joined a transaction.
Task<size_t> WriteServer::stage_batch(Inode& inode, Batch& batch) {
  const std::shared_ptr<ReceiptFile> receipts = receipts_;
  const Result<LockedInode> receipt_inode =
      co_await services_.inodes.lock(receipts->get_id(), LockMode::kExclusive);
  if (!receipt_inode) {
    co_return 0;
  }
  while (batch.size() > receipts->get_free_count()) {
    if (receipts == receipts_) {
      count_probe("fs.receipt_file_full");
      close_receipt_file();
    }
    request_repetition(std::move(batch.back()));
    batch.pop_back();
  }
  size_t begin = 0;
  while (begin < batch.size()) {
    const WriteRequest& first = batch[begin].request;
    size_t end = begin + 1;
    for (size_t size = first.data.size();
         end < batch.size() &&
         size + batch[end].request.data.size() <= Filesystem::kMaxTransferSize && first.is_append &&
         batch[end].request.is_append &&
         batch[end].request.clears_privileges == first.clears_privileges;
         ++end) {
      size += batch[end].request.data.size();
    }
    if (!co_await stage_run(inode, std::span(batch).subspan(begin, end - begin), *receipts,
                            **receipt_inode)) {
      break;
    }
    begin = end;
  }
  co_return begin;
}

// `run` is one write or consecutive appends. Adds it and its receipts to the same transaction.
Task<Result<>> WriteServer::stage_run(Inode& inode, std::span<PendingWrite> run,
                                      ReceiptFile& receipts, Inode& receipt_inode) {
  if (run.front().request.clears_privileges &&
      (inode.get_fields().mode & (S_ISGID | S_IXGRP)) == S_ISGID) {
    co_return make_error(EPERM, "only the sender knows whether its caller may keep set-group-ID");
  }
  Bytes data;
  std::vector<WriteRequestId> ids;
  std::optional<SlotIndex> previous_slot = inode.forwarding_slot;
  TimePoint deadline = TimePoint::max();  // It can pass during a wait for space.
  for (PendingWrite& write : run) {
    deadline = std::min(deadline, write.request.deadline);
    append_bytes(data, write.request.data);
    ids.push_back(write.request.id);
    write.is_contended = std::exchange(previous_slot, write.sender.slot) != write.sender.slot;
  }
  const Reservation reservation =
      CO_TRY(co_await services_.space.reserve(0, SpacePriority::kGrowth));
  const WriteRequest& first = run.front().request;
  CO_TRY(co_await services_.files.stage_write(
      inode, first.offset, data,
      {.is_append = first.is_append, .clears_privileges = first.clears_privileges}, nullptr,
      deadline));
  inode.protect_data();  // The close of a sender takes no lock.
  receipts.add_receipts(receipt_inode, ids);
  record_applied_writes(inode.get_id(), ids);
  inode.forwarding_slot = previous_slot;
  co_return {};
}

}  // namespace rollfs
