#include "format/directory_term.h"

#include <bitset>
#include <map>

namespace rollfs {
namespace {

constexpr uint32_t kFieldBitCount = 24;
constexpr uint64_t kFieldMask = (uint64_t{1} << kFieldBitCount) - 1;
constexpr uint32_t kNanosecondsPerSecond = 1'000'000'000;

}  // namespace

uint64_t make_term(NodeId server, uint32_t sequence) {
  const uint64_t node =
      ((uint64_t{server.slot} + 1) << kFieldBitCount) | (server.incarnation & kFieldMask);
  return (node << kFieldBitCount) | (sequence & kFieldMask);
}

SlotIndex get_server_slot(uint64_t term) {
  return static_cast<SlotIndex>((term >> (2 * kFieldBitCount)) - 1);
}

bool is_term_server(uint64_t term, NodeId node) {
  return make_term(node, 0) == (term & ~kFieldMask);
}

// The sums are unsigned, since the operands can come from the disk or the network.
void TermSummary::add_changes(const TermSummary& other) {
  change_count += other.change_count;
  subdirectory_delta = static_cast<int32_t>(static_cast<uint32_t>(subdirectory_delta) +
                                            static_cast<uint32_t>(other.subdirectory_delta));
  latest_time = std::max(latest_time, other.latest_time);
}

void TermSummary::keep_newer(const TermSummary& other) {
  if (other.change_count > change_count) {
    *this = other;
  }
}

Timestamp TermSummary::get_modification_time(Timestamp base_time) const {
  const Timestamp time = std::max(base_time, latest_time);
  const uint64_t nanoseconds = uint64_t{time.nanoseconds} + change_count;
  return {static_cast<int64_t>(static_cast<uint64_t>(time.seconds) +
                               (nanoseconds / kNanosecondsPerSecond)),
          static_cast<uint32_t>(nanoseconds % kNanosecondsPerSecond)};
}

void apply_term_summary(DirectoryIndexFields& index, const TermSummary& summary) {
  if (const Timestamp time = summary.get_modification_time(index.change_time);
      time > index.change_time) {
    index.modification_time = index.change_time = time;
  }
  index.subdirectory_count += summary.subdirectory_delta;
  index.term = 0;
}

std::array<SlotEntry, kEntriesPerTally> encode_tally(TermId id, const Tally& tally,
                                                     uint32_t index) {
  const auto make_entry = [index](uint32_t part, uint64_t number, uint32_t detail) {
    return SlotEntry{SlotEntryKind::kTally,
                     number,
                     detail,
                     {.begin = static_cast<Epoch>((index * kEntriesPerTally) + part)}};
  };
  const TermSummary& summary = tally.summary;
  return {make_entry(0, id.directory.number, id.directory.generation),
          make_entry(1, id.term, static_cast<uint32_t>(summary.subdirectory_delta)),
          make_entry(2, tally.origin, summary.change_count),
          make_entry(3, static_cast<uint64_t>(summary.latest_time.seconds),
                     summary.latest_time.nanoseconds)};
}

std::vector<DecodedTally> decode_tallies(std::span<const SlotEntry> entries) {
  struct Parts {
    std::array<size_t, kEntriesPerTally> entry_indexes{};
    std::bitset<kEntriesPerTally> are_present;
  };
  std::map<uint32_t, Parts> parts_by_index;
  for (size_t entry_index = 0; entry_index < entries.size(); ++entry_index) {
    if (const SlotEntry& entry = entries[entry_index]; entry.kind == SlotEntryKind::kTally) {
      Parts& parts = parts_by_index[entry.epochs.begin / kEntriesPerTally];
      parts.entry_indexes.at(entry.epochs.begin % kEntriesPerTally) = entry_index;
      parts.are_present.set(entry.epochs.begin % kEntriesPerTally);
    }
  }
  std::vector<DecodedTally> tallies;
  for (const auto& [index, parts] : parts_by_index) {
    if (parts.are_present.all()) {
      const SlotEntry& directory = entries[parts.entry_indexes[0]];
      const SlotEntry& term = entries[parts.entry_indexes[1]];
      const SlotEntry& origin = entries[parts.entry_indexes[2]];
      const SlotEntry& time = entries[parts.entry_indexes[3]];
      const TermSummary summary{origin.detail,
                                static_cast<int32_t>(term.detail),
                                {static_cast<int64_t>(time.number), time.detail}};
      tallies.push_back({{{directory.number, directory.detail}, term.number},
                         {origin.number, summary},
                         index,
                         parts.entry_indexes});
    }
  }
  return tallies;
}

}  // namespace rollfs
