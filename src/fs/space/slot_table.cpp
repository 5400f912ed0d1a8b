#include "fs/space/slot_table.h"

#include "base/log.h"

namespace rollfs {

Task<Result<>> SlotTable::load() {
  const Superblock& superblock = volume_.superblock;
  header_sector_ =
      CO_TRY(co_await volume_.log.load_sector(superblock.get_slot_header_offset(slot_)));
  header_ = CO_TRY(decode_slot_header(header_sector_->get_content(), superblock));
  const std::vector<SectorPtr> sectors = CO_TRY(co_await volume_.log.load_sectors(
      superblock.get_slot_table_offset(slot_), header_.initialized_sector_count));
  for (const SectorPtr& sector : sectors) {
    std::vector<SlotEntry> entries = CO_TRY(decode_slot_sector(sector->get_content(), superblock));
    add_sector(sector, std::move(entries));
  }
  if (const size_t count = list_positions().size(); count != header_.entry_count) {
    log_error("the table of slot {} has {} entries, but its header counts {}; run fsck", slot_,
              count, header_.entry_count);
    modify_header().entry_count = count;
  }
  if (header_.cached_block_count != 0) {
    modify_header().cached_block_count = 0;  // That cache ended with the previous member.
  }
  co_return {};
}

void SlotTable::add_sector(SectorPtr sector, std::vector<SlotEntry> entries) {
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].kind == SlotEntryKind::kEmpty) {
      empty_positions_.push(sectors_.size() * entries_per_sector_ + index);
    }
  }
  sectors_.emplace_back(volume_.log, std::move(sector), std::move(entries));
}

TablePosition SlotTable::insert(const SlotEntry& entry) {
  if (empty_positions_.empty()) {
    // SpaceManager::reserve() throttles operations long before the table is full.
    CHECK(sectors_.size() * entries_per_sector_ < get_capacity());
    const uint64_t offset = volume_.superblock.get_slot_table_offset(slot_) +
                            sectors_.size() * volume_.superblock.sector_size;
    add_sector(std::make_shared<Sector>(offset, Metadata{}),
               std::vector<SlotEntry>(entries_per_sector_));
    ++modify_header().initialized_sector_count;
  }
  const TablePosition position = empty_positions_.top();
  empty_positions_.pop();
  ++modify_header().entry_count;
  replace(position, entry);
  return position;
}

void SlotTable::replace(TablePosition position, const SlotEntry& entry) {
  TableSector& sector = sectors_[position / entries_per_sector_];
  sector.entries[position % entries_per_sector_] = entry;
  volume_.log.mark_dirty(sector);
}

void SlotTable::erase(TablePosition position) {
  CHECK(get_entry(position).kind != SlotEntryKind::kEmpty);
  replace(position, {});
  empty_positions_.push(position);
  --modify_header().entry_count;
}

const SlotEntry& SlotTable::get_entry(TablePosition position) const {
  return sectors_[position / entries_per_sector_].entries[position % entries_per_sector_];
}

std::vector<TablePosition> SlotTable::list_positions() const {
  std::vector<TablePosition> positions;
  for (TablePosition position = 0; position < sectors_.size() * entries_per_sector_; ++position) {
    if (get_entry(position).kind != SlotEntryKind::kEmpty) {
      positions.push_back(position);
    }
  }
  return positions;
}

size_t SlotTable::get_capacity() const {
  return volume_.superblock.slot_table_size / volume_.superblock.sector_size * entries_per_sector_;
}

SlotHeader& SlotTable::modify_header() {
  volume_.log.mark_dirty(*this);
  has_header_changed_ = true;
  header_changed_.notify_all();
  return header_;
}

Task<> SlotTable::wait_for_header_change() {
  while (!std::exchange(has_header_changed_, false)) {
    co_await header_changed_.wait();
  }
}

Task<Result<>> SlotTable::flush_header() {
  serialize_if_dirty();
  return volume_.log.flush_sector(header_sector_->get_offset());
}

void SlotTable::serialize_all() {
  serialize_if_dirty();
  for (TableSector& sector : sectors_) {
    sector.serialize_if_dirty();
  }
}

void SlotTable::serialize() {
  volume_.log.update_sector(header_sector_, MetadataType::kSlotHeader, encode_slot_header(header_));
}

void SlotTable::TableSector::serialize() {
  log.update_sector(sector, MetadataType::kSlotTable, encode_slot_sector(entries));
}

}  // namespace rollfs
