// Which process descends from which, also after the parents have exited.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/saved_state.h"
#include "fuse/state/recovery_record.h"

namespace rollfs {

// The *parent* of a process is its nearest ancestor that has not been removed. The kernel instead
// gives an orphan to init or a subreaper.
class ProcessLineage {
 public:
  // The parent of a process whose fork was not reported.
  static constexpr pid_t kUnknownParent = -1;

  explicit ProcessLineage(RecoveryRecord& record) : record_(record) {}

  // First removes an earlier process with the identifier `child_id`.
  void add_process(pid_t child_id, pid_t parent_id);
  // Its children pass to its parent.
  void remove_process(pid_t process_id);

  [[nodiscard]] size_t get_process_count() const { return parent_ids_.size(); }
  [[nodiscard]] bool contains(pid_t process_id) const { return parent_ids_.contains(process_id); }
  [[nodiscard]] std::vector<pid_t> list_processes() const;
  [[nodiscard]] std::vector<pid_t> list_children(pid_t process_id) const;
  // Returns the nearest one first.
  [[nodiscard]] std::vector<pid_t> list_ancestors(pid_t process_id) const;

  void save_state(StateWriter& writer) const { writer.write(parent_ids_); }
  void restore_state(StateReader& reader);
  // These write and read the RecoveryRecord.
  void publish_state();
  void recover_state();

 private:
  void set_parent(pid_t child_id, pid_t parent_id);

  RecoveryRecord& record_;
  std::map<pid_t, pid_t> parent_ids_;        // 0 if no ancestor is known.
  std::set<std::pair<pid_t, pid_t>> edges_;  // The same as pairs of a parent and a child.
};

}  // namespace rollfs
