// The durable record of the forwarded writes that a server has applied.
#pragma once

#include <boost/container/flat_set.hpp>

#include "fs/forwarding/forwarding_codec.h"
#include "fs/operations/entry_operations.h"

namespace rollfs {

// An ordinary orphan with one extended attribute, so every binary can replay and free it. It
// outlives its server for as long as a sender holds its open lock.
//
// No holder of its kInode lock waits for another kInode lock, so that lock may be taken after any.
class ReceiptFile {
 public:
  static constexpr size_t kCapacity = 500;

  static Task<Result<std::shared_ptr<ReceiptFile>>> create_file(const NamespaceServices& services);
  // For a request that can no longer be applied. Returns nothing if `file` does not exist.
  static Task<Result<std::optional<bool>>> has_receipt(InodeCache& inodes, InodeId file,
                                                       WriteRequestId id);

  ReceiptFile(InodeId id, InodeReference reference) : id_(id), reference_(std::move(reference)) {}

  [[nodiscard]] InodeId get_id() const { return id_; }
  [[nodiscard]] size_t get_free_count() const { return kCapacity - receipts_.size(); }

  // Adds receipts to the running transaction. `inode` is this file, locked in EX. Requires a
  // reservation from SpaceManager::reserve(), and room for `ids`.
  void add_receipts(Inode& inode, std::span<const WriteRequestId> ids);
  // The disk keeps them until the next add_receipts().
  void drop_receipts(std::span<const WriteRequestId> ids);

 private:
  InodeId id_;
  InodeReference reference_;
  boost::container::flat_set<WriteRequestId> receipts_;
};

}  // namespace rollfs
