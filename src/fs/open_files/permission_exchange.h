// Sends new owners and special mode bits to the kernels of the other nodes.
#pragma once

#include <set>

#include "fs/inode/reference_table.h"
#include "fs/open_files/watcher_client.h"

namespace rollfs {

// A kernel fetches the access bits and the ACL before it uses them, but not the owner, the group,
// the set-ID bits and the sticky bit. So a change of those returns only when each node with a
// reference has stored it. The sender keeps the inode lock in PR until then, which makes its
// message as current as a read under that lock, and the receivers need no lock. See
// docs/design/open-files.md.
class PermissionExchange {
 public:
  PermissionExchange(Volume& volume, Transport& transport, ReferenceTable& references,
                     WatcherClient& client)
      : volume_(volume),
        transport_(transport),
        references_(references),
        client_(client),
        answers_(volume.get_loop()) {}

  static bool needs_publication(const Permissions& before, const Permissions& after);
  // Commits the change of `inode`, lowers its EX guard to PR, and sends `attributes`.
  Task<Result<>> publish_change(LockedInode& inode, Attributes attributes);

  void answer_query(NodeId sender, uint64_t request_id, const HolderQuery& query);
  void accept_update(NodeId sender, uint64_t request_id, const PermissionUpdate& update);
  void stop() { answers_.cancel_all(); }

 private:
  Task<WatcherList> list_other_holders(InodeId id);
  // Returns no node unless this one is the master of the open lock, and knows all its holders.
  [[nodiscard]] std::vector<NodeId> list_holders(InodeId id) const;
  [[nodiscard]] NodeId find_master(InodeId id) const;
  [[nodiscard]] NodeId get_self() const { return {volume_.slot, volume_.incarnation}; }
  Task<> answer_update(NodeId sender, uint64_t request_id, PermissionUpdate update);

  Volume& volume_;
  Transport& transport_;
  ReferenceTable& references_;
  WatcherClient& client_;
  std::set<uint64_t> unanswered_request_ids_;
  TaskScope answers_;
};

}  // namespace rollfs
