// Applies the writes that other nodes forward, with one commit for all that wait for a file.
#pragma once

#include <map>
#include <set>

#include "fs/forwarding/receipt_file.h"

namespace rollfs {

// Takes the kInode lock as any writer does, so correctness never depends on which node serves a
// file. Answers every request, unless the incarnation ends.
class WriteServer {
 public:
  WriteServer(const NamespaceServices& services, Transport& transport);

  // Until this call, and during a pause, every request is refused.
  void start() { resume_time_ = TimePoint::min(); }
  // Starts a pause that lasts until `resume_time`. Returns when is_idle() holds.
  Task<> pause_until(TimePoint resume_time);
  // True if the server has no unanswered request and no receipt file.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool is_accepting() const;
  [[nodiscard]] bool is_serving(InodeId id) const {
    return queues_.contains(id) || replies_.contains(id);
  }

  void handle_request(NodeId sender, WriteRequest request);
  // For the pending requests of this node, whose changes are in its own log. Null removes the
  // entry.
  void set_local_receipt(WriteRequestId id, ChangeReceipt* receipt);

 private:
  struct PendingWrite {
    NodeId sender;
    WriteRequest request;
    bool is_contended = false;
  };
  using Batch = std::vector<PendingWrite>;

  // The committed writes of one file that are not answered yet.
  struct Replies {
    Batch writes;
    VersionedSize size;                 // After the last of them.
    std::optional<SizeChange> change;   // The newest one.
    std::set<NodeId> absent_appenders;  // They got the last replies, and have sent nothing since.
    WaitQueue changed;
  };

  [[nodiscard]] bool is_current(const PendingWrite& write) const;
  [[nodiscard]] WriteOutcome answer_query(const WriteRequest& query) const;
  void record_applied_writes(InodeId file, std::span<const WriteRequestId> ids);
  void send_reply(const PendingWrite& write, WriteOutcome outcome,
                  std::optional<VersionedSize> size = {});
  // Appends the senders of `writes` that need no update of the size before their reply.
  static void list_deferring_senders(const Batch& writes, std::vector<NodeId>& nodes);
  void refuse_writes(std::span<const PendingWrite> writes);
  // Answers with kStale, as soon as there is a receipt file to name.
  void request_repetition(PendingWrite write);

  Task<> run_receipt_files();
  void close_receipt_file();

  Task<> serve_file(InodeId id);
  Task<> apply_batch(LockedInode inode, Batch batch);
  Task<> answer_writes(InodeId id);
  Task<> update_own_kernel(LockedInode inode);
  Task<size_t> stage_batch(Inode& inode, Batch& batch);
  Task<Result<>> stage_run(Inode& inode, std::span<PendingWrite> run, ReceiptFile& receipts,
                           Inode& receipt_inode);

  const NamespaceServices& services_;
  Volume& volume_;
  Transport& transport_;
  TimePoint resume_time_ = TimePoint::max();
  TimePoint last_request_time_;
  std::shared_ptr<ReceiptFile> receipts_;
  // The writes since `history_start_time_` that no sender has acknowledged. Unlike their receipt
  // file, these outlast any absence of the sender.
  std::set<WriteRequestId> unacknowledged_ids_;
  TimePoint history_start_time_ = volume_.get_loop().get_time();
  std::map<WriteRequestId, ChangeReceipt*> local_receipts_;
  Batch awaiting_receipt_file_;
  std::map<InodeId, Batch> queues_;  // Each has a task in `file_tasks_`.
  // The batches that hold the lock of their file, and so follow every other change of it.
  std::map<InodeId, const Batch*> locking_batches_;
  std::map<InodeId, Replies> replies_;  // Each has a task in `file_tasks_`.
  size_t queued_size_ = 0;
  size_t active_count_ = 0;  // The steps that must not be cancelled, and the committed writes.
  WaitQueue receipts_changed_;
  WaitQueue step_finished_;
  TaskScope file_tasks_;
  TaskScope receipt_task_;
};

}  // namespace rollfs
