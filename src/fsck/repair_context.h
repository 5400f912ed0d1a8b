// What the passes of a repair share.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <set>

#include "format/damage_list.h"
#include "format/directory.h"
#include "format/slot.h"
#include "fsck/check_context.h"
#include "fsck/repair.h"
#include "wal/metadata_device.h"

namespace rollfs {

// The one entry of a directory that the repair keeps.
struct DirectoryLink {
  InodeId parent;  // Number 0 until a detached directory has its entry in lost+found.
  std::string name;
};

// Why an inode is written again, and what the write must add to its salvaged contents.
struct InodeRewrite {
  std::vector<std::string> corrections;
  std::optional<InodeFields> new_fields;    // Set if the record holds no intact inode.
  std::optional<RecordNumber> last_parent;  // Set if a file moves to lost+found.
  std::vector<BucketEntry> added_entries;   // Of a directory.
  std::vector<UnitRange> shared_blocks;     // Also claimed by another owner, so they are copied.
};

// The inherited summaries and claims describe the volume as the repair will leave it.
struct RepairContext : CheckContext {
  RepairContext(Environment environment, BlockDevice& block_device, const Superblock& volume,
                ProgressHandler progress_handler, RepairReport& repair_report)
      : CheckContext(environment.loop, block_device, volume, std::move(progress_handler)),
        random(environment.random),
        device(block_device, volume),
        result(repair_report) {}

  template <typename... Arguments>
  void add_action(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    result.add_action(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void add_correction(RecordNumber inode, std::string correction) {
    rewrites[inode].corrections.push_back(std::move(correction));
  }

  // Adds an empty directory that only root can access, to be written to the record `id.number`.
  void add_new_directory(InodeId id, std::string correction);
  // Returns the path of `name` in `directory`, which is in `links`.
  [[nodiscard]] std::string get_path(RecordNumber directory, std::string_view name) const;
  // Returns the path of an inode in `links` or `file_paths`, and its number.
  [[nodiscard]] std::string describe_inode(RecordNumber number) const;

  [[nodiscard]] Timestamp get_timestamp() const;
  [[nodiscard]] SectorUpdate make_update(uint64_t offset, MetadataType type, Bytes payload) const;
  [[nodiscard]] SectorUpdate make_record(RecordNumber number, MetadataType type,
                                         Bytes payload) const {
    return make_update(superblock.get_record_offset(number), type, std::move(payload));
  }
  // Fails if a line of the report could not be printed.
  [[nodiscard]] Task<Result<>> write_sectors(std::vector<SectorUpdate> sectors) const;
  // A record with copies keeps the link to them.
  [[nodiscard]] Task<Result<>> erase_records(const std::vector<RecordNumber>& records) const;

  Random& random;
  MetadataDevice device;
  RepairReport& result;

  // Every bucket record with entries, by the directory that it names, whether indexed or not.
  std::multimap<RecordNumber, RecordNumber> buckets;
  std::vector<RecordNumber> pending_name_records;  // Those with names.
  std::vector<RecordNumber> discarded_inodes;
  std::map<RecordNumber, DirectoryLink> links;
  std::map<RecordNumber, std::string> file_paths;  // Of damaged files.
  std::map<RecordNumber, InodeRewrite> rewrites;
  RecordNumber created_directory = 0;                   // A new lost+found.
  std::vector<InodeId> unreachable_inodes;              // They go to lost+found.
  boost::icl::interval_set<BlockNumber> unused_blocks;  // According to the stored slot tables.
  // They map blocks that the volume records as unused, which other files may have overwritten.
  std::set<RecordNumber> unused_block_owners;
  // The pending names and unfinished truncations of the inodes whose rewrite did not fit.
  std::vector<SlotEntry> slot_entries;
  std::map<RecordNumber, RecordHistory> histories;  // Of `origins`.
  std::vector<SlotEntry> retention_entries;
  std::optional<Bytes> new_snapshot_table;  // Replaces one that is lost.
  DamageList damage_list;                   // The entries that the repair keeps.
  Epoch first_complete_epoch = 0;           // See DeadListIndex.
};

// Passes an I/O error on, and turns damage into an empty value.
template <typename T>
Result<std::optional<T>> ignore_damage(Result<T> result) {
  if (result) {
    return std::optional<T>(std::move(*result));
  }
  if (result.error().code == kErrorCorrupt) {
    return std::optional<T>();
  }
  return Failure(std::move(result.error()));
}

}  // namespace rollfs
