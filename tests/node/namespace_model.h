// The sequential specification of one partition of the namespace.
#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "node/history.h"

namespace rollfs {

// A change that is not known to be durable stays undoable. A crash undoes any suffix of the changes
// of its incarnation that leaves each entry as another incarnation has observed it.
class NamespaceModel {
 public:
  // Returns false if `operation` cannot have its recorded result in this state.
  bool apply_operation(const Operation& operation);
  // Returns each state that the crash of `incarnation` can leave.
  [[nodiscard]] std::vector<NamespaceModel> list_crash_states(IncarnationIndex incarnation) const;

  [[nodiscard]] std::string to_string() const;
  std::weak_ordering operator<=>(const NamespaceModel&) const = default;

 private:
  struct UndoableChange {
    IncarnationIndex incarnation = 0;
    EntryKey key;
    FileToken previous_token = kNoFile;
    FileToken token = kNoFile;
    bool may_start_loss = true;  // A crash may undo this change and keep the preceding one.

    auto operator<=>(const UndoableChange&) const = default;
  };

  [[nodiscard]] FileToken get_entry(EntryKey key) const;
  [[nodiscard]] bool is_linked(FileToken token) const;
  [[nodiscard]] bool has_entries(FileToken directory) const;
  // True if `directory` is `ancestor` or lies below it.
  [[nodiscard]] bool is_within(FileToken directory, FileToken ancestor) const;
  // Returns every error that applies; the filesystem may return any of them.
  [[nodiscard]] std::vector<int> list_errors(const Operation& operation) const;
  [[nodiscard]] std::vector<int> list_rename_errors(const Operation& operation) const;

  bool apply_success(const Operation& operation);
  void apply_rename(const Operation& operation);
  void observe_entry(EntryKey key, IncarnationIndex observer);
  void change_entry(const Operation& operation, EntryKey key, FileToken token,
                    bool may_start_loss = true);
  void set_entry(EntryKey key, FileToken token);
  void commit_changes(IncarnationIndex incarnation);

  boost::container::flat_map<EntryKey, FileToken> entries_;
  std::vector<UndoableChange> undoable_changes_;  // Oldest first.
};

}  // namespace rollfs
