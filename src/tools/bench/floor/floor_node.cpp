#include "tools/bench/floor/floor_node.h"

#include "fuse/host/thread_status.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

using enum FloorHost;

constexpr Duration kDiskLatency = 500us;
constexpr Duration kNetworkRoundTrip = 200us;
// As measured in the farm workload with `cache_size=256M`.
constexpr uint32_t kAssetMissPercent = 70;

}  // namespace

void FloorNode::wait_for_request() {
  const auto send_delayed_reply = [this](uint64_t request_id) {
    const DelayedReply& reply = delayed_replies_.at(request_id);
    send_now(request_id, reply.error_code, reply.body);
    delayed_replies_.erase(request_id);
  };
  while (cluster_.protocol.is_clustered && !get_endpoint().poll_events(send_delayed_reply)) {
  }
}

void FloorNode::begin_request(const fuse_in_header& header, ArgumentReader arguments,
                              FloorInode& directory_or_file) {
  message_ = {.request_id = header.unique};
  if (header.opcode == FUSE_CREATE) {
    arguments.read<fuse_create_in>();
  }
  const bool has_name =
      header.opcode == FUSE_LOOKUP || header.opcode == FUSE_CREATE || header.opcode == FUSE_UNLINK;
  const std::string_view name = has_name ? arguments.read_string() : "";
  uint64_t locked_directory = 0;
  if (classify_floor_file(name) == FloorFileKind::kScratch) {
    const FloorInode::Pointer file = directory_or_file.find_entry(name).value_or(nullptr);
    locked_directory = header.opcode == FUSE_LOOKUP && file ? 0 : header.nodeid;
    begin_name_request(header, file.get());
  } else {
    begin_file_request(header, arguments, directory_or_file);
  }
  lock_meter_.record_request(header.pid, locked_directory, SystemClock().get_time());
}

void FloorNode::begin_name_request(const fuse_in_header& header, FloorInode* file) {
  const FloorProtocol& protocol = cluster_.protocol;
  if (header.opcode == FUSE_CREATE) {
    ++cluster_.scratch_file_count;
    set_route(protocol.create_route);
  } else if (file == nullptr) {
    if (protocol.inspects_caller) {
      std::ignore = try_read_blocked_system_call(header.pid);
    }
    set_route(protocol.lookup_route);
  } else if (header.opcode == FUSE_UNLINK) {
    FloorRoute route = protocol.unlink_route;
    if (file->has_second_node) {
      route.insert(route.begin(), kPeer);
    }
    set_route(route);
    if (protocol.sends_release) {
      get_endpoint().send_message({.hops = {{{choose_node_port()}}}, .hop_count = 1});
    }
  } else if (file->creator_index != index_) {
    file->has_second_node = true;
    set_route(std::array{kMaster, kPeer});
  }
}

void FloorNode::begin_file_request(const fuse_in_header& header, ArgumentReader arguments,
                                   FloorInode& file) {
  const bool is_scratch = file.kind == FloorFileKind::kScratch;
  const bool is_creator = file.creator_index == index_;
  if (header.opcode == FUSE_GETATTR && is_scratch && is_creator) {
    set_route(cluster_.protocol.getattr_route);
  } else if (header.opcode == FUSE_RELEASE && file.has_second_node &&
             cluster_.protocol.is_clustered) {
    get_endpoint().send_message({.hops = {{{choose_node_port()}}}, .hop_count = 1});
  } else if (header.opcode == FUSE_READ && is_scratch && !is_creator) {
    set_route(std::array{kPeer});
  } else if (header.opcode == FUSE_WRITE &&
             (arguments.read<fuse_write_in>().flags & O_APPEND) != 0) {
    set_route(std::array{kPeer, kDisk, kPeer});
  } else if ((header.opcode == FUSE_WRITE && (!is_scratch || file.has_second_node)) ||
             (header.opcode == FUSE_READ && !is_scratch &&
              (file.kind != FloorFileKind::kAsset || random_() % 100 < kAssetMissPercent))) {
    set_route(std::array{kDisk});
  }
}

// The first visit of a node adds the whole round trip, which takes one timer instead of two.
void FloorNode::set_route(std::span<const FloorHost> route) {
  if (route.empty() || !cluster_.protocol.is_clustered) {
    return;
  }
  const FloorEndpoint& disk = cluster_.disk_endpoints[index_ % cluster_.disk_endpoints.size()];
  // By FloorHost.
  std::array<FloorMessage::Hop, 4> hops{{{get_endpoint().get_port()},
                                         {choose_node_port(), kNetworkRoundTrip},
                                         {choose_node_port(), kNetworkRoundTrip},
                                         {disk.get_port(), kDiskLatency}}};
  for (const FloorHost host : route) {
    FloorMessage::Hop& hop = hops.at(static_cast<size_t>(host));
    message_.hops.at(message_.hop_count++) = hop;
    hop.delay = 0s;
  }
  message_.hops.at(message_.hop_count++) = hops.front();
}

in_port_t FloorNode::choose_node_port() {
  return cluster_.node_endpoints[random_() % cluster_.node_endpoints.size()].get_port();
}

void FloorNode::send_reply(int error_code, ByteSpan body) {
  if (message_.hop_count == 0) {
    send_now(message_.request_id, error_code, body);
    return;
  }
  delayed_replies_[message_.request_id] = {error_code, Bytes(body.begin(), body.end())};
  get_endpoint().send_message(message_);
}

void FloorNode::send_now(uint64_t request_id, int error_code, ByteSpan body) const {
  if (error_code != 0) {
    channel_.send_error(request_id, error_code);
  } else {
    channel_.send_reply(request_id, body);
  }
}

}  // namespace rollfs
