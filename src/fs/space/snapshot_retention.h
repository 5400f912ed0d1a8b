// Keeps what snapshots need when this node changes or frees it, and lists that in its slot table.
#pragma once

#include "format/record_history.h"
#include "fs/space/record_pool.h"

namespace rollfs {

class SnapshotRetention {
 public:
  // Above this many entries, changes wait for SnapshotCleaner.
  static constexpr size_t kMaxBacklogCount = 4096;

  SnapshotRetention(Volume& volume, SlotTable& table, RecordPool& records)
      : volume_(volume), table_(table), records_(records) {}

  // Precedes each change of record `number`. The first one in an epoch copies `sector` if a
  // snapshot needs it, and returns true: the caller must then store the new `history`.
  bool prepare_change(RecordNumber number, Sector& sector, RecordHistory& history) {
    const bool is_first_change = history.epoch < volume_.snapshots.current_epoch;
    if (is_first_change) {
      advance_history(number, sector, history);
    }
    return is_first_change;
  }
  // As RecordPool::free(), for a record that has left the namespace in `end_epoch`. Retains it
  // instead if a snapshot needs its content, or if it may have copies.
  void free_record(RecordNumber number, SectorPtr sector, RecordHistory history, Epoch end_epoch);

  // Each copy consumes a spare record. SpaceManager admits a change only if there are enough.
  [[nodiscard]] size_t get_spare_count() const { return spare_records_.size(); }
  void add_spare_records(std::vector<RecordClaim> claims);
  void release_spare_records() { spare_records_.clear(); }

  // The next methods are for the entries of the slot table for which is_retention_kind() holds.

  TablePosition add_entry(const SlotEntry& entry);
  void adopt_entry(TablePosition position);
  void erase_entry(TablePosition position);
  [[nodiscard]] const std::set<TablePosition>& get_positions() const { return positions_; }
  // True if the changes that the entries stand for are at home.
  [[nodiscard]] bool are_entries_settled() const {
    return last_sequence_ <= volume_.log.get_settled_sequence();
  }
  WaitQueue& get_entry_queue() { return entry_added_; }

  [[nodiscard]] bool has_backlog() const {
    return is_draining_ && positions_.size() > kMaxBacklogCount;
  }
  // The number of entries that cannot leave the table, usually for lack of blocks for a dead list.
  [[nodiscard]] size_t get_stalled_count() const { return is_draining_ ? 0 : positions_.size(); }
  // Unless entries leave the table, only its capacity limits them.
  void set_draining(bool is_draining);
  WaitQueue& get_backlog_queue() { return backlog_ended_; }

 private:
  void advance_history(RecordNumber number, Sector& sector, RecordHistory& history);

  Volume& volume_;
  SlotTable& table_;
  RecordPool& records_;
  std::deque<RecordClaim> spare_records_;
  std::set<TablePosition> positions_;
  uint64_t last_sequence_ = 0;  // Of the transaction with the last entry.
  bool is_draining_ = false;
  WaitQueue entry_added_;
  WaitQueue backlog_ended_;
};

}  // namespace rollfs
