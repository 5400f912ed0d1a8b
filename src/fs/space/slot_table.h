// The cached header and table of one slot. Requires the kSlot lock.
#pragma once

#include <deque>
#include <map>
#include <queue>
#include <set>

#include "format/slot.h"
#include "fs/volume.h"

namespace rollfs {

// The index of an entry in a slot table.
using TablePosition = uint32_t;

// A range of records or blocks that one entry of this node's slot table owns.
struct OwnedRange {
  uint64_t first = 0;
  uint64_t count = 0;
  TablePosition position = 0;
};

class SlotTable : private Serializable {
 public:
  SlotTable(Volume& volume, SlotIndex slot) : volume_(volume), slot_(slot) {}

  Task<Result<>> load();

  TablePosition insert(const SlotEntry& entry);
  void replace(TablePosition position, const SlotEntry& entry);
  void erase(TablePosition position);
  [[nodiscard]] const SlotEntry& get_entry(TablePosition position) const;
  // Returns the positions of the entries that are not empty, in ascending order. After load(), a
  // kExtension entry precedes the entries in its record.
  [[nodiscard]] std::vector<TablePosition> list_positions() const;
  // Includes the extensions.
  [[nodiscard]] size_t get_capacity() const;

  // Each of these sets SlotHeader::pending_name_incarnation, and so closes the AdoptionBarrier
  // after a failure of this node.
  void set_has_pending_names(bool has_pending_names);
  // Returns nothing if the entry could delay other changes.
  std::optional<TablePosition> insert_write_intent(InodeId id);
  void erase_write_intent(TablePosition position);
  // Follows each insertion or removal of kTally entries.
  void update_barrier_incarnation();

  // True if the orphans approach the part of the capacity at which operations have to wait.
  [[nodiscard]] bool needs_extension() const;
  // Notified while needs_extension() is true.
  WaitQueue& get_extension_demand() { return extension_demand_; }
  [[nodiscard]] bool has_extensions() const { return !extensions_.empty(); }
  // Turns the kFreeRecord entry at `position`, whose record is `sector`, into a kExtension entry.
  void add_extension(TablePosition position, const SectorPtr& sector);
  // The reverse, for an extension that the orphans do not need. Returns the record, if any. Its
  // entries move, and their former positions stay valid.
  std::optional<OwnedRange> remove_unneeded_extension();

  [[nodiscard]] const SlotHeader& get_header() const { return header_; }
  SlotHeader& modify_header();
  // Returns when the header has changed since the previous return, or is not at home.
  Task<> wait_for_header_change();
  // Returns the last known time at which the header at home had the usage of that moment.
  TimePoint get_usage_match_time();
  Task<Result<>> flush_header();

  // Passes every change to the log, so that the object can be destroyed.
  void serialize_all();

 private:
  struct TableSector : Serializable {
    TableSector(const Volume& sector_volume, SectorPtr home, std::vector<SlotEntry> content)
        : volume(sector_volume), sector(std::move(home)), entries(std::move(content)) {}
    void serialize() override;
    void update_retention() const;

    const Volume& volume;
    SectorPtr sector;
    std::vector<SlotEntry> entries;
  };

  struct Extension : TableSector {
    using TableSector::TableSector;

    TablePosition link_position = 0;  // Of its kExtension entry.
  };

  void serialize() override;
  [[nodiscard]] bool is_usage_at_home();
  [[nodiscard]] size_t get_max_sector_count() const;
  void add_sector(SectorPtr sector, std::vector<SlotEntry> entries);
  void insert_extension(TablePosition link_position, const SectorPtr& sector,
                        std::vector<SlotEntry> entries);
  Task<Result<>> read_sectors();
  Task<Result<>> load_extensions();
  Task<Result<>> drop_unused_units();
  TablePosition take_empty_position();
  [[nodiscard]] TablePosition resolve_position(TablePosition position) const;

  Volume& volume_;
  SlotIndex slot_;
  size_t entries_per_sector_ = get_entries_per_slot_sector(volume_.superblock);
  SlotHeader header_;
  SectorPtr header_sector_;
  SlotHeader home_header_;  // Current while the sector has `home_version_` at home.
  std::optional<uint64_t> home_version_;
  TimePoint usage_match_time_;
  bool has_header_changed_ = false;
  WaitQueue header_changed_;
  std::deque<TableSector> sectors_;
  // By sector index, from get_max_sector_count() on. They hold entries only once `sectors_` is
  // full.
  std::map<size_t, Extension> extensions_;
  std::set<TablePosition> empty_extension_positions_;
  std::map<TablePosition, TablePosition>
      moved_positions_;  // From removed extensions to `sectors_`.
  size_t orphan_count_ = 0;
  size_t write_intent_count_ = 0;
  size_t tally_entry_count_ = 0;
  bool has_pending_names_ = false;
  uint64_t checksum_ = 0;
  WaitQueue extension_demand_;
  // Lowest first, which keeps the changes of one transaction in few sectors.
  std::priority_queue<TablePosition, std::vector<TablePosition>, std::greater<>> empty_positions_;
};

}  // namespace rollfs
