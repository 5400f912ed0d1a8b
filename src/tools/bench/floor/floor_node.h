// Delays the replies of one floor mount by the messages that a cluster protocol would need.
#pragma once

#include <deque>
#include <random>

#include "fuse/protocol/request.h"
#include "tools/bench/floor/directory_lock_meter.h"
#include "tools/bench/floor/floor_network.h"
#include "tools/bench/floor/floor_protocol.h"
#include "tools/bench/floor/floor_tree.h"

namespace rollfs {

// What the threads of a floor share.
struct FloorCluster {
  FloorProtocol protocol;
  FloorTree tree;
  std::deque<FloorEndpoint> node_endpoints;
  std::deque<FloorEndpoint> disk_endpoints;
  std::atomic<uint64_t> scratch_file_count = 0;
  std::atomic<int64_t> lock_hold_nanoseconds = 0;
};

class FloorNode {
 public:
  FloorNode(FloorCluster& cluster, size_t index, FuseChannel channel)
      : cluster_(cluster), index_(index), channel_(channel), random_(index + 1) {}

  // Serves the network until the kernel may have a request.
  void wait_for_request();
  // Chooses the route for which the reply waits. `directory_or_file` is the inode in `header`.
  void begin_request(const fuse_in_header& header, ArgumentReader arguments,
                     FloorInode& directory_or_file);
  // Answers that request. `body` is ignored unless `error_code` is 0.
  void send_reply(int error_code, ByteSpan body);

 private:
  struct DelayedReply {
    int error_code = 0;
    Bytes body;
  };

  void begin_name_request(const fuse_in_header& header, FloorInode* file);
  void begin_file_request(const fuse_in_header& header, ArgumentReader arguments, FloorInode& file);
  void set_route(std::span<const FloorHost> route);
  in_port_t choose_node_port();
  void send_now(uint64_t request_id, int error_code, ByteSpan body) const;
  FloorEndpoint& get_endpoint() { return cluster_.node_endpoints[index_]; }

  FloorCluster& cluster_;
  size_t index_;
  FuseChannel channel_;
  std::minstd_rand random_;
  DirectoryLockMeter lock_meter_{cluster_.lock_hold_nanoseconds};
  FloorMessage message_;                                               // For the current request.
  boost::unordered_flat_map<uint64_t, DelayedReply> delayed_replies_;  // By request.
};

}  // namespace rollfs
