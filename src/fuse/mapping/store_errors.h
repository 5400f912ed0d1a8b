// Reports lost stores, and other lost changes that fsync covers, to the programs that made them.
#pragma once

#include <map>
#include <set>

#include "fuse/cache/inode_table.h"
#include "fuse/mapping/lost_store_signaler.h"
#include "fuse/protocol/request.h"

namespace rollfs {

// A write-back never fails, because the kernel would pass its error to an unrelated read() or
// write(), and to nobody if the program only unmaps the file. Later requests fail instead.
class StoreErrors {
 public:
  StoreErrors(EventLoop& loop, WorkerThreads& workers, InodeTable& table, dev_t device_number)
      : table_(table), signaler_(loop, workers, device_number) {}

  void record_lost_stores(KernelInodeId inode, const Error& error);
  // Records the loss of a change that only fsync reports.
  void record_lost_change(KernelInodeId inode, int error_code);
  // Call it when the kernel has forgotten `inode`.
  void erase_inode(KernelInodeId inode);

  // While this is false, check_request() succeeds.
  [[nodiscard]] bool has_lost_stores() const { return !inodes_with_lost_stores_.empty(); }
  // For FSYNC. Returns the error of the last loss, once to each descriptor that was open then.
  Result<> take_error(KernelInodeId inode, uint64_t file_handle);
  // For FLUSH and page READs. Fails until take_error() has reported the lost stores to a descriptor
  // that was open then. A close() must not consume the error: each child process closes the
  // descriptor too, at its exec(), and ignores the result.
  [[nodiscard]] Result<> check_descriptor(KernelInodeId inode, uint64_t file_handle) const;
  // Applies check_descriptor() to a page READ, whose failure raises SIGBUS.
  // Fails the RENAME or LINK that would publish a file whose loss no FSYNC has reported.
  Result<> check_request(const Request& request);

  void save_state(SnapshotWriter& writer) const;
  void restore_state(SnapshotReader& reader);
  // These write and read the RecoveryRecord of the table.
  void publish_state();
  void recover_state();

 private:
  struct Loss {
    int error_code = 0;
    uint32_t handle_limit = 0;  // The descriptors with a lower serial number were open.
    std::set<uint32_t> notified_handles;

    static constexpr auto get_snapshot_fields() {
      return std::tuple(&Loss::error_code, &Loss::handle_limit, &Loss::notified_handles);
    }
  };

  void publish_loss(KernelInodeId inode);
  // Returns false if `handle` has already got the error of `inode`.
  bool notify_handle(KernelInodeId inode, uint32_t handle);
  Result<> check_publication(KernelInodeId inode);
  Result<> check_rename(NameView source);

  InodeTable& table_;
  std::map<KernelInodeId, Loss> losses_;
  std::set<KernelInodeId> inodes_with_lost_stores_;  // A subset of the keys of `losses_`.
  LostStoreSignaler signaler_;
};

}  // namespace rollfs
