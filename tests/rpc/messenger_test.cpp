// Delivery, membership changes, link health and calls.
#include "rpc/messenger_fixture.h"
#include "runtime/impaired_network.h"
#include "runtime/reactor.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MessengerTest : public MessengerFixture {
 protected:
  void exchange_message() {
    nodes_[0].send_text(nodes_[1], "first");
    simulator_->run_for(200ms);
    ASSERT_THAT(std::exchange(nodes_[1].received[0], {}), ElementsAre("first"));
  }

  Result<Bytes> call_node(MessengerNode& client, const MessengerNode& server, Bytes request = {}) {
    return simulator_->run_task(
        *client.process, client.messenger->call(server.peer.address, std::move(request), 2s));
  }
};

TEST_F(MessengerTest, DeliversToItselfButNeverInline) {
  start_cluster(1);
  nodes_[0].send_text(nodes_[0], "a");
  nodes_[0].send_text(nodes_[0], "");
  EXPECT_THAT(nodes_[0].received, IsEmpty());
  simulator_->run_for(1ms);
  EXPECT_THAT(nodes_[0].received[0], ElementsAre("a", ""));
}

class DeferredMessageTest : public MessengerTest {
 protected:
  void SetUp() override {
    start_cluster(2);
    exchange_message();
    nodes_[0].messenger->send_deferred(nodes_[1].peer.id, Channel::kLock,
                                       as_bytes(std::string_view("deferred")));
    simulator_->run_for(300ms);
    ASSERT_THAT(nodes_[1].received[0], IsEmpty());
  }
};

TEST_F(DeferredMessageTest, PrecedesTheNextMessage) {
  nodes_[0].send_text(nodes_[1], "next");
  simulator_->run_for(10ms);
  EXPECT_THAT(nodes_[1].received[0], ElementsAre("deferred", "next"));
}

TEST_F(DeferredMessageTest, LeavesAtAFlush) {
  nodes_[0].messenger->flush_deferred_messages(nodes_[1].peer.id);
  simulator_->run_for(10ms);
  EXPECT_THAT(nodes_[1].received[0], ElementsAre("deferred"));
}

TEST_F(DeferredMessageTest, LeavesWithinASecond) {
  simulator_->run_for(700ms);
  EXPECT_THAT(nodes_[1].received[0], ElementsAre("deferred"));
}

TEST_F(MessengerTest, SplitsLargeMessagesIntoBatches) {
  start_cluster(2);
  const std::vector<std::string> messages = {"a", std::string(Transport::kMaxMessageSize, 'b'),
                                             std::string(Transport::kMaxMessageSize, 'c'), ""};
  for (const std::string& message : messages) {
    nodes_[0].send_text(nodes_[1], message);
  }
  simulator_->run_for(1s);
  EXPECT_TRUE(nodes_[1].received[0] == messages);
}

TEST_F(MessengerTest, KeepsMessagesUntilChannelHasHandler) {
  start_cluster(2);
  nodes_[0].send_text(nodes_[1], "early", Channel::kMembership);
  nodes_[0].send_text(nodes_[1], "other channel");
  simulator_->run_for(10s);
  nodes_[1].record_channel(Channel::kMembership);
  nodes_[0].send_text(nodes_[1], "late", Channel::kMembership);
  simulator_->run_for(1s);
  EXPECT_THAT(nodes_[1].received[0], ElementsAre("other channel", "early", "late"));
}

TEST_F(MessengerTest, StopsReadingWhileInboxIsFull) {
  start_cluster(2);
  const std::string message(kMiB, 'x');
  for (int index = 0; index < 70; ++index) {
    nodes_[0].send_text(nodes_[1], message, Channel::kMembership);
  }
  simulator_->run_for(1s);
  EXPECT_EQ(nodes_[0].messenger->get_link_failures().size(), 1);
  nodes_[1].record_channel(Channel::kMembership);
  simulator_->run_for(1s);
  EXPECT_EQ(nodes_[1].received[0].size(), 70);
  EXPECT_THAT(nodes_[0].messenger->get_link_failures(), IsEmpty());
}

