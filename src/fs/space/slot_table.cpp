#include "fs/space/slot_table.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "fs/space/slot_repair.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// The orphans and the kExtension entries stay between these parts of an extended table, in eighths.
constexpr size_t kMinExtendedLoad = 2;
constexpr size_t kMaxExtendedLoad = 3;
// The log retains this much of the table of its slot, and each sector that lists pending names.
constexpr uint64_t kRetainedTableSize = 16 * kKiB;

Task<Result<>> load_record_into(const Volume& volume, RecordNumber number, SectorPtr& sector) {
  sector = CO_TRY(co_await volume.load_record(number));
  co_return {};
}

}  // namespace

Task<Result<>> SlotTable::read_sectors() {
  const Superblock& superblock = volume_.superblock;
  sectors_.clear();
  extensions_.clear();
  empty_positions_ = {};
  empty_extension_positions_.clear();
  header_sector_ =
      CO_TRY(co_await volume_.log.load_sector(superblock.get_slot_header_offset(slot_)));
  header_ = CO_TRY(decode_slot_header(header_sector_->get_content(), superblock));
  const std::vector<SectorPtr> sectors = CO_TRY(co_await volume_.log.load_sectors(
      superblock.get_slot_table_offset(slot_), header_.initialized_sector_count));
  for (const SectorPtr& sector : sectors) {
    std::vector<SlotEntry> entries = CO_TRY(decode_slot_sector(sector->get_content(), superblock));
    add_sector(sector, std::move(entries));
  }
  co_return co_await load_extensions();
}

Task<Result<>> SlotTable::load() {
  // The repair reads everything again, so it also reports any other error.
  if (const Result<> result = co_await read_sectors(); !result) {
    CO_TRY(co_await repair_slot(volume_, slot_));
    CO_TRY(co_await read_sectors());
  }
  volume_.log.set_retained(header_sector_, slot_ == volume_.slot);
  for (const TableSector& sector : sectors_) {
    sector.update_retention();
  }
  TableSummary summary;
  for (const TablePosition position : list_positions()) {
    summary.add_entry(get_entry(position));
    orphan_count_ += get_entry(position).kind == SlotEntryKind::kOrphan ? 1 : 0;
    tally_entry_count_ += get_entry(position).kind == SlotEntryKind::kTally ? 1 : 0;
  }
  checksum_ = summary.checksum;
  if (const Result<> result = summary.check_header(header_); !result) {
    count_probe("fs.slot_table_mismatch");
    log_error("the unused space of slot {} stays allocated until `rollfs fsck --repair`: {}", slot_,
              result.error().message);
    CO_TRY(co_await drop_unused_units());
  }
  if (header_.cached_block_count != 0) {
    modify_header().cached_block_count = 0;  // That cache ended with the previous member.
  }
  co_return {};
}

// Any sector may be the stale one, and list units that files own by now. The users of the other
// kinds of entries verify them against the records that they name.
Task<Result<>> SlotTable::drop_unused_units() {
  const std::vector<TablePosition> positions = list_positions();
  // The count stays wrong until the last transaction, so that a load after a crash continues.
  modify_header().entry_count = positions.size() + 1;
  for (const TablePosition position : positions) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    const SlotEntryKind kind = get_entry(position).kind;
    if (kind == SlotEntryKind::kFreeBlocks || kind == SlotEntryKind::kSurplusBlocks ||
        kind == SlotEntryKind::kFreeRecord || kind == SlotEntryKind::kRetainedBlocks ||
        kind == SlotEntryKind::kRetainedRecord) {
      erase(position);
    }
  }
  if (volume_.snapshots.current_epoch > 0) {
    insert(kLostChangesEntry);
  }
  --modify_header().entry_count;
  co_return {};
}

// Each round reads the records that the sectors of the previous one list.
Task<Result<>> SlotTable::load_extensions() {
  std::set<RecordNumber> records;
  for (TablePosition first_position = 0;;) {
    std::vector<TablePosition> links = list_positions();
    std::erase_if(links, [&](TablePosition position) {
      return position < first_position || get_entry(position).kind != SlotEntryKind::kExtension;
    });
    if (links.empty()) {
      co_return {};
    }
    first_position = get_capacity();
    std::vector<SectorPtr> sectors(links.size());
    std::vector<Task<Result<>>> loads;
    for (size_t index = 0; index < links.size(); ++index) {
      const RecordNumber record = get_entry(links[index]).number;
      if (!records.insert(record).second) {
        co_return make_error(kErrorCorrupt, "the table of slot {} lists the extension {} twice",
                             slot_, record);
      }
      loads.push_back(load_record_into(volume_, record, sectors[index]));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads)));
    for (size_t index = 0; index < links.size(); ++index) {
      std::vector<SlotEntry> entries =
          CO_TRY(decode_slot_sector(sectors[index]->get_content(), volume_.superblock));
      insert_extension(links[index], sectors[index], std::move(entries));
    }
  }
}

