// Sends the reads and stats of an open file to its write server, instead of moving the lock.
#pragma once

#include <functional>
#include <map>

#include "fs/forwarding/forwarding_codec.h"
#include "fs/inode/file_data.h"

namespace rollfs {

// Also answers those of other nodes. A read has no effect, so after a refusal or without a reply
// the sender takes the lock.
class ReadForwarder final : public RemoteReader {
 public:
  ReadForwarder(Volume& volume, Transport& transport, InodeCache& inodes, FileData& files,
                std::function<TimePoint()> get_lease_expiry);

  [[nodiscard]] bool should_forward(InodeId id) const override;
  Task<std::optional<BufferList>> read(InodeId id, uint64_t offset, size_t size) override;
  Task<std::optional<InodeFields>> read_stat_fields(InodeId id) override;

  void handle_request(NodeId sender, const ReadRequest& request, bool is_accepting);
  void accept_reply(NodeId sender, ReadReply reply);

 private:
  struct PendingRequest {
    NodeId server;
    std::optional<ReadReply> reply;
    WaitQueue answered;
  };

  struct FileSnapshot {
    InodeValue inode;
    Bytes data;
  };

  Task<std::optional<FileSnapshot>> request_snapshot(ReadRequest request);
  Task<> answer_request(NodeId sender, ReadRequest request, bool is_accepting);

  Volume& volume_;
  Transport& transport_;
  InodeCache& inodes_;
  FileData& files_;
  std::function<TimePoint()> get_lease_expiry_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  TaskScope answer_tasks_;
};

}  // namespace rollfs