TEST_F(MessengerTest, ContinuesAfterHandlerRejectsMessage) {
  start_cluster(2);
  nodes_[1].messenger->set_handler(Channel::kMembership, [](NodeId, ByteSpan) -> Result<> {
    return make_error(EPROTO, "rejected by the test");
  });
  nodes_[0].send_text(nodes_[1], "malformed", Channel::kMembership);
  exchange_message();
  EXPECT_EQ(probes_.get_count("rpc.malformed_message"), 1);
}

TEST_F(MessengerTest, HoldsMessagesUntilReceiverLoadsView) {
  MessengerNode& sender = add_node();
  MessengerNode& receiver = add_node();
  install_view(sender);
  sender.send_text(receiver, "a");
  simulator_->run_for(1s);
  EXPECT_EQ(probes_.get_count("rpc.stale_view"), 1);
  EXPECT_FALSE(sender.messenger->get_link_failures().at(0).is_process_dead);

  receiver.messenger->set_identity(receiver.peer.id, kTestVersion);
  simulator_->run_for(10s);
  EXPECT_THAT(receiver.received, IsEmpty());
  install_view(receiver);
  simulator_->run_for(4s);
  EXPECT_THAT(receiver.received[0], ElementsAre("a"));
}

TEST_F(MessengerTest, HoldsBatchOfOtherVersionUntilReceiverSwitches) {
  start_cluster(2);
  constexpr ProtocolVersion kNextVersion{.major = 1, .minor = 1};
  nodes_[0].messenger->set_identity(nodes_[0].peer.id, kNextVersion);
  nodes_[0].send_text(nodes_[1], "a");
  simulator_->run_for(4s);
  EXPECT_THAT(nodes_[1].received, IsEmpty());
  EXPECT_EQ(probes_.get_count("rpc.stale_view"), 2);
  nodes_[1].messenger->set_identity(nodes_[1].peer.id, kNextVersion);
  simulator_->run_for(1ms);
  EXPECT_THAT(nodes_[1].received[0], ElementsAre("a"));
}

TEST_F(MessengerTest, DeliversBatchOfPreviousVersionUntilThatIsRetired) {
  start_cluster(2);
  constexpr ProtocolVersion kNextVersion{.major = 1, .minor = 1};
  Messenger& sender = *nodes_[0].messenger;
  Messenger& receiver = *nodes_[1].messenger;
  receiver.set_identity(nodes_[1].peer.id, kNextVersion);
  nodes_[0].send_text(nodes_[1], "a");
  sender.set_identity(nodes_[0].peer.id, kNextVersion);
  EXPECT_TRUE(sender.has_unacknowledged_previous_version());
  simulator_->run_for(1s);
  EXPECT_FALSE(sender.has_unacknowledged_previous_version());
  EXPECT_EQ(receiver.get_previous_version(), kTestVersion);

  receiver.retire_previous_version();
  sender.set_identity(nodes_[0].peer.id, kTestVersion);
  nodes_[0].send_text(nodes_[1], "b");
  simulator_->run_for(1s);
  EXPECT_THAT(nodes_[1].received[0], ElementsAre("a"));
}

TEST_F(MessengerTest, HandlerMayRemoveSenderAndItself) {
  start_cluster(2);
  MessengerNode& receiver = nodes_[1];
  size_t call_count = 0;
  receiver.messenger->set_handler(Channel::kLock, [&](NodeId, ByteSpan) -> Result<> {
    receiver.messenger->set_members({});
    receiver.record_channel(Channel::kLock);
    ++call_count;
    return {};
  });
  nodes_[0].send_text(receiver, "a");
  nodes_[0].send_text(receiver, "b");
  simulator_->run_for(1s);
  nodes_[0].send_text(receiver, "c");
  receiver.send_text(nodes_[0], "d");
  simulator_->run_for(10s);
  EXPECT_EQ(call_count, 1);
  EXPECT_THAT(receiver.received, IsEmpty());
  EXPECT_THAT(nodes_[0].received, IsEmpty());
}

TEST_F(MessengerTest, ReportsDeadProcessOnIdleLink) {
  start_cluster(2);
  exchange_message();
  simulator_->run_for(60s);
  nodes_[1].messenger.reset();
  simulator_->run_for(20ms);
  EXPECT_TRUE(nodes_[0].messenger->get_link_failures().at(0).is_process_dead);
  nodes_[0].messenger->set_members({});
  EXPECT_THAT(nodes_[0].messenger->get_link_failures(), IsEmpty());
}

