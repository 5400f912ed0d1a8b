// The owning side of operation shipping. A prototype without crash recovery.
#pragma once

#include "fs/entry_operations.h"

namespace rollfs {

// Keeps the lock of each bucket that it serves, so operations that are not shipped still work: they
// take that lock, which makes the owner collect the reserved names first.
class NameOwner {
 public:
  NameOwner(const NamespaceServices& services, Transport& transport, NameChannel& channel);
  NameOwner(const NameOwner&) = delete;
  NameOwner& operator=(const NameOwner&) = delete;
  ~NameOwner();

  Task<> drain_grants();

 private:
  // Exists while a request uses the bucket or one of its names is reserved.
  struct OwnedBucket {
    LockedDirectory directory;
    LockedBucket bucket;  // Empty while the lock is being acquired.
    size_t reserved_size = 0;
    size_t grant_count = 0;
    NodeId last_holder;
    bool is_draining = false;
  };

  struct Grant {
    NodeId holder;
    std::shared_ptr<OwnedBucket> owned;
  };

  Result<> receive_message(NodeId sender, ByteSpan encoded);
  Task<> answer_request(NodeId sender, NameMessage request);
  Task<Result<>> try_answer_request(NodeId sender, const NameMessage& request);
  Task<Result<std::shared_ptr<OwnedBucket>>> own_bucket(InodeId parent, uint64_t hash);
  Task<> apply_return(NameMessage message);
  void drain_lock(LockName name);

  const NamespaceServices& services_;
  Transport& transport_;
  NameChannel& channel_;
  bool splits_on_contention_ = read_shipping_mode() != ShippingMode::kUnsplit;
  bool is_locking_bucket_ = false;  // The next demand for a lock is that of own_bucket().
  WaitQueue progress_;
  std::map<RecordNumber, std::weak_ptr<OwnedBucket>> buckets_;
  std::map<NameKey, Grant> grants_;
  TaskScope tasks_;
};

}  // namespace rollfs
