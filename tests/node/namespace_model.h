// The sequential specification of one partition of the namespace.
#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "node/history.h"

namespace rollfs {

class NamespaceModel {
 public:
  // Returns false if `operation` cannot have its recorded result in this state.
  bool apply_operation(const Operation& operation);

  [[nodiscard]] std::string to_string() const;
  std::weak_ordering operator<=>(const NamespaceModel&) const = default;

 private:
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
  void set_entry(EntryKey key, FileToken token);

  boost::container::flat_map<EntryKey, FileToken> entries_;
};

}  // namespace rollfs
