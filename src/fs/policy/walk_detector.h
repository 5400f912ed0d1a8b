// Infers from its calls what a program does with the entries of the directories that it lists.
#pragma once

#include "format/file_types.h"
#include "runtime/event_loop.h"

namespace rollfs {

// What to load ahead of a program. Each kind includes the first one.
enum class WalkKind : uint8_t {
  kNone,
  kDirectories,  // As for `find`.
  kAttributes,   // As for `du` and `ls -l`.
  kData,         // As for `tar -c` and `grep -r`.
  kRemoval,      // As for `rm -r`.
};

// The calls in one listed directory, and in those that were listed right after their lookup there.
class WalkDetector {
 public:
  void record_descent() { ++descent_count_; }
  // `is_next_entry`: the file follows the previous one in its listing.
  void record_file_lookup(bool is_next_entry, TimePoint now);
  void record_supplied_files(int64_t count) { file_count_ += count; }
  // These two concern the file of the last lookup.
  void record_read();
  void record_unlink();

  [[nodiscard]] WalkKind get_kind() const;
  [[nodiscard]] int64_t get_file_count() const { return file_count_; }

 private:
  uint64_t descent_count_ = 0;
  int64_t file_count_ = 0;
  TimePoint last_lookup_time_;
  int lookup_score_ = 0;
  int read_score_ = 0;
  int unlink_streak_ = 0;
  bool was_read_ = false;
  bool was_unlinked_ = false;
};

}  // namespace rollfs
