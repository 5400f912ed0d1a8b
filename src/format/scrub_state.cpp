#include "format/scrub_state.h"

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

constexpr uint8_t kFlagRepairs = 1;
constexpr uint8_t kFlagAddsChecksums = 2;

// The cursors follow.
struct DiskScrubState {
  uint8_t phase;
  uint8_t flags;
  Le16 runner_slot;
  Le64 runner_incarnation;
  Le64 rate;
  DiskTimestamp start_time;
  DiskTimestamp update_time;
  Le64 total_size;
  Le64 checked_size;
  Le64 checked_inode_count;
  Le64 unverified_size;
  Le64 checksummed_size;
  Le64 repair_count;
  Le64 next_record;
  Le64 repaired_number;
  Le32 repaired_generation;
};
static_assert(sizeof(DiskScrubState) == 112);

struct DiskCursor {
  Le64 inode_number;
  Le64 key;
};

}  // namespace

Bytes encode_scrub_state(const ScrubState& state) {
  Bytes bytes;
  append_packed(
      bytes,
      DiskScrubState{
          .phase = static_cast<uint8_t>(state.phase),
          .flags = static_cast<uint8_t>((state.options.repairs ? kFlagRepairs : 0) |
                                        (state.options.adds_checksums ? kFlagAddsChecksums : 0)),
          .runner_slot = state.runner.slot,
          .runner_incarnation = state.runner.incarnation,
          .rate = state.options.rate,
          .start_time = encode_timestamp(state.start_time),
          .update_time = encode_timestamp(state.update_time),
          .total_size = state.total_size,
          .checked_size = state.checked_size,
          .checked_inode_count = state.checked_inode_count,
          .unverified_size = state.unverified_size,
          .checksummed_size = state.checksummed_size,
          .repair_count = state.repair_count,
          .next_record = state.next_record,
          .repaired_number = state.repaired_directory.number,
          .repaired_generation = state.repaired_directory.generation,
      });
  for (const auto& [number, key] : state.cursors) {
    append_packed(bytes, DiskCursor{number, key});
  }
  return bytes;
}

Result<ScrubState> decode_scrub_state(ByteSpan bytes) {
  if (bytes.empty()) {
    return ScrubState();
  }
  ByteReader reader(bytes);
  const auto encoded = reader.read<DiskScrubState>();
  ScrubState state{
      .phase = static_cast<ScrubPhase>(encoded.phase),
      .options = {.repairs = (encoded.flags & kFlagRepairs) != 0,
                  .adds_checksums = (encoded.flags & kFlagAddsChecksums) != 0,
                  .rate = encoded.rate},
      .runner = {encoded.runner_slot, encoded.runner_incarnation},
      .start_time = decode_timestamp(encoded.start_time),
      .update_time = decode_timestamp(encoded.update_time),
      .total_size = encoded.total_size,
      .checked_size = encoded.checked_size,
      .checked_inode_count = encoded.checked_inode_count,
      .unverified_size = encoded.unverified_size,
      .checksummed_size = encoded.checksummed_size,
      .repair_count = encoded.repair_count,
      .next_record = encoded.next_record,
      .repaired_directory = {encoded.repaired_number, encoded.repaired_generation},
  };
  while (!reader.get_remaining().empty()) {
    const auto cursor = reader.read<DiskCursor>();
    state.cursors.emplace(cursor.inode_number, cursor.key);
  }
  if (reader.has_failed() || state.phase > ScrubPhase::kFinished ||
      state.options.rate < kMinScrubRate) {
    return make_error(kErrorCorrupt, "malformed scrub state: {} bytes, phase {}, rate {}",
                      bytes.size(), encoded.phase, state.options.rate);
  }
  return state;
}

}  // namespace rollfs
