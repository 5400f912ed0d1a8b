#include "fs/directory/tally_table.h"

#include "base/probe.h"

namespace rollfs {

std::vector<TermId> TallyTable::list_terms() const {
  std::vector<TermId> ids;
  ids.reserve(terms_.size());
  for (const auto& [id, tallies] : terms_) {
    ids.push_back(id);
  }
  return ids;
}

bool TallyTable::is_full() const {
  return std::max(terms_.size(), used_indexes_.size()) * kEntriesPerTally >=
         table_.get_capacity() / 16;
}

TallyTable::StoredTally TallyTable::insert_tally(TermId id, const Tally& tally) {
  while (!used_indexes_.insert(next_index_).second) {
    next_index_ = (next_index_ + 1) % kTallyIndexCount;
  }
  StoredTally stored{tally, next_index_};
  std::ranges::transform(encode_tally(id, tally, stored.index), stored.positions.begin(),
                         std::bind_front(&SlotTable::insert, &table_));
  table_.update_barrier_incarnation();
  commit_mark_ = volume_.log.get_commit_mark();
  return stored;
}

void TallyTable::update_tally(TermId id, StoredTally& stored, const TermSummary& changes) {
  stored.tally.summary.add_changes(changes);
  const auto entries = encode_tally(id, stored.tally, stored.index);
  for (size_t part = 0; part < kEntriesPerTally; ++part) {
    if (table_.get_entry(stored.positions.at(part)) != entries.at(part)) {
      table_.replace(stored.positions.at(part), entries.at(part));
    }
  }
  commit_mark_ = volume_.log.get_commit_mark();
}

void TallyTable::erase_tally(const StoredTally& stored) {
  std::ranges::for_each(stored.positions, std::bind_front(&SlotTable::erase, &table_));
  used_indexes_.erase(stored.index);
  table_.update_barrier_incarnation();
  commit_mark_ = volume_.log.get_commit_mark();
}

Tally TallyTable::add_changes(TermId id, const TermSummary& changes) {
  CHECK(contains(id));
  std::optional<StoredTally>& own = terms_.at(id).own;
  if (own) {
    update_tally(id, *own, changes);
  } else {
    own = insert_tally(id, {volume_.environment.random.generate_integer(), changes});
  }
  return own->tally;
}

void TallyTable::erase_term(TermId id) {
  if (const auto node = terms_.extract(id)) {
    if (node.mapped().own) {
      erase_tally(*node.mapped().own);
    }
    std::ranges::for_each(node.mapped().adopted, std::bind_front(&TallyTable::erase_tally, this));
  }
}

Result<std::vector<TermId>> TallyTable::adopt_tallies(
    SlotTable& source, const std::function<bool(TermId)>& can_merge) {
  std::vector<TablePosition> positions = source.list_positions();
  std::erase_if(positions, [&](TablePosition position) {
    return source.get_entry(position).kind != SlotEntryKind::kTally;
  });
  std::vector<SlotEntry> entries(positions.size());
  std::ranges::transform(positions, entries.begin(),
                         std::bind_front(&SlotTable::get_entry, &source));
  if (!is_own_table(source) && !entries.empty() &&
      table_.get_header().entry_count + entries.size() > table_.get_capacity() * 3 / 4) {
    return make_error(ENOSPC, "the table of slot {} has no room for {} entries of tallies",
                      volume_.slot, entries.size());
  }
  std::set<TablePosition> erased_positions(positions.begin(), positions.end());
  std::vector<TermId> ids;
  for (const DecodedTally& decoded : decode_tallies(entries)) {
    count_probe("fs.tally_adopted");
    ids.push_back(decoded.id);
    std::vector<StoredTally>& adopted = terms_[decoded.id].adopted;
    if (is_own_table(source)) {  // A change of its header would open the AdoptionBarrier too early.
      StoredTally& stored = adopted.emplace_back(StoredTally{decoded.tally, decoded.index});
      for (size_t part = 0; part < kEntriesPerTally; ++part) {
        stored.positions.at(part) = positions[decoded.entry_indexes.at(part)];
        erased_positions.erase(stored.positions.at(part));
      }
      used_indexes_.insert(decoded.index);
    } else if (!adopted.empty() && can_merge(decoded.id)) {
      update_tally(decoded.id, adopted.front(), decoded.tally.summary);
    } else {
      adopted.push_back(insert_tally(decoded.id, decoded.tally));
    }
  }
  std::ranges::for_each(erased_positions, std::bind_front(&SlotTable::erase, &source));
  source.serialize_all();
  return ids;
}

std::vector<Tally> TallyTable::list_tallies(TermId id) const {
  std::vector<Tally> tallies;
  if (const auto found = terms_.find(id); found != terms_.end()) {
    if (found->second.own) {
      tallies.push_back(found->second.own->tally);
    }
    for (const StoredTally& stored : found->second.adopted) {
      tallies.push_back(stored.tally);
    }
  }
  return tallies;
}

}  // namespace rollfs
