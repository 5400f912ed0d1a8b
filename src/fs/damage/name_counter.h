// Compares the link counts of all inodes with the names that they have, on a mounted volume.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// Returns the directory in which an inode has got its newest name, or 0.
inline RecordNumber get_parent_number(const InodeFields& fields) {
  return S_ISDIR(fields.mode) ? fields.parent.number : fields.last_parent;
}

// The directories in which each inode has had a name.
using ParentSets = std::map<InodeId, std::set<InodeId>>;

// The count of an inode is exact only if none of its names changes meanwhile.
class NameCounter {
 public:
  // The caller adds the entries of `rebuilt_directory`, if it passes one. The long steps fail with
  // ECANCELED once `is_cancelled` is true, and yield the caller's permit of the BackgroundGate.
  NameCounter(const NamespaceServices& services, InodeId rebuilt_directory = {})
      : services_(services), rebuilt_directory_(rebuilt_directory) {}

  // Has all nodes write their changes home, and reads all records from there without locks.
  Task<Result<>> scan_records(const bool& is_cancelled);
  // Lists each directory that the scan or an entry has shown since the last call. All buckets that
  // name a damaged directory count as its own, since its repair can keep them.
  Task<Result<>> count_names(const bool& is_cancelled);
  // Both steps, and between them a second search for directories. The first one can miss a new
  // directory with a name that the scanned link count includes, and a rename can hide it from the
  // listings. So this count includes every name of an inode that has not changed since the scan.
  Task<Result<>> count_all_names(const bool& is_cancelled);
  // Reads all records again, to find the hard links that may have moved during count_names(). A
  // name that was counted twice hides a lost one.
  Task<Result<>> find_changed_links(const bool& is_cancelled);
  void add_entry(InodeId id, bool is_directory);
  // Makes count_names() add to the existing elements of `parents`, which must outlive this object.
  void collect_parents(ParentSets& parents) { parents_ = &parents; }
  // For an inode that may have lost a name, whatever its count.
  void add_suspect(InodeId id) { suspects_.insert(id); }

  [[nodiscard]] bool is_scanned(InodeId id) const { return find_inode(id) != nullptr; }
  [[nodiscard]] bool is_suspect(InodeId id) const { return suspects_.contains(id); }
  [[nodiscard]] uint32_t get_name_count(InodeId id) const;
  // As of the scan, or 0.
  [[nodiscard]] uint32_t get_link_count(InodeId id) const;
  // Returns how many of the names that the scanned inode `id` lacks can have been in the rebuilt
  // directory, or with `requires_certainty` must have been there.
  [[nodiscard]] uint32_t count_missing_names(InodeId id, bool requires_certainty) const;
  // Returns whether the scanned inode `id` had one name, in its last parent.
  [[nodiscard]] bool has_certain_parent(InodeId id) const;
  // Compares the present `fields` of the scanned inode `id` with those of the scan.
  [[nodiscard]] bool has_changed(InodeId id, const InodeFields& fields) const;
  // Returns the inodes with fewer names than links, those of find_changed_links(), and the
  // suspects.
  [[nodiscard]] std::set<InodeId> list_candidates() const;
  // Returns the scanned buckets that name `directory`, whether indexed or not. Omits the empty
  // ones, except in the rebuilt directory.
  [[nodiscard]] std::vector<RecordNumber> list_buckets(RecordNumber directory) const;
  [[nodiscard]] bool is_counted_directory(InodeId id) const { return directories_.contains(id); }
  [[nodiscard]] const std::map<RecordNumber, InodeId>& get_damaged_directories() const {
    return damaged_directories_;
  }

 private:
  struct ScannedInode {
    uint32_t generation = 0;
    uint32_t name_count = 0;
    uint32_t link_count = 0;        // 0 if the record holds no linked inode.
    uint32_t change_hash : 31 = 0;  // Of the change time.
    uint32_t has_removed_link : 1 = 0;
    RecordNumber parent = 0;
  };

  using Entries = std::vector<std::pair<InodeId, bool>>;  // The arguments of add_entry().

  [[nodiscard]] const ScannedInode* find_inode(InodeId id) const;
  Task<Result<>> visit_records(const bool& is_cancelled,
                               void (NameCounter::*visit_record)(RecordNumber, const Metadata&));
  void add_record(RecordNumber number, const Metadata& record);
  void add_directory_record(RecordNumber number, const Metadata& record);
  void compare_record(RecordNumber number, const Metadata& record);
  void add_directory(InodeId id);
  Task<Result<Entries>> read_listed_entries(InodeId directory);
  Task<Result<Entries>> read_scanned_entries(RecordNumber directory);
  Task<Result<>> count_directory(InodeId directory);

  const NamespaceServices& services_;
  const Superblock& superblock_ = services_.volume.superblock;
  InodeId rebuilt_directory_;
  std::map<GroupIndex, std::vector<ScannedInode>> inodes_;      // By the index in the group.
  std::vector<std::pair<RecordNumber, RecordNumber>> buckets_;  // Directory and record, sorted.
  std::set<InodeId> directories_{rebuilt_directory_};
  std::vector<InodeId> pending_directories_;
  std::map<RecordNumber, InodeId> damaged_directories_;
  std::set<InodeId> suspects_;
  std::set<InodeId> changed_inodes_;
  ParentSets* parents_ = nullptr;
  bool has_hard_links_ = false;
};

}  // namespace rollfs
