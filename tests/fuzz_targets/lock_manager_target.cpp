// Lock and file lock messages, into the running managers of three nodes. The records of an input
// mix forged messages with local calls and view changes, so that the messages meet every state.
#include <deque>

#include "file_locks/file_lock_manager.h"
#include "fuzz_targets/fuzz_target.h"
#include "fuzz_targets/message_samples.h"
#include "sim/simulator.h"

namespace rollfs {
namespace {

constexpr SlotIndex kNodeCount = 3;
constexpr Duration kMessageDelay = 100us;
constexpr Duration kHoldDuration = 2ms;
constexpr uint8_t kExclusiveMode = 14;  // In CallArguments, for both kinds of lock.

enum class Action : uint8_t { kLockMessage, kFileLockMessage, kAcquire, kSetFileLock, kChangeView };

// Starts each record. The rest is the message, or the arguments of the call.
struct ActionHeader {
  Action action;
  uint8_t slot;
  uint8_t sender_slot;
  uint8_t delay_count;  // Of message delays, before the next record.
};

struct CallArguments {
  uint8_t number;
  uint8_t mode;
  uint8_t option;  // The queueing of a lock, or the first offset of a file lock.
};

// Slot 2 becomes suspect and loses its shards, is evicted and recovered. Then the version changes.
std::vector<std::shared_ptr<const View>> make_views() {
  std::vector<std::shared_ptr<const View>> views;
  View view = make_sample_view();
  const auto commit_view = [&] {
    views.push_back(std::make_shared<const View>(view));
    ++view.epoch;
  };
  commit_view();
  view.members[2].is_suspect = true;
  std::ranges::replace(view.shards, ShardAssignment{2, 1}, ShardAssignment{0, view.epoch});
  commit_view();
  view.recoveries.push_back({.id = view.members[2].id});
  view.members.pop_back();
  std::erase_if(view.backups, [](const BackupAssignment& entry) { return entry.backup == 2; });
  commit_view();
  view.recoveries.clear();
  std::erase_if(view.backups, [](const BackupAssignment& entry) { return entry.owner == 2; });
  commit_view();
  view.active_version = kProtocol13;
  commit_view();
  return views;
}

class LockingNode final : public Transport {
 public:
  LockingNode(Environment environment, std::deque<LockingNode>& nodes, NodeId id)
      : loop_(environment.loop),
        nodes_(nodes),
        id_(id),
        locks_(LockManager::create(environment, *this, id, {.max_cached_lock_count = 8})),
        file_locks_(FileLockManager::create(loop_, *this, *locks_, id)),
        tasks_(loop_) {}
  ~LockingNode() override {
    tasks_.cancel_all();
    locks_->stop();
  }

  void send(NodeId receiver, Channel channel, ByteSpan message) override {
    CHECK(channel == Channel::kLock ? decode_lock_message(message).has_value()
                                    : decode_file_lock_message(message).has_value());
    if (view_->find_member(receiver) != nullptr) {
      tasks_.spawn(transmit_message(receiver, channel, concatenate_bytes(message)));
    }
  }
  void set_handler(Channel channel, Handler handler) override {
    handlers_[channel] = std::move(handler);
  }

  void apply_view(const std::shared_ptr<const View>& view) {
    if (view->find_member(id_) != nullptr) {
      view_ = view;
      locks_->apply_view(view);
      file_locks_->apply_view(view);
    }
  }

  // As a Messenger, delivers only the messages of members.
  Result<> receive_message(NodeId sender, Channel channel, ByteSpan message) {
    return view_->find_member(sender) != nullptr ? handlers_.at(channel)(sender, message)
                                                 : Result<>();
  }

  void start_call(Action action, CallArguments arguments) {
    tasks_.spawn(action == Action::kAcquire ? hold_lock(arguments) : set_file_lock(arguments));
  }

 private:
  Task<> transmit_message(NodeId receiver, Channel channel, Bytes message) {
    co_await sleep_for(loop_, kMessageDelay);
    std::ignore = nodes_[receiver.slot].receive_message(id_, channel, message);
  }

