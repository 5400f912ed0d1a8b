// The redo log of one node, with group commit and checkpoints.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <forward_list>
#include <functional>
#include <memory>

#include "format/spare_space.h"
#include "runtime/environment.h"
#include "runtime/task_scope.h"
#include "wal/commit_sharing.h"
#include "wal/metadata_device.h"
#include "wal/staged_blocks.h"

namespace rollfs {

// The cached state of one metadata sector. Valid while the node holds the lock that covers it.
class Sector {
 public:
  // `home` is the content of the sector on the disk.
  Sector(uint64_t offset, Metadata home)
      : offset_(offset), logged_(std::move(home)), home_version_(logged_.version) {}

  [[nodiscard]] uint64_t get_offset() const { return offset_; }
  [[nodiscard]] uint64_t get_home_version() const { return home_version_; }
  // Returns the newest content. Its version is that of the last log entry.
  [[nodiscard]] const Metadata& get_content() const { return pending_ ? *pending_ : logged_; }
  // Fails with kErrorCorrupt if the content is older than a `version` that was written home.
  [[nodiscard]] Result<> check_min_version(uint64_t version) const;

 private:
  friend class WriteAheadLog;

  struct Prerequisite {
    std::shared_ptr<Sector> sector;
    uint64_t version = 0;
  };

  [[nodiscard]] bool is_checkpointed() const {
    return !pending_ && home_version_ == logged_.version;
  }

  uint64_t offset_;
  Metadata logged_;                  // The content as of the last log entry.
  std::optional<Metadata> pending_;  // The content in the running transaction, if it differs.
  uint64_t logged_sequence_ = 0;
  uint64_t home_version_;
  std::forward_list<Prerequisite> prerequisites_;  // They reach their homes first.
  bool is_being_written_ = false;
  bool is_retained_ = false;
};

using SectorPtr = std::shared_ptr<Sector>;

// A cached object that is encoded once per commit, however often it changes. Destroying it discards
// the changes that are not serialized.
class Serializable : public ListHook {
 public:
  virtual ~Serializable() = default;

  [[nodiscard]] bool is_dirty() const { return is_linked(); }
  // Serializes now, if the object is dirty.
  void serialize_if_dirty() {
    if (is_dirty()) {
      unlink();
      serialize();
    }
  }

 private:
  // Calls WriteAheadLog::update_sector(). May stage blocks and mark other objects dirty.
  virtual void serialize() = 0;
};

// All changes belong to one running transaction, which a commit seals between two coroutine steps.
// Changes that are made without a suspension between them are therefore atomic, and changes that
// cancel before a commit never reach the disk.
//
// The log performs its writes in its own tasks, so every call may be cancelled.
class WriteAheadLog {
 public:
  // The longest time for which a change stays uncommitted.
  static constexpr Duration kCommitInterval = 80ms;

  // `handle_failure` is called for the first failed write. Every later call fails.
  WriteAheadLog(Environment environment, BlockDevice& disk, const Superblock& superblock,
                SlotIndex slot, std::function<void(const Error&)> handle_failure);

  // Starts a new log in the slot, whose previous one must be closed or replayed. If the volume gets
  // format 2 later, the next commit or checkpoint() starts another one, which continues the
  // sequence.
  Task<Result<>> open();
  // Writes everything home and marks the log as empty. Nothing may change meanwhile.
  Task<Result<>> close();
  // With `allows_compression`, every replayer can read compressed entries and embedded blocks.
  // Without it, that is not needed once checkpoint() has returned.
  void set_protocol_version(ProtocolVersion version, bool allows_compression) {
    protocol_version_ = version;
    allows_compression_ = allows_compression;
  }
  // The failure of this node redirects every sector in its log. In format 2, a checkpoint starts
  // when they take half of `budget`, and commits wait for it once they take all.
  void set_redirection_budget(RedirectionBudget budget);

  // Returns the newest state of `count` consecutive sectors, reading them if necessary.
  Task<Result<std::vector<SectorPtr>>> load_sectors(uint64_t offset, size_t count);
  Task<Result<SectorPtr>> load_sector(uint64_t offset);
  // For a sector whose home is damaged or unwritten, which a replay leaves alone. Returns when
  // `content` is at home. A log entry names the sector first, so that the write is quarantined if
  // this node fails. The caller holds the lock of the sector in EX.
  Task<Result<SectorPtr>> overwrite_sector(uint64_t offset, Metadata content);
  // The same, with a version that exceeds those in all logs.
  Task<Result<SectorPtr>> replace_damaged_sector(uint64_t offset, MetadataType type, Bytes payload);

