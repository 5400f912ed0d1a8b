// The disk as the filesystem sees it: with the redirections of a view applied.
#pragma once

#include <functional>

#include "disk/forwarding_device.h"
#include "format/quarantine.h"
#include "runtime/task_scope.h"

namespace rollfs {

// A command for a moving range waits until a later set_redirections() has ended the move.
class RedirectingDevice final : public ForwardingDevice {
 public:
  // Returns once a late copy of a write to the range is harmless. The write completes only then.
  using RepetitionHandler = std::function<Task<>(DiskRange)>;

  RedirectingDevice(EventLoop& loop, BlockDevice& disk, RepetitionHandler handle_repetition);
  // For the only user of a volume with this `quarantine`. An unfinished move is repeated later.
  RedirectingDevice(EventLoop& loop, BlockDevice& disk, const Quarantine& quarantine);

  void set_redirections(const std::vector<Redirection>& redirections);
  // True if a command from before set_redirections() may still access a moving range.
  [[nodiscard]] bool is_accessing_moving_range() const;
  // True if a write waits for the RepetitionHandler.
  [[nodiscard]] bool has_repeated_write() const { return repeated_write_count_ > 0; }
  // The bytes of all completed reads and writes.
  [[nodiscard]] uint64_t get_transferred_size() const { return transferred_size_; }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override;
  // For blocks only, which are never redirected.
  Task<Result<>> discard(uint64_t offset, uint64_t size) override;

 private:
  struct Access : ListHook {
    DiskRange range;
  };

  [[nodiscard]] bool is_moving(DiskRange range) const;
  [[nodiscard]] bool is_redirected(DiskRange range) const;
  Task<Result<Buffer>> read_parts(DiskRange range);
  Task<Result<>> read_into(uint64_t location, MutableByteSpan output);
  Task<Result<>> write_parts(DiskRange range, const BufferList& data, Durability durability);
  Task<> quarantine_range(DiskRange range);
  Task<> retain_cancelled_access(DiskRange range);

  EventLoop& loop_;
  BlockDevice& disk_;
  RepetitionHandler handle_repetition_;  // May be null.
  std::vector<Redirection> redirections_;
  IntrusiveList<Access> accesses_;
  size_t repeated_write_count_ = 0;
  uint64_t transferred_size_ = 0;
  WaitQueue redirections_changed_;
  TaskScope tasks_{loop_};
};

}  // namespace rollfs
