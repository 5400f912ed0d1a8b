#include "fs/inode/data_cache.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

// The memory of a Segment, its Charge and the header of its buffer.
constexpr uint64_t kSegmentOverhead = 256;

// For each evicted segment. It exceeds the number of spare segments that one usually becomes.
constexpr int kMaxDiscardChecks = 4;

static_assert(kBlockSize % DiscardableMemory::kUnitSize == 0);

// `Data` is a Buffer or a DiscardableMemory::Copy.
template <typename Data>
Data slice_blocks(const Data& data, uint64_t first_index, uint64_t count) {
  return data.empty() ? Data() : data.slice(first_index * kBlockSize, count * kBlockSize);
}

}  // namespace

void DataCache::evict_excess() {
  for (auto next = lru_.begin(); is_over_capacity() && next != lru_.end();) {
    const Segment& segment = *next++;
    if (segment.sequence <= log_.get_durable_sequence()) {
      evict_segment(segment);
    }
  }
}

void DataCache::evict_segment(const Segment& segment) {
  FileCache& file = *segment.file;
  const uint64_t first_block = segment.first_block;
  const Buffer data = segment.data;
  file.segments_.erase(first_block);
  if (!spare_memory_ && spare_capacity_ > 0) {
    if (Result<std::unique_ptr<DiscardableMemory>> memory =
            DiscardableMemory::create(spare_capacity_)) {
      spare_memory_ = std::move(*memory);
    } else {
      log_warning("the data cache cannot grow: {}", memory.error().to_string());
      spare_capacity_ = 0;
    }
  }
  if (spare_memory_) {
    add_spare_data(file, first_block, data.get_span());
  }
}

void DataCache::add_spare_data(FileCache& file, uint64_t first_block, ByteSpan data) {
  // The kernel discards roughly the oldest chunks first.
  for (int count = 0; count < kMaxDiscardChecks && !spare_segments_.empty() &&
                      !spare_segments_.front().spare_data.slice(0, kBlockSize).is_intact();
       ++count) {
    erase_oldest_spare_segment();
  }
  while (!data.empty()) {
    DiscardableMemory::Copy copy = spare_memory_->store_prefix(data);
    if (const size_t size = copy.size(); size > 0) {
      spare_segments_.push_back(file.add_segment({.file = &file,
                                                  .first_block = first_block,
                                                  .charge = {*this, 0},
                                                  .spare_data = std::move(copy)}));
      first_block += size / kBlockSize;
      data = data.subspan(size);
    } else if (!spare_segments_.empty()) {
      erase_oldest_spare_segment();
    } else {
      return;
    }
  }
}

void DataCache::erase_oldest_spare_segment() {
  const Segment& segment = spare_segments_.front();
  const uint64_t first_block = segment.first_block;
  segment.file->segments_.erase(first_block);
}

void DataCache::set_spare_capacity(uint64_t capacity) {
  if (std::exchange(spare_capacity_, capacity) != capacity) {
    while (!spare_segments_.empty()) {
      erase_oldest_spare_segment();
    }
    spare_memory_.reset();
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
  for (auto found = find_overlap(begin); found != segments_.end() && found->first < end;
       found = segments_.erase(found)) {
    Segment& segment = found->second;
    const uint64_t first_block = std::max(begin, segment.first_block);
    const uint64_t first_index = first_block - segment.first_block;
    const uint64_t count = std::min(end, segment.get_end()) - first_block;
    if (!segment.is_spare()) {
      if (!segment.is_dirty) {
        segment.unlink();
        cache_.lru_.push_back(segment);
      }
      return {first_block, slice_blocks(segment.data, first_index, count)};
    }
    if (Buffer data = slice_blocks(segment.spare_data, first_index, count).load(); !data.empty()) {
      count_probe("fs.spare_cache_hit");
      return {first_block, std::move(data)};
    }
    count_probe("fs.spare_cache_discarded");
  }
  return {.first_block = end};
}

bool FileCache::has_block(uint64_t block) {
  const auto found = find_overlap(block);
  return found != segments_.end() && found->first <= block;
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

FileCache::Segment& FileCache::add_segment(Segment segment) {
  Segment& stored = segments_.emplace(segment.first_block, std::move(segment)).first->second;
  if (stored.is_dirty) {
    dirty_block_count_ += stored.data.size() / kBlockSize;
    cache_.dirty_block_count_ += stored.data.size() / kBlockSize;
  } else if (!stored.is_spare()) {
    cache_.lru_.push_back(stored);
  }
  return stored;
}

void FileCache::erase(uint64_t begin, uint64_t end) {
  for (auto position = find_overlap(begin); position != segments_.end() && position->first < end;) {
    Segment erased = std::move(position->second);
    erased.swap_nodes(position->second);  // Keeps the position in its list.
    position = segments_.erase(position);
    if (erased.is_dirty) {
      dirty_block_count_ -= erased.data.size() / kBlockSize;
      cache_.dirty_block_count_ -= erased.data.size() / kBlockSize;
    }
    const auto keep_part = [&](uint64_t part_begin, uint64_t part_end) {
      if (!erased.shared_charge) {
        erased.shared_charge = std::make_shared<DataCache::Charge>(std::move(erased.charge));
      }
      const uint64_t first_index = part_begin - erased.first_block;
      Segment& part = add_segment(
          {.file = this,
           .first_block = part_begin,
           .data = slice_blocks(erased.data, first_index, part_end - part_begin),
           .charge = {cache_, 0},
           .shared_charge = erased.shared_charge,
           .is_dirty = erased.is_dirty,
           .sequence = erased.sequence,
           .spare_data = slice_blocks(erased.spare_data, first_index, part_end - part_begin)});
      if (part.is_spare()) {
        cache_.spare_segments_.insert(cache_.spare_segments_.iterator_to(erased), part);
      }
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
