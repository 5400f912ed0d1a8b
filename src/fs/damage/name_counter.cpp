#include "fs/damage/name_counter.h"

#include "base/hash.h"
#include "fs/damage/home_reader.h"
#include "fs/system/inode_batches.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kDirectoryBatchSize = 256;
constexpr size_t kMaxConcurrentDirectoryCount = 32;
constexpr size_t kEntryBatchSize = 4096;

uint32_t hash_change_time(const InodeFields& fields) {
  return mix_bits(mix_bits(fields.change_time.seconds) + fields.change_time.nanoseconds) >> 33U;
}

}  // namespace

Task<Result<>> NameCounter::scan_records(const bool& is_cancelled) {
  add_directory(kRootInode);
  CO_TRY(co_await visit_records(is_cancelled, &NameCounter::add_record));
  std::ranges::sort(buckets_);
  co_return {};
}

Task<Result<>> NameCounter::count_all_names(const bool& is_cancelled) {
  CO_TRY(co_await scan_records(is_cancelled));
  CO_TRY(co_await visit_records(is_cancelled, &NameCounter::add_directory_record));
  co_return co_await count_names(is_cancelled);
}

Task<Result<>> NameCounter::find_changed_links(const bool& is_cancelled) {
  if (has_hard_links_) {
    CO_TRY(co_await visit_records(is_cancelled, &NameCounter::compare_record));
  }
  co_return {};
}

Task<Result<>> NameCounter::visit_records(const bool& is_cancelled,
                                          void (NameCounter::*visit_record)(RecordNumber,
                                                                            const Metadata&)) {
  co_await services_.volume.background_gate.yield_permit();
  CO_TRY(co_await services_.quotas.collect_changes());
  HomeRecordScanner scanner(services_.volume);
  for (RecordNumber first = 0; first < get_record_end(superblock_);) {
    co_await services_.volume.background_gate.yield_permit();
    if (is_cancelled) {
      co_return make_error(ECANCELED);
    }
    const RecordBatch batch = CO_TRY(co_await scanner.read_batch(first));
    CO_TRY(batch.read_status);
    for (const auto& [number, record] : batch.records) {
      (this->*visit_record)(number, record);
    }
    first = batch.end;
  }
  co_return {};
}

void NameCounter::add_record(RecordNumber number, const Metadata& record) {
  if (record.type == MetadataType::kDirectoryBucket) {
    const Result<BucketRecord> bucket = decode_bucket(record, superblock_);
    if (bucket && (bucket->block != 0 || !bucket->inline_entries.empty() ||
                   bucket->directory == rebuilt_directory_.number)) {
      buckets_.emplace_back(bucket->directory, number);
    }
  }
  if (record.type != MetadataType::kInode || number == kRootInode.number) {
    return;
  }
  const Result<InodeRecord> inode = decode_inode(record, superblock_);
  if (!inode || inode->fields.link_count == 0) {
    return;
  }
  const InodeFields& fields = inode->fields;
  std::vector<ScannedInode>& group = inodes_[superblock_.get_group_of(UnitKind::kRecord, number)];
  group.resize(number % superblock_.records_per_group);
  group.push_back({.generation = fields.generation,
                   .link_count = fields.link_count,
                   .change_hash = hash_change_time(fields),
                   .has_removed_link = fields.has_removed_link ? 1U : 0U,
                   .parent = get_parent_number(fields)});
  if (S_ISDIR(fields.mode)) {
    add_directory({number, fields.generation});
  }
  has_hard_links_ |= fields.link_count > 1;
}

void NameCounter::add_directory_record(RecordNumber number, const Metadata& record) {
  if (record.type != MetadataType::kInode) {
    return;
  }
  if (const Result<InodeRecord> inode = decode_inode(record, superblock_);
      inode && inode->fields.link_count > 0 && S_ISDIR(inode->fields.mode)) {
    add_directory({number, inode->fields.generation});
  }
}

void NameCounter::compare_record(RecordNumber number, const Metadata& record) {
  if (record.type != MetadataType::kInode) {
    return;
  }
  if (const Result<InodeRecord> inode = decode_inode(record, superblock_)) {
    const InodeId id{number, inode->fields.generation};
    if (get_link_count(id) > 1 && has_changed(id, inode->fields)) {
      changed_inodes_.insert(id);
    }
  }
}

void NameCounter::add_directory(InodeId id) {
  if (directories_.insert(id).second) {
    pending_directories_.push_back(id);
  }
}

void NameCounter::add_entry(InodeId id, bool is_directory) {
  if (is_scanned(id)) {
    ++inodes_.at(superblock_.get_group_of(UnitKind::kRecord, id.number))
          .at(id.number % superblock_.records_per_group)
          .name_count;
  } else if (is_directory) {
    add_directory(id);
  }
}

