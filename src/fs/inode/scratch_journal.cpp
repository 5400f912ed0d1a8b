#include "fs/inode/scratch_journal.h"

#include <algorithm>
#include <atomic>
#include <ranges>

#include "base/copy_bytes.h"

namespace rollfs {
namespace {

// The reader starts only after the writer has died, so only the compiler needs a barrier.
void store_in_order(uint64_t& target, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  target = value;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace

void ScratchJournal::attach_memory(MutableByteSpan memory) {
  if (memory.size() < sizeof(Header)) {
    return;
  }
  header_ = reinterpret_cast<Header*>(memory.data());
  memory = memory.subspan(sizeof(Header));
  entries_ = {reinterpret_cast<Entry*>(memory.data()), memory.size() / sizeof(Entry)};
  CHECK(header_->entry_limit <= entries_.size());
  for (uint32_t index = 0; index < header_->entry_limit; ++index) {
    const Entry& entry = entries_[index];
    if (entry.sequence == 0 || entry.sequence > header_->published_sequence) {
      free_entry(index);
    } else {
      insert_entry(inherited_files_[entry.id], index);
    }
  }
}

uint32_t ScratchJournal::count_blocks(ByteSpan memory) {
  if (memory.size() < sizeof(Header)) {
    return 0;
  }
  const std::span entries(reinterpret_cast<const Entry*>(memory.subspan(sizeof(Header)).data()),
                          reinterpret_cast<const Header*>(memory.data())->entry_limit);
  return std::ranges::count_if(entries, [](const Entry& entry) { return entry.sequence != 0; });
}

bool ScratchJournal::can_add(const FileBlocks& file, uint64_t block_count) const {
  return header_ != nullptr && file.size() + block_count <= entries_.size() / kMinFileCount &&
         block_count <= free_indexes_.size() + entries_.size() - header_->entry_limit;
}

void ScratchJournal::add_blocks(InodeId id, uint64_t first_block, ByteSpan data) {
  CHECK(unpublished_indexes_.empty());
  for (uint64_t block = first_block; !data.empty(); ++block, data = data.subspan(kBlockSize)) {
    if (free_indexes_.empty()) {
      CHECK(header_->entry_limit < entries_.size());
      free_indexes_.push_back(header_->entry_limit++);
    }
    Entry& entry = entries_[unpublished_indexes_.emplace_back(free_indexes_.back())];
    free_indexes_.pop_back();
    store_in_order(entry.sequence, header_->published_sequence + 1);
    entry.id = id;
    entry.block = block;
    copy_bytes(data.first(kBlockSize), entry.data.begin());
  }
}

void ScratchJournal::publish_write(FileBlocks& file, const InodeFields& fields) {
  if (unpublished_indexes_.empty()) {
    return;
  }
  for (const uint32_t index : unpublished_indexes_) {
    entries_[index].fields = {fields.size, fields.change_time, fields.mode};
  }
  store_in_order(header_->published_sequence, header_->published_sequence + 1);
  for (const uint32_t index : unpublished_indexes_) {
    insert_entry(file, index);
  }
  unpublished_indexes_.clear();
}

void ScratchJournal::insert_entry(FileBlocks& file, uint32_t index) {
  const auto [position, is_new] = file.try_emplace(entries_[index].block, index);
  if (!is_new) {
    const bool is_newer = entries_[index].sequence > entries_[position->second].sequence;
    free_entry(is_newer ? std::exchange(position->second, index) : index);
  }
}

void ScratchJournal::free_entry(uint32_t index) {
  store_in_order(entries_[index].sequence, 0);
  free_indexes_.push_back(index);
}

void ScratchJournal::erase_blocks(FileBlocks& file) {
  for (const auto& [block, index] : std::exchange(file, {})) {
    free_entry(index);
  }
}

const ScratchJournal::FileBlocks* ScratchJournal::find_inherited_file(InodeId id) const {
  const auto found = inherited_files_.find(id);
  return found == inherited_files_.end() ? nullptr : &found->second;
}

void ScratchJournal::erase_inherited_file(InodeId id) {
  if (auto file = inherited_files_.extract(id)) {
    erase_blocks(file.mapped());
  }
}

void ScratchJournal::erase_inherited_files() {
  for (auto& [id, file] : std::exchange(inherited_files_, {})) {
    erase_blocks(file);
  }
}

ScratchJournal::WrittenFields ScratchJournal::get_latest_fields(const FileBlocks& file) const {
  return entries_[std::ranges::max(std::views::values(file), {},
                                   [this](uint32_t index) { return entries_[index].sequence; })]
      .fields;
}

Buffer ScratchJournal::copy_run(const FileBlocks& file, uint64_t first_block,
                                uint64_t max_count) const {
  uint64_t count = 0;
  while (count < max_count && file.contains(first_block + count)) {
    ++count;
  }
  Buffer run = Buffer::allocate(count * kBlockSize);
  for (uint64_t index = 0; index < count; ++index) {
    copy_bytes(entries_[file.at(first_block + index)].data,
               run.get_mutable_span().subspan(index * kBlockSize).begin());
  }
  return run;
}

}  // namespace rollfs
