// Reading, copy-on-write writing and truncation of file data, and its write-back when the kInode
// lock moves to another node.
#pragma once

#include "dlm/lock_pin.h"
#include "fs/inode/block_layout.h"
#include "fs/inode/deferred_writes.h"
#include "fs/inode/reference_table.h"
#include "fs/inode/remote_reader.h"
#include "fs/open_files/open_files.h"
#include "fs/policy/lock_predictor.h"
#include "fs/policy/read_ahead.h"
#include "fs/policy/write_contention.h"
#include "fs/quota/quota_manager.h"

namespace rollfs {

// An overwrite on a full volume whose data is in borrowed blocks, and has yet to move back.
struct InPlaceOverwrite {
  struct Part {
    uint64_t first_block = 0;  // In the file.
    Buffer data;
    OwnedRange original_blocks;
  };

  BorrowedBlocks borrowed;
  std::vector<Part> parts;
  // The blocks between the former end of the file and the write, if the reserve is low.
  BlockInterval skipped_blocks;
};

struct StagingOptions {
  bool omits_checksums = false;
  // Unwritten blocks are replaced by reserved ones. Otherwise they are written in place, which
  // requires that they are WriteTargets and not withheld.
  bool replaces_unwritten = false;
};

class FileData : private LockHooks {
 public:
  FileData(Volume& volume, SlotTable& table, SpaceManager& space, DataCache& cache,
           InodeCache& inodes, ReferenceTable& references, LockPredictor& predictor,
           OpenFiles& open_files, QuotaManager& quotas);

  void set_remote_reader(RemoteReader& reader) { remote_reader_ = &reader; }
  RemoteReader& get_remote_reader() { return *remote_reader_; }

  // Uses the RemoteReader if it can, which it never does while the inode is cached.
  Task<Result<BufferList>> read(InodeId id, uint64_t offset, size_t size);
  Task<Result<BufferList>> lock_and_read(InodeId id, uint64_t offset, size_t size);
  Task<Result<BufferList>> read_locked(LockedInode inode, uint64_t offset, size_t size);
  // Ignores dirty data.
  static Task<Result<uint64_t>> seek_locked(Inode& inode, uint64_t offset, SeekTarget target);
  // Loads at most the first `max_size` bytes of a file or a symbolic link into the cache.
  Task<Result<>> prefetch_data(InodeId id, uint64_t max_size);
  Task<Result<>> write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options);
  Task<Result<uint64_t>> seek(InodeId id, uint64_t offset, SeekTarget target);
  Task<Result<>> change_range(InodeId id, RangeChange change);
  Task<Result<>> synchronize(InodeId id);
  // Drops the data that exists only in the cache, of an orphan that this node no longer references.
  Task<Result<>> discard_dirty_data(InodeId id);
  // Follows the first reference of an incarnation to `id`. Defined in file_restoration.cpp.
  Task<Result<>> restore_cached_data(InodeId id);
  ScratchJournal& get_journal() { return journal_; }
  // Locks the inode in EX, and makes its extents map all of its data and nothing else.
  Task<Result<LockedInode>> lock_with_exact_extents(InodeId id);

  // See Filesystem. Defined in file_pins.cpp.
  Task<Result<>> pin_file(InodeId id);
  Task<Result<>> pin_size(InodeId id);
  void unpin_file(InodeId id);
  Task<Result<>> record_write_intent(InodeId id, uint32_t mount_tag, uint64_t offset,
                                     uint64_t size);
  [[nodiscard]] bool is_pinned(InodeId id) const { return pins_.contains(id); }
  Task<Result<bool>> reserve_range(InodeId id, uint64_t offset, uint64_t size);
  void release_range(InodeId id, uint64_t offset, uint64_t size);

  // See Filesystem. Defined in file_parts.cpp.
  Task<Result<RetainedLock>> retain_lock(InodeId id, bool is_exclusive);
  Task<Result<BufferList>> read_part(RetainedLock lock, uint64_t offset, size_t size);
  Task<Result<>> write_part(RetainedLock lock, uint64_t offset, ByteSpan data,
                            WriteOptions options);

  // See Filesystem. Defined in file_stores.cpp.
  Task<Result<bool>> try_write_stores(InodeId id, std::span<const PageRun> runs);

  // Makes the results of stage_write() durable.
  Task<Result<>> commit_write(Inode& inode);
  DeferredWrites& get_deferred_writes() { return deferred_writes_; }
  WriteContention& get_contention() { return contention_; }
  OpenFiles& get_open_files() { return open_files_; }
  SizeExchange& get_sizes() { return open_files_.get_sizes(); }

  // The following methods require the kInode lock in EX.

