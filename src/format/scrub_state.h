// The content of the system file from which a scrub resumes.
#pragma once

#include <map>

#include "format/superblock.h"

namespace rollfs {

inline constexpr uint64_t kMinScrubRate = 64 * kKiB;

// The values are part of the disk format.
enum class ScrubPhase : uint8_t { kNeverStarted, kRunning, kStopped, kFinished };

struct ScrubOptions {
  bool repairs = false;
  bool adds_checksums = false;
  uint64_t rate = 256 * kMiB;  // In bytes per second.

  bool operator==(const ScrubOptions&) const = default;
};

struct ScrubState {
  ScrubPhase phase = ScrubPhase::kNeverStarted;
  ScrubOptions options;
  NodeId runner;
  Timestamp start_time;
  Timestamp update_time;

  uint64_t total_size = 0;    // Of the used blocks at the start.
  uint64_t checked_size = 0;  // Of the blocks that the scrub has passed.
  uint64_t checked_inode_count = 0;
  uint64_t unverified_size = 0;   // Of the data that has no checksums.
  uint64_t checksummed_size = 0;  // Of the data to which the scrub has added them.
  uint64_t repair_count = 0;

  RecordNumber next_record = 0;  // The scrub has begun all earlier inodes.
  // The next file block or hash key of those that are unfinished.
  std::map<RecordNumber, uint64_t> cursors;
  InodeId repaired_directory;  // Number 0 unless its repair is unfinished.

  bool operator==(const ScrubState&) const = default;
};

Bytes encode_scrub_state(const ScrubState& state);
// Empty `bytes` stand for a volume without a scrub.
Result<ScrubState> decode_scrub_state(ByteSpan bytes);

}  // namespace rollfs
