// Tells the filesystem which files are open, and applies what it learns about them to requests.
#pragma once

#include "fuse/data/caller_intent.h"
#include "fuse/data/program_guard.h"
#include "fuse/data/reply_size_guard.h"
#include "fuse/data/size_inflater.h"
#include "fuse/state/reply_tracker.h"

namespace rollfs {

class OpenFileTracker {
 public:
  OpenFileTracker(SizeUpdater& sizes, WritablePages& writable_pages, dev_t device_number);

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
  Task<> complete_request(Request& request, Reply& reply, ReplyTracker& replies);
  // Follows a request that has failed with kErrorNotAtEnd. After a success it is executed again.
  Task<Result<>> resolve_append_mode(Request& request);
  // Call it in the step that sends `reply`, after KernelInode::open_count includes its descriptor.
  void correct_reply(Request& request, Reply& reply, KernelInodeId reply_inode);
  // Call it after the reply. `reply` is null for an error, and otherwise about `reply_inode`.
  void record_reply(const Request& request, const Reply* reply, KernelInodeId reply_inode);
  // Counts the descriptor of `request`, which no wait may separate from Filesystem::check_use().
  void begin_open(Request& request, KernelInodeId inode);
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
  void restore_counts(KernelInodeId inode, OpenCounts counts);
  // Call it after a crash, once all counts are restored.
  void recover_files();
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  Task<Result<>> prepare_open(Request& request);
  Task<Result<>> prepare_truncation(Request& request);
  Task<Result<>> refuse_ambiguous_write(KernelInodeId inode);
  [[nodiscard]] bool is_offset_unexplained(KernelInodeId inode, uint64_t offset);
  [[nodiscard]] bool may_find_outdated_pages(const Request& request) const;
  [[nodiscard]] bool opens_new_immutable_file(const Request& request) const;
  // Sets KernelInode::is_immutable, unless the kernel's caches do not settle in time.
  Task<Result<>> synchronize_immutable_file(KernelInodeId inode);
  [[nodiscard]] bool is_opening_copy_target(const Request& request) const;
  [[nodiscard]] bool must_wait_for_copy(const Request& request);
  Task<> wait_for_copy(const Request& request);
  [[nodiscard]] bool has_unguarded_caller(const Request& request);
  Task<> wait_for_unguarded_callers(KernelInodeId inode, ReplyTracker& replies);
  [[nodiscard]] bool may_load_mapped_library(const Request& request) const;
  void record_close(KernelInodeId inode);
  void handle_count_change(KernelInodeId inode);
  void inherit_files();
  Task<Result<>> refresh_size(KernelInodeId inode, bool may_have_shrunk);
  [[nodiscard]] std::function<bool(const CachedSize&)> make_update_check(KernelInodeId inode,
                                                                         uint64_t size,
                                                                         bool may_have_shrunk);
  Task<Result<>> wait_in_request(KernelInodeId inode,
                                 std::function<bool(const CachedSize&)> is_updated);

  const SizeUpdater::Dependencies& services_;
  InodeTable& table_;
  SizeUpdater& size_updater_;
  Filesystem* filesystem_ = nullptr;
  bool follows_upgrade_ = false;  // Until the next rejoin.
  DescriptorCounts descriptors_;
  ProgramGuard programs_{table_, descriptors_};
  CallerIntent intent_;
  ReplySizeGuard size_guard_;
  SizeInflater inflater_{size_updater_, descriptors_, size_guard_};
};

}  // namespace rollfs
