// Orders each reply with the changes of the kernel's cached size.
#pragma once

#include "fuse/data/writable_pages.h"
#include "fuse/state/request_queue.h"

namespace rollfs {

// A reply that the kernel must store and that may change the size of a file with a reader is sent
// under a ReplyPin. The file then has no data that the caller could zero, and the page READs for
// which that waits need no other node. See CachedSize.
class ReplySizeGuard {
 public:
  ReplySizeGuard(SizeUpdater& sizes, WritablePages& writable_pages)
      : loop_(sizes.get_services().loop),
        table_(sizes.get_services().table),
        page_invalidator_(sizes.get_services().pages),
        size_updater_(sizes),
        writable_pages_(writable_pages),
        tasks_(loop_) {}

  void set_filesystem(Filesystem* filesystem) { filesystem_ = filesystem; }
  [[nodiscard]] const Filesystem* get_filesystem() const { return filesystem_; }
  // A readahead of `inode` can now begin at an inflated size.
  void record_inflation(KernelInodeId inode) { inflated_inodes_.insert(inode); }
  void record_close(KernelInodeId inode) { inflated_inodes_.erase(inode); }
  // True if a change of the cached size can be waiting for the end of `request`.
  [[nodiscard]] bool blocks_size_change(const Request& request);

  [[nodiscard]] bool needs_preparation(const Request& request, const Result<Reply>& reply);
  // The last wait before `reply` is sent. Returns false if `request`, which has then changed
  // nothing, must be executed again. Can replace the reply to such a request by an error.
  Task<bool> prepare_reply(Request& request, Result<Reply>& reply, WritablePages::Access& access);
  // The part of it that a request needs if it fails without an execution.
  Task<> remove_inflation(const Request& request);
  // Call these two around the sending of `reply`, which is about `inode`.
  void correct_reply(const Request& request, Reply& reply, KernelInodeId inode);
  void record_reply(const Request& request, const Reply& reply, KernelInodeId inode);
  // Call it after the reply. Takes over the ReplyPin of `access`, if any.
  void keep_pin(const Request& request, WritablePages::Access& access);

 private:
  // What a successful reply does with the cached size.
  enum class SizeUse : uint8_t {
    kNone,
    kReadsPages,  // The caller takes it for the end of the data.
    kReports,     // The kernel may discard the attributes, and then use the cached size.
    kSets,
    kExtends,
  };

  [[nodiscard]] SizeUse classify_reply(const Request& request, const Reply& reply);
  [[nodiscard]] std::optional<uint64_t> find_latest_size(KernelInodeId inode) const;
  Task<Result<>> start_lowering(KernelInodeId inode);
  Task<bool> wait_for_lowering(KernelInodeId inode, TimePoint deadline = TimePoint::max());
  Task<bool> wait_for_creation(KernelInodeId inode, uint64_t size);
  Task<Result<>> lower_under_lock(KernelInodeId inode);
  Task<Result<Attributes>> read_attributes(KernelInodeId inode);
  [[nodiscard]] std::array<KernelInodeId, 2> list_locked_inodes(const Request& request) const;
  [[nodiscard]] bool would_expose_inflation(KernelInodeId locked_inode);

  [[nodiscard]] bool ends_below_cached_size(const Request& request, const Reply& reply);
  Task<Result<>> wait_for_smaller_size(KernelInodeId inode, uint64_t end);
  [[nodiscard]] bool has_later_read(const Request& request) const;
  [[nodiscard]] bool is_followed_by_locked_page(const Request& request, const Reply& reply) const;
  Task<Result<bool>> prepare_page_read(Request& request, const Reply& reply,
                                       WritablePages::Access& access);

  [[nodiscard]] bool reports_larger_size(const Request& request, const Reply& reply);
  [[nodiscard]] bool reports_smaller_size(const Request& request, const Reply& reply);
  Task<bool> raise_for_report(const Request& request, uint64_t size);
  Task<Result<bool>> prepare_report(Request& request, Reply& reply);

  [[nodiscard]] uint64_t get_real_size(const Reply& reply, KernelInodeId inode) const;
  [[nodiscard]] bool must_change_size(const Request& request) const;
  [[nodiscard]] bool can_set_size(const Request& request, const Reply& reply);
  Task<> prepare_setting(Request& request, Reply& reply, WritablePages::Access& access);
  Task<Result<>> pin_and_refresh_reply(Request& request, Reply& reply,
                                       WritablePages::Access& access);

  [[nodiscard]] uint64_t get_size_before_extension(const Request& request, const Reply& reply);
  [[nodiscard]] bool extends_beyond_end(const Request& request, const Reply& reply) const;
  void record_extension(const Request& request, const Reply& reply);
  Task<> prepare_extension(const Request& request, const Reply& reply);

  Task<> hold_pin(WritablePages::ReplyPin pin, bool is_hole_punch);

  EventLoop& loop_;
  InodeTable& table_;
  PageInvalidator& page_invalidator_;
  SizeUpdater& size_updater_;
  WritablePages& writable_pages_;
  Filesystem* filesystem_ = nullptr;
  std::set<KernelInodeId> inflated_inodes_;
  TaskScope tasks_;
};

}  // namespace rollfs