Task<Result<>> NameCounter::count_names(const bool& is_cancelled) {
  while (!pending_directories_.empty()) {
    co_await services_.volume.background_gate.yield_permit();
    if (is_cancelled) {
      co_return make_error(ECANCELED);
    }
    std::vector<Task<Result<>>> tasks;
    for (; !pending_directories_.empty() && tasks.size() < kDirectoryBatchSize;
         pending_directories_.pop_back()) {
      tasks.push_back(count_directory(pending_directories_.back()));
    }
    CO_TRY(co_await run_all(services_.volume.get_loop(), std::move(tasks),
                            kMaxConcurrentDirectoryCount));
  }
  co_return {};
}

Task<Result<>> NameCounter::count_directory(InodeId directory) {
  Result<Entries> entries = co_await read_listed_entries(directory);
  release_directory_locks(services_, directory);
  if (!entries && (entries.error().code == ESTALE || entries.error().code == ENOTDIR)) {
    // An erased record gives the same error as a freed one.
    const Result<Metadata> record = co_await read_home_record(services_.volume, directory.number);
    if (record) {
      co_return {};
    }
    entries = Failure(record.error());
  }
  if (!entries) {
    CO_TRY(require_damage(entries.error()));
    damaged_directories_.emplace(directory.number, directory);
    entries = CO_TRY(co_await read_scanned_entries(directory.number));
  }
  for (const auto& [id, is_directory] : *entries) {
    add_entry(id, is_directory);
    if (parents_ != nullptr && parents_->contains(id)) {
      parents_->at(id).insert(directory);
    }
  }
  co_return {};
}

Task<Result<NameCounter::Entries>> NameCounter::read_listed_entries(InodeId directory) {
  Entries entries;
  for (uint64_t key = 0; key < kHashKeyCount;) {
    const EntryBatch batch =
        CO_TRY(co_await read_entry_batch(services_, directory, key, kEntryBatchSize));
    for (const InodeId id : batch.files) {
      entries.emplace_back(id, false);
    }
    for (const InodeId id : batch.subdirectories) {
      entries.emplace_back(id, true);
    }
    key = batch.next_key;
  }
  co_return entries;
}

Task<Result<NameCounter::Entries>> NameCounter::read_scanned_entries(RecordNumber directory) {
  Entries entries;
  for (const RecordNumber number : list_buckets(directory)) {
    const auto bucket = co_await read_home_bucket(services_.volume, directory, number);
    if (!bucket) {
      CO_TRY(require_damage(bucket.error()));
      continue;
    }
    for (const BucketEntry& entry : *bucket) {
      entries.emplace_back(entry.inode, S_ISDIR(entry.file_type));
    }
  }
  co_return entries;
}

const NameCounter::ScannedInode* NameCounter::find_inode(InodeId id) const {
  const auto group = inodes_.find(superblock_.get_group_of(UnitKind::kRecord, id.number));
  const uint64_t index = id.number % superblock_.records_per_group;
  if (group == inodes_.end() || index >= group->second.size()) {
    return nullptr;
  }
  const ScannedInode& inode = group->second[index];
  return inode.link_count > 0 && inode.generation == id.generation ? &inode : nullptr;
}

uint32_t NameCounter::get_name_count(InodeId id) const {
  return is_scanned(id) ? find_inode(id)->name_count : 0;
}

uint32_t NameCounter::get_link_count(InodeId id) const {
  return is_scanned(id) ? find_inode(id)->link_count : 0;
}

uint32_t NameCounter::count_missing_names(InodeId id, bool requires_certainty) const {
  const ScannedInode& inode = *find_inode(id);
  return (has_certain_parent(id) ? inode.parent == rebuilt_directory_.number : !requires_certainty)
             ? inode.link_count - std::min(inode.name_count, inode.link_count)
             : 0;
}

bool NameCounter::has_certain_parent(InodeId id) const {
  const ScannedInode& inode = *find_inode(id);
  return inode.link_count == 1 && inode.has_removed_link == 0 && inode.parent != 0;
}

bool NameCounter::has_changed(InodeId id, const InodeFields& fields) const {
  return find_inode(id)->change_hash != hash_change_time(fields);
}

std::set<InodeId> NameCounter::list_candidates() const {
  std::set<InodeId> candidates = suspects_;
  candidates.insert(changed_inodes_.begin(), changed_inodes_.end());
  for (const auto& [group, inodes] : inodes_) {
    RecordNumber number = superblock_.get_first_unit(group, UnitKind::kRecord);
    for (const ScannedInode& inode : inodes) {
      if (inode.name_count < inode.link_count) {
        candidates.insert({number, inode.generation});
      }
      ++number;
    }
  }
  return candidates;
}

std::vector<RecordNumber> NameCounter::list_buckets(RecordNumber directory) const {
  std::vector<RecordNumber> numbers;
  for (auto next = std::ranges::lower_bound(buckets_, std::pair(directory, RecordNumber{0}));
       next != buckets_.end() && next->first == directory; ++next) {
    numbers.push_back(next->second);
  }
  return numbers;
}

}  // namespace rollfs
