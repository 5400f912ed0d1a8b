// Replaces the secret of a mounted volume. See docs/security.md.
#pragma once

#include <set>

#include "membership/membership.h"
#include "node/admin/disk_features.h"
#include "rpc/messenger.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The new secret travels only through the disk. Each of the three steps is stored in the superblock
// once every member has confirmed the previous one.
class SecretRotation {
 public:
  struct Dependencies {
    Environment environment;
    const Superblock& superblock;
    Messenger& messenger;
    const Membership& membership;
    DiskFeatures& features;
  };

  explicit SecretRotation(Dependencies dependencies)
      : dependencies_(dependencies), task_(dependencies.environment.loop) {}

  // Finishes the rotation that has begun, or else makes one. It continues after a cancellation.
  Task<Result<>> rotate_secret();
  // Its superblock write must not outlast the membership.
  void cancel_rotation() { task_.cancel_all(); }

  static bool is_query(ByteSpan inspection);
  // Adopts the secrets on the disk, and returns the proof of that.
  Task<Result<Bytes>> answer_query();

 private:
  struct Confirmations {
    std::set<NodeId> member_ids;
    uint64_t max_view_epoch = 0;
  };

  Task<Result<>> run_steps();
  Task<Result<>> wait_for_members();
  Task<Result<>> query_member(Member member, Confirmations& confirmations);

  Dependencies dependencies_;
  std::optional<Result<>> result_;
  WaitQueue finished_;
  TaskScope task_;
};

}  // namespace rollfs
