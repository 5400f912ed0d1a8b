// The private directory in which a copy is built, beside its destination.
#pragma once

#include "trees/file_access.h"

namespace rollfs {

// Only its owner can enter it, so nobody else can read or redirect an unfinished copy. It outlives
// an interruption, and then tells the next attempt how far the previous one has come.
class StagingDirectory {
 public:
  static constexpr const char* kCopyName = "copy";

  // Creates or takes over the one for the entry `name` of `parent`, which must outlive it.
  // `source_id` identifies the source and its version. Fails with EBUSY while it is in use.
  static Result<StagingDirectory> open(const PinnedFile& parent, const std::string& parent_path,
                                       const std::string& name, const std::string& source_id,
                                       size_t thread_count);
  // Returns whether an interrupted attempt has already given its copy of `source_id` that name.
  static bool has_published(const PinnedFile& parent, const std::string& name,
                            const std::string& source_id);

  // Removes what earlier attempts have copied, unless it `resumes` and they had the same source.
  // Returns whether the copy may have entries.
  Result<bool> prepare(bool resumes);
  // Atomically gives the copy its name. A file that it `replaces` moves into this directory.
  Result<> publish(bool replaces);
  // Removes the directory with all its entries.
  Result<> remove();

  [[nodiscard]] const PinnedFile& get_file() const { return file_; }
  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  StagingDirectory() = default;

  Result<> discard_entry(const std::string& name) const;
  Result<> move_copy(bool replaces) const;

  const PinnedFile* parent_ = nullptr;
  std::string destination_name_;
  std::string source_id_;
  std::string path_;
  size_t thread_count_ = 0;
  PinnedFile file_;
  FileDescriptor lock_file_;
};

}  // namespace rollfs