TEST_F(MessengerTest, DeliversNothingToLaterIncarnationAtSameAddress) {
  start_cluster(2);
  nodes_[0].send_text(nodes_[1], "a");
  nodes_[1].messenger.reset();
  nodes_[1].peer.id.incarnation = 99;
  nodes_[1].start_messenger(nodes_[1].process->get_environment());
  install_view(nodes_[1]);
  simulator_->run_for(1s);
  EXPECT_TRUE(nodes_[0].messenger->get_link_failures().at(0).is_process_dead);
  install_view(nodes_[0]);
  exchange_message();
}

TEST_F(MessengerTest, ReportsOneWayFailureOnBothNodesUntilItHeals) {
  start_cluster(2);
  exchange_message();
  simulator_->set_link_blocked("node0", "node1", true);
  simulator_->run_for(12s);
  for (const MessengerNode& node : nodes_) {
    const LinkFailure failure = node.messenger->get_link_failures().at(0);
    EXPECT_THAT(failure.duration, testing::AllOf(testing::Gt(11s), testing::Le(12s)));
    EXPECT_FALSE(failure.is_process_dead);
  }
  EXPECT_GT(probes_.get_count("rpc.stalled_connection"), 0);
  simulator_->set_link_blocked("node0", "node1", false);
  simulator_->run_for(1s);
  for (const MessengerNode& node : nodes_) {
    EXPECT_THAT(node.messenger->get_link_failures(), IsEmpty());
  }
}

TEST_F(MessengerTest, KeepsAStalledConnectionUntilAHandshakeSucceeds) {
  start_cluster(2);
  exchange_message();
  simulator_->set_link_blocked("node1", "node0", true);
  nodes_[0].send_text(nodes_[1], "unacknowledged");
  simulator_->run_for(12s);
  ASSERT_GT(probes_.get_count("rpc.stalled_connection"), 0);
  nodes_[0].send_text(nodes_[1], "late");
  simulator_->run_for(10ms);
  EXPECT_THAT(nodes_[1].received[0], testing::ElementsAre("unacknowledged", "late"));
}

TEST_F(MessengerTest, DoesNotBlameOwnPauseOnPeer) {
  start_cluster(2);
  exchange_message();
  nodes_[0].send_text(nodes_[1], "a");
  ASSERT_TRUE(simulator_->run_until([&] { return !nodes_[1].received[0].empty(); }, 1s));
  nodes_[0].process->set_paused(true);
  simulator_->run_for(20s);
  nodes_[0].process->set_paused(false);
  EXPECT_FALSE(
      simulator_->run_until([&] { return !nodes_[0].messenger->get_link_failures().empty(); }, 5s));
}

TEST_F(MessengerTest, SetsNoTimerWhenIdleAndMonitorsOnRequest) {
  start_cluster(2);
  exchange_message();
  simulator_->run_for(6s);
  for (const MessengerNode& node : nodes_) {
    EXPECT_FALSE(node.process->get_environment().loop.get_next_deadline());
  }
  nodes_[1].process->set_paused(true);
  nodes_[0].messenger->probe_peer(nodes_[1].peer.id);
  simulator_->run_for(400ms);
  EXPECT_EQ(nodes_[0].messenger->get_link_failures().at(0).peer, nodes_[1].peer.id);
}

TEST_F(MessengerTest, ProbesAMonitoredLinkSoonerThanOneThatIsOnlyInUse) {
  start_cluster(3);
  nodes_[0].send_text(nodes_[1], "a");
  nodes_[0].messenger->probe_peer(nodes_[2].peer.id);
  simulator_->run_for(150ms);
  nodes_[1].process->set_paused(true);
  nodes_[2].process->set_paused(true);
  simulator_->run_for(700ms);
  ASSERT_EQ(nodes_[0].messenger->get_link_failures().size(), 1);
  EXPECT_EQ(nodes_[0].messenger->get_link_failures().at(0).peer, nodes_[2].peer.id);
  simulator_->run_for(600ms);
  EXPECT_EQ(nodes_[0].messenger->get_link_failures().size(), 2);
}

