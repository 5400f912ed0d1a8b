// Keeps the old name of a directory valid until the kernel has followed a rename.
#pragma once

#include <map>
#include <set>

#include "fs/filesystem.h"
#include "fuse/names/name_revoker.h"

namespace rollfs {

class NamePins;

struct NamePin {
  ~NamePin();

  NamePins& owner;
  InodeId directory;
  uint64_t number = 0;                 // Orders the pins by their creation.
  std::vector<Name> names;             // They resolve to `directory`, whatever the volume has.
  std::vector<KernelInodeId> parents;  // New path walks wait in these.
  bool is_lifted = false;              // It gets no further name.
  bool is_renamer_waiting = false;     // The rename, if there is one, has not returned.
  TimePoint local_move_time = TimePoint::max();  // Of the reply to a local rename.
  Name local_name;                               // The target of that rename.
  WaitQueue lifted;

  // The state of DirectoryMover.
  std::optional<Name> target;           // Set while the dentry is being moved.
  std::vector<DirectoryLocation> path;  // From the root to `target`.
  Name lookup_name;                     // `target`, or a temporary name on the way there.
  bool may_have_moved_back = false;
  bool is_waiting_for_lock = false;  // The move waits for the kernel's lock on a directory.
  WaitQueue move_finished;
};

// If a lookup finds that a cached name is gone, the kernel unhashes its dentry, which breaks
// getcwd() and detaches the mounts below it. So a pinned name still resolves to its directory.
// That is right for the calls that began before the pin, and the later ones wait in the GETATTR of
// the parent until it is lifted. See journal/remote-renames.md.
class NamePins {
 public:
  // A move can wait for a local call that in turn waits for the renaming node. After this time it
  // continues without a pin.
  static constexpr Duration kMoveTimeout = 1s;

  NamePins(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, InodeTable& table,
           NameRevoker::AttributeInvalidator invalidate_attributes)
      : loop_(loop),
        channel_(channel),
        workers_(workers),
        table_(table),
        invalidate_attributes_(std::move(invalidate_attributes)),
        local_moves_(loop) {}

  // Both return the one pin of `directory`, which its last owner lifts. The first adds no name.
  std::shared_ptr<NamePin> acquire_pin(InodeId directory);
  std::shared_ptr<NamePin> pin_current_name(InodeId directory, bool is_renamer_waiting);
  void add_name(NamePin& pin, NameView name);
  void lift_pin(NamePin& pin);

  // Call before the reply to a local rename, with which the kernel moves the dentry to `name`.
  void keep_until_moved(std::shared_ptr<NamePin> pin, NameView name);

  // Both return null if there is none. Among several pins of `name`, the second prefers that whose
  // dentry a local rename has last moved there, and then the oldest.
  [[nodiscard]] std::shared_ptr<NamePin> find_pin(InodeId directory) const;
  [[nodiscard]] std::shared_ptr<NamePin> find_pin(NameView name) const;
  // True if the LOOKUP `request` of `name`, which `pin` has, must find that directory instead of
  // `actual_inode`.
  Task<bool> must_resolve(NamePin& pin, const Request& request, NameView name, TimePoint start_time,
                          std::optional<InodeId> actual_inode);
  // Call when a lookup finds `directory` under its actual `name`. Returns false if it has no pin.
  bool record_actual_name(InodeId directory, NameView name);

  [[nodiscard]] bool is_blocked(KernelInodeId parent) const { return parents_.contains(parent); }
  // Returns when the pins that precede the GETATTR `request` are lifted. A thread that may hold the
  // kernel's lock on the directory, which a move needs, is released earlier.
  Task<> wait_until_unblocked(const Request& request, CallPhase phase);
  Task<CallPhase> inspect_caller(const Request& request);

 private:
  struct BlockedParent {
    std::map<uint64_t, NamePin*> pins;  // By number.
    std::set<uint32_t> released_thread_ids;
  };

  // Returns the newest pin in `parent` with at most `max_number`, or null.
  [[nodiscard]] NamePin* find_last_pin(KernelInodeId parent, uint64_t max_number) const;
  Task<> wait_for_local_move(std::shared_ptr<NamePin> pin, KernelInodeId parent);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  InodeTable& table_;
  NameRevoker::AttributeInvalidator invalidate_attributes_;
  std::map<InodeId, std::weak_ptr<NamePin>> pins_;
  std::map<KernelInodeId, BlockedParent> parents_;
  uint64_t last_number_ = 0;
  TaskScope local_moves_;
};

}  // namespace rollfs
