// Where a call has made its change, so that the next incarnation can finish it exactly once.
#pragma once

#include <array>
#include <atomic>

#include "base/node_id.h"
#include "base/units.h"
#include "format/file_types.h"

namespace rollfs {

struct Volume;

enum class ChangeState : uint8_t {
  kNoEffect,
  kLogged,     // The change is in a transaction of this node, which may be durable.
  kForwarded,  // It was sent to another node, which may have committed it.
  kApplied,    // It is durable. The repeated call only returns its result.
  kUnknown,    // The call has started without a receipt.
};

// The caller keeps it in memory that outlives the daemon, and passes it to each execution of one
// call. It is consistent after any of its stores.
struct ChangeReceipt {
  struct LogPosition {
    uint64_t log_id = 0;
    uint64_t sequence = 0;
  };

  struct ForwardedWrite {
    NodeId server;
    InodeId receipt_file;
    uint64_t request_id = 0;
    TimePoint server_time;  // A reading of the server's clock that precedes the request.
  };

  // Follows the stores of the fields that `new_state` makes valid, and precedes the change.
  void set_state(ChangeState new_state) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    state = new_state;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  ChangeState state = ChangeState::kNoEffect;
  NodeId node;    // The incarnation that has made the call.
  InodeId inode;  // The file that the call has created, linked or changed, if any.
  std::array<RecordNumber, 2> moved_directories{};  // By a rename, or 0.
  LogPosition log_position;
  ForwardedWrite forwarded_write;
  // The end of a write to a file that no other node can reach, or 0. Nobody can tell if such a
  // write is repeated at its offset, so it needs no commit.
  uint64_t private_write_end = 0;
};

// These accept null, for a call that is never repeated.
inline bool is_applied(const ChangeReceipt* receipt) {
  return receipt != nullptr && receipt->state == ChangeState::kApplied;
}
inline bool may_have_effect(const ChangeReceipt* receipt) {
  return receipt != nullptr &&
         (receipt->state != ChangeState::kNoEffect || receipt->private_write_end != 0);
}
// Belongs to the step that adds the change to the running transaction.
void record_logged_change(const Volume& volume, ChangeReceipt* receipt, InodeId inode = {});

}  // namespace rollfs
