#include "fuse/cache/attribute_tracker.h"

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

void AttributeTracker::Progress::record_reply(size_t new_hash, TimePoint arrival_time,
                                              TimePoint now) {
  if (new_hash != hash) {
    *this = {new_hash, now, Stage::kSent};
  } else if (stage != Stage::kStored && arrival_time >= stage_start + kMaxCallerDelay) {
    *this = {hash, now, stage == Stage::kSent ? Stage::kAccepted : Stage::kStored};
  }
}

void AttributeTracker::add_inode(KernelInodeId inode, const fuse_attr& attributes) {
  inodes_[inode] = {.attributes = {.hash = hash_attributes(attributes)},
                    .permissions = {.hash = hash_permissions(attributes)}};
}

void AttributeTracker::record_reply(KernelInodeId inode, const fuse_attr& attributes,
                                    TimePoint arrival_time, TimePoint now) {
  const size_t permission_hash = hash_permissions(attributes);
  const auto [found, is_inherited] = inodes_.try_emplace(inode);
  InodeState& state = found->second;
  if (is_inherited) {
    // The permissions count as stored, and with them all tracked attributes of a directory.
    state.attributes.hash = state.permissions.hash = permission_hash;
  }
  state.attributes.record_reply(hash_attributes(attributes), arrival_time, now);
  state.permissions.record_reply(permission_hash, arrival_time, now);
}

void AttributeTracker::record_invalidation(KernelInodeId inode) {
  if (const auto found = inodes_.find(inode); found != inodes_.end()) {
    found->second.attributes.hash = 0;
  }
}

bool AttributeTracker::has_new_permissions(KernelInodeId inode, const fuse_attr& attributes) const {
  const auto found = inodes_.find(inode);
  return found != inodes_.end() && found->second.permissions.hash != hash_permissions(attributes);
}

bool AttributeTracker::has_stored_attributes(KernelInodeId inode) const {
  return inodes_.at(inode).attributes.stage == Stage::kStored;
}

bool AttributeTracker::has_stored_permissions(KernelInodeId inode,
                                              const fuse_attr& attributes) const {
  const auto found = inodes_.find(inode);
  return found == inodes_.end() || (found->second.permissions.stage == Stage::kStored &&
                                    !has_new_permissions(inode, attributes));
}

}  // namespace rollfs
