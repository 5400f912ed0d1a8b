#include "fs/open_files/watcher_client.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/request_waits.h"

namespace rollfs {
namespace {

// A live upgrade of a watcher drops the request. The first repetition must come before the next
// upgrade, of this node, gives up waiting for the call.
constexpr Duration kMinResendInterval = 60ms;
constexpr Duration kMaxResendInterval = 250ms;
// More silent watchers are presumably overloaded, which repetitions would make worse.
constexpr size_t kMaxUpgradingCount = 4;
constexpr Duration kBroadcastInterval = 2s;

InodeId get_file(const OpenFileMessageBody& request) {
  return std::visit(
      [](const auto& body) {
        if constexpr (requires { body.file; }) {
          return body.file;
        } else if constexpr (requires { body.attributes; }) {
          return body.attributes.id;
        } else {
          return InodeId();
        }
      },
      request);
}

}  // namespace

Task<bool> WatcherClient::send_request(OpenFileMessageBody request, WatcherList watchers,
                                       std::vector<NodeId> skipped_nodes) {
  co_return watchers &&
      (co_await run_request(std::move(request), std::move(watchers), std::move(skipped_nodes)))
          .is_in_use;
}

Task<std::optional<std::vector<NodeId>>> WatcherClient::query_master(NodeId master,
                                                                     OpenFileMessageBody request) {
  co_return (co_await run_request(std::move(request),
                                  std::make_shared<std::vector<NodeId>>(1, master), {}))
      .holders;
}

Task<WatcherClient::RequestResult> WatcherClient::run_request(OpenFileMessageBody request,
                                                              WatcherList watchers,
                                                              std::vector<NodeId> skipped_nodes) {
  // Random, so that it differs from those of the predecessor in a live upgrade.
  const uint64_t id = volume_.environment.random.generate_integer();
  PendingRequest& pending = pending_requests_[id];
  const ScopeExit finish_request([&] { pending_requests_.erase(id); });
  const WaitLedger::Entry wait = add_remote_wait(volume_, kWatcherRequestType, get_file(request));
  std::ranges::sort(skipped_nodes);
  std::ranges::copy_if(
      *watchers, std::inserter(pending.awaited_nodes, pending.awaited_nodes.end()),
      [&](NodeId node) { return !std::ranges::binary_search(skipped_nodes, node); });
  pending.watchers = std::move(watchers);
  remove_departed_nodes(pending);
  // The shards of an unreachable master move long before its eviction.
  const auto is_obsolete = [&, epoch = volume_.view->epoch] {
    return (std::holds_alternative<HolderQuery>(request) ||
            std::holds_alternative<RelayRequest>(request)) &&
           volume_.view->epoch != epoch;
  };
  TimePoint next_broadcast_time;
  for (Duration interval = kMinResendInterval; !pending.awaited_nodes.empty() && !is_obsolete();
       interval = std::min(2 * interval, kMaxResendInterval)) {
    const TimePoint now = volume_.get_loop().get_time();
    if (pending.awaited_nodes.size() <= kMaxUpgradingCount || now >= next_broadcast_time) {
      next_broadcast_time = now + kBroadcastInterval;
      const Bytes message = encode_open_file_message({volume_.view->active_version, id, request});
      for (const NodeId node : pending.awaited_nodes) {
        count_probe("fs.watcher_request_sent");
        transport_.send(node, Channel::kOpenFile, message);
      }
    }
    co_await pending.answered.wait_until(now + interval);
  }
  co_return std::move(pending.result);
}

// A repeated request can be answered twice.
void WatcherClient::accept_reply(NodeId sender, uint64_t request_id, WatcherReply reply) {
  const auto found = pending_requests_.find(request_id);
  if (found == pending_requests_.end() || found->second.awaited_nodes.erase(sender) == 0) {
    return;
  }
  PendingRequest& request = found->second;
  if (reply == WatcherReply::kNotOpen) {
    std::erase(*request.watchers, sender);
  } else if (reply == WatcherReply::kInUse) {
    request.result.is_in_use = true;
    request.awaited_nodes.clear();
  }
  if (request.awaited_nodes.empty()) {
    request.answered.notify_all();
  }
}

void WatcherClient::accept_holders(NodeId sender, uint64_t request_id, HolderList holders) {
  if (const auto found = pending_requests_.find(request_id); found != pending_requests_.end()) {
    found->second.result.holders = std::move(holders.nodes);
    accept_reply(sender, request_id, WatcherReply::kOpen);
  }
}

void WatcherClient::handle_view_change() {
  for (auto& [id, request] : pending_requests_) {
    remove_departed_nodes(request);
  }
}

// An evicted node can still serve calls until its lease ends, which precedes its replay.
void WatcherClient::remove_departed_nodes(PendingRequest& request) const {
  const auto has_departed = [&view = *volume_.view](NodeId node) {
    return node.incarnation <= view.epoch && view.find_member(node) == nullptr &&
           view.find_recovery(node) == nullptr;
  };
  std::erase_if(*request.watchers, has_departed);
  if (std::erase_if(request.awaited_nodes, has_departed) > 0 && request.awaited_nodes.empty()) {
    request.answered.notify_all();
  }
}

}  // namespace rollfs
