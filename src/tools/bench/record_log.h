// A file of self-describing records that many threads and nodes append to.
#pragma once

#include <set>

#include "tools/bench/bench_mount.h"

namespace rollfs {

// A record is its sequence number followed by a pattern. The number determines size and key.
class RecordLog {
 public:
  // Each process that appends has its own `process_index`, and thereby its own range of numbers.
  RecordLog(std::string path, uint64_t key, uint32_t process_index = 0)
      : path_(std::move(path)), key_(key), process_index_(process_index) {}

  Result<> create_file(BenchMount& mount) const;
  Result<BenchFile> open_for_append(BenchMount& mount) const;
  // Appends one record of 64 to 512 bytes. Thread-safe.
  Result<> append_record(BenchFile& file, MutableByteSpan buffer);
  // Verifies that each record is whole, and that each of this process is present exactly once, or
  // at most once if its append failed. No append of this process may be in progress.
  Result<> verify_file(BenchMount& mount, MutableByteSpan buffer) const;

  // How far a reader has followed the file.
  struct Cursor {
    uint64_t offset = 0;
    uint64_t record_count = 0;
  };
  // Calls fstat() and reads up to that size. Verifies that those records are whole, and at least as
  // many as the appends that had returned.
  Result<> verify_new_records(BenchFile& file, Cursor& cursor, MutableByteSpan buffer) const;

 private:
  // Returns the sequence number of the next record, unless it is torn or foreign.
  [[nodiscard]] std::optional<uint64_t> read_record(ByteReader& reader) const;
  Result<> verify_contents(ByteSpan contents) const;

  std::string path_;
  uint64_t key_;
  uint64_t process_index_;
  std::atomic<uint64_t> record_count_ = 0;
  std::atomic<uint64_t> appended_count_ = 0;
  std::mutex mutex_;
  std::set<uint64_t> failed_records_;
};

}  // namespace rollfs
