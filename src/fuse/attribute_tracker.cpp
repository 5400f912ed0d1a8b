#include "fuse/attribute_tracker.h"

#include <sys/stat.h>

#include <boost/container_hash/hash.hpp>
#include <tuple>

namespace rollfs {
namespace {

size_t hash_permissions(const fuse_attr& attributes) {
  return boost::hash_value(std::tuple(attributes.mode, attributes.uid, attributes.gid));
}

size_t hash_attributes(const fuse_attr& attributes) {
  return S_ISDIR(attributes.mode) ? hash_permissions(attributes)
                                  : std::hash<std::string_view>()(as_text(as_message(attributes)));
}

}  // namespace

void AttributeTracker::add_inode(KernelInodeId inode, const fuse_attr& attributes) {
  inodes_[inode] = {.attribute_hash = hash_attributes(attributes),
                    .permission_hash = hash_permissions(attributes),
                    .stage = Stage::kStored,
                    .has_stored_permissions = true};
}

void AttributeTracker::record_reply(KernelInodeId inode, const fuse_attr& attributes,
                                    TimePoint arrival_time, TimePoint now) {
  // Otherwise every path walk would send a GETATTR per directory after a live upgrade.
  if (S_ISDIR(attributes.mode) && !inodes_.contains(inode)) {
    add_inode(inode, attributes);
  }
  InodeState& state = inodes_[inode];
  if (const size_t hash = hash_attributes(attributes); hash != state.attribute_hash) {
    state = {.attribute_hash = hash,
             .permission_hash = hash_permissions(attributes),
             .stage_start = now,
             .expiry = state.expiry,
             .has_stored_permissions = has_stored_permissions(inode, attributes)};
  } else if (state.stage != Stage::kStored && arrival_time >= state.stage_start + kMaxCallerDelay) {
    state.stage = state.stage == Stage::kSent ? Stage::kAccepted : Stage::kStored;
    state.stage_start = now;
    state.has_stored_permissions |= state.stage == Stage::kStored;
  }
}

bool AttributeTracker::has_new_permissions(KernelInodeId inode, const fuse_attr& attributes) const {
  const auto found = inodes_.find(inode);
  return found != inodes_.end() && found->second.permission_hash != 0 &&
         found->second.permission_hash != hash_permissions(attributes);
}

bool AttributeTracker::has_stored_attributes(KernelInodeId inode) const {
  const auto found = inodes_.find(inode);
  return found != inodes_.end() && found->second.stage == Stage::kStored;
}

bool AttributeTracker::has_stored_permissions(KernelInodeId inode,
                                              const fuse_attr& attributes) const {
  const auto found = inodes_.find(inode);
  return found != inodes_.end() && found->second.has_stored_permissions &&
         found->second.permission_hash == hash_permissions(attributes);
}

}  // namespace rollfs
