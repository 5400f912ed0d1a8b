// Finds out whether the call of an earlier incarnation has taken effect, and produces its result.
#pragma once

#include "fs/forwarding/write_forwarder.h"
#include "fs/operations/attribute_operations.h"

namespace rollfs {

class InterruptedCalls {
 public:
  InterruptedCalls(const NamespaceServices& services, AttributeOperations& attributes,
                   WriteForwarder& forwarder)
      : services_(services), attributes_(attributes), forwarder_(forwarder) {}

  // Implements Filesystem::resolve_receipt().
  Task<Result<>> resolve_receipt(ChangeReceipt& receipt);
  // These return the result of a call whose receipt is kApplied and names the inode `id`.
  Task<Result<Entry>> finish_creation(InodeId id, NewFile file);
  Task<Result<Entry>> finish_link(InodeId id);

 private:
  Task<Result<bool>> is_change_durable(const ChangeReceipt& receipt);

  const NamespaceServices& services_;
  AttributeOperations& attributes_;
  WriteForwarder& forwarder_;
};

}  // namespace rollfs
