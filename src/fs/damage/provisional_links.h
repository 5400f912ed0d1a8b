// The links that an online repair adds for entries which no count of names has confirmed.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

using NameCounts = std::map<InodeId, uint32_t>;

// Invariant: a link count is never below the number of names. A link is added before its entry
// becomes removable, and is removed only if an exact count shows that no name needs it.
class ProvisionalLinks {
 public:
  explicit ProvisionalLinks(const NamespaceServices& services) : services_(services) {}

  // Raises the link count of the file `id` by `link_count`, unless it is unlinked or damaged.
  Task<Result<>> add_links(InodeId id, uint32_t link_count);
  // Counts all names a few times. The links of a file that changes during each count stay, and so
  // do all links while a directory is damaged. Fails with ECANCELED once `is_cancelled` is true.
  Task<Result<>> remove_disproven_links(const bool& is_cancelled);

 private:
  const NamespaceServices& services_;
  NameCounts added_link_counts_;
};

}  // namespace rollfs