  void mark_dirty(Serializable& object);
  void serialize_dirty_objects();
  void update_sector(const SectorPtr& sector, MetadataType type, Bytes payload);
  // As update_sector() with `content`, for which is_record_copy() holds. It reaches its home before
  // any later update of `origin` does, also in a replay, so that a reader without locks finds it.
  void write_record_copy(const SectorPtr& sector, Metadata content, Sector& origin);
  // A ring of format 2 always has a copy of each retained sector, with which a replay restores a
  // damaged home. For a few sectors of the own slot: its header, its table and its pending names.
  void set_retained(const SectorPtr& sector, bool is_retained);
  // If the sector at `offset` is retained, has the next checkpoint overwrite its damaged home.
  void rewrite_retained_sector(uint64_t offset);
  // Writes `data` to newly allocated blocks as part of the running transaction. Invariant: a
  // complete entry contains its blocks, or they were durable before it was written. So a replay
  // never has to tell damaged blocks from torn ones. With `has_checksums`, their readers verify
  // them.
  void stage_blocks(BlockNumber first_block, const Buffer& data, bool has_checksums);
  // True if the running transaction writes all of the blocks, so that stage_blocks() can replace
  // their data.
  [[nodiscard]] bool has_staged_blocks(BlockNumber first_block, uint64_t count) const {
    return staged_blocks_.contains(first_block, count);
  }

  // True if the running transaction may grow by one more operation.
  [[nodiscard]] bool has_capacity() const;
  Task<Result<>> wait_for_capacity();
  // Precedes that for a large write, which thereby leaves room for small operations.
  Task<Result<>> wait_for_bulk_capacity();

  // Stands for the changes that were made before it was taken.
  struct CommitMark {
    uint64_t seal_count = 0;
    uint64_t sequence = 0;
  };
  [[nodiscard]] CommitMark get_commit_mark() const;
  [[nodiscard]] bool is_durable(CommitMark mark) const;

  // Has the changes made so far committed as soon as no earlier entry is in flight.
  void start_commit();
  // The same, if the periodic commit is at most `max_advance` away.
  void advance_periodic_commit(Duration max_advance);
  // Returns when every change made so far is durable.
  Task<Result<>> commit();
  // The same. In format 1, whose replay takes a damaged last entry for a torn one, it also waits
  // for a later entry that states that the changes were durable.
  Task<Result<>> commit_and_confirm();
  // As commit(), but on a busy node first waits for up to 2 ms for the next commit of another
  // caller.
  Task<Result<>> commit_shared();
  void start_shared_commit();
  // Starts no commit, so it can take kCommitInterval.
  Task<Result<>> wait_for_commit(CommitMark mark);
  // Returns when the serialized content of the sector at `offset` is durable in the log or at home.
  Task<Result<>> commit_sector(uint64_t offset);
  [[nodiscard]] bool is_committed(const Sector& sector) const {
    return !sector.pending_ && sector.logged_sequence_ <= durable_sequence_;
  }
  // Returns when the serialized content of the sector at `offset` is durable at home. Performs no
  // I/O if the sector has no net change.
  Task<Result<>> flush_sector(uint64_t offset);
  // As flush_sector() for each of `offsets`. Use it instead of many concurrent calls of that, which
  // write adjacent sectors separately and all wake at each completed write.
  Task<Result<>> flush_sectors(std::vector<uint64_t> offsets);
  // Commits and then flushes in the background, for a sector whose lock is likely to move next.
  void start_flush(uint64_t offset) { tasks_.spawn(commit_and_flush(offset)); }
  [[nodiscard]] bool is_checkpointed(uint64_t offset) const { return !unwritten_.contains(offset); }
  // Commits, writes every sector home and trims the log.
  Task<Result<>> checkpoint();

  [[nodiscard]] uint64_t get_log_id() const { return header_.log_id; }
  // Those that open() has found.
  [[nodiscard]] const std::vector<ReplayedLog>& get_earlier_replays() const {
    return header_.replays;
  }
  [[nodiscard]] uint64_t get_running_sequence() const { return next_sequence_; }
  [[nodiscard]] uint64_t get_durable_sequence() const { return durable_sequence_; }
  // The transactions up to this one are at home. Not even the loss of the log undoes them, so the
  // blocks that they freed may be overwritten.
  [[nodiscard]] uint64_t get_settled_sequence() const { return header_.tail_sequence - 1; }

 private:
  struct SealedTransaction {
    uint64_t sequence = 0;
    uint64_t durable_sequence = 0;
    bool has_copy = true;  // In format 1.
    uint64_t position = 0;
    Buffer entry;
    std::vector<DiskWrite> block_writes;
    bool embeds_blocks = false;
  };

