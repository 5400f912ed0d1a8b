// What the passes of a check share.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <optional>

#include "format/directory.h"
#include "format/directory_term.h"
#include "format/group.h"
#include "format/inode.h"
#include "format/pending_names.h"
#include "format/quarantine.h"
#include "format/quota.h"
#include "format/slot.h"
#include "fsck/fsck.h"
#include "fsck/volume_reader.h"

namespace rollfs {

// The file, directory or slot table that a unit belongs to.
class Owner {
 public:
  static Owner from_inode(RecordNumber number) { return Owner(number); }
  static Owner from_slot(SlotIndex slot) { return Owner(kSlotFlag | slot); }
  // What only snapshots have. It counts as the usage of an inode that does not exist.
  static Owner from_snapshots() { return Owner(kSlotFlag - 1); }

  [[nodiscard]] bool is_inode() const { return (value_ & kSlotFlag) == 0; }
  // Requires is_inode().
  [[nodiscard]] RecordNumber get_inode_number() const { return value_; }
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const Owner&) const = default;

 private:
  static constexpr uint64_t kSlotFlag = uint64_t{1} << 63;

  explicit Owner(uint64_t value) : value_(value) {}

  uint64_t value_;
};

struct UnitRange {
  uint64_t first = 0;
  uint64_t count = 0;
};

// Ranges rather than a bitmap: one bit per block of a 200 TB volume would take 6 GiB.
struct Claim {
  uint32_t first_index = 0;  // Within the group.
  uint32_t count = 0;
  Owner owner;

  [[nodiscard]] uint64_t get_end() const { return uint64_t{first_index} + count; }
  auto operator<=>(const Claim&) const = default;
};
static_assert(sizeof(Claim) == 16);

// What the directory pass needs of an allocated inode.
struct InodeSummary {
  uint32_t index = 0;  // Within the group.
  uint32_t generation = 0;
  uint32_t link_count = 0;
  uint32_t entry_count = 0;  // The directory entries found so far.
  uint16_t file_type = 0;    // The S_IFMT bits.
  bool is_temporary = false;
  bool is_listed_orphan = false;
};
static_assert(sizeof(InodeSummary) == 20);

struct DirectorySummary {
  RecordNumber index_record = 0;
  InodeId parent;
};

struct GroupState {
  std::optional<GroupHeader> header;   // Empty if it is damaged.
  std::optional<Error> header_damage;  // Of either the header or its copy.
  bool is_scanned = false;             // scan_inodes() could read its header and record bitmap.
  std::vector<InodeSummary> inodes;    // Sorted by index.
  std::array<std::vector<Claim>, 2> claims;  // By UnitKind.

  std::vector<Claim>& get_claims(UnitKind kind) { return claims.at(static_cast<size_t>(kind)); }
};

struct ListedOrphan {
  SlotIndex slot = 0;
  InodeId id;
};

// An entry of a live bucket, which all snapshots from the epoch of that bucket on have too.
struct SuspectEntry {
  RecordNumber bucket = 0;
  Epoch bucket_epoch = 0;
  InodeId inode;
};

// What the slot headers and tables hold.
struct SlotTotals {
  std::array<uint64_t, 2> used_counts{};  // By UnitKind. The sum of signed counts, modulo 2^64.
  boost::unordered_flat_set<RecordNumber> free_records;
  boost::unordered_flat_set<std::pair<RecordNumber, uint32_t>> truncations;
  std::vector<ListedOrphan> orphans;
  std::vector<SlotEntry> retention_entries;
  std::map<TermId, TermSummary> term_summaries;
};

// Follows the passes for a purpose other than a check.
class ScanObserver {
 public:
  virtual ~ScanObserver() = default;

  // Called for each intact inode, in ascending order within each group.
  virtual void observe_inode(RecordNumber number, const InodeFields& fields) = 0;
  // Called afterward for each entry of each of them, and only after that of `directory`.
  virtual void observe_entry(RecordNumber directory, const BucketEntry& entry) = 0;
};

struct CheckContext {
  CheckContext(EventLoop& event_loop, BlockDevice& device, const Superblock& volume,
               ProgressHandler progress_handler)
      : loop(event_loop),
        disk(device),
        superblock(volume),
        reader(device, volume),
        handle_progress(std::move(progress_handler)),
        groups(volume.group_count) {}

  template <typename... Arguments>
  void add_problem(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    report.add_problem(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Runs `task`, and turns kErrorCorrupt into a problem of "<subject> <number>".
  Task<Result<>> report_damage(std::string_view subject, uint64_t number, Task<Result<>> task);

  void report_progress(const FsckProgress& progress) const;
  // As run_all(), and reports each finished task as a step of `phase`.
  Task<Result<>> run_phase(std::string_view phase, std::vector<Task<Result<>>> tasks,
                           size_t max_concurrency) const;

  // The range must be valid.
  void claim_units(UnitKind kind, uint64_t first, uint32_t count, Owner owner);
  void claim_blocks(std::span<const BlockNumber> blocks, Owner owner);
  void sort_claims();
  // Returns the parts of `range` that no inode claims. The claims must be sorted.
  std::vector<UnitRange> list_unowned_units(UnitKind kind, UnitRange range);
  // Updates `origins` and `latest_epoch`.
  void add_history(RecordNumber number, const Metadata& record);
  // Invalidates the results of find_inode().
  void add_inode_summary(RecordNumber number, const InodeFields& fields);
  // Returns null unless the record scan has found an intact inode at `number`.
  InodeSummary* find_inode(RecordNumber number);
  // Returns whether a snapshot can lack the inode although no prune request shows that.
  bool is_suspect_inode(InodeId id);

  EventLoop& loop;
  BlockDevice& disk;
  const Superblock& superblock;
  VolumeReader reader;
  std::vector<WithheldRange> withheld_ranges;  // A late write may land there.
  ProgressHandler handle_progress;
  bool verifies_data = false;
  FsckReport report;
  ScanObserver* observer = nullptr;  // With one, no unit is claimed.

  SlotTotals slots;
  QuotaUsage quota_usage;  // According to the inodes.
  // The shares of all slots, plus the usage and minus the grants in the quota table.
  std::map<QuotaKey, QuotaShare> quota_totals;
  std::multimap<InodeId, BucketEntry> pending_names;  // By directory.
  std::vector<GroupState> groups;
  boost::unordered_flat_map<RecordNumber, DirectorySummary> directories;

  bool has_snapshot_table = false;
  SnapshotSet snapshots;
  SnapshotSet complete_snapshots;  // The others can be inconsistent, and nobody reads them.
  std::map<Epoch, std::string> snapshot_names;
  std::vector<std::pair<RecordNumber, MetadataType>> origins;  // The records with a link to a copy.
  Epoch latest_epoch = 0;                                      // Of any record.
  // All origins if the volume has problems, which can include the loss of prune requests.
  boost::unordered_flat_set<RecordNumber> suspect_origins;
  std::vector<SuspectEntry> suspect_entries;  // Those for which is_suspect_inode() is true.
};

}  // namespace rollfs
