// Decides whether a reply may give a timeout to the attributes that it carries.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/units.h"
#include "fuse/protocol/channel.h"

namespace rollfs {

// The kernel starts the timeout of a reply before it stores the attributes, and stat() reads both
// without a lock. So attributes get a timeout only once the kernel has stored the same values from
// an earlier reply. See journal/kernel-attributes.md.
//
// Of a directory, only the permissions are tracked: each path walk needs its timeout, and its times
// can change with every request.
class AttributeTracker {
 public:
  // Call for the reply from which the kernel creates `inode`.
  void add_inode(KernelInodeId inode, const fuse_attr& attributes);
  // Call for each later reply with attributes, whose request arrived at `arrival_time`.
  void record_reply(KernelInodeId inode, const fuse_attr& attributes, TimePoint arrival_time,
                    TimePoint now);
  // Call if the kernel may discard the next reply.
  void record_invalidation(KernelInodeId inode);
  // The timeout that the kernel has for the attributes ends by `expiry`.
  void set_expiry(KernelInodeId inode, TimePoint expiry) { inodes_[inode].expiry = expiry; }
  [[nodiscard]] TimePoint get_expiry(KernelInodeId inode) const { return inodes_.at(inode).expiry; }
  void erase_inode(KernelInodeId inode) { inodes_.erase(inode); }

  // True if the last recorded reply had another mode, owner or group than `attributes`.
  [[nodiscard]] bool has_new_permissions(KernelInodeId inode, const fuse_attr& attributes) const;
  // True if the kernel has stored the attributes of the last recorded reply.
  [[nodiscard]] bool has_stored_attributes(KernelInodeId inode) const;
  // True if the kernel has stored the mode, the owner and the group in `attributes`. That is
  // assumed of an inode that only a previous daemon has described.
  [[nodiscard]] bool has_stored_permissions(KernelInodeId inode, const fuse_attr& attributes) const;

 private:
  enum class Stage : uint8_t {
    kSent,      // The kernel discards the reply if it created the request before the change.
    kAccepted,  // A request that was created after the change has been answered.
    kStored,    // The kernel has processed that reply.
  };

  // How far the values of the last reply have got.
  struct Progress {
    void record_reply(size_t new_hash, TimePoint arrival_time, TimePoint now);

    size_t hash = 0;
    TimePoint stage_start;
    Stage stage = Stage::kStored;
  };

  struct InodeState {
    Progress attributes;
    Progress permissions;  // Advances even if the other attributes keep changing.
    TimePoint expiry;
  };

  // Lacks the inodes that only a previous daemon has described to the kernel.
  boost::unordered_flat_map<KernelInodeId, InodeState> inodes_;
};

}  // namespace rollfs