void SlotTable::insert_extension(TablePosition link_position, const SectorPtr& sector,
                                 std::vector<SlotEntry> entries) {
  size_t sector_index =
      extensions_.empty() ? get_max_sector_count() : extensions_.rbegin()->first + 1;
  while (moved_positions_.lower_bound(sector_index * entries_per_sector_) !=
         moved_positions_.lower_bound((sector_index + 1) * entries_per_sector_)) {
    ++sector_index;
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].kind == SlotEntryKind::kEmpty) {
      empty_extension_positions_.insert(sector_index * entries_per_sector_ + index);
    }
  }
  extensions_.try_emplace(sector_index, volume_, sector, std::move(entries))
      .first->second.link_position = link_position;
}

bool SlotTable::needs_extension() const {
  return orphan_count_ + extensions_.size() > get_capacity() * kMaxExtendedLoad / 8;
}

void SlotTable::add_extension(TablePosition position, const SectorPtr& sector) {
  insert_extension(position, sector, std::vector<SlotEntry>(entries_per_sector_));
  volume_.log.mark_dirty(extensions_.rbegin()->second);
  replace(position, {SlotEntryKind::kExtension, get_entry(position).number});
}

std::optional<OwnedRange> SlotTable::remove_unneeded_extension() {
  if (orphan_count_ + extensions_.size() > get_capacity() * kMinExtendedLoad / 8) {
    return std::nullopt;
  }
  const size_t vacancy_count =
      empty_positions_.size() + ((get_max_sector_count() - sectors_.size()) * entries_per_sector_);
  const auto found = std::find_if(extensions_.rbegin(), extensions_.rend(), [&](const auto& item) {
    return vacancy_count + std::ranges::count(item.second.entries, SlotEntry{}) >=
           entries_per_sector_;
  });
  if (found == extensions_.rend()) {
    return std::nullopt;
  }
  const size_t sector_index = found->first;
  const TablePosition position = found->second.link_position;
  for (size_t index = 0; index < entries_per_sector_; ++index) {
    const TablePosition source = (sector_index * entries_per_sector_) + index;
    if (empty_extension_positions_.erase(source) == 0) {
      const SlotEntry entry = get_entry(source);
      replace(source, {});
      moved_positions_[source] = take_empty_position();
      replace(source, entry);
    }
  }
  extensions_.erase(sector_index);
  const RecordNumber record = get_entry(position).number;
  replace(position, {SlotEntryKind::kFreeRecord, record});
  modify_header();  // Has the pools balanced.
  return OwnedRange{record, 1, position};
}

void SlotTable::add_sector(SectorPtr sector, std::vector<SlotEntry> entries) {
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].kind == SlotEntryKind::kEmpty) {
      empty_positions_.push(sectors_.size() * entries_per_sector_ + index);
    }
  }
  sectors_.emplace_back(volume_, std::move(sector), std::move(entries));
}

TablePosition SlotTable::take_empty_position() {
  if (empty_positions_.empty() && sectors_.size() == get_max_sector_count()) {
    // SpaceManager::reserve() throttles operations long before the table is full.
    CHECK(!empty_extension_positions_.empty());
    return empty_extension_positions_.extract(empty_extension_positions_.begin()).value();
  }
  if (empty_positions_.empty()) {
    const uint64_t offset = volume_.superblock.get_slot_table_offset(slot_) +
                            sectors_.size() * volume_.superblock.sector_size;
    add_sector(std::make_shared<Sector>(offset, Metadata{}),
               std::vector<SlotEntry>(entries_per_sector_));
    ++modify_header().initialized_sector_count;
  }
  const TablePosition position = empty_positions_.top();
  empty_positions_.pop();
  return position;
}

TablePosition SlotTable::insert(const SlotEntry& entry) {
  const TablePosition position = take_empty_position();
  ++modify_header().entry_count;
  replace(position, entry);
  if (entry.kind == SlotEntryKind::kOrphan && needs_extension()) {
    extension_demand_.notify_all();
  }
  return position;
}

TablePosition SlotTable::resolve_position(TablePosition position) const {
  const auto found = moved_positions_.find(position);
  return found == moved_positions_.end() ? position : found->second;
}

void SlotTable::replace(TablePosition position, const SlotEntry& entry) {
  position = resolve_position(position);
  const size_t index = position / entries_per_sector_;
  TableSector& sector = index < sectors_.size() ? sectors_[index] : extensions_.at(index);
  const SlotEntry previous = std::exchange(sector.entries[position % entries_per_sector_], entry);
  orphan_count_ += entry.kind == SlotEntryKind::kOrphan ? 1 : 0;
  orphan_count_ -= previous.kind == SlotEntryKind::kOrphan ? 1 : 0;
  tally_entry_count_ += entry.kind == SlotEntryKind::kTally ? 1 : 0;
  tally_entry_count_ -= previous.kind == SlotEntryKind::kTally ? 1 : 0;
  checksum_ += compute_entry_hash(entry) - compute_entry_hash(previous);
  volume_.log.mark_dirty(sector);
  volume_.log.mark_dirty(*this);
}

void SlotTable::erase(TablePosition position) {
  if (const auto moved = moved_positions_.extract(position)) {
    position = moved.mapped();
  }
  CHECK(get_entry(position).kind != SlotEntryKind::kEmpty);
  replace(position, {});
  if (position < sectors_.size() * entries_per_sector_) {
    empty_positions_.push(position);
  } else {
    empty_extension_positions_.insert(position);
  }
  --modify_header().entry_count;
}

