// The server side of one authenticated data connection.
#pragma once

#include <functional>
#include <memory>

#include "runtime/task_scope.h"
#include "tools/disk_server/disk_target.h"

namespace rollfs {

// Runs a function on the thread of one event loop. Any thread may call it.
using PostFunction = std::function<void(std::function<void()>)>;

class InitiatorSession {
 public:
  InitiatorSession(Environment environment, PostFunction post, DiskTarget& target,
                   Connection& connection, DiskClientIdentity identity);
  InitiatorSession(const InitiatorSession&) = delete;
  InitiatorSession& operator=(const InitiatorSession&) = delete;
  ~InitiatorSession() { target_.detach_queue(queue_); }

  Result<DiskDescription> attach_to_target() { return target_.attach_queue(queue_); }

  // Returns when the target has closed the queue, or when the connection has failed and the queue
  // is empty: as on a real disk, the queued writes of a dead initiator still execute.
  Task<Result<>> run();

 private:
  Task<Result<>> receive_requests();
  Result<> accept_request(const Buffer& frame);
  void complete_command(ExecutedCommand command);
  Task<> sync_and_respond(ExecutedCommand command, ImageRange range);
  void send_response(const ExecutedCommand& command);

  Environment environment_;
  PostFunction post_;
  DiskTarget& target_;
  Connection& connection_;
  // Shared with the notifications that other threads post, which can outlive the session.
  std::shared_ptr<WaitQueue> changed_ = std::make_shared<WaitQueue>();
  CommandQueue queue_;
  size_t unanswered_count_ = 0;
  uint64_t unanswered_size_ = 0;
  std::optional<Result<>> receive_result_;
  TaskScope scope_;
};

}  // namespace rollfs
