#include "wal/mirrored_ring.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/probe.h"
#include "format/log_compression.h"
#include "format/spare_space.h"
#include "runtime/combinators.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

Task<Result<>> read_into(BlockDevice& disk, uint64_t offset, size_t size, Buffer& buffer) {
  buffer = CO_TRY(co_await read_or_zero_fill(disk, offset, size));
  co_return {};
}

struct StoredEntry {
  LogEntry entry;
  uint64_t end_position = 0;
};

using EntriesByPosition = std::map<uint64_t, StoredEntry>;

// Frees the embedded blocks that the last entry proves durable. A ring can expand to 100 MiB of
// them.
void drop_durable_blocks(EntriesByPosition& entries) {
  const uint64_t last_sequence = entries.rbegin()->second.entry.durable_sequence;
  const uint64_t dropped_sequence =
      entries.size() > 1 ? std::next(entries.rbegin())->second.entry.durable_sequence : 0;
  for (auto stored = entries.rbegin();
       stored != entries.rend() && stored->second.entry.sequence > dropped_sequence; ++stored) {
    if (stored->second.entry.sequence <= last_sequence) {
      stored->second.entry.embedded_blocks.clear();
    }
  }
}

// Both copies of a ring, or of a part of it that does not wrap around.
class RingImage {
 public:
  explicit RingImage(const LogLocation& log) : log_(log) {}

  Task<Result<>> read(uint64_t ring_offset, uint64_t size) {
    ring_offset_ = ring_offset;
    std::vector<Task<Result<>>> reads;
    reads.reserve(kLogCopyCount);
    for (size_t index = 0; index < kLogCopyCount; ++index) {
      const uint64_t offset = get_mirrored_ring_offset(log_.superblock, log_.slot, index);
      reads.push_back(read_into(log_.disk, offset + ring_offset, size, buffers_.at(index)));
    }
    CO_TRY(co_await run_all(log_.loop, std::move(reads)));
    for (uint64_t offset = 0; offset < size; offset += sector_size_) {
      Copies& copies = sectors_.emplace_back();
      for (size_t index = 0; index < kLogCopyCount; ++index) {
        copies.at(index) =
            decode_log_sector(buffers_.at(index).get_span().subspan(offset, sector_size_),
                              ring_offset + offset, log_.superblock, log_.slot);
      }
    }
    co_return {};
  }

  // Returns nothing if no sector is valid.
  [[nodiscard]] std::optional<uint64_t> find_latest_log_id() const {
    std::optional<uint64_t> log_id;
    visit_sectors(
        [&](const LogSector& sector) { log_id = std::max(log_id.value_or(0), sector.log_id); });
    return log_id;
  }

  // A sector that has overwritten an entry states a tail beyond that entry.
  [[nodiscard]] uint64_t find_tail_position(uint64_t log_id) const {
    uint64_t position = 0;
    visit_sectors([&](const LogSector& sector) {
      position = std::max(position, sector.log_id == log_id ? sector.tail_position : 0);
    });
    return position;
  }

  // Returns the end of the last sector that either copy has.
  [[nodiscard]] uint64_t find_head_position(uint64_t log_id) const {
    uint64_t position = 0;
    visit_sectors([&](const LogSector& sector) {
      position = std::max(position, sector.log_id == log_id ? sector.position + sector_size_ : 0);
    });
    return position;
  }

  [[nodiscard]] Result<EntriesByPosition> parse_entries(uint64_t log_id) const {
    std::map<uint64_t, const LogSector*> by_position;
    visit_sectors([&](const LogSector& sector) {
      if (sector.log_id == log_id) {
        by_position.emplace(sector.position, &sector);
      }
    });
    EntriesByPosition entries;
    for (auto next = by_position.begin(); next != by_position.end();) {
      const uint64_t position = next->second->entry_position;
      Bytes bytes;
      uint64_t end_position = 0;
      for (; next != by_position.end() && next->second->entry_position == position; ++next) {
        append_bytes(bytes, next->second->payload);
        end_position = next->first + sector_size_;
      }
      if (get_framed_size(bytes.size(), log_.superblock) != end_position - position) {
        continue;  // A sector is missing.
      }
      if (auto entry = TRY(decode_stored_log_entry(bytes, log_id, log_.superblock))) {
        entries[position] = {std::move(*entry), end_position};
        drop_durable_blocks(entries);
      }
    }
    return entries;
  }

  // True if the first missing sector of the entry at `position` has an older, valid copy. The
  // entry was then never acknowledged.
  [[nodiscard]] bool is_torn(uint64_t log_id, uint64_t position) const {
    while (contains(position) && find_current_copy(log_id, position)) {
      position += sector_size_;
    }
    return contains(position) && (get_copies(position)[0] || get_copies(position)[1]);
  }

  // Appends the writes of the sectors from `position` to `end_position` that have only one copy.
  void add_restorations(std::vector<DiskWrite>& writes, uint64_t log_id, uint64_t position,
                        uint64_t end_position) const {
    for (; position < end_position; position += sector_size_) {
      const size_t source = find_current_copy(log_id, position).value_or(0);
      if (const size_t target = 1 - source;
          !is_current(get_copies(position).at(target), log_id, position)) {
        count_probe("wal.log_sector_restored");
        writes.push_back(
            {get_mirrored_ring_offset(log_.superblock, log_.slot, target) + (position % ring_size_),
             {buffers_.at(source).slice(get_buffer_offset(position), sector_size_)}});
      }
    }
  }

 private:
  using Copies = std::array<std::optional<LogSector>, kLogCopyCount>;

  static bool is_current(const std::optional<LogSector>& sector, uint64_t log_id,
                         uint64_t position) {
    return sector && sector->log_id == log_id && sector->position == position;
  }

