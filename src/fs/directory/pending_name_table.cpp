#include "fs/directory/pending_name_table.h"

namespace rollfs {
namespace {

auto find_name(auto& names, NameKey key) {
  return std::ranges::find(names, key, [](const PendingName& name) { return make_name_key(name); });
}

size_t get_encoded_size(const PendingName& name) {
  return get_encoded_pending_name_size(name.entry.name, name.entry.file_type);
}

Task<Result<>> read_record(const Volume& volume, RecordNumber number, AbandonedRecord& record) {
  SectorPtr sector = CO_TRY(co_await volume.load_record(number));
  record.names = CO_TRY(decode_pending_names(sector->get_content(), volume.superblock));
  record.sector = std::move(sector);
  co_return {};
}

}  // namespace

void PendingNameTable::Record::serialize() {
  stored_count = names.size();
  log.update_sector(sector, MetadataType::kPendingNames, encode_pending_names(names));
  log.set_retained(sector, true);
}

const PendingName* PendingNameTable::find(NameKey key) const {
  const auto found = locations_.find(key);
  return found == locations_.end() ? nullptr : &*find_name(found->second.record->names, key);
}

std::vector<NameKey> PendingNameTable::list_keys(std::optional<RecordNumber> parent) const {
  std::vector<NameKey> keys;
  for (const Record& record : records_) {
    for (const PendingName& name : record.names) {
      if (!parent || name.parent.number == *parent) {
        keys.push_back(make_name_key(name));
      }
    }
  }
  return keys;
}

bool PendingNameTable::is_half_full() const {
  return encoded_size_ >= kMaxRecordCount * volume_.superblock.get_payload_capacity() / 2;
}

PendingNameTable::Record* PendingNameTable::find_record_for(size_t encoded_size) {
  const size_t max_size = volume_.superblock.get_payload_capacity() - encoded_size;
  const auto found = std::ranges::find_if(
      records_, [max_size](const Record& record) { return record.encoded_size <= max_size; });
  return found == records_.end() ? nullptr : &*found;
}

void PendingNameTable::add_record(RecordClaim claim) {
  SectorPtr sector = claim.get_sector();
  volume_.log.mark_dirty(records_.emplace_back(
      volume_.log, claim.convert_entry(SlotEntryKind::kPendingNames), std::move(sector)));
  update_header();
}

void PendingNameTable::append_name(Record& record, PendingName name) {
  locations_[make_name_key(name)] = {&record, volume_.get_loop().get_time()};
  record.encoded_size += get_encoded_size(name);
  encoded_size_ += get_encoded_size(name);
  record.names.push_back(std::move(name));
}

void PendingNameTable::insert(PendingName name) {
  Record* record = find_record_for(get_encoded_size(name));
  CHECK(record != nullptr && !locations_.contains(make_name_key(name)));
  append_name(*record, std::move(name));
  volume_.log.mark_dirty(*record);
}

bool PendingNameTable::erase(NameKey key) {
  Record& record = *locations_.at(key).record;
  locations_.erase(key);
  const auto name = find_name(record.names, key);
  const bool is_stored = std::cmp_less(name - record.names.begin(), record.stored_count);
  record.stored_count -= is_stored ? 1 : 0;
  record.encoded_size -= get_encoded_size(*name);
  encoded_size_ -= get_encoded_size(*name);
  record.names.erase(name);
  volume_.log.mark_dirty(record);
  return is_stored;
}

Task<Result<std::vector<AbandonedRecord>>> PendingNameTable::read_records(
    const SlotTable& source) const {
  std::vector<AbandonedRecord> records;
  for (const TablePosition position : source.list_positions()) {
    const SlotEntry entry = source.get_entry(position);
    if (entry.kind != SlotEntryKind::kPendingNames) {
      continue;
    }
    CO_TRY(co_await read_record(volume_, entry.number, records.emplace_back(position)));
  }
  co_return records;
}

void PendingNameTable::adopt_records(SlotTable& source, std::vector<AbandonedRecord> records) {
  for (AbandonedRecord& abandoned : records) {
    const TablePosition position = table_.insert(source.get_entry(abandoned.position));
    source.erase(abandoned.position);
    if (abandoned.names.empty()) {
      free_record(position, abandoned.sector);
      continue;
    }
    Record& record = records_.emplace_back(volume_.log, position, std::move(abandoned.sector));
    volume_.log.set_retained(record.sector, true);
    record.stored_count = abandoned.names.size();
    for (PendingName& name : abandoned.names) {
      append_name(record, std::move(name));
    }
  }
  source.modify_header().pending_name_incarnation = 0;
  update_header();
}

void PendingNameTable::free_record(TablePosition position, const SectorPtr& sector) {
  // A repair would restore the last names of the record.
  volume_.log.update_sector(sector, MetadataType::kFreeRecord, {});
  volume_.log.set_retained(sector, false);
  const RecordNumber number = table_.get_entry(position).number;
  table_.replace(position, {SlotEntryKind::kFreeRecord, number});
  space_.get_records().add({number, 1, position});
}

void PendingNameTable::free_records() {
  for (const Record& record : records_) {
    if (record.names.empty()) {
      free_record(record.position, record.sector);
    }
  }
  records_.remove_if([](const Record& record) { return record.names.empty(); });
  update_header();
}

void PendingNameTable::update_header() { table_.set_has_pending_names(!records_.empty()); }

}  // namespace rollfs
