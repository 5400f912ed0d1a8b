#include "fs/policy/read_ahead.h"

#include "disk/disk_pacer.h"
#include "fs/inode/block_reader.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxWindowSize = 8 * kMiB;
constexpr uint64_t kMaxLoadBlockCount = kMiB / kBlockSize;
constexpr size_t kMaxLoadCount = 32;
// A node can follow this many interleaved streams. More would make random reads match more often.
constexpr size_t kStreamsPerGeneration = 128;
// How many windows ahead of the data the extent nodes are loaded.
constexpr uint64_t kExtentWindowFactor = 8;

Task<> load_extents(LockedInode inode, uint64_t begin, uint64_t end) {
  std::ignore = co_await inode->extents.load(begin, end);  // As in ReadAhead::load().
}

}  // namespace

ReadAhead::ReadAhead(Volume& volume, uint64_t cache_capacity, BlockLoader load_blocks)
    : volume_(volume),
      max_window_(std::min(kMaxWindowSize, cache_capacity / 16) / kBlockSize),
      load_blocks_(std::move(load_blocks)),
      tasks_(volume.get_loop()) {}

Task<> ReadAhead::prepare_read(const std::shared_ptr<Inode>& inode, uint64_t begin, uint64_t end) {
  const uint64_t first_block = begin / kBlockSize;
  const uint64_t end_block = divide_rounding_up(end, kBlockSize);
  SequentialRead& state = inode->sequential_read;
  const RecordNumber number = inode->get_id().number;
  if (begin != state.next_offset) {
    if (state.requested_end > 0) {
      save_stream(number, state);
    }
    state = take_stream(number, begin).value_or(state);
  }
  if (apply_hint(volume_, begin != 0 && begin == state.next_offset)) {
    state.first_block = std::min(state.first_block, first_block);
    state.next_offset = end;
    start_loads(inode, end_block);
  } else {
    state = {.first_block = first_block, .next_offset = end};
    // Random reads of cached data must not fill the table.
    if (end < inode->get_fields().size && !inode->data.has_block(end_block)) {
      save_stream(number, state);
    }
  }
  return is_loading(number, first_block, end_block) ? wait_for_loads(number, first_block, end_block)
                                                    : Task<>();
}

void ReadAhead::save_stream(RecordNumber number, const SequentialRead& stream) {
  auto& [recent, older] = saved_streams_;
  if (recent.size() == kStreamsPerGeneration) {
    older.swap(recent);
    recent.clear();
  }
  recent[{number, stream.next_offset}] = stream;
}

std::optional<SequentialRead> ReadAhead::take_stream(RecordNumber number, uint64_t offset) {
  for (Streams& streams : saved_streams_) {
    if (const auto found = streams.find({number, offset}); found != streams.end()) {
      const SequentialRead stream = found->second;
      streams.erase(found);
      return stream;
    }
  }
  return std::nullopt;
}

bool ReadAhead::is_loading(RecordNumber number, uint64_t begin, uint64_t end) const {
  auto load = loads_.lower_bound({number, end});
  return load != loads_.begin() && (--load)->first.first == number && load->second > begin;
}

Task<> ReadAhead::wait_for_loads(RecordNumber number, uint64_t begin, uint64_t end) {
  while (is_loading(number, begin, end)) {
    co_await load_finished_.wait();
  }
}

// The window is four times what was read in sequence, so a short sequence wastes little.
void ReadAhead::start_loads(const std::shared_ptr<Inode>& inode, uint64_t end_block) {
  SequentialRead& state = inode->sequential_read;
  const uint64_t paced_window = volume_.pacer.get_read_ahead_limit() / kBlockSize;
  const uint64_t window =
      std::min({4 * (end_block - state.first_block), max_window_, paced_window});
  const uint64_t file_end = divide_rounding_up(inode->get_fields().size, kBlockSize);
  const uint64_t load_size = std::clamp<uint64_t>(window / 2, 1, kMaxLoadBlockCount);
  const RecordNumber number = inode->get_id().number;
  state.requested_end = std::max(state.requested_end, end_block);
  while (state.requested_end < file_end && state.requested_end + load_size <= end_block + window &&
         loads_.size() < kMaxLoadCount) {
    LockGuard guard = try_lock_blocks(volume_, inode->get_id());
    const uint64_t begin = state.requested_end;
    const uint64_t end = std::min(begin + load_size, file_end);
    if (!guard || !loads_.try_emplace({number, begin}, end).second) {
      return;
    }
    state.requested_end = end;
    tasks_.spawn_inline(load({std::move(guard), inode}, begin, end));
  }
  start_extent_load(inode, state.requested_end, window * kExtentWindowFactor);
}

// With checksums, a leaf maps at most 4 MiB, and its read would delay that of its data.
void ReadAhead::start_extent_load(const std::shared_ptr<Inode>& inode, uint64_t begin,
                                  uint64_t window) {
  uint64_t& extents_end = inode->sequential_read.extents_end;
  if (inode->extents.get_root_level() == 0 || extents_end >= begin + (window / 2)) {
    return;
  }
  if (LockGuard guard = try_lock_blocks(volume_, inode->get_id())) {
    const uint64_t first_block = std::max(begin, std::exchange(extents_end, begin + window));
    tasks_.spawn_inline(load_extents({std::move(guard), inode}, first_block, begin + window));
  }
}

Task<> ReadAhead::load(LockedInode inode, uint64_t begin, uint64_t end) {
  // After a failure, the read that needs the blocks repeats the load and reports the error.
  std::ignore = co_await load_blocks_(*inode, begin, end);
  loads_.erase({inode->get_id().number, begin});
  load_finished_.notify_all();
}

}  // namespace rollfs
