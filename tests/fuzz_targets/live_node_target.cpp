// The messages of every channel, and calls, between the two nodes of a simulated cluster. Each
// record of an input is one message.
#include "fs/volume.h"
#include "fuzz_targets/fuzz_target.h"
#include "fuzz_targets/message_samples.h"
#include "node/incarnation.h"
#include "rpc/wire_format.h"
#include "sim_cluster/simulated_cluster.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 2;
constexpr uint8_t kCallRoute = UINT8_MAX;

struct RouteHeader {
  uint8_t route;  // A Channel, or kCallRoute.
  uint8_t receiver_index;
};

// Every run reaches the same state, so the seeds can name its nodes, epochs and file.
struct LiveCluster {
  LiveCluster() {
    CHECK(cluster.start_all_nodes());
    file = cluster.get_node(0).create_file("/file").value();
  }

  Result<> send_message(RouteHeader header, ByteSpan message) {
    SimulatedNode& sender = cluster.get_node((header.receiver_index + 1) % kNodeCount);
    Incarnation* source = sender.get_daemon().find_incarnation();
    Incarnation* target =
        cluster.get_node(header.receiver_index % kNodeCount).get_daemon().find_incarnation();
    if (source == nullptr || target == nullptr) {
      return make_error(ENOTCONN, "a node is not a member");
    }
    if (header.route != kCallRoute) {
      source->get_messenger().send(target->get_membership().get_node_id(),
                                   static_cast<Channel>(header.route % kChannelCount), message);
      return {};
    }
    calls.spawn(send_call(target->get_messenger().get_address(), concatenate_bytes(message)));
    return {};
  }

  Task<> send_call(Address address, Bytes request) {
    std::ignore = co_await caller->call(std::move(address), std::move(request), 1s);
  }

  SimulatedCluster cluster{{.node_count = kNodeCount, .disk = {.size = 64 * kMiB}}};
  InodeId file;
  Environment environment = cluster.get_tool_process().get_environment();
  std::unique_ptr<Messenger> caller =
      Messenger::create(environment, cluster.get_superblock().secret, {"tools", 1}).value();
  TaskScope calls{environment.loop};
};

Result<> send_messages(ByteSpan input) {
  LiveCluster live;
  for (const Bytes& record : split_records(input)) {
    ByteReader reader(record);
    const auto header = reader.read<RouteHeader>();
    TRY(live.send_message(header, reader.get_remaining()));
    live.cluster.advance_clock(1ms);
  }
  live.cluster.advance_clock(100ms);
  return {};
}

// Sends each of `messages` to both nodes.
template <typename Message, typename Encoder>
Bytes make_seed(Channel channel, const std::vector<Message>& messages, Encoder encode) {
  std::vector<Bytes> records;
  for (const Message& message : messages) {
    for (uint8_t index = 0; index < kNodeCount; ++index) {
      records.push_back(
          concatenate_bytes(RouteHeader{static_cast<uint8_t>(channel), index}, encode(message)));
    }
  }
  return join_records(records);
}

}  // namespace

FuzzTarget make_live_node_target() {
  LiveCluster live;
  const View view = *live.cluster.get_node(0).get_status().view;
  const LockName lock{static_cast<uint8_t>(LockType::kInode), live.file.number};
  const auto encode = [](const auto& message) { return encode_sample(message); };
  FuzzTarget target{
      send_messages,
      {make_seed(Channel::kMembership, list_membership_samples(view), encode),
       make_seed(Channel::kLock, list_lock_samples(lock, view.shards[get_shard_index(lock)].epoch),
                 encode),
       make_seed(Channel::kFileLock, list_file_lock_samples(), encode_file_lock_message),
       make_seed(Channel::kWrite, list_forwarding_samples(live.file), encode),
       make_seed(Channel::kOpenFile, list_open_file_samples(live.file), encode_open_file_message),
       make_seed(Channel::kScratchTimes, list_scratch_times_samples(), encode),
       make_seed(Channel::kSnapshot, list_snapshot_samples(), encode_snapshot_message),
       make_seed(Channel::kDirectoryTerm, list_term_samples(kRootInode), encode_term_message),
       make_seed(Channel::kGrowth, list_growth_samples(), encode_growth_message)}};
  for (const MembershipMessage& message : list_membership_samples(view)) {
    if (std::holds_alternative<JoinRequest>(message) ||
        std::holds_alternative<ClusterRequest>(message)) {
      target.seeds.push_back(concatenate_bytes(RouteHeader{kCallRoute, 0}, encode(message)));
    }
  }
  return target;
}

}  // namespace rollfs
