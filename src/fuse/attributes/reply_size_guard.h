// Keeps the size in a reply from making the kernel zero file data in its cached pages.
#pragma once

#include "fuse/attributes/size_inflater.h"
#include "fuse/mapping/writable_pages.h"
#include "fuse/protocol/request_queue.h"

namespace rollfs {

// A reply that changes the cached size makes its caller zero the pages from the smaller of the two
// sizes on. The caller does so at any later time, and first waits for the READs of those pages. If
// such a page has file data there, a store to it would commit the zeros. Therefore:
//
//  - No reply raises the size of a file that can have pages. A STORE notification does so before.
//  - A reply that may lower an inflated size, or that of a file that can have stores, is sent under
//    a ReplyPin, so that the file has no data beyond that size until the caller has finished.
//
// KernelMetadataCache raises the size for a GETATTR, and makes the kernel discard the attributes of
// a LOOKUP. WritablePages raises it for a page READ.
//
// After a short page READ and after the GETATTR of an lseek(), the caller takes the cached size for
// the end of the file, although the kernel can have ignored the reply. So a refetch precedes both.
class ReplySizeGuard {
 public:
  ReplySizeGuard(const SizeSynchronizer::Dependencies& dependencies,
                 const DescriptorCounts& descriptors, SizeSynchronizer& synchronizer,
                 const SizeInflater& inflater, WritablePages& writable_pages)
      : loop_(dependencies.loop),
        table_(dependencies.table),
        pages_(dependencies.pages),
        sizes_(dependencies.sizes),
        descriptors_(descriptors),
        synchronizer_(synchronizer),
        inflater_(inflater),
        writable_pages_(writable_pages),
        tasks_(dependencies.loop) {}

  void set_filesystem(Filesystem* filesystem) { filesystem_ = filesystem; }

  // True if other nodes change the open file `inode` without sending its size.
  [[nodiscard]] bool has_unannounced_changes(KernelInodeId inode) const;
  // True if a thread that lowers the cached size can be waiting for the end of `request`.
  [[nodiscard]] bool blocks_refetch(const Request& request);

  [[nodiscard]] bool needs_smaller_size(const PendingRequest& request, const Reply& reply);
  // Tries to lower the cached size. After a success, `request` is executed again.
  Task<Result<>> lower_size(Request& request, const Reply& reply, WritablePages::Access& access);

  [[nodiscard]] bool needs_preparation(const Request& request, const Reply& reply);
  // The last step before `reply` is sent. It cannot fail, since a change has taken effect.
  Task<> prepare_reply(const Request& request, Reply& reply, WritablePages::Access& access);
  // Call it after the reply. Takes over the ReplyPin of `access`, if any.
  void record_reply(const Request& request, const Result<Reply>& reply,
                    WritablePages::Access& access);

 private:
  // The thread of a pinned reply, which zeroes the cached page from `size` on.
  struct LoweringCaller {
    uint32_t thread_id = 0;
    uint64_t size = 0;
    bool has_delayed_read = false;
  };

  LoweringCaller* find_outdated_caller(const Request& request, const Reply& reply);
  [[nodiscard]] bool has_later_read(const Request& request) const;
  [[nodiscard]] bool is_followed_by_locked_page(const Request& request, const Reply& reply);
  [[nodiscard]] uint64_t get_reply_size(const Request& request, const Reply& reply) const;
  [[nodiscard]] bool needs_pin(const Request& request, const Reply& reply);
  [[nodiscard]] bool can_keep_inflated_size(const Request& request, const Reply& reply);
  [[nodiscard]] bool must_change_size(const Request& request) const;
  Task<Result<Attributes>> read_attributes(KernelInodeId inode);
  Task<Result<>> pin_and_refresh_reply(const Request& request, Reply& reply,
                                       WritablePages::Access& access);
  Task<> hold_pin(std::optional<WritablePages::ReplyPin> pin, LoweringCaller caller,
                  bool holds_inode_lock);

  EventLoop& loop_;
  InodeTable& table_;
  const PageInvalidator& pages_;
  SizeUpdater& sizes_;
  const DescriptorCounts& descriptors_;
  SizeSynchronizer& synchronizer_;
  const SizeInflater& inflater_;
  WritablePages& writable_pages_;
  Filesystem* filesystem_ = nullptr;
  std::multimap<KernelInodeId, LoweringCaller> lowering_callers_;  // One per running hold_pin().
  TaskScope tasks_;
};

}  // namespace rollfs
