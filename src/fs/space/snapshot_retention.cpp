#include "fs/space/snapshot_retention.h"

#include "base/probe.h"
#include "format/record_copy.h"

namespace rollfs {

void SnapshotRetention::advance_history(RecordNumber number, Sector& sector,
                                        RecordHistory& history) {
  const EpochRange epochs{history.epoch, volume_.snapshots.current_epoch};
  history.epoch = epochs.end;
  if (!volume_.snapshots.is_needed(epochs)) {
    return;
  }
  count_probe("fs.record_copied");
  CHECK(!spare_records_.empty());
  history.previous = spare_records_.front().get_number();
  volume_.log.write_record_copy(spare_records_.front().consume(),
                                make_record_copy(number, sector.get_content()), sector);
  spare_records_.pop_front();
  add_entry({SlotEntryKind::kPruneRequest, number, 0, epochs});
}

void SnapshotRetention::free_record(RecordNumber number, SectorPtr sector, RecordHistory history,
                                    Epoch end_epoch) {
  // A record with a copy has existed in the epoch before its last change. If a snapshot has that
  // epoch, the entry thus reaches its dead list without a read of the copies.
  const bool is_older = history.previous != 0 && history.epoch > 0;
  const EpochRange epochs{history.epoch - (is_older ? 1 : 0), std::max(history.epoch, end_epoch)};
  if (history.previous == 0 && !volume_.snapshots.is_needed(epochs)) {
    records_.free(number, std::move(sector));
  } else {
    count_probe("fs.record_retained");
    add_entry({SlotEntryKind::kRetainedRecord, number, 0, epochs});
  }
}

void SnapshotRetention::add_spare_records(std::vector<RecordClaim> claims) {
  std::ranges::move(claims, std::back_inserter(spare_records_));
}

TablePosition SnapshotRetention::add_entry(const SlotEntry& entry) {
  const TablePosition position = table_.insert(entry);
  adopt_entry(position);
  return position;
}

void SnapshotRetention::adopt_entry(TablePosition position) {
  positions_.insert(position);
  last_sequence_ = volume_.log.get_running_sequence();
  entry_added_.notify_all();
}

void SnapshotRetention::erase_entry(TablePosition position) {
  positions_.erase(position);
  table_.erase(position);
  if (!has_backlog()) {
    backlog_ended_.notify_all();
  }
}

void SnapshotRetention::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  backlog_ended_.notify_all();
}

}  // namespace rollfs