  void visit_sectors(const std::function<void(const LogSector&)>& visit) const {
    for (const Copies& copies : sectors_) {
      for (const std::optional<LogSector>& sector : copies) {
        if (sector) {
          visit(*sector);
        }
      }
    }
  }

  [[nodiscard]] uint64_t get_buffer_offset(uint64_t position) const {
    return (position + ring_size_ - ring_offset_) % ring_size_;
  }
  [[nodiscard]] bool contains(uint64_t position) const {
    return get_buffer_offset(position) < buffers_.front().size();
  }
  [[nodiscard]] const Copies& get_copies(uint64_t position) const {
    return sectors_.at(get_buffer_offset(position) / sector_size_);
  }
  [[nodiscard]] std::optional<size_t> find_current_copy(uint64_t log_id, uint64_t position) const {
    for (size_t index = 0; index < kLogCopyCount; ++index) {
      if (is_current(get_copies(position).at(index), log_id, position)) {
        return index;
      }
    }
    return std::nullopt;
  }

  LogLocation log_;
  uint64_t sector_size_ = log_.superblock.sector_size;
  uint64_t ring_size_ = get_mirrored_ring_size(log_.superblock);
  uint64_t ring_offset_ = 0;  // Of the start of `buffers_`.
  std::array<Buffer, kLogCopyCount> buffers_;
  std::vector<Copies> sectors_;  // They point into `buffers_`.
};

Task<Result<RingContents>> read_ring_part(LogLocation log, LogHeader header, uint64_t ring_offset,
                                          uint64_t size) {
  RingImage image(log);
  CO_TRY(co_await image.read(ring_offset, size));
  EntriesByPosition stored = CO_TRY(image.parse_entries(header.log_id));
  const uint64_t tail_position =
      std::max(header.tail_position, image.find_tail_position(header.log_id));

  RingContents contents;
  uint64_t position = tail_position;
  for (auto previous = std::make_reverse_iterator(stored.lower_bound(position));
       previous != stored.rend() && previous->second.end_position == position; ++previous) {
    contents.trimmed_entries.push_back(std::move(previous->second.entry));
    position = previous->first;
  }
  std::ranges::reverse(contents.trimmed_entries);

  position = tail_position;
  uint64_t next_sequence = position == header.tail_position ? header.tail_sequence : UINT64_MAX;
  auto next = stored.lower_bound(position);
  for (; next != stored.end() && next->first == position; ++next) {
    next_sequence = next->second.entry.sequence + 1;
    position = next->second.end_position;
    contents.entries.push_back(std::move(next->second.entry));
  }
  for (; next != stored.end(); ++next) {
    count_probe("wal.entry_after_gap");
    if (next->second.entry.durable_sequence >= next_sequence) {
      co_return make_error(
          kErrorCorrupt, "committed log entry {} has a bad checksum in both copies", next_sequence);
    }
  }
  if (!image.is_torn(header.log_id, position)) {
    co_return make_error(kErrorCorrupt, "both copies of the log entry at position {} are damaged",
                         position);
  }
  image.add_restorations(contents.restorations, header.log_id, tail_position, position);
  co_return contents;
}

}  // namespace

Task<Result<RingContents>> read_mirrored_ring(LogLocation log, LogHeader header, LogScan scan) {
  const uint64_t ring_size = get_mirrored_ring_size(log.superblock);
  if (scan == LogScan::kTailWindow) {
    const uint64_t offset = header.tail_position % ring_size;
    Result<RingContents> contents =
        co_await read_ring_part(log, header, offset, std::min(kTailWindowSize, ring_size - offset));
    if (contents || contents.error().code != kErrorCorrupt) {
      co_return contents;
    }
  }
  co_return co_await read_ring_part(log, header, 0, ring_size);
}

Task<Result<std::optional<std::vector<LogEntry>>>> salvage_mirrored_ring(
    LogLocation log, std::optional<uint64_t> log_id) {
  RingImage image(log);
  CO_TRY(co_await image.read(0, get_mirrored_ring_size(log.superblock)));
  const std::optional<uint64_t> latest_log_id = image.find_latest_log_id();
  if (!latest_log_id) {
    co_return std::nullopt;
  }
  const uint64_t salvaged_log_id = log_id.value_or(*latest_log_id);
  EntriesByPosition stored = CO_TRY(image.parse_entries(salvaged_log_id));
  std::vector<LogEntry> entries;
  for (auto next = stored.lower_bound(image.find_tail_position(salvaged_log_id));
       next != stored.end(); ++next) {
    entries.push_back(std::move(next->second.entry));
  }
  co_return entries;
}

// The completed writes end at most one window before the head, and between the tail and the head.
Task<Result<std::vector<DiskRange>>> find_last_write_window(LogLocation log, uint64_t log_id) {
  const uint64_t ring_size = get_mirrored_ring_size(log.superblock);
  RingImage image(log);
  CO_TRY(co_await image.read(0, ring_size));
  std::vector<DiskRange> ranges;
  if (image.find_latest_log_id() > log_id) {
    co_return ranges;
  }
  const uint64_t window_size = get_log_window_size(log.superblock);
  const uint64_t head_position = image.find_head_position(log_id);
  const uint64_t end_position = head_position + window_size;
  for (uint64_t position = std::max(head_position - std::min(head_position, window_size),
                                    image.find_tail_position(log_id));
       position < end_position; position += ranges.back().size) {
    const uint64_t ring_offset = position % ring_size;
    ranges.push_back({get_mirrored_ring_offset(log.superblock, log.slot, 1) + ring_offset,
                      std::min(end_position - position, ring_size - ring_offset)});
  }
  co_return ranges;
}

}  // namespace rollfs
