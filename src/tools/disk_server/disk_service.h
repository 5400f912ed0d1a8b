// Serves the connections of one thread of the disk server.
#pragma once

#include "runtime/task_scope.h"
#include "tools/disk_server/initiator_session.h"

namespace rollfs {

// Destruction closes the connections and drops their queued commands.
class DiskService {
 public:
  // `post` must stay callable until the image of `target` has completed its syncs.
  DiskService(Environment environment, PostFunction post, DiskTarget& target, DiskAccessKey key)
      : environment_(environment),
        post_(std::move(post)),
        target_(target),
        key_(key),
        scope_(environment.loop) {}

  // Responds to `login`, and serves `connection` until it closes.
  void add_connection(std::unique_ptr<Connection> connection, VerifiedDiskLogin login);

 private:
  Task<> serve_connection(std::unique_ptr<Connection> connection, VerifiedDiskLogin login);
  Task<Result<>> serve_client(Connection& connection, VerifiedDiskLogin login);
  Task<Result<>> serve_control_client(Connection& connection);
  Result<> inject_fault(const DiskRequest& request);

  Environment environment_;
  PostFunction post_;
  DiskTarget& target_;
  DiskAccessKey key_;
  TaskScope scope_;
};

}  // namespace rollfs
