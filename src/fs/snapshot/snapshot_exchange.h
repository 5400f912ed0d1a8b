// Sends a SnapshotRequest to all members and collects their replies.
#pragma once

#include <map>

#include "fs/snapshot/snapshot_message.h"
#include "fs/volume.h"

namespace rollfs {

class SnapshotExchange {
 public:
  using RequestHandler = std::function<Task<Result<>>(SnapshotRequest)>;

  SnapshotExchange(const Volume& volume, Transport& transport, RequestHandler handle_request);
  SnapshotExchange(const SnapshotExchange&) = delete;
  SnapshotExchange& operator=(const SnapshotExchange&) = delete;
  ~SnapshotExchange() { transport_.set_handler(Channel::kSnapshot, nullptr); }

  // Returns when each member of the current view has succeeded, or with the first error. That is
  // EAGAIN if a member has left or `deadline` has passed. `ignored_error_code` counts as a success.
  Task<Result<>> call_members(SnapshotRequest request, TimePoint deadline,
                              int ignored_error_code = 0);
  void notify_members(SnapshotRequest request) { send_request(request, 0); }
  void handle_view_change() { call_changed_.notify_all(); }
  void cancel_handlers() { handlers_.cancel_all(); }

 private:
  struct Call {
    std::set<NodeId> awaited_members;
    int ignored_error_code = 0;
    Result<> result;
  };

  void send_request(SnapshotRequest request, uint64_t request_id);
  Result<> receive_message(NodeId sender, ByteSpan bytes);
  void receive_reply(NodeId sender, const SnapshotMessage& reply);
  Task<> answer_request(NodeId sender, SnapshotMessage message);

  const Volume& volume_;
  Transport& transport_;
  RequestHandler handle_request_;
  std::map<uint64_t, Call> calls_;  // By request ID.
  WaitQueue call_changed_;
  TaskScope handlers_;
};

}  // namespace rollfs
