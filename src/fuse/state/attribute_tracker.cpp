#include "fuse/state/attribute_tracker.h"

#include <sys/stat.h>

#include <boost/container_hash/hash.hpp>
#include <tuple>

namespace rollfs {
namespace {

Permissions extract_permissions(const fuse_attr& attributes) {
  return {attributes.mode, attributes.uid, attributes.gid};
}

size_t hash_attributes(const fuse_attr& attributes) {
  return S_ISDIR(attributes.mode)
             ? boost::hash_value(std::tuple(attributes.mode, attributes.uid, attributes.gid))
             : std::hash<std::string_view>()(as_text(as_message(attributes)));
}

}  // namespace

AttributeTracker::AttributeTracker(const fuse_attr& attributes)
    : attribute_hash_(hash_attributes(attributes)),
      permissions_(extract_permissions(attributes)),
      directory_rules_(permissions_),
      has_reply_(true),
      has_original_permissions_(true),
      has_known_ownership_(true),
      has_locked_ownership_(true) {}

void AttributeTracker::record_reply(const fuse_attr& attributes, EventNumber reply,
                                    bool is_forced) {
  const bool is_inherited_directory = !std::exchange(has_reply_, true) && S_ISDIR(attributes.mode);
  const size_t hash = hash_attributes(attributes);
  if (std::exchange(attribute_hash_, hash) != hash && !is_inherited_directory) {
    attribute_change_ = reply;
  }
  expect_permissions(extract_permissions(attributes), reply, is_forced);
}

void AttributeTracker::record_local_change(const fuse_attr& attributes, EventNumber reply) {
  const bool had_original_permissions = has_original_permissions_;
  record_reply(attributes, reply, /*is_forced=*/true);
  has_original_permissions_ = had_original_permissions;
}

void AttributeTracker::expect_permissions(const Permissions& permissions, EventNumber reply,
                                          bool is_forced) {
  const bool keeps_ownership = permissions_.has_same_ownership(permissions);
  has_known_ownership_ &= is_forced || keeps_ownership;
  has_locked_ownership_ = is_forced || (has_locked_ownership_ && keeps_ownership);
  directory_rules_.record_permissions(permissions, is_forced);
  if (permissions_ != permissions) {
    changes_ownership_ = !has_stored_ownership() || (permissions_.mode != 0 && !keeps_ownership);
    permission_change_ = reply;
    has_original_permissions_ = false;
    ++permission_change_count_;
    has_unlocked_sticky_change_ |=
        !is_forced && ((permissions_.mode ^ permissions.mode) & S_ISVTX) != 0;
    changed_mode_bits_ |= permissions_.mode ^ permissions.mode;
  }
  permissions_ = permissions;
}

void AttributeTracker::record_processed_reply(EventNumber event) {
  if (attribute_change_ <= event) {
    attribute_change_.reset();
  }
}

void AttributeTracker::record_forced_reply(EventNumber reply) {
  if (permission_change_ <= reply) {
    permission_change_.reset();
  }
}

void AttributeTracker::record_locked_ownership(const Permissions& stored) {
  if (permissions_.mode == 0) {
    permissions_ = {0, stored.user_id, stored.group_id};
  }
  has_locked_ownership_ = permissions_.has_same_ownership(stored);
}

bool AttributeTracker::has_stored_attributes(const fuse_attr& attributes) const {
  return has_stored_attributes() && has_stored_permissions(attributes) &&
         attribute_hash_ == hash_attributes(attributes);
}

bool AttributeTracker::has_new_permissions(const fuse_attr& attributes) const {
  return permissions_ != extract_permissions(attributes);
}

}  // namespace rollfs
