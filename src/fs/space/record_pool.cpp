#include "fs/space/record_pool.h"

#include <algorithm>

#include "base/log.h"

namespace rollfs {
namespace {
// In records. The locks of the difference are requested together, and share one mirror update.
constexpr size_t kMinPrefetchCount = 16;
constexpr size_t kMaxPrefetchCount = 32;

// Writes the records home that were never used: see kInitialRecordVersion. Skips null `sectors`.
Task<Result<>> initialize_records(WriteAheadLog& log, std::span<SectorPtr> sectors) {
  std::vector<uint64_t> offsets;
  for (SectorPtr& sector : sectors) {
    if (!sector || sector->get_home_version() >= kInitialRecordVersion) {
      continue;
    }
    if (sector->get_content().type == MetadataType::kUnwritten) {
      CO_TRY(co_await log.wait_for_capacity());
      sector = std::make_shared<Sector>(sector->get_offset(),
                                        Metadata{.version = kInitialRecordVersion - 1});
      log.update_sector(sector, MetadataType::kFreeRecord, {});
    }
    offsets.push_back(sector->get_offset());
  }
  co_return co_await log.flush_sectors(std::move(offsets));
}

}  // namespace

RecordClaim::~RecordClaim() {
  if (pool_ != nullptr) {
    pool_->records_.push_back(std::move(record_));
  }
}

SectorPtr RecordClaim::consume() {
  SlotTable& table = std::exchange(pool_, nullptr)->table_;
  table.erase(record_.position);
  ++table.modify_header().used_record_count;
  return std::move(record_.sector);
}

void RecordClaim::extend_table() {
  std::exchange(pool_, nullptr)->table_.add_extension(record_.position, record_.sector);
}

TablePosition RecordClaim::convert_entry(SlotEntryKind kind) {
  std::exchange(pool_, nullptr)->table_.replace(record_.position, {kind, record_.number});
  return record_.position;
}

Task<Result<RecordClaim>> RecordPool::claim() {
  RecordClaim claim(*this, std::move(records_.back()));
  records_.pop_back();
  if (claim.record_.sector) {
    return claim;
  }
  return load_claim(std::move(claim));
}

Task<Result<RecordClaim>> RecordPool::load_claim(RecordClaim claim) {
  CO_TRY(co_await load_sector(claim));
  co_return claim;
}

std::vector<RecordClaim> RecordPool::claim_last(size_t count) {
  std::vector<RecordClaim> claims;
  claims.reserve(count);
  for (; count > 0; --count) {
    claims.emplace_back(*this, std::move(records_.front()));
    records_.pop_front();
  }
  return claims;
}

Task<Result<>> RecordPool::load_sector(RecordClaim& claim) {
  Result<SectorPtr> sector = co_await volume_.load_record(claim.get_number());
  if (!sector && (sector.error().code == kErrorCorrupt || sector.error().code == kErrorMedium)) {
    log_warning("overwriting the unused record {}: {}", claim.get_number(),
                sector.error().to_string());
    sector = co_await volume_.log.replace_damaged_sector(
        volume_.superblock.get_record_offset(claim.get_number()), MetadataType::kFreeRecord, {});
  }
  SectorPtr loaded = CO_TRY(std::move(sector));
  CO_TRY(co_await initialize_records(volume_.log, {&loaded, 1}));
  claim.record_.sector = std::move(loaded);
  co_return {};
}

void RecordPool::free(RecordNumber number, SectorPtr sector) {
  --table_.modify_header().used_record_count;
  const bool has_locks = sector != nullptr;
  records_.push_back(
      {number, table_.insert({SlotEntryKind::kFreeRecord, number}), std::move(sector), has_locks});
}

void RecordPool::prefetch_inode_locks() {
  const auto find_next = [&](size_t count) {
    return records_.end() - static_cast<ptrdiff_t>(std::min(records_.size(), count));
  };
  if (std::ranges::all_of(find_next(kMinPrefetchCount), records_.end(), &FreeRecord::has_locks)) {
    return;
  }
  for (auto record = find_next(kMaxPrefetchCount); record != records_.end(); ++record) {
    if (!std::exchange(record->has_locks, true)) {
      for (const LockType type : {LockType::kOpen, LockType::kInode}) {
        volume_.locks.prefetch(make_lock_name(type, record->number), LockMode::kExclusive);
      }
    }
  }
}

void RecordPool::add(OwnedRange record) { records_.push_front({record.first, record.position}); }

Task<> RecordPool::load_and_add(std::vector<OwnedRange> records) {
  constexpr uint64_t kMaxSpan = 256;
  const Superblock& superblock = volume_.superblock;
  std::vector<SectorPtr> loaded(records.size());
  for (size_t begin = 0; begin < records.size();) {
    const RecordNumber first = records[begin].first;
    size_t end = begin + 1;
    while (end < records.size() && records[end].first - first < kMaxSpan &&
           records[end].first / superblock.records_per_group ==
               first / superblock.records_per_group) {
      ++end;
    }
    // After a failure, claim() reads each sector by itself and reports the cause.
    const Result<std::vector<SectorPtr>> sectors = co_await volume_.log.load_sectors(
        superblock.get_record_offset(first), records[end - 1].first - first + 1);
    for (; begin < end; ++begin) {
      if (sectors) {
        loaded[begin] = (*sectors)[records[begin].first - first];
      }
    }
  }
  std::ignore = co_await initialize_records(volume_.log, loaded);  // The log reports its failure.
  for (size_t index = 0; index < records.size(); ++index) {
    add(records[index]);
    records_.front().sector = std::move(loaded[index]);
  }
}

std::vector<OwnedRange> RecordPool::withdraw(size_t keep_count) {
  std::vector<OwnedRange> withdrawn;
  while (records_.size() > keep_count) {
    withdrawn.push_back({records_.front().number, 1, records_.front().position});
    records_.pop_front();
  }
  return withdrawn;
}

}  // namespace rollfs