TEST_F(MessengerTest, FailsLinkPermanentlyAfterSendQueueOverflows) {
  start_cluster(2);
  const std::string message(kMiB, 'x');
  for (int index = 0; index < 260; ++index) {
    nodes_[0].send_text(nodes_[1], message);
  }
  nodes_[1].send_text(nodes_[0], "a");
  simulator_->run_for(20s);
  EXPECT_EQ(probes_.get_count("rpc.send_queue_overflow"), 1);
  for (const MessengerNode& node : nodes_) {
    EXPECT_THAT(node.received, IsEmpty());
    EXPECT_GT(node.messenger->get_link_failures().at(0).duration, 19s);
  }
}

TEST_F(MessengerTest, TrafficFilterCutsOffChosenPeerThatConnects) {
  start_cluster(3);
  const Environment base = nodes_[0].process->get_environment();
  const std::unique_ptr<ImpairedNetwork> network = create_impaired_network(base, 100us);
  nodes_[0].messenger.reset();
  nodes_[0].start_messenger({base.loop, *network, base.random});
  install_view(nodes_[0]);
  network->set_filter({.blocks_incoming = true, .peers = {nodes_[1].peer.address}});
  nodes_[1].send_text(nodes_[0], "blocked");
  nodes_[2].send_text(nodes_[0], "passed");
  simulator_->run_for(20s);
  EXPECT_THAT(nodes_[0].received[1], IsEmpty());
  EXPECT_THAT(nodes_[0].received[2], ElementsAre("passed"));
  network->set_filter({});
  simulator_->run_for(1s);
  EXPECT_THAT(nodes_[0].received[1], ElementsAre("blocked"));
  nodes_[0].messenger.reset();
}

Task<Result<Bytes>> reverse_request(Bytes request) {
  if (request.empty()) {
    co_return make_error(EPROTONOSUPPORT, "empty {{request}}");
  }
  std::ranges::reverse(request);
  co_return request;
}

Task<Result<Bytes>> wait_forever(Bytes /*request*/) {
  co_await sleep_until(TimePoint::max());
  co_return Bytes();
}

TEST_F(MessengerTest, CallReturnsResponseOrErrorOfHandler) {
  MessengerNode& client = add_node();
  MessengerNode& server = add_node();
  EXPECT_EQ(get_error_code(call_node(client, server)), EAGAIN);
  server.messenger->set_call_handler(reverse_request);
  EXPECT_THAT(call_node(client, server, {std::byte{1}, std::byte{2}}).value(),
              ElementsAre(std::byte{2}, std::byte{1}));
  const Result<Bytes> refusal = call_node(client, server);
  ASSERT_EQ(get_error_code(refusal), EPROTONOSUPPORT);
  EXPECT_EQ(refusal.error().message, "empty {request}");
  EXPECT_EQ(get_error_code(call_node(client, server, Bytes(kMiB + 1))), EMSGSIZE);
  server.messenger->set_call_handler(wait_forever);
  EXPECT_EQ(get_error_code(call_node(client, server)), ETIMEDOUT);
  server.messenger.reset();
  EXPECT_EQ(get_error_code(call_node(client, server)), ECONNREFUSED);
}

TEST_F(MessengerTest, ExchangesNothingWithNodeOfOtherVolume) {
  add_node(Secret{std::byte{9}});
  start_cluster(2);
  nodes_[1].messenger->set_call_handler(reverse_request);
  EXPECT_EQ(get_error_code(call_node(nodes_[0], nodes_[1], Bytes(1))), EACCES);
  nodes_[0].send_text(nodes_[1], "a");
  nodes_[1].send_text(nodes_[0], "b");
  simulator_->run_for(100ms);
  EXPECT_THAT(nodes_[0].received, IsEmpty());
  EXPECT_THAT(nodes_[1].received, IsEmpty());
}

class MessengerFaultTest : public testing::WithParamInterface<uint64_t>, public MessengerFixture {
 protected:
  MessengerFaultTest() : MessengerFixture(GetParam()) {}