  // Precedes each change of the data or the size, under the same guard.
  Task<Result<>> prepare_data_change(const LockedInode& inode);
  // Changes the file in its last step, so the caller can change other objects atomically with it.
  // Returns false if the write has no effect. On a full volume it fails with ENOSPC, unless it can
  // set `overwrite`, which the caller then passes to finish_overwrite(). Without that, it fails
  // with ETIMEDOUT if its last step would follow `deadline`.
  Task<Result<bool>> stage_write(Inode& inode, uint64_t offset, ByteSpan data, WriteOptions options,
                                 std::optional<InPlaceOverwrite>* overwrite = nullptr,
                                 std::optional<TimePoint> deadline = {});
  Task<Result<>> finish_overwrite(Inode& inode, InPlaceOverwrite overwrite);
  // Sets blocks aside, in memory, for the holes and the retained blocks among the file blocks
  // [begin, end). Until release_blocks(), which must precede the loss of the lock, a store to them
  // has no ENOSPC.
  Task<Result<>> reserve_blocks(Inode& inode, uint64_t begin, uint64_t end);
  void release_blocks(Inode& inode, uint64_t begin, uint64_t end);  // Needs no guard.
  // Returns, as holes, the loaded blocks [begin, end) that a snapshot retains or is about to.
  [[nodiscard]] BlockLayout list_retained_blocks(const Inode& inode, uint64_t begin,
                                                 uint64_t end) const;
  // Sets the size in its last step, so the caller can change other fields atomically with it. The
  // caller then passes the result to try_finish_truncation().
  Task<Result<InPlaceOverwrite>> resize(Inode& inode, uint64_t size);
  // Frees the extents past the end of the file and in its unfinished hole, in transactions of
  // bounded size.
  Task<Result<>> finish_truncation(Inode& inode);
  // The same, after a change that has taken effect. A failure leaves the rest to the next change.
  Task<> try_finish_truncation(Inode& inode, InPlaceOverwrite overwrite);
  // Sets the size to 0 and frees every extent. For an orphan, which the slot table already lists.
  Task<Result<>> remove_all_data(Inode& inode);
  // Writes the content of a new, empty inode. `reservation` covers its blocks.
  void write_initial_data(Inode& inode, ByteSpan data, Reservation& reservation);

  // Returns when the kernel has no attributes of `id`, and no name that its lock backs.
  Task<> revoke_kernel_metadata(InodeId id);

 private:
  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  // Writes the records in the range of `number` home, with one command where they are adjacent.
  Task<Result<>> flush_range(RecordNumber number);
  // Commits the record and returns its lock value. Writes it home too, unless this node can stay
  // its owner.
  Task<Result<LockValue>> pass_record(RecordNumber number, LockMode target_mode);

  // True if no other node can reach the file, neither now nor after a crash that follows a commit.
  [[nodiscard]] bool is_private(const Inode& inode) const;

  Task<Result<BufferList>> read_remotely(InodeId id, uint64_t offset, size_t size);
  Task<Result<>> write_locked(LockedInode inode, uint64_t offset, ByteSpan data,
                              WriteOptions options);
  // Updates the fields after the blocks of a write that ends at `end_offset` are in place.
  void record_write(Inode& inode, uint64_t end_offset, const WriteOptions& options);
  Task<Result<>> free_unmapped_extents(Inode& inode);
  Task<Result<BufferList>> read_around_hole(LockedInode inode, uint64_t offset, size_t size);
  Task<Result<BufferList>> load_blocks(Inode& inode, uint64_t begin, uint64_t end);
  Task<Result<BufferList>> read_blocks(Inode& inode, uint64_t begin, uint64_t end);
  Task<Result<>> read_extent(Inode& inode, Extent extent, Buffer& output);
  Task<Result<>> copy_block(Inode& inode, uint64_t block, MutableByteSpan output);
  Task<Result<Buffer>> extend_to_blocks(Inode& inode, uint64_t offset, ByteSpan data);
  void discard_cached_data(Inode& inode, uint64_t first_block);
  void update_dirty_reservation(Inode& inode);
  // Makes the dirty blocks durable. Precedes each change of them that bypasses the journal.
  Task<Result<>> write_back(Inode& inode);
  Task<Result<>> free_extents_past_end(Inode& inode);
  void list_truncation(InodeId id);

  // file_restoration.cpp
  Task<> write_back_during_shortages();

