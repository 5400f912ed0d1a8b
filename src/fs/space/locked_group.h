// The header and the bitmaps of one allocation group, under its lock.
#pragma once

#include "format/group.h"
#include "fs/volume.h"

namespace rollfs {

uint64_t count_set_bits(const std::vector<SectorPtr>& bitmaps);

class LockedGroup {
 public:
  // Takes the lock in EX. Replaces a damaged or stale header with its copy, and the reverse. If the
  // volume has format 2, so has `header`.
  static Task<Result<LockedGroup>> lock(const Volume& volume, GroupIndex index);

  [[nodiscard]] GroupIndex get_index() const { return index_; }
  // True if lock() has added sums or a copy, which only store_header() makes durable.
  [[nodiscard]] bool is_converted() const { return is_converted_; }

  // Returns `count` initialized sectors from the index `first`. Fails with kErrorCorrupt if one of
  // them, or another in their regions, is damaged or stale.
  [[nodiscard]] Task<Result<std::vector<SectorPtr>>> load_verified_bitmaps(UnitKind kind,
                                                                           uint64_t first,
                                                                           uint64_t count) const;
  // For a header without sums. Reads the whole bitmap, and fails with kErrorCorrupt if its number
  // of clear bits differs from that in the header.
  Task<Result<>> verify_free_count(UnitKind kind);
  // Durably sets all bits in the initialized sectors of one region. Updates only its sum in
  // `header`.
  Task<Result<std::vector<SectorPtr>>> fill_region(UnitKind kind, uint64_t first, uint64_t count);
  // store_header() must follow in the same step.
  void store_bitmap(UnitKind kind, const SectorPtr& sector, Bytes bitmap);
  // Returns the offsets of the updated sectors.
  std::vector<uint64_t> store_header();

  GroupHeader header;

 private:
  LockedGroup(const Volume& volume, GroupIndex index, LockGuard guard)
      : volume_(&volume), index_(index), guard_(std::move(guard)) {}

  Task<Result<>> load_header();
  Task<Result<>> add_header_sector(uint64_t offset, Result<SectorPtr> sector);
  [[nodiscard]] Task<Result<std::vector<SectorPtr>>> load_bitmaps(UnitKind kind, uint64_t begin,
                                                                  uint64_t end) const;
  Result<> check_free_count(UnitKind kind, const std::vector<SectorPtr>& bitmaps);
  Task<Result<>> add_bitmap_sums();
  Task<Result<>> try_add_copy();

  const Volume* volume_;
  GroupIndex index_;
  LockGuard guard_;
  bool is_converted_ = false;
  std::vector<SectorPtr> header_sectors_;  // The header, and its copy if it has one.
};

}  // namespace rollfs
