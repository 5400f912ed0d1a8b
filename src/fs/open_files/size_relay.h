// Sends a size to many watchers through the server of its file.
#pragma once

#include <set>

#include "fs/open_files/watcher_client.h"

namespace rollfs {

// Every node has a connection to each server anyway. If N nodes sent their sizes to each other,
// they would need N^2.
class SizeRelay {
 public:
  // Up to this many watchers get an update directly, which saves a round trip.
  static constexpr size_t kMaxDirectWatcherCount = 8;

  SizeRelay(Volume& volume, Transport& transport, WatcherClient& client)
      : volume_(volume), transport_(transport), client_(client), tasks_(volume.get_loop()) {}

  // As WatcherClient::send_request().
  Task<> send_update(SizeUpdate update, WatcherList watchers, std::vector<NodeId> skipped_nodes);
  void accept_request(NodeId sender, uint64_t request_id, RelayRequest request);
  void stop() { tasks_.cancel_all(); }

 private:
  Task<> answer_request(NodeId sender, uint64_t request_id, RelayRequest request);

  Volume& volume_;
  Transport& transport_;
  WatcherClient& client_;
  std::set<uint64_t> unanswered_request_ids_;
  TaskScope tasks_;
};

}  // namespace rollfs
