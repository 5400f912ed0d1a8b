// The layout of the memory from which a daemon continues the mount of one that has crashed.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "format/file_types.h"
#include "fs/change_receipt.h"
#include "fuse/state/shared_slots.h"
#include "fuse/state/shared_state.h"
#include "node/reference_protection.h"

namespace rollfs {

// What the kernel holds of one inode. A count rises before the reply that raises the kernel's, so
// after a crash it can be too high, but never too low.
struct RecordedInode {
  uint64_t lookup_count;  // 0 marks an unused element.
  InodeId id;
  uint64_t last_release_id;  // The last RELEASE request that the counts include.
  uint32_t open_count;
  uint32_t read_write_count;
  uint32_t writable_count;
  uint32_t executing_count;
  uint32_t loss_count;
  uint32_t next_handle_number;
  bool is_directory;
  bool is_freed;
  // These are true for at least as long as a crash would lose what a call has acknowledged.
  bool has_unwritten_data;
  bool has_unwritten_stores;
  bool is_immutable;
  bool was_snapshot_inode;  // Of an unused element. See InodeIndexPool.

  [[nodiscard]] bool has_volatile_changes() const {
    return has_unwritten_data || has_unwritten_stores;
  }
};

template <size_t kMaxSize>
struct RecordedName {
  uint32_t inode;
  uint32_t parent;
  uint16_t size;
  std::array<char, kMaxSize> text;
};
using ShortRecordedName = RecordedName<50>;
using LongRecordedName = RecordedName<kMaxNameLength>;

// The comments give the meaning of RecordedEntry::key and RecordedEntry::value.
enum class EntryKind : uint32_t {
  kFcntlOwner,        // The owner, and the file handle.
  kFlockOwner,        // The same.
  kLostLock,          // The file handle.
  kDeniedProcess,     // The process identifier, and its start time or 0. The inode is 0.
  kLostChange,        // 0, and the error code above the 32 bits of the handle limit.
  kLostStores,        // 0, and 1 if they were stores to a mapping.
  kNotifiedHandle,    // The serial number of the handle.
  kUnreportedLoss,    // The inode number, and the generation above the 32 bits of the error. The
                      // inode is 0.
  kFailedAppend,      // That number above the 32 bits of the thread, and the lock owner.
  kRunningProgram,    // The layout hash above the 32 bits of the checksum, and the time hash.
  kRetired,           // Keeps the values of the later kinds.
  kUnscannedProcess,  // The process identifier. The inode is 0.
  kProgramVersion,    // 0, and the data version.
  kParentProcess,     // The identifiers of a process and of its parent. The inode is 0.
  kMountTag,          // 0 for mappings or 1 for deferred writes, and the tag. The inode is 0.
  // The opcode above the 32 bits of the parent of a CREATE or the thread of another request, and
  // the size in its reply. Release 1.3.0 has the key 0 for a SETATTR or LINK.
  kSizeCaller,
  kWriteHistory,      // The index of a value of a WriteHistory, and that value.
  kAcceptingHandle,   // The file handle.
  kReportingRequest,  // The file handle, and the identifier of the FSYNC.
  kProgramLayout,     // 0, and the joined layout hash.
  kInflatableSize,    // 0, and the cached size of a file that is open only for reading.
  kUnnoticedLoss,     // The inode number, and the generation above a flag. The inode is 0.
};

// One item of the state that few inodes have.
struct RecordedEntry {
  EntryKind kind;
  uint32_t inode;
  uint64_t key;
  uint64_t value;
};

// The progress of a request that changes the volume.
struct RecordedChange {
  ChangeReceipt receipt;
  uint64_t request_id = 0;
  uint32_t slot_index = 0;
  bool are_names_moved = false;  // A RENAME has updated the inode table.
  // A COPY_FILE_RANGE has copied the first size, and the receipt is for the rest of the second.
  uint32_t copied_size = 0;
  uint32_t pending_copied_size = 0;
  // Unless 0, the record belongs to no request. See RecoveryRecord::keep_creation().
  uint32_t created_inode = 0;
  uint32_t creator_thread_id = 0;
};

// Maps the part of the file of a SharedState that holds the ScratchJournal, for the life of the
// process. All daemons of a mount use the same part, which is empty at a live upgrade.
Result<MutableByteSpan> map_scratch_memory(int shared_state_descriptor);
// The same for the ReferenceProtection.
Result<ReferenceProtection*> map_reference_protection(int shared_state_descriptor);

// Follows the SharedState in its file, so every release passes it on in a live upgrade. It is not
// part of the handover format: each successor writes it anew. The file has two copies, so that a
// successor can complete the spare one before the commit. Release 1.2.0 uses only copy 0.
struct RecoveryMemory {
  struct Unmapper {
    void operator()(RecoveryMemory* memory) const;
  };
  using Pointer = std::unique_ptr<RecoveryMemory, Unmapper>;

  struct Description {
    uint64_t size;
    std::array<std::byte, 64 * kKiB> bytes;
  };

  static constexpr uint32_t kShortNameCapacity = 1U << 24U;
  static constexpr uint32_t kLongNameCapacity = 1U << 22U;
  static constexpr uint32_t kEntryCapacity = 1U << 24U;
  static constexpr uint32_t kChangeCapacity = 1U << 18U;

  // Extends the file of a SharedState if necessary.
  static Result<Pointer> map_file(int shared_state_descriptor, uint32_t copy_index = 0);
  // Returns the index of the copy that the daemon with `handover_count` uses.
  static uint32_t find_active_copy(int shared_state_descriptor, uint32_t handover_count);
  static uint64_t read_last_request_id(int shared_state_descriptor, uint32_t copy_index);
  // Discards what the successor of a failed upgrade has written.
  static Result<> invalidate_spare_copy(int shared_state_descriptor, uint32_t handover_count);

  // True if the daemon with `handover_count` has completed the content, in this layout.
  [[nodiscard]] bool is_valid(uint32_t handover_count) const;
  void set_valid(uint32_t handover_count);
  void set_invalid() { validity_tag = 0; }

  // The description holds the state that rarely changes. A crash leaves the old or the new one.
  Result<> store_description(ByteSpan bytes);
  [[nodiscard]] Bytes load_description() const;
  // Returns the inodes that the kernel holds or a pending change needs. The daemon may change the
  // memory meanwhile.
  [[nodiscard]] std::vector<RecordNumber> list_references() const;

  std::atomic<uint64_t> validity_tag;  // At this offset in every layout.
  uint64_t last_request_id;            // The highest that was read.
  int64_t repeated_request_count;      // The resent requests that are running.
  uint64_t rejoin_count;
  std::atomic<uint64_t> description_index;
  std::array<Description, 2> descriptions;
  uint64_t inode_limit;  // Only the elements of `inodes` below it are initialized.
  alignas(64) std::array<RecordedInode, kKernelInodeIdLimit> inodes;
  SharedSlotArray<ShortRecordedName, kShortNameCapacity> short_names;
  SharedSlotArray<LongRecordedName, kLongNameCapacity> long_names;
  SharedSlotArray<RecordedEntry, kEntryCapacity> entries;
  SharedSlotArray<RecordedChange, kChangeCapacity> changes;
};

}  // namespace rollfs
