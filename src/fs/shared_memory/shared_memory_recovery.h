// Recovers the mapped file through which the users of a database coordinate, after the failure of
// the node that was writing a transaction.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

// SQLite and LMDB confirm a durable transaction after a store that publishes it, and check no call
// in between. The failure of the node can lose that store, and leave an older state that looks
// valid. So InodeFields::owners names the node that holds the write lock of SQLite, or that last
// could lock the writer mutex of LMDB.
class SharedMemoryRecovery {
 public:
  explicit SharedMemoryRecovery(const NamespaceServices& services) : services_(services) {}

  // See Filesystem.
  bool try_set_transaction_state(InodeId id, bool is_running);
  Task<Result<>> record_transaction(InodeId id);
  Task<Result<>> claim_shared_memory(InodeId id);
  [[nodiscard]] bool has_abandoned_transaction(InodeId id) const;
  Task<Result<>> recover_shared_memory(InodeId id, InodeId directory, std::string_view name);

 private:
  Task<Result<Bytes>> read_header(InodeId id, uint64_t offset);
  // Returns 0 if `lock_name` has no LMDB data file.
  Task<Result<uint64_t>> read_last_transaction_id(InodeId directory, std::string_view lock_name);

  const NamespaceServices& services_;
};

}  // namespace rollfs
