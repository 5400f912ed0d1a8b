// The terms of busy directories, and the tallies that count their changes in slot tables.
#pragma once

#include <array>
#include <span>

#include "base/node_id.h"
#include "format/directory.h"
#include "format/slot.h"

namespace rollfs {

// A term is never 0. It has the slot of its server, and the low 24 bits of both the server's
// incarnation and its `sequence`.
uint64_t make_term(NodeId server, uint32_t sequence);
SlotIndex get_server_slot(uint64_t term);
bool is_term_server(uint64_t term, NodeId node);

struct TermId {
  InodeId directory;
  uint64_t term = 0;

  auto operator<=>(const TermId&) const = default;
};

// What some changes add to the index of a directory.
struct TermSummary {
  uint32_t change_count = 0;
  int32_t subdirectory_delta = 0;
  Timestamp latest_time;

  // `other` covers different changes.
  void add_changes(const TermSummary& other);
  // `other` covers a subset or a superset of the changes.
  void keep_newer(const TermSummary& other);
  // Returns the directory's time. Each change adds 1 ns, so it raises the time at any clock skew.
  [[nodiscard]] Timestamp get_modification_time(Timestamp base_time) const;

  bool operator==(const TermSummary&) const = default;
};

// Ends the term of `index`, all of whose changes are in `summary`.
void apply_term_summary(DirectoryIndexFields& index, const TermSummary& summary);

// The changes that one origin has made in a term.
struct Tally {
  uint64_t origin = 0;  // Random.
  TermSummary summary;

  bool operator==(const Tally&) const = default;
};

inline constexpr size_t kEntriesPerTally = 4;
inline constexpr uint32_t kTallyIndexCount = (1U << 24U) / kEntriesPerTally;

// `index` is below kTallyIndexCount, and distinguishes the tallies of one table.
std::array<SlotEntry, kEntriesPerTally> encode_tally(TermId id, const Tally& tally, uint32_t index);

struct DecodedTally {
  TermId id;
  Tally tally;
  uint32_t index = 0;
  std::array<size_t, kEntriesPerTally> entry_indexes{};  // Into the decoded entries.
};

// `entries` are of one table, in any order. Omits a tally of which damage has removed an entry.
std::vector<DecodedTally> decode_tallies(std::span<const SlotEntry> entries);

}  // namespace rollfs
