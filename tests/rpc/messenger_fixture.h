// Simulated nodes that run only a Messenger.
#pragma once

#include <deque>
#include <map>

#include "rpc/messenger.h"
#include "sim/simulator.h"
#include "support/probe_counter.h"
#include "support/result_matchers.h"

namespace rollfs {

inline constexpr Secret kTestSecret = {std::byte{1}, std::byte{2}, std::byte{3}};
inline constexpr ProtocolVersion kTestVersion{.major = 1, .minor = 0};

struct MessengerNode {
  void start_messenger(Environment environment, const Secret& secret = kTestSecret) {
    messenger = Messenger::create(environment, secret, peer.address).value();
    peer.address = messenger->get_address();
    record_channel(Channel::kLock);
  }

  void record_channel(Channel channel) {
    messenger->set_handler(channel, [this](NodeId sender, ByteSpan message) -> Result<> {
      received[sender.slot].emplace_back(as_text(message));
      return {};
    });
  }

  void send_text(const MessengerNode& receiver, std::string_view text,
                 Channel channel = Channel::kLock) const {
    messenger->send(receiver.peer.id, channel, as_bytes(text));
  }

  PeerAddress peer;
  SimulatedProcess* process = nullptr;
  std::map<SlotIndex, std::vector<std::string>> received;  // By sender.
  std::unique_ptr<Messenger> messenger;
};

class MessengerFixture : public testing::Test {
 protected:
  explicit MessengerFixture(uint64_t seed = 1) : simulator_(Simulator::create(seed)) {}

  // The node listens, and has no identity yet. Node N has slot N and incarnation N + 10.
  MessengerNode& add_node(const Secret& secret = kTestSecret) {
    const auto slot = static_cast<SlotIndex>(nodes_.size());
    MessengerNode& node = nodes_.emplace_back();
    node.peer = {.id = {slot, slot + 10U}, .address = {fmt::format("node{}", slot), 7000}};
    node.process = &simulator_->add_process(node.peer.address.host);
    node.start_messenger(node.process->get_environment(), secret);
    return node;
  }

  // Lists all nodes as members on `node`.
  void install_view(const MessengerNode& node) {
    std::vector<PeerAddress> members;
    members.reserve(nodes_.size());
    for (const MessengerNode& member : nodes_) {
      members.push_back(member.peer);
    }
    node.messenger->set_identity(node.peer.id, kTestVersion);
    node.messenger->set_members(members);
  }

  void start_cluster(size_t node_count) {
    while (nodes_.size() < node_count) {
      add_node();
    }
    for (const MessengerNode& node : nodes_) {
      install_view(node);
    }
  }

  ProbeCounter probes_;
  std::unique_ptr<Simulator> simulator_;
  std::deque<MessengerNode> nodes_;
};

}  // namespace rollfs
