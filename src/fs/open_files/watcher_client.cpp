#include "fs/open_files/watcher_client.h"

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// A live upgrade of a watcher drops the request. The first repetition must come before the next
// upgrade, of this node, gives up waiting for the call.
constexpr Duration kMinResendInterval = 60ms;
constexpr Duration kMaxResendInterval = 250ms;

}  // namespace

Task<bool> WatcherClient::send_request(OpenFileMessageBody request, WatcherList watchers,
                                       std::vector<NodeId> skipped_nodes) {
  if (!watchers) {
    co_return false;
  }
  // Random, so that it differs from those of the predecessor in a live upgrade.
  const uint64_t id = volume_.environment.random.generate_integer();
  PendingRequest& pending = pending_requests_[id];
  const ScopeExit finish_request([&] { pending_requests_.erase(id); });
  std::ranges::sort(skipped_nodes);
  std::ranges::copy_if(*watchers, std::back_inserter(pending.awaited_nodes), [&](NodeId node) {
    return !std::ranges::binary_search(skipped_nodes, node);
  });
  pending.watchers = std::move(watchers);
  remove_departed_nodes(pending);
  for (Duration interval = kMinResendInterval; !pending.awaited_nodes.empty();
       interval = std::min(2 * interval, kMaxResendInterval)) {
    const Bytes message = encode_open_file_message({volume_.view->active_version, id, request});
    for (const NodeId node : pending.awaited_nodes) {
      count_probe("fs.watcher_request_sent");
      transport_.send(node, Channel::kOpenFile, message);
    }
    co_await pending.answered.wait_until(volume_.get_loop().get_time() + interval);
  }
  co_return pending.is_in_use;
}

// A repeated request can be answered twice.
void WatcherClient::accept_reply(NodeId sender, uint64_t request_id, WatcherReply reply) {
  const auto found = pending_requests_.find(request_id);
  if (found == pending_requests_.end() || std::erase(found->second.awaited_nodes, sender) == 0) {
    return;
  }
  PendingRequest& request = found->second;
  if (reply == WatcherReply::kNotOpen) {
    std::erase(*request.watchers, sender);
  } else if (reply == WatcherReply::kInUse) {
    request.is_in_use = true;
    request.awaited_nodes.clear();
  }
  if (request.awaited_nodes.empty()) {
    request.answered.notify_all();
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
