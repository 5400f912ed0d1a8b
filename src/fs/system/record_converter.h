// Gives every inode and every used group of a mounted volume the layout of format 2.
#pragma once

#include "fs/operations/entry_operations.h"
#include "fs/system/system_files.h"

namespace rollfs {

// It finds the directories at their homes, and converts the files that they list. A file that moves
// meanwhile is converted by its rename. Every step may be repeated, also by two nodes at once.
class RecordConverter {
 public:
  RecordConverter(const NamespaceServices& services, SystemFiles& system_files)
      : services_(services), volume_(services.volume), system_files_(system_files) {}

  // Requires that every member writes format 2, and that all older changes are at home. Resumes at
  // the stored cursor, and skips what is damaged.
  Task<Result<>> convert_records();
  // Returns the progress of any node, from 0 to 99.
  Task<Result<uint32_t>> read_percent();

 private:
  struct Cursor {
    Le64 next_record;    // The directories before it are converted.
    Le64 passed_count;   // The records of these directories, and their files.
    Le64 current_count;  // Also counts the files of unfinished directories.
  };

  Task<Result<Cursor>> read_cursor();
  Task<Result<>> store_cursor(ByteSpan bytes);
  Task<> store_cursor_periodically();
  Task<Result<>> list_if_used(GroupIndex group, std::set<GroupIndex>& groups) const;
  Task<Result<>> convert_group(GroupIndex group);
  Task<Result<>> convert_remaining_files(GroupIndex group);
  Task<Result<>> convert_directories(std::vector<InodeId> directories, RecordNumber next_record);
  Task<Result<>> convert_directory(InodeId id);
  Task<Result<>> convert_inodes(std::vector<InodeId> ids, RecordNumber parent);
  Task<Result<>> convert_inode(InodeId id, RecordNumber parent, bool& has_other_last_parent);

  const NamespaceServices& services_;
  Volume& volume_;
  SystemFiles& system_files_;
  Cursor cursor_{};
};

}  // namespace rollfs