  void inject_fault(const MessengerNode& first, const MessengerNode& second, Random& random) {
    const bool is_start = random.generate_below(4) == 0;
    switch (random.generate_below(24)) {
      case 0:
        simulator_->reset_connections(first.peer.address.host, second.peer.address.host);
        break;
      case 1:
        simulator_->set_link_blocked(first.peer.address.host, second.peer.address.host, is_start);
        break;
      case 2:
        first.process->set_paused(is_start);
        break;
      default:
        break;
    }
  }

  void end_faults() {
    for (const MessengerNode& first : nodes_) {
      first.process->set_paused(false);
      for (const MessengerNode& second : nodes_) {
        simulator_->set_link_blocked(first.peer.address.host, second.peer.address.host, false);
      }
    }
  }
};

TEST_P(MessengerFaultTest, DeliversOnceAndInOrder) {
  SCOPED_TRACE(fmt::format("seed {}", GetParam()));
  constexpr size_t kNodeCount = 3;
  start_cluster(kNodeCount);
  Random& random = simulator_->get_random();
  std::vector<std::map<SlotIndex, std::vector<std::string>>> expected(kNodeCount);
  for (int step = 0; step < 20000; ++step) {
    const MessengerNode& sender = nodes_[random.generate_below(kNodeCount)];
    const MessengerNode& receiver = nodes_[random.generate_below(kNodeCount)];
    sender.send_text(receiver, std::to_string(step));
    expected[receiver.peer.id.slot][sender.peer.id.slot].push_back(std::to_string(step));
    inject_fault(sender, receiver, random);
    simulator_->run_for(Duration(random.generate_below(step % 16 == 0 ? 400'000'000 : 200'000)));
  }
  end_faults();
  simulator_->run_for(2s);
  for (const MessengerNode& node : nodes_) {
    EXPECT_TRUE(node.received == expected[node.peer.id.slot]);
    EXPECT_THAT(node.messenger->get_link_failures(), IsEmpty());
  }
  EXPECT_GT(probes_.get_count("rpc.duplicate_batch"), 0);
  EXPECT_GT(probes_.get_count("rpc.simultaneous_connect"), 0);
  EXPECT_EQ(probes_.get_count("rpc.invalid_input"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MessengerFaultTest, testing::Range<uint64_t>(1, 11));

Task<Result<>> wait_for_messages(EventLoop& loop, MessengerNode& node, SlotIndex sender,
                                 size_t message_count) {
  while (node.received[sender].size() < message_count) {
    co_await sleep_for(loop, 1ms);
  }
  co_return {};
}

TEST(MessengerSocketTest, ExchangesMessagesAndLargeCall) {
  const std::unique_ptr<Reactor> reactor = Reactor::create().value();
  EventLoop& loop = reactor->get_environment().loop;
  std::array<MessengerNode, 2> nodes;
  for (const SlotIndex slot : {0, 1}) {
    nodes[slot].peer = {.id = {slot, 1}, .address = {"127.0.0.1", 0}};
    nodes[slot].start_messenger(reactor->get_environment());
  }
  for (const MessengerNode& node : nodes) {
    node.messenger->set_identity(node.peer.id, kTestVersion);
    node.messenger->set_members({nodes[0].peer, nodes[1].peer});
  }
  std::vector<std::string> expected;
  for (size_t size = 0; size < 3000; ++size) {
    expected.emplace_back(size, 'x');
    nodes[0].send_text(nodes[1], expected.back());
    nodes[1].send_text(nodes[0], expected.back());
  }
  for (const SlotIndex sender : {0, 1}) {
    MessengerNode& receiver = nodes[1 - sender];
    ASSERT_OK(reactor->run(
        run_with_timeout(loop, 60s, wait_for_messages(loop, receiver, sender, expected.size()))));
    EXPECT_TRUE(receiver.received[sender] == expected);
  }

  nodes[1].messenger->set_call_handler(reverse_request);
  const Bytes request(Transport::kMaxMessageSize, std::byte{7});
  EXPECT_TRUE(reactor->run_for_result(nodes[0].messenger->call(nodes[1].peer.address, request, 60s))
                  .value() == request);
}

}  // namespace
}  // namespace rollfs
