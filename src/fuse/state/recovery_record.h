// Keeps a RecoveryMemory current. See journal/daemon-restart.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <string_view>

#include "fuse/state/recovery_memory.h"

namespace rollfs {

// Without a memory, as in a session that has no supervisor, it stores nothing.
class RecoveryRecord {
 public:
  // Identifies a stored name. 0 stands for none.
  using NameSlot = uint32_t;
  using NameVisitor = std::function<void(NameSlot slot, KernelInodeId inode, KernelInodeId parent,
                                         std::string_view text)>;

  // Empties `memory`, and stores to it from now on.
  void reset_memory(RecoveryMemory& memory);
  // Continues with the content of `memory`. The caller owns the slots of the visited names.
  void adopt_memory(RecoveryMemory& memory, const NameVisitor& visit_name);
  [[nodiscard]] bool has_memory() const { return memory_ != nullptr; }

  void record_request(uint64_t request_id) {
    if (memory_ != nullptr) {
      memory_->last_request_id = std::max(memory_->last_request_id, request_id);
    }
  }
  // Call it with 1 and -1 around the execution of a resent request.
  void add_repeated_requests(int count) { memory_->repeated_request_count += count; }

  // Returns what a crashed daemon has recorded for the request, or a new record. Returns null
  // without a memory.
  RecordedChange* begin_change(uint64_t request_id);
  void end_change(const RecordedChange& change) { changes_.erase(change.slot_index); }
  // Call it once the kernel has resent all requests. The crashed daemon has answered the others.
  void erase_inherited_changes();

  // Keeps the `receipt` of a CREATE for the GETATTR that the same open() can send, until
  // end_creation() or the erasure of `inode`. Requires a memory.
  void keep_creation(const ChangeReceipt& receipt, KernelInodeId inode, uint32_t thread_id);
  // Returns null unless `thread_id` has created `inode`, and the receipt is still kept.
  const ChangeReceipt* find_creation(KernelInodeId inode, uint32_t thread_id);
  void end_creation(KernelInodeId inode);
  [[nodiscard]] size_t get_creation_count() const { return creation_indexes_.size(); }

  // The result is valid until the next call.
  RecordedInode& get_inode(KernelInodeId inode) {
    if (memory_ != nullptr && inode < memory_->inode_limit) [[likely]] {
      return memory_->inodes[inode];
    }
    return add_inode(inode);
  }
  void erase_inode(KernelInodeId inode);

  // A name that does not fit is omitted. After a crash, the kernel then keeps its file until it
  // needs the memory.
  NameSlot insert_name(KernelInodeId inode, KernelInodeId parent, std::string_view text);
  void erase_name(NameSlot slot);

  // If an entry does not fit, the memory becomes invalid, so that a crash ends the mount.
  void set_entry(EntryKind kind, KernelInodeId inode, uint64_t key, uint64_t value = 0);
  void erase_entry(EntryKind kind, KernelInodeId inode, uint64_t key);
  void erase_entries(EntryKind kind, KernelInodeId inode);
  [[nodiscard]] std::vector<RecordedEntry> list_entries(EntryKind kind);

 private:
  using EntryKey = std::tuple<EntryKind, KernelInodeId, uint64_t>;

  RecordedInode& add_inode(KernelInodeId inode);
  void handle_overflow(uint32_t capacity, std::string_view content);

  RecoveryMemory* memory_ = nullptr;
  RecordedInode discarded_inode_{};  // Takes the stores while there is no memory.
  SharedSlots<ShortRecordedName, RecoveryMemory::kShortNameCapacity> short_names_;
  SharedSlots<LongRecordedName, RecoveryMemory::kLongNameCapacity> long_names_;
  SharedSlots<RecordedEntry, RecoveryMemory::kEntryCapacity> entries_;
  std::map<EntryKey, uint32_t> entry_indexes_;
  SharedSlots<RecordedChange, RecoveryMemory::kChangeCapacity> changes_;
  std::map<uint64_t, uint32_t> inherited_change_indexes_;  // By request identifier.
  boost::unordered_flat_map<KernelInodeId, uint32_t> creation_indexes_;
};

}  // namespace rollfs
