// Tells the filesystem which files are open, and applies what it learns about them to requests.
#pragma once

#include "fuse/attributes/reply_size_guard.h"
#include "fuse/attributes/size_inflater.h"
#include "fuse/caller/caller_intent.h"
#include "fuse/mapping/program_guard.h"

namespace rollfs {

class OpenFileTracker {
 public:
  // While `is_draining` returns true, no request starts, so none may wait for another.
  OpenFileTracker(const SizeSynchronizer::Dependencies& dependencies, WritablePages& writable_pages,
                  std::function<bool()> is_draining,
                  std::function<void(KernelInodeId)> forget_inode);

  ProgramGuard& get_program_guard() { return programs_; }
  [[nodiscard]] const ProgramGuard& get_program_guard() const { return programs_; }
  DescriptorCounts& get_descriptors() { return descriptors_; }
  [[nodiscard]] const DescriptorCounts& get_descriptors() const { return descriptors_; }
  ReplySizeGuard& get_size_guard() { return size_guard_; }
  SizeInflater& get_size_inflater() { return inflater_; }
  [[nodiscard]] const SizeInflater& get_size_inflater() const { return inflater_; }

  // Call it once `filesystem` holds the references, or with null when it ends.
  void set_filesystem(Filesystem* filesystem);
  // Call it once all requests fail. No call finds the end of a file afterward, so sizes are
  // ignored.
  Task<> stop();

  // These follow one request. prepare_request() precedes its execution, and complete_request()
  // follows it, if the predicates say so. An error of the former is the result of the request.
  [[nodiscard]] bool needs_preparation(Request& request);
  Task<Result<>> prepare_request(Request& request);
  [[nodiscard]] bool needs_completion(Request& request, const Reply& reply, bool is_abandoned);
  Task<> complete_request(Request& request, Reply& reply, bool is_abandoned);
  // Follows a request that has failed with kErrorNotAtEnd. After a success it is executed again.
  Task<Result<>> resolve_append_mode(Request& request);
  // Call it in the step that sends `reply`, after KernelInode::open_count includes its descriptor.
  void correct_reply(Request& request, Reply& reply);
  // Call it after the reply. `reply` is null for an error, and otherwise about `reply_inode`.
  void record_reply(const Request& request, const Reply* reply, KernelInodeId reply_inode);
  // The kernel does not get the descriptor that `request` has opened, if any.
  void cancel_open(Request& request);
  // Call it once KernelInode::open_count no longer includes the descriptor.
  void record_release(KernelInodeId inode, uint32_t flags);

  // See KernelCache.
  [[nodiscard]] OpenCounts get_open_counts(InodeId id) const {
    return descriptors_.get_counts(table_.find_inode(id));
  }
  [[nodiscard]] std::vector<InodeId> list_open_files() const {
    return descriptors_.list_open_files();
  }
  Task<> update_size(InodeId id, uint64_t size, bool may_have_shrunk);

  // Sets the counts other than the total, which is KernelInode::open_count.
  void restore_counts(KernelInodeId inode, OpenCounts counts) {
    descriptors_.restore_counts(inode, counts);
  }
  void save_state(SnapshotWriter& writer) const { descriptors_.save_state(writer); }
  void restore_state(SnapshotReader& reader) { descriptors_.restore_state(reader); }

 private:
  Task<Result<>> prepare_open(Request& request);
  Task<Result<>> prepare_truncation(Request& request);
  [[nodiscard]] bool is_opening_copy_target(const Request& request) const;
  [[nodiscard]] bool must_wait_for_copy(const Request& request);
  Task<> wait_for_copy(const Request& request);
  [[nodiscard]] bool may_load_mapped_library(const Request& request) const;
  void begin_open(Request& request, KernelInodeId inode);
  void record_close(KernelInodeId inode);
  [[nodiscard]] std::optional<uint64_t> find_latest_size(KernelInodeId inode) const;
  Task<Result<>> refresh_size(KernelInodeId inode, bool may_have_shrunk);
  Task<Result<>> replace_inflated_size(KernelInodeId inode);
  Task<> drop_pages_before_inflation(KernelInodeId inode);
  Task<> wait_in_request(KernelInodeId inode);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  PageInvalidator& pages_;
  InodeTable& table_;
  SizeUpdater& sizes_;
  std::function<bool()> is_draining_;
  Filesystem* filesystem_ = nullptr;
  bool is_stopped_ = false;
  DescriptorCounts descriptors_;
  ProgramGuard programs_{table_, descriptors_};
  SizeSynchronizer synchronizer_;
  CallerIntent intent_;
  SizeInflater inflater_;
  ReplySizeGuard size_guard_;
};

}  // namespace rollfs
