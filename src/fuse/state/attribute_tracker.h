// What the kernel has stored of the attributes of one inode.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "base/units.h"
#include "fs/permissions.h"
#include "fuse/protocol/channel.h"
#include "fuse/state/directory_rule_tracker.h"

namespace rollfs {

// Orders the requests and replies of a session. See ReplyTracker.
using EventNumber = uint64_t;

// The kernel starts the timeout of a reply before it stores the attributes, and stat() reads both
// without a lock. So attributes get a timeout only once the kernel has stored the same values from
// an earlier reply. See journal/kernel-attributes.md.
//
// Of a directory, only the permissions are tracked: each path walk needs its timeout, and its times
// can change with every request.
class AttributeTracker {
 public:
  // For an inode that only a previous daemon has described, whose stored permissions are unknown.
  AttributeTracker() = default;
  // For the reply from which the kernel creates the inode.
  explicit AttributeTracker(const fuse_attr& attributes);

  // Call for each later reply with attributes. `is_forced` marks that to a SETATTR.
  void record_reply(const fuse_attr& attributes, EventNumber reply, bool is_forced = false);
  // The same for the reply to a chmod() or chown(), which the kernel orders with its own checks.
  void record_local_change(const fuse_attr& attributes, EventNumber reply);
  // Call when the replies from `reply` on will have `permissions`.
  void expect_permissions(const Permissions& permissions, EventNumber reply,
                          bool is_forced = false);
  // Call when the kernel has processed such a reply, whose request it created after `event`. It
  // discards the reply to a request that is older than the invalidation before a change.
  void record_processed_reply(EventNumber event);
  // Call when the kernel has processed the SETATTR reply `reply`, which it never discards.
  void record_forced_reply(EventNumber reply);
  // Call when the kernel is seen to have the permissions of the last recorded reply.
  void record_stored_permissions() { permission_change_.reset(); }
  // Call when the kernel is seen to have `stored`, while a request holds its lock on the inode.
  void record_locked_ownership(const Permissions& stored);
  // Call if the kernel may discard the next reply.
  void record_discarded_reply() { attribute_hash_ = 0; }
  // Call when the file is seen to have neither set-ID bit.
  void record_no_set_id_bits() { may_inherit_set_id_bits_ = false; }

  [[nodiscard]] bool may_have_set_id_bits() const {
    return permissions_.mode == 0 ? may_inherit_set_id_bits_
                                  : (permissions_.mode & (S_ISUID | S_ISGID)) != 0;
  }
  DirectoryRuleTracker& get_directory_rules() { return directory_rules_; }
  // Returns those of the last recorded reply.
  [[nodiscard]] const Permissions& get_permissions() const { return permissions_; }
  // True if this daemon has neither sent nor read the owner that the kernel has.
  [[nodiscard]] bool is_inherited() const {
    return permissions_.mode == 0 && !has_locked_ownership_;
  }
  // True if the kernel has been given other permissions only by record_local_change().
  [[nodiscard]] bool has_original_permissions() const { return has_original_permissions_; }
  // True if only SETATTR replies have changed the owner or the group. The kernel stores those under
  // the lock that its next check of the owner needs.
  [[nodiscard]] bool has_known_ownership() const { return has_known_ownership_; }
  // Returns the owner and the group that the next holder of that lock finds, if they are known.
  [[nodiscard]] std::optional<Permissions> get_locked_ownership() const {
    return has_locked_ownership_ ? std::optional(permissions_) : std::nullopt;
  }
  // True if the mode has the sticky bit, and only SETATTR replies have changed that.
  [[nodiscard]] bool has_locked_sticky_bit() const {
    return (permissions_.mode & S_ISVTX) != 0 && !has_unlocked_sticky_change_;
  }
  // Returns the bits of the mode that have differed between any replies.
  [[nodiscard]] uint32_t get_changed_mode_bits() const { return changed_mode_bits_; }
  [[nodiscard]] uint32_t get_permission_change_count() const { return permission_change_count_; }
  // True if the kernel has stored the attributes of the last recorded reply.
  [[nodiscard]] bool has_stored_attributes() const { return !attribute_change_; }
  [[nodiscard]] bool has_stored_permissions() const { return !permission_change_; }
  [[nodiscard]] bool has_stored_ownership() const {
    return !permission_change_ || !changes_ownership_;
  }
  // True if it has stored `attributes`.
  [[nodiscard]] bool has_stored_attributes(const fuse_attr& attributes) const;
  // True if it has stored the mode, owner and group of `attributes`.
  [[nodiscard]] bool has_stored_permissions(const fuse_attr& attributes) const {
    return has_stored_permissions() && !has_new_permissions(attributes);
  }

 private:
  [[nodiscard]] bool has_new_permissions(const fuse_attr& attributes) const;

  size_t attribute_hash_ = 0;
  Permissions permissions_;
  DirectoryRuleTracker directory_rules_;
  bool has_reply_ = false;  // From this daemon.
  bool has_original_permissions_ = false;
  bool has_known_ownership_ = false;
  bool changes_ownership_ = false;  // A reply since the kernel last stored the permissions does.
  bool has_locked_ownership_ = false;
  bool has_unlocked_sticky_change_ = false;
  bool may_inherit_set_id_bits_ = true;
  uint16_t changed_mode_bits_ = 0;
  uint32_t permission_change_count_ = 0;
  // The first replies with the current values, until the kernel has stored them.
  std::optional<EventNumber> attribute_change_;
  std::optional<EventNumber> permission_change_;
};

}  // namespace rollfs