  // file_blocks.cpp
  static QuotaCharge make_block_charge(const Inode& inode, uint64_t block_count);
  bool can_cache_data(const Inode& inode, uint64_t size);
  // Writes to a file that exists only in the cache. Returns false if that needs a read or a wait.
  bool try_append_in_cache(const LockedInode& inode, uint64_t offset, ByteSpan data,
                           const WriteOptions& options);
  void insert_dirty_blocks(Inode& inode, uint64_t first_block, Buffer data,
                           Reservation reservation);
  Task<Result<>> put_blocks(Inode& inode, uint64_t first_block, Buffer data, SpacePriority priority,
                            std::optional<InPlaceOverwrite>* overwrite = nullptr,
                            std::optional<TimePoint> deadline = {});
  Task<Result<InPlaceOverwrite>> overwrite_on_full_volume(Inode& inode, uint64_t first_block,
                                                          Buffer data);
  Task<Result<>> move_blocks_back(Inode& inode, std::vector<InPlaceOverwrite::Part> parts);
  Task<Result<>> fill_unwritten_extents(Inode& inode, uint64_t begin, uint64_t end);
  void stage_in_borrowed_blocks(Inode& inode, const FileCache::Run& run, StagingOptions options,
                                InPlaceOverwrite& overwrite);
  void stage_blocks(Inode& inode, uint64_t first_block, Buffer data, Reservation& reservation,
                    StagingOptions options = {});
  Extents stage_and_map_blocks(Inode& inode, uint64_t first_block, Buffer data,
                               Reservation& reservation, StagingOptions options);
  static BlockNumber choose_goal(const Inode& inode, uint64_t block);
  static Extents replace_extents(Inode& inode, uint64_t begin, uint64_t end, Extents inserted);
  static SpacePriority get_reclaim_priority(const Inode& inode) {
    return inode.get_fields().link_count > 0 ? SpacePriority::kReclaim
                                             : SpacePriority::kUnversioned;
  }
  void free_blocks(const Inode& inode, const Extents& extents);

  // file_pins.cpp
  // As prepare_data_change(), but keeps the pages of this node, from which the data comes.
  Task<Result<>> prepare_stores(const LockedInode& inode);
  // Returns InodeFields::owners as of the store of `header` at offset 0, if that affects them.
  Task<Result<std::optional<SharedMemoryOwners>>> find_mutex_owners(Inode& inode, ByteSpan header);
  // Yields true if writable pages of that range require InodeFields::has_mapped_holes.
  Task<Result<bool>> needs_hole_mark(InodeId id, uint64_t offset, uint64_t size);
  // Unless the file is pinned. The next commit includes the change.
  Task<Result<>> clear_write_intent(const std::shared_ptr<Inode>& inode);

  // file_ranges.cpp
  struct Preallocation;
  Task<Result<LockedInode>> lock_for_range_change(InodeId id, const RangeChange& change);
  Task<Result<>> preallocate(Inode& inode, const RangeChange& change, Preallocation& preallocation);
  Task<Result<Reservation>> reserve_replacements(Inode& inode, const RangeChange& change);
  Task<Result<>> allocate_unwritten(Inode& inode, uint64_t begin, uint64_t end,
                                    QuotaReservation& quota, bool includes_nodes = false);
  Task<Result<InPlaceOverwrite>> start_hole(Inode& inode, uint64_t begin, uint64_t end,
                                            bool keeps_blocks);
  Task<Result<InPlaceOverwrite>> stage_zeroed_blocks(Inode& inode,
                                                     std::vector<FileCache::Run> blocks,
                                                     uint64_t freed_begin, uint64_t freed_end);
  Task<Result<Reservation>> prepare_zeroing(Inode& inode, Extents& extents, uint64_t begin,
                                            uint64_t end);
  Task<Result<Buffer>> copy_with_zeros(Inode& inode, uint64_t offset, size_t size);
  Task<Result<>> make_unwritten(Inode& inode, Extents extents, uint64_t begin, uint64_t end);
  Task<Result<>> finish_hole(Inode& inode);

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  DataCache& cache_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  LockPredictor& predictor_;
  OpenFiles& open_files_;
  QuotaManager& quotas_;
  RemoteReader* remote_reader_ = nullptr;
  // The kTruncation entries of the truncations that are in progress here, by inode number.
  boost::unordered_flat_map<RecordNumber, TablePosition> truncations_;
  // The result of reserve_replacements() for each range that is being zeroed, by inode number.
  std::map<RecordNumber, Reservation> replacements_;
  std::map<InodeId, LockPin> pins_;
  std::set<InodeId> shared_pins_;     // Those of `pins_` that only pin_size() has requested.
  uint64_t reserved_hole_count_ = 0;  // In blocks, of all files, with their extent nodes.
  ScratchJournal journal_;
  ReadAhead read_ahead_;
  WriteContention contention_{volume_.get_loop()};
  DeferredWrites deferred_writes_{volume_, inodes_, std::bind_front(&FileData::is_pinned, this)};
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