  [[nodiscard]] bool needs_new_format() const {
    return superblock_.has_format_2 && !header_.has_format_2();
  }
  Task<Result<>> switch_format();
  Task<Result<>> restart_ring();

  void add_to_transaction(const SectorPtr& sector, MetadataType type, Bytes payload);
  [[nodiscard]] bool is_transaction_full() const;
  [[nodiscard]] bool can_seal() const;
  void schedule_commit();
  void request_commit();
  void fail(const Error& error);
  [[nodiscard]] Result<> get_status() const;

  Task<> run_committer();
  bool add_format_2_fields(LogEntry& entry);
  [[nodiscard]] bool should_embed_blocks() const;
  void try_embed_blocks(LogEntry& entry) const;
  Bytes encode_entry(const LogEntry& entry);
  bool try_seal_transaction();
  void append_entry(const LogEntry& entry, std::vector<DiskWrite> block_writes);
  Task<> write_transaction(SealedTransaction transaction);
  Task<Result<>> write_blocks_and_entry(SealedTransaction& transaction);
  Task<Result<>> write_mirrored_entry(const SealedTransaction& transaction);
  Task<Result<>> write_plain_entry(const SealedTransaction& transaction);
  Task<Result<>> commit_and_write_home(SectorPtr sector);
  Task<Result<>> wait_until_durable(uint64_t sequence);

  Task<> commit_and_flush(uint64_t offset);
  Task<> finish_overwrite(SectorPtr sector);
  Task<Result<>> trim_ring();
  [[nodiscard]] bool needs_early_checkpoint() const;
  Task<> run_checkpointer();
  Task<Result<>> wait_for_entry();
  Task<Result<>> write_checkpoint();
  Task<Result<>> write_home_in_batches(std::vector<SectorPtr> sectors);
  Task<Result<>> write_home(SectorPtr sector);
  Task<Result<>> write_all_home(std::vector<SectorPtr> sectors);
  void start_home_writes(std::vector<SectorPtr> sectors);
  Task<Result<>> write_prerequisites(std::span<const SectorPtr> sectors);
  Task<Result<>> check_disk_not_restored();
  Task<> run_home_write(std::vector<SectorPtr> sectors);

  Environment environment_;
  const Superblock& superblock_;
  MetadataDevice device_;
  LogLocation location_;
  std::function<void(const Error&)> handle_failure_;
  std::optional<Error> failure_;
  ProtocolVersion protocol_version_;
  bool allows_compression_ = false;
  bool has_compressed_entry_ = false;  // Since the last checkpoint() without compression.

  // The running transaction.
  IntrusiveList<Serializable> dirty_objects_;
  std::vector<SectorPtr> updated_sectors_;
  StagedBlocks staged_blocks_;
  size_t change_count_ = 0;                   // An upper bound of the number of updated sectors.
  std::optional<TimePoint> commit_deadline_;  // Set while it has changes.
  bool is_commit_started_ = false;
  std::optional<TimePoint> sharing_deadline_;  // Set while commit_shared() waits for a caller.
  uint64_t seal_count_ = 0;
  bool needs_confirmation_ = false;  // It gets an entry even without a change.

  // The sectors that are newer than their home, by offset.
  boost::unordered_flat_map<uint64_t, SectorPtr> unwritten_;
  // Those of overwrite_sector(), which load_sector() must not return before they are at home.
  std::vector<SectorPtr> overwritten_sectors_;
  std::vector<SectorPtr> retained_sectors_;
  uint64_t next_retention_position_ = 0;  // The first entry from here on repeats those.

  RedirectionBudget budget_;
  // The last sequence that has updated each region of `budget_`, from the tail on.
  boost::unordered_flat_map<uint64_t, uint64_t> logged_regions_;

  CommitSharing sharing_;
  LogHeader header_;  // As on the disk.
  uint64_t head_position_ = 0;
  uint64_t head_entry_position_ = 0;     // The start of the entry before the head.
  uint64_t trimmed_entry_position_ = 0;  // The start of the entry before the tail.
  uint64_t next_sequence_ = 1;
  uint64_t durable_sequence_ = 0;
  uint64_t change_sequence_ = 0;     // Of the last entry with a change.
  uint64_t confirmed_sequence_ = 0;  // A durable entry states that this one was durable.
  uint64_t durable_position_ = 0;    // The end of that entry.
  uint64_t checkpoint_target_ = 0;   // A caller waits for the tail to pass this sequence.

  WaitQueue committer_wakeup_;
  WaitQueue checkpointer_wakeup_;
  WaitQueue commit_progress_;
  WaitQueue home_progress_;
  TaskScope tasks_;
};

}  // namespace rollfs
