// Which descriptors may accept a loss of data, and which FSYNC requests have begun to end one.
#pragma once

#include <map>
#include <set>

#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// Both survive a rejoin and a crash of the daemon. A live upgrade has no running FSYNC, and passes
// on no descriptor, whose fsync() then only reports the loss.
class LossReports {
 public:
  explicit LossReports(InodeTable& table) : table_(table) {}

  // True for the descriptors of `sync FILE`, which opens a file for writing only if it cannot read
  // it. The routine fsync() of a writer must not accept the loss of another one.
  static bool allows_acceptance(uint32_t open_flags);
  // Call it for each descriptor without O_APPEND of a file that has lost deferred data.
  void add_descriptor(KernelInodeId inode, uint64_t file_handle, uint32_t open_flags);
  // Call it for each successful WRITE and FALLOCATE.
  void record_write(const Request& request);
  // Returns the end of the data that the descriptor of a FLUSH has written to such a file, or 0.
  // Only this daemon knows it.
  [[nodiscard]] uint64_t get_written_end(const Request& request) const;
  void erase_descriptor(KernelInodeId inode, uint64_t file_handle);
  void erase_inode(KernelInodeId inode);

  // The following take an FSYNC.
  [[nodiscard]] bool may_accept_loss(const Request& request) const;
  // Precedes the commit that ends a loss. A repetition of `request` finds none, but must fail.
  void begin_report(const Request& request);
  [[nodiscard]] bool has_begun_report(const Request& request) const;
  // The same for a loss that StoreErrors lists. Only its reply fails, so that it still waits for
  // the checks that can find that loss again.
  void begin_late_report(const Request& request);
  [[nodiscard]] bool has_begun_late_report(const Request& request) const;

  // Reads the RecoveryRecord of the table.
  void recover_state();

 private:
  using Descriptor = std::pair<KernelInodeId, uint64_t>;  // With the file handle.

  struct Report {
    uint64_t request_id = 0;
    bool is_late = false;

    bool operator==(const Report&) const = default;
  };

  static Descriptor get_descriptor(const Request& request);
  void raise_written_end(Descriptor descriptor, uint64_t offset);
  void record_report(const Request& request, bool is_late);
  [[nodiscard]] bool has_report(const Request& request, bool is_late) const;

  InodeTable& table_;
  std::set<Descriptor> accepting_descriptors_;
  std::map<Descriptor, uint64_t> written_ends_;
  std::map<Descriptor, Report> reports_;  // The last one of each.
};

}  // namespace rollfs
