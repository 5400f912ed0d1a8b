// The paths of a filesystem that are mountpoints, in any mount namespace that /proc shows.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <string_view>

namespace rollfs {

class CoveredPaths {
 public:
  // Reads each mount namespace once. The event loop must not call it.
  static CoveredPaths read(dev_t device);

  // False if `path` is no mountpoint. It starts at the root of the filesystem, or with "..." if
  // only its last component is known.
  [[nodiscard]] bool may_contain(std::string_view path) const;
  // False if no mountpoint is at or below such a `path`.
  [[nodiscard]] bool may_contain_below(std::string_view path) const;

 private:
  std::set<std::string> paths_;  // Likewise, with the escape sequences of the mount table.
};

}  // namespace rollfs
