#include "fs/directory/bucket.h"

#include <algorithm>

#include "format/record_copy.h"

namespace rollfs {

Bucket::Bucket(Volume& volume, BlockPool& blocks, RecordNumber number, RecordNumber directory,
               SectorPtr sector)
    : volume_(volume),
      blocks_(blocks),
      number_(number),
      directory_(directory),
      sector_(std::move(sector)),
      history_(get_record_history(sector_->get_content())) {}

// Returns the index of the first entry that does not sort before the given one.
size_t Bucket::find_index(uint64_t hash, std::string_view name) const {
  const auto to_key = [](const BucketEntry& entry) {
    return std::pair<uint64_t, std::string_view>(entry.hash, entry.name);
  };
  return std::ranges::lower_bound(entries_, std::pair(hash, name), {}, to_key) - entries_.begin();
}

const BucketEntry* Bucket::find(uint64_t hash, std::string_view name) const {
  const size_t index = find_index(hash, name);
  return index < entries_.size() && entries_[index].name == name ? &entries_[index] : nullptr;
}

bool Bucket::has_capacity_for(std::string_view name) const {
  return encoded_size_ + get_encoded_entry_size(name) <= kMaxBucketSize;
}

bool Bucket::needs_block_for(std::string_view name) const {
  const size_t capacity = get_bucket_inline_capacity(volume_.superblock);
  return encoded_size_ <= capacity && encoded_size_ + get_encoded_entry_size(name) > capacity;
}

uint64_t Bucket::estimate_memory_size() const {
  constexpr uint64_t kTableEntriesSize = 200;
  // A long name has an allocation of its own, and a small bucket has its entries in the sector too.
  return sizeof(Bucket) + sizeof(Sector) + kTableEntriesSize +
         (entries_.capacity() * sizeof(BucketEntry)) + encoded_size_;
}

void Bucket::set_entries(std::vector<BucketEntry> entries) {
  entries_ = std::move(entries);
  entries_.shrink_to_fit();
  encoded_size_ = 0;
  for (const BucketEntry& entry : entries_) {
    encoded_size_ += get_encoded_entry_size(entry.name);
  }
}

void Bucket::begin_change() {
  has_local_change_ = true;
  if (!is_dirty()) {
    old_encoding_ = encode_bucket_entries(entries_);
    volume_.log.mark_dirty(*this);
  }
  if (blocks_.get_retention().prepare_change(number_, *sector_, history_)) {
    old_encoding_.reset();
  }
  if (reservation_.get_count() == 0) {
    reservation_ = blocks_.reserve(1);
  }
}

void Bucket::put(BucketEntry entry) {
  begin_change();
  const size_t index = find_index(entry.hash, entry.name);
  if (index < entries_.size() && entries_[index].name == entry.name) {
    entries_[index] = std::move(entry);
    return;
  }
  CHECK(has_capacity_for(entry.name));
  encoded_size_ += get_encoded_entry_size(entry.name);
  entries_.insert(entries_.begin() + static_cast<ptrdiff_t>(index), std::move(entry));
}

void Bucket::erase(uint64_t hash, std::string_view name) {
  CHECK(find(hash, name) != nullptr);
  begin_change();
  encoded_size_ -= get_encoded_entry_size(name);
  entries_.erase(entries_.begin() + static_cast<ptrdiff_t>(find_index(hash, name)));
}

void Bucket::move_upper_entries(uint64_t first_key, Bucket& target) {
  begin_change();
  target.begin_change();
  const auto first = std::ranges::partition_point(
      entries_, [&](const BucketEntry& entry) { return get_hash_key(entry.hash) < first_key; });
  target.set_entries({std::make_move_iterator(first), std::make_move_iterator(entries_.end())});
  entries_.erase(first, entries_.end());
  encoded_size_ -= target.encoded_size_;
}

void Bucket::serialize() {
  Reservation reservation = std::move(reservation_);
  Bytes encoding = encode_bucket_entries(entries_);
  if (encoding == std::exchange(old_encoding_, std::nullopt)) {
    return;
  }
  if (block_ != 0) {
    blocks_.free({std::exchange(block_, 0), 1}, {std::exchange(birth_epoch_, 0), history_.epoch});
  }
  BlockPointer pointer;
  if (encoding.size() > get_bucket_inline_capacity(volume_.superblock)) {
    pointer = blocks_.write_metadata_block(
        reservation, volume_.get_device(),
        {MetadataType::kBucketBlock, 0, std::exchange(encoding, {})}, /*has_checksum=*/true);
    block_ = pointer.block;
    birth_epoch_ = history_.epoch;
  }
  volume_.log.update_sector(sector_, MetadataType::kDirectoryBucket,
                            encode_bucket({directory_, block_, std::move(encoding),
                                           pointer.checksum, history_, birth_epoch_}));
}

}  // namespace rollfs
