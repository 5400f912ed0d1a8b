// The absent names that the kernel caches for longer than a lease lasts.
#pragma once

#include <map>

#include "fuse/state/inode_table.h"

namespace rollfs {

// A path walk needs valid attributes of a directory before it uses a name there, and those end with
// the lease. So it suffices that every daemon of the mount can expire the names before it renews
// the attributes, and each name is in the RecoveryRecord. See journal/listings-and-lookups.md.
class AbsentNames {
 public:
  struct Element {
    std::string name;
    RecoveryRecord::NameSlot slot = 0;
    TimePoint expiry;
  };

  explicit AbsentNames(InodeTable& table) : table_(table) {}

  // Returns false if the name must get no timeout beyond kMaxCacheTimeout.
  bool try_add_name(NameView name, TimePoint now, TimePoint expiry);
  void add_element(KernelInodeId directory, Element element);
  [[nodiscard]] bool has_names(KernelInodeId directory, TimePoint now) const;
  [[nodiscard]] std::vector<KernelInodeId> list_directories() const;
  // The caller erases their slots from the record once they have expired.
  std::deque<Element> take_names(KernelInodeId directory);

 private:
  void erase_expired_names(TimePoint now);

  InodeTable& table_;
  std::map<KernelInodeId, std::deque<Element>> names_;  // By directory, in the order of expiry.
  size_t name_count_ = 0;
  TimePoint next_sweep_time_;
};

}  // namespace rollfs