  Task<> hold_lock(CallArguments arguments) {
    const auto mode = static_cast<LockMode>(1 + (arguments.mode % 5));
    const auto queueing = static_cast<LockQueueing>(arguments.option % kLockQueueingCount);
    const Result<LockGuard> guard = co_await locks_->acquire({1, arguments.number}, mode, queueing);
    co_await sleep_for(loop_, kHoldDuration);
  }

  Task<> set_file_lock(CallArguments arguments) {
    const FileLock lock{{arguments.option, arguments.option + 8U},
                        static_cast<FileLockMode>(arguments.mode % 3),
                        /*owner=*/arguments.mode};
    std::ignore = co_await file_locks_->set_lock(get_file_lock_target(arguments.number), lock,
                                                 FileLockWait::kBlocking);
  }

  EventLoop& loop_;
  std::deque<LockingNode>& nodes_;
  NodeId id_;
  std::shared_ptr<const View> view_;
  std::map<Channel, Handler> handlers_;
  std::unique_ptr<LockManager> locks_;
  std::unique_ptr<FileLockManager> file_locks_;
  TaskScope tasks_;
};

// Fails if the managers have rejected every forged message.
Result<> run_actions(const std::vector<std::shared_ptr<const View>>& views, ByteSpan input) {
  const std::unique_ptr<Simulator> simulator = Simulator::create(1);
  const Environment environment = simulator->add_process("nodes").get_environment();
  std::deque<LockingNode> nodes;
  for (const Member& member : views.front()->members) {
    nodes.emplace_back(environment, nodes, member.id);
  }
  auto next_view = views.begin();
  const auto change_view = [&] {
    for (LockingNode& node : nodes) {
      node.apply_view(*next_view);
    }
    ++next_view;
  };
  change_view();
  Result<> result = make_error(EPROTO, "no message was accepted");
  for (const Bytes& record : split_records(input)) {
    ByteReader reader(record);
    const auto header = reader.read<ActionHeader>();
    LockingNode& node = nodes[header.slot % kNodeCount];
    if (header.action == Action::kLockMessage || header.action == Action::kFileLockMessage) {
      const auto channel =
          header.action == Action::kLockMessage ? Channel::kLock : Channel::kFileLock;
      const NodeId sender = views.front()->members[header.sender_slot % kNodeCount].id;
      if (node.receive_message(sender, channel, reader.get_remaining())) {
        result = {};
      }
    } else if (header.action == Action::kAcquire || header.action == Action::kSetFileLock) {
      node.start_call(header.action, reader.read<CallArguments>());
    } else if (header.action == Action::kChangeView && next_view != views.end()) {
      change_view();
    }
    simulator->run_for(header.delay_count * kMessageDelay);
  }
  simulator->run_for(2 * kHoldDuration);
  return result;
}

// Two nodes contend for a lock, `message` is forged between all pairs of nodes, and slot 2 fails.
Bytes make_seed(Action call, uint8_t number, Action action, ByteSpan message) {
  std::vector<Bytes> records;
  for (uint8_t slot = 1; slot < kNodeCount; ++slot) {
    records.push_back(concatenate_bytes(ActionHeader{call, slot, 0, 12},
                                        CallArguments{number, kExclusiveMode, 0}));
  }
  for (uint8_t pair = 0; pair < kNodeCount * kNodeCount; ++pair) {
    const ActionHeader header{action, static_cast<uint8_t>(pair / kNodeCount), pair, 1};
    records.push_back(concatenate_bytes(header, message));
  }
  records.insert(records.end(), 4, concatenate_bytes(ActionHeader{Action::kChangeView, 0, 0, 5}));
  return join_records(records);
}

}  // namespace

FuzzTarget make_lock_manager_target() {
  FuzzTarget target{std::bind_front(run_actions, make_views())};
  for (uint8_t number = 0; number < 3; ++number) {
    for (const LockMessage& message : list_lock_samples({1, number}, 1)) {
      target.seeds.push_back(
          make_seed(Action::kAcquire, number, Action::kLockMessage, encode_sample(message)));
    }
  }
  for (const FileLockMessage& message : list_file_lock_samples()) {
    target.seeds.push_back(make_seed(Action::kSetFileLock, message.table_number,
                                     Action::kFileLockMessage, encode_file_lock_message(message)));
  }
  return target;
}

}  // namespace rollfs
