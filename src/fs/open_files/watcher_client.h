// Sends a request to the watchers of a lock, and waits for their replies.
#pragma once

#include <map>
#include <set>

#include "fs/open_files/open_file_codec.h"
#include "fs/volume.h"

namespace rollfs {

// A watcher keeps no state of a request across its live upgrade, so requests are idempotent and are
// repeated until they are answered.
class WatcherClient {
 public:
  WatcherClient(Volume& volume, Transport& transport) : volume_(volume), transport_(transport) {}

  // Sends `request` to `watchers`, except to `skipped_nodes`. Returns when each has replied, has
  // left or has been replayed; true if one replied kInUse. Removes from `watchers` the nodes that
  // no longer have the file open: they can open it only by revoking the grant of that list.
  Task<bool> send_request(OpenFileMessageBody request, WatcherList watchers,
                          std::vector<NodeId> skipped_nodes = {});
  void accept_reply(NodeId sender, uint64_t request_id, WatcherReply reply);
  // Returns the HolderList that answers `request`, or nothing if a new view comes first.
  Task<std::optional<std::vector<NodeId>>> query_master(NodeId master, OpenFileMessageBody request);
  void accept_holders(NodeId sender, uint64_t request_id, HolderList holders);
  void handle_view_change();

 private:
  struct RequestResult {
    bool is_in_use = false;
    std::optional<std::vector<NodeId>> holders;
  };

  struct PendingRequest {
    WatcherList watchers;
    std::set<NodeId> awaited_nodes;
    RequestResult result;
    WaitQueue answered;
  };

  // Returns the finished request.
  Task<RequestResult> run_request(OpenFileMessageBody request, WatcherList watchers,
                                  std::vector<NodeId> skipped_nodes);
  void remove_departed_nodes(PendingRequest& request) const;

  Volume& volume_;
  Transport& transport_;
  std::map<uint64_t, PendingRequest> pending_requests_;
};

}  // namespace rollfs