const SlotEntry& SlotTable::get_entry(TablePosition position) const {
  position = resolve_position(position);
  const size_t index = position / entries_per_sector_;
  const TableSector& sector = index < sectors_.size() ? sectors_[index] : extensions_.at(index);
  return sector.entries[position % entries_per_sector_];
}

std::vector<TablePosition> SlotTable::list_positions() const {
  std::vector<TablePosition> positions;
  const auto append_positions = [&](size_t sector_index, const TableSector& sector) {
    for (size_t index = 0; index < sector.entries.size(); ++index) {
      if (sector.entries[index].kind != SlotEntryKind::kEmpty) {
        positions.push_back(sector_index * entries_per_sector_ + index);
      }
    }
  };
  for (size_t index = 0; index < sectors_.size(); ++index) {
    append_positions(index, sectors_[index]);
  }
  for (const auto& [index, extension] : extensions_) {
    append_positions(index, extension);
  }
  return positions;
}

size_t SlotTable::get_max_sector_count() const {
  return volume_.superblock.slot_table_size / volume_.superblock.sector_size;
}

size_t SlotTable::get_capacity() const {
  return (get_max_sector_count() + extensions_.size()) * entries_per_sector_;
}

bool SlotTable::is_usage_at_home() {
  const uint64_t version = header_sector_->get_home_version();
  if (home_version_ != version) {
    if (!volume_.log.is_checkpointed(header_sector_->get_offset())) {
      return false;
    }
    home_header_ = decode_slot_header(header_sector_->get_content(), volume_.superblock)
                       .value_or(SlotHeader{});
    home_version_ = version;
  }
  const auto get_usage = [](const SlotHeader& header) {
    return std::tie(header.used_block_count, header.cached_block_count, header.used_record_count);
  };
  return get_usage(header_) == get_usage(home_header_);
}

TimePoint SlotTable::get_usage_match_time() {
  if (is_usage_at_home()) {
    usage_match_time_ = volume_.get_loop().get_time();
  }
  return usage_match_time_;
}

void SlotTable::set_has_pending_names(bool has_pending_names) {
  has_pending_names_ = has_pending_names;
  update_barrier_incarnation();
}

std::optional<TablePosition> SlotTable::insert_write_intent(InodeId id) {
  if (write_intent_count_ >= get_capacity() / 16 || header_.entry_count >= get_capacity() / 2) {
    return std::nullopt;
  }
  ++write_intent_count_;
  update_barrier_incarnation();
  return insert({SlotEntryKind::kTruncation, id.number, id.generation});
}

void SlotTable::erase_write_intent(TablePosition position) {
  erase(position);
  --write_intent_count_;
  update_barrier_incarnation();
}

void SlotTable::update_barrier_incarnation() {
  const uint64_t incarnation =
      has_pending_names_ || write_intent_count_ > 0 || tally_entry_count_ > 0 ? volume_.incarnation
                                                                              : 0;
  if (header_.pending_name_incarnation != incarnation) {
    modify_header().pending_name_incarnation = incarnation;
  }
}

SlotHeader& SlotTable::modify_header() {
  get_usage_match_time();
  volume_.log.mark_dirty(*this);
  has_header_changed_ = true;
  header_changed_.notify_all();
  return header_;
}

Task<> SlotTable::wait_for_header_change() {
  while (!std::exchange(has_header_changed_, false) && !is_dirty() &&
         volume_.log.is_checkpointed(header_sector_->get_offset())) {
    co_await header_changed_.wait();
  }
}

Task<Result<>> SlotTable::flush_header() {
  serialize_if_dirty();
  CO_TRY(co_await volume_.log.flush_sector(header_sector_->get_offset()));
  usage_match_time_ = volume_.get_loop().get_time();
  get_usage_match_time();  // Records the header at home, before the next commit hides it.
  co_return {};
}

void SlotTable::serialize_all() {
  serialize_if_dirty();
  for (TableSector& sector : sectors_) {
    sector.serialize_if_dirty();
  }
  for (auto& [index, extension] : extensions_) {
    extension.serialize_if_dirty();
  }
}

void SlotTable::serialize() {
  header_.table_checksum = checksum_;
  volume_.log.update_sector(header_sector_, MetadataType::kSlotHeader, encode_slot_header(header_));
}

void SlotTable::TableSector::serialize() {
  volume.log.update_sector(sector, MetadataType::kSlotTable, encode_slot_sector(entries));
  update_retention();
}

void SlotTable::TableSector::update_retention() const {
  const uint64_t offset =
      sector->get_offset() - volume.superblock.get_slot_table_offset(volume.slot);
  const auto lists_pending_names = [this] {
    return std::ranges::count(entries, SlotEntryKind::kPendingNames, &SlotEntry::kind) > 0;
  };
  volume.log.set_retained(
      sector, offset < kRetainedTableSize ||
                  (offset < volume.superblock.slot_table_size && lists_pending_names()));
}

}  // namespace rollfs
