// Keeps a program from repeating the part of an append whose outcome is unknown.
#pragma once

#include <set>
#include <tuple>

#include "fuse/data/size_updater.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// If a WRITE fails after earlier ones of the same call, fuse_direct_io() discards the error and
// returns a short count. So the process also gets EIO from each write(), fsync() and close() of
// that description, until a write() of the same thread has failed.
class FailedAppends {
 public:
  FailedAppends(InodeTable& table, SizeUpdater& sizes) : table_(table), size_updater_(sizes) {}

  // True if `request` must fail with EIO.
  bool take_error(const Request& request);
  // Call it before each reply with EIO.
  void record_io_error(const Request& request);
  void record_release(KernelInodeId inode, uint64_t file_handle);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);
  // These write and read the RecoveryRecord of the table.
  void publish_state();
  void recover_state();

 private:
  struct Writer {
    KernelInodeId inode = 0;
    uint32_t handle_number = 0;  // FileHandle::serial_number.
    uint32_t thread_id = 0;
    uint64_t lock_owner = 0;  // Identifies the descriptor table, also outside the PID namespace.

    auto operator<=>(const Writer&) const = default;
    [[nodiscard]] uint64_t get_entry_key() const {
      return (uint64_t{handle_number} << 32U) | thread_id;
    }
    static constexpr auto get_state_fields() {
      return std::tuple(&Writer::inode, &Writer::handle_number, &Writer::thread_id,
                        &Writer::lock_owner);
    }
  };

  // Returns nothing unless `request` is a WRITE of a program, an FSYNC or a FLUSH.
  static std::optional<Writer> decode_writer(const Request& request);
  void publish_writer(const Writer& writer);

  InodeTable& table_;
  SizeUpdater& size_updater_;
  std::set<Writer> writers_;
};

}  // namespace rollfs
