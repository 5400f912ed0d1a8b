// A file of self-describing records that many threads and nodes append to.
#pragma once

#include <set>

#include "bench/bench_mount.h"

namespace rollfs {

// A record is its sequence number followed by a pattern. The number determines size and key.
class RecordLog {
 public:
  RecordLog(std::string path, uint64_t key) : path_(std::move(path)), key_(key) {}

  Result<> create_file(BenchMount& mount) const;
  Result<BenchFile> open_for_append(BenchMount& mount) const;
  // Appends one record of 64 to 512 bytes. Thread-safe.
  Result<> append_record(BenchFile& file, MutableByteSpan buffer);
  // Verifies that each record is whole and present exactly once, or at most once if its append
  // failed. No append may be in progress.
  Result<> verify_file(BenchMount& mount, MutableByteSpan buffer) const;

 private:
  Result<> verify_contents(ByteSpan contents) const;

  std::string path_;
  uint64_t key_;
  std::atomic<uint64_t> record_count_ = 0;
  std::mutex mutex_;
  std::set<uint64_t> failed_records_;
};

}  // namespace rollfs
