#include "fs/inode/data_cache.h"

namespace rollfs {
namespace {

// The memory of a Segment, its Charge and the header of its buffer.
constexpr uint64_t kSegmentOverhead = 256;

Buffer slice_blocks(const Buffer& data, uint64_t first_index, uint64_t count) {
  return data.slice(first_index * kBlockSize, count * kBlockSize);
}

}  // namespace

void DataCache::evict_excess() {
  for (auto next = lru_.begin(); is_over_capacity() && next != lru_.end();) {
    const Segment& segment = *next++;
    if (segment.sequence <= log_.get_durable_sequence()) {
      const uint64_t first_block = segment.first_block;
      segment.file->segments_.erase(first_block);
    }
  }
}

void DataCache::set_capacity(uint64_t capacity) {
  capacity_ = std::min(capacity, max_capacity_);
  evict_excess();
}

// Returns the first segment that ends after `begin`.
FileCache::Segments::iterator FileCache::find_overlap(uint64_t begin) {
  const auto next = segments_.upper_bound(begin);
  return next != segments_.begin() && std::prev(next)->second.get_end() > begin ? std::prev(next)
                                                                                : next;
}

FileCache::Run FileCache::find_first(uint64_t begin, uint64_t end) {
  const auto found = find_overlap(begin);
  if (found == segments_.end() || found->first >= end) {
    return {.first_block = end};
  }
  Segment& segment = found->second;
  if (!segment.is_dirty) {
    segment.unlink();
    cache_.lru_.push_back(segment);
  }
  const uint64_t first_block = std::max(begin, segment.first_block);
  return {first_block, slice_blocks(segment.data, first_block - segment.first_block,
                                    std::min(end, segment.get_end()) - first_block)};
}

FileCache::Run FileCache::find_first_dirty(uint64_t begin) {
  for (auto position = find_overlap(begin); position != segments_.end(); ++position) {
    if (position->second.is_dirty) {
      return {position->first, position->second.data};
    }
  }
  return {};
}

bool FileCache::can_add_dirty(uint64_t size) const {
  // Overwritten parts of a dirty buffer stay allocated, which only the total size shows.
  return dirty_block_count_ * kBlockSize + size <= cache_.max_capacity_ / 8 &&
         cache_.dirty_block_count_ * kBlockSize + size <= cache_.max_capacity_ / 2 &&
         cache_.size_ <= cache_.capacity_;
}

void FileCache::insert_dirty(uint64_t first_block, Buffer data) {
  insert(first_block, std::move(data), /*is_dirty=*/true, 0);
}

void FileCache::insert_clean(uint64_t first_block, Buffer data, uint64_t sequence) {
  insert(first_block, std::move(data), /*is_dirty=*/false, sequence);
}

void FileCache::insert(uint64_t first_block, Buffer data, bool is_dirty, uint64_t sequence) {
  erase(first_block, first_block + data.size() / kBlockSize);
  DataCache::Charge charge(cache_, data.size() + kSegmentOverhead);
  add_segment({{}, this, first_block, std::move(data), std::move(charge), {}, is_dirty, sequence});
  cache_.evict_excess();
}

void FileCache::add_segment(Segment segment) {
  Segment& stored = segments_.emplace(segment.first_block, std::move(segment)).first->second;
  if (stored.is_dirty) {
    dirty_block_count_ += stored.data.size() / kBlockSize;
    cache_.dirty_block_count_ += stored.data.size() / kBlockSize;
  } else {
    cache_.lru_.push_back(stored);
  }
}

void FileCache::erase(uint64_t begin, uint64_t end) {
  for (auto position = find_overlap(begin); position != segments_.end() && position->first < end;) {
    Segment erased = std::move(position->second);
    position = segments_.erase(position);
    if (erased.is_dirty) {
      dirty_block_count_ -= erased.data.size() / kBlockSize;
      cache_.dirty_block_count_ -= erased.data.size() / kBlockSize;
    }
    const auto keep_part = [&](uint64_t part_begin, uint64_t part_end) {
      if (!erased.shared_charge) {
        erased.shared_charge = std::make_shared<DataCache::Charge>(std::move(erased.charge));
      }
      add_segment({.file = this,
                   .first_block = part_begin,
                   .data = slice_blocks(erased.data, part_begin - erased.first_block,
                                        part_end - part_begin),
                   .charge = {cache_, 0},
                   .shared_charge = erased.shared_charge,
                   .is_dirty = erased.is_dirty,
                   .sequence = erased.sequence});
    };
    if (erased.first_block < begin) {
      keep_part(erased.first_block, begin);
    }
    if (erased.get_end() > end) {
      keep_part(end, erased.get_end());
    }
  }
}

}  // namespace rollfs
