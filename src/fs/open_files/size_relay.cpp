#include "fs/open_files/size_relay.h"

#include "base/probe.h"
#include "fs/forwarding/file_server.h"

namespace rollfs {
namespace {

void remove_nodes(std::vector<NodeId>& nodes, std::vector<NodeId> removed_nodes) {
  std::ranges::sort(removed_nodes);
  std::erase_if(nodes,
                [&](NodeId node) { return std::ranges::binary_search(removed_nodes, node); });
}

}  // namespace

// Only a server skips nodes.
Task<> SizeRelay::send_update(SizeUpdate update, WatcherList watchers,
                              std::vector<NodeId> skipped_nodes) {
  while (watchers->size() > kMaxDirectWatcherCount && skipped_nodes.empty() &&
         find_file_server(*volume_.view, update.file).slot != volume_.slot) {
    if (std::optional<std::vector<NodeId>> closed_nodes = co_await client_.query_master(
            find_file_server(*volume_.view, update.file), RelayRequest{update, *watchers})) {
      remove_nodes(*watchers, std::move(*closed_nodes));
      co_return;
    }
  }
  co_await client_.send_request(update, std::move(watchers), std::move(skipped_nodes));
}

void SizeRelay::accept_request(NodeId sender, uint64_t request_id, RelayRequest request) {
  if (unanswered_request_ids_.insert(request_id).second) {
    count_probe("fs.size_relayed");
    tasks_.spawn_inline(answer_request(sender, request_id, std::move(request)));
  }
}

Task<> SizeRelay::answer_request(NodeId sender, uint64_t request_id, RelayRequest request) {
  const auto open_nodes = std::make_shared<std::vector<NodeId>>(request.nodes);
  co_await client_.send_request(request.update, open_nodes);
  unanswered_request_ids_.erase(request_id);
  remove_nodes(request.nodes, std::move(*open_nodes));
  transport_.send(sender, Channel::kOpenFile,
                  encode_open_file_message({volume_.view->active_version, request_id,
                                            HolderList{std::move(request.nodes)}}));
}

}  // namespace rollfs
