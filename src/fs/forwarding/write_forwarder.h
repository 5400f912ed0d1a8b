// Sends the small writes of a contended file to the master of its lock, instead of moving the lock.
#pragma once

#include <functional>
#include <map>

#include "fs/forwarding/read_forwarder.h"
#include "fs/forwarding/write_server.h"

namespace rollfs {

// Owns the write channel, and passes the requests of other nodes to `server`. Has no state that
// matters while no write is pending.
class WriteForwarder {
 public:
  WriteForwarder(const NamespaceServices& services, Transport& transport, WriteServer& server,
                 std::function<TimePoint()> get_lease_expiry);
  WriteForwarder(const WriteForwarder&) = delete;
  WriteForwarder& operator=(const WriteForwarder&) = delete;
  ~WriteForwarder() { transport_.set_handler(Channel::kWrite, nullptr); }

  // Implements Filesystem::write().
  Task<Result<>> write(InodeId id, uint64_t offset, ByteSpan data, const WriteOptions& options);
  // For the request of an incarnation that has been recovered.
  Task<Result<bool>> was_write_applied(InodeId id, ChangeReceipt::ForwardedWrite write);
  void handle_view_change();

 private:
  // What the last reply of a server has told this node.
  struct ServerState {
    std::optional<InodeId> receipt_file;
    TimePoint server_time;
    TimePoint reply_time;  // On the local clock. The server read `server_time` before it.
    std::vector<WriteRequestId> acknowledged_ids;  // For the next request.
  };

  struct PendingRequest {
    NodeId server;
    InodeId file;
    std::optional<WriteReply> reply;
    WaitQueue changed;  // Also notified for each view.
  };

  [[nodiscard]] NodeId find_server(InodeId id) const;
  // False if a write of this node needs no move of the lock, and would join no batch.
  [[nodiscard]] bool has_better_writer(InodeId id) const;
  // True if the write probably stays in the scratch journal.
  [[nodiscard]] bool is_scratch_write(InodeId id, uint64_t offset) const;
  Task<Result<>> admit_and_write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options);
  Task<Result<>> route_write(InodeId id, uint64_t offset, ByteSpan data,
                             const WriteOptions& options);
  Task<Result<>> lock_or_forward(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options);
  Task<Result<>> forward_write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options);
  Task<Result<WriteOutcome>> attempt_request(NodeId server, WriteRequest& request, bool is_first,
                                             ChangeReceipt* receipt);
  // Returns nothing if the server has left, or has been evicted and replayed, without a reply.
  Task<std::optional<WriteReply>> exchange_messages(NodeId server, const WriteRequest& request);

  Result<> receive_message(NodeId sender, ByteSpan encoded_message);
  Result<> accept_reply(NodeId sender, const WriteReply& reply);

  Volume& volume_;
  InodeCache& inodes_;
  FileData& files_;
  Transport& transport_;
  WriteServer& server_;
  std::function<TimePoint()> get_lease_expiry_;
  ReadForwarder reads_{volume_, transport_, inodes_, files_, get_lease_expiry_};
  std::map<NodeId, ServerState> servers_;
  std::map<WriteRequestId, PendingRequest> pending_requests_;
};

}  // namespace rollfs
