#include "fuse/state/process_lineage.h"

namespace rollfs {

void ProcessLineage::add_process(pid_t child_id, pid_t parent_id) {
  if (parent_ids_.contains(child_id)) {
    remove_process(child_id);
  }
  set_parent(child_id, parent_id);
}

std::vector<pid_t> ProcessLineage::list_processes() const {
  std::vector<pid_t> process_ids;
  process_ids.reserve(parent_ids_.size());
  for (const auto& [process_id, parent_id] : parent_ids_) {
    process_ids.push_back(process_id);
  }
  return process_ids;
}

std::vector<pid_t> ProcessLineage::list_children(pid_t process_id) const {
  std::vector<pid_t> child_ids;
  for (auto edge = edges_.lower_bound({process_id, 0});
       edge != edges_.end() && edge->first == process_id; ++edge) {
    child_ids.push_back(edge->second);
  }
  return child_ids;
}

// A scan of /proc is not atomic, so reused identifiers can form a cycle.
std::vector<pid_t> ProcessLineage::list_ancestors(pid_t process_id) const {
  std::vector<pid_t> ancestor_ids;
  for (auto entry = parent_ids_.find(process_id);
       entry != parent_ids_.end() && entry->second != 0 && ancestor_ids.size() < parent_ids_.size();
       entry = parent_ids_.find(entry->second)) {
    ancestor_ids.push_back(entry->second);
  }
  return ancestor_ids;
}

void ProcessLineage::restore_state(StateReader& reader) {
  for (const auto& [child_id, parent_id] : reader.read<std::map<pid_t, pid_t>>()) {
    set_parent(child_id, parent_id);
  }
}

void ProcessLineage::publish_state() {
  for (const auto& [child_id, parent_id] : parent_ids_) {
    record_.set_entry(EntryKind::kParentProcess, 0, child_id, parent_id);
  }
}

void ProcessLineage::recover_state() {
  for (const RecordedEntry& entry : record_.list_entries(EntryKind::kParentProcess)) {
    set_parent(static_cast<pid_t>(entry.key), static_cast<pid_t>(entry.value));
  }
}

void ProcessLineage::set_parent(pid_t child_id, pid_t parent_id) {
  edges_.erase({std::exchange(parent_ids_[child_id], parent_id), child_id});
  edges_.emplace(parent_id, child_id);
  record_.set_entry(EntryKind::kParentProcess, 0, child_id, parent_id);
}

void ProcessLineage::remove_process(pid_t process_id) {
  const pid_t parent_id = parent_ids_.at(process_id);
  for (const pid_t child_id : list_children(process_id)) {
    set_parent(child_id, parent_id);
  }
  parent_ids_.erase(process_id);
  edges_.erase({parent_id, process_id});
  record_.erase_entry(EntryKind::kParentProcess, 0, process_id);
}

}  // namespace rollfs
