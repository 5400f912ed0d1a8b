// The tallies in this node's slot table.
#pragma once

#include "format/directory_term.h"
#include "fs/space/slot_table.h"

namespace rollfs {

// Invariant: the index of a directory, plus the tallies of its term in all slot tables, gives its
// exact times and subdirectory count after any crash.
class TallyTable {
 public:
  TallyTable(Volume& volume, SlotTable& table) : volume_(volume), table_(table) {}

  [[nodiscard]] bool contains(TermId id) const { return terms_.contains(id); }
  [[nodiscard]] bool is_empty() const { return terms_.empty(); }
  [[nodiscard]] std::vector<TermId> list_terms() const;
  // True if the entries of one more term could delay other changes.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_own_table(const SlotTable& table) const { return &table == &table_; }
  // Makes contains() true, without a change of the table.
  void add_term(TermId id) { terms_.try_emplace(id); }

  // The following methods change the running transaction.

  // Returns the tally of this daemon, which now includes `changes`.
  Tally add_changes(TermId id, const TermSummary& changes);
  void erase_term(TermId id);
  // Takes over the tallies in `source`, which may be this node's table from before its start.
  // Returns their terms. Adds up the tallies of each term for which `can_merge` returns true.
  Result<std::vector<TermId>> adopt_tallies(SlotTable& source,
                                            const std::function<bool(TermId)>& can_merge);

  // The result is durable with get_commit_mark().
  [[nodiscard]] std::vector<Tally> list_tallies(TermId id) const;
  [[nodiscard]] WriteAheadLog::CommitMark get_commit_mark() const { return commit_mark_; }

 private:
  struct StoredTally {
    Tally tally;
    uint32_t index = 0;
    std::array<TablePosition, kEntriesPerTally> positions{};
  };

  struct TermTallies {
    std::optional<StoredTally> own;
    std::vector<StoredTally> adopted;
  };

  StoredTally insert_tally(TermId id, const Tally& tally);
  void update_tally(TermId id, StoredTally& stored, const TermSummary& changes);
  void erase_tally(const StoredTally& stored);

  Volume& volume_;
  SlotTable& table_;
  std::map<TermId, TermTallies> terms_;
  std::set<uint32_t> used_indexes_;
  uint32_t next_index_ = 0;
  WriteAheadLog::CommitMark commit_mark_;
};

}  // namespace rollfs
