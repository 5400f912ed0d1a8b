// Moves unused records and blocks between the allocation groups and this node's slot table.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "fs/space/locked_group.h"
#include "fs/space/slot_table.h"

namespace rollfs {

// Returns how many blocks of each group only removals and overwrites may claim, so that both
// succeed on a full volume.
uint64_t get_group_reserve(const Superblock& superblock);

class GroupAllocator : private LockHooks {
 public:
  struct Request {
    UnitKind kind = UnitKind::kBlock;
    uint64_t count = 0;
    bool may_use_reserve = false;
    uint64_t kept_count = 0;  // With `may_use_reserve`: what it leaves in each group.
    size_t max_range_count = SIZE_MAX;
    // Receives each range in the step that enters it in the slot table. Records come one by one.
    std::function<void(OwnedRange)> accept_range;
  };

  GroupAllocator(Volume& volume, SlotTable& table);

  // Claims up to `request.count` units from one group, lowest address first. Returns their number,
  // which is 0 if no group header on the disk shows a free unit. Skips withheld blocks. During the
  // conversion, fails if audit_groups() does.
  Task<Result<uint64_t>> claim(Request request);
  // Clears the bits of `ranges` and erases their entries. Each range has at most kMaxReleaseCount
  // units. The ranges of a damaged group stay in the slot table. So do those of a group that cannot
  // be read, which `restore_range` receives.
  Task<Result<>> release(UnitKind kind, const std::vector<OwnedRange>& ranges,
                         std::function<void(OwnedRange)> restore_range);
  // Verifies the header and the bitmaps, and gives a used group the format of the volume. Fails
  // with kErrorCorrupt if damage remains. `repairs` sets all bits in the damaged regions of a
  // bitmap, which leaks their free units until an offline repair.
  Task<Result<>> scrub_group(GroupIndex index, bool repairs);

  static constexpr uint64_t kMaxReleaseCount = uint64_t{1} << 18;
  // Runs audit_group_usage() once. The conversion would give a reverted group valid sums.
  Task<Result<>> audit_groups();

 private:
  struct ReadAheadWindow {
    uint64_t offset = 0;
    Buffer content;
  };

  // The state of one claim from one group.
  struct ClaimCursor {
    const Quarantine& quarantine;
    uint64_t sector_index = 0;  // Of the bitmap.
    uint64_t missing_count = 0;
    size_t range_count = 0;
  };

  // Bitmap sectors by their index in the bitmap.
  using BitmapSectors = std::map<uint64_t, SectorPtr>;

  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Task<Result<>> load_bitmap(const LockedGroup& group, UnitKind kind, uint64_t sector_index,
                             SectorPtr& sector);
  Task<Result<uint64_t>> read_stale_version(GroupIndex group, UnitKind kind, uint64_t sector_index);
  Task<Result<>> load_next_bitmaps(LockedGroup& group, UnitKind kind, const ClaimCursor& cursor,
                                   BitmapSectors& sectors);
  void update_bitmap(LockedGroup& group, UnitKind kind, const SectorPtr& sector, Bytes bitmap);
  void store_header(LockedGroup& group);
  Task<Result<>> scrub_bitmap(LockedGroup& group, UnitKind kind, bool repairs);

  [[nodiscard]] uint64_t get_claimable_count(GroupHeader& header, const Request& request) const;
  Task<Result<>> probe_group(GroupIndex index, const Request& request,
                             std::set<GroupIndex>& candidates);
  Task<Result<uint64_t>> claim_from_group(GroupIndex index, const Request& request);
  Task<Result<uint64_t>> count_free_withheld_blocks(LockedGroup& group,
                                                    const Quarantine& quarantine);
  void claim_from_sector(LockedGroup& group, const SectorPtr& sector, const Request& request,
                         ClaimCursor& cursor);
  // These two remove each range from `ranges` that the pool must not get back.
  Task<Result<>> release_unless_damaged(GroupIndex index, UnitKind kind,
                                        std::deque<OwnedRange>& ranges);
  Task<Result<>> release_to_group(GroupIndex index, UnitKind kind, std::deque<OwnedRange>& ranges);
  Result<> release_range(LockedGroup& group, UnitKind kind, const BitmapSectors& sectors,
                         const OwnedRange& range);

  Volume& volume_;
  const Superblock& superblock_;
  SlotTable& table_;
  GroupIndex home_group_;                 // Tried first, so that freed space is reused.
  std::array<GroupIndex, 2> last_group_;  // By UnitKind: the group of the last claim.
  // Where the last claim ended in each group whose first free blocks are withheld.
  std::map<GroupIndex, uint64_t> sector_hints_;
  std::map<GroupIndex, std::set<uint64_t>> updated_offsets_;
  std::optional<Result<>> audit_result_;
  std::set<std::pair<GroupIndex, UnitKind>> verified_bitmaps_;  // In format 1.
  uint64_t initialization_sequence_ = 0;  // Of the last first version of a bitmap sector.
  std::array<ReadAheadWindow, 2> uninitialized_bitmaps_;  // By UnitKind.
};

}  // namespace rollfs
