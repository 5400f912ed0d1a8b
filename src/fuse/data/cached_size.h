// The state machine that decides how the kernel's cached size of one file changes.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <tuple>

#include "format/file_types.h"

namespace rollfs {

// A range of sizes that includes both bounds.
struct SizeBounds {
  uint64_t min = 0;
  uint64_t max = kMaxFileSize;

  void include(uint64_t size) { *this = {std::min(min, size), std::max(max, size)}; }
  [[nodiscard]] bool contains(uint64_t size) const { return min <= size && size <= max; }
  [[nodiscard]] SizeBounds intersect(SizeBounds other) const {
    return {std::max(min, other.min), std::min(max, other.max)};
  }
  bool operator==(const SizeBounds&) const = default;
  static constexpr auto get_state_fields() {
    return std::tuple(&SizeBounds::min, &SizeBounds::max);
  }
};

// What SizeUpdater executes. Steps of different kinds run concurrently.
enum class SizeStep : uint8_t {
  kStore,           // Raises the size to get_stored_size() with a STORE notification.
  kPassLock,        // Takes and releases the kernel's lock on the inode.
  kPassParentLock,  // The same for the directory of the last CREATE.
  kRefetch,         // Sends a GETATTR from the worker, and then reads the cached size.
  kForce,           // Sends a SETATTR from the worker.
  kObserve,         // Reads the cached size.
  kUnblockCaller,   // Fails the page READs if is_blocked_by_caller() stays true.
};

// The thread that stores a reply with another size then zeroes or discards the cached pages beyond
// it. That *caller* can run at any later time, and first waits for the READs of those pages. So the
// size of an open file changes only in ways whose end the daemon can observe:
//
//   Change                        Proof of its end
//   STORE notification            Its return
//   WRITE, FALLOCATE or copy      The release of the kernel's lock on the inode
//   SETATTR or LINK (*forced*)    The same
//   CREATE                        The release of that lock on the directory
//   GETATTR of the worker         The return of its call, or the exit of its thread
//   Any reply before the open     ReplyTracker
//
// The kernel is made to discard any other reply unless is_exact() holds for its size. No STORE
// exceeds the size of a pending caller. This class makes no system call. See
// journal/cached-size.md.
class CachedSize {
 public:
  // An inflation keeps the low 32 bits, from which the kernel answers FIONREAD without a request.
  static constexpr uint64_t kKeptModulus = uint64_t{1} << 32U;
  // Arbitrary, so that no program uses such an offset itself.
  static constexpr uint64_t kMinInflatedSize = 0x5a3c96e1 * kKeptModulus;
  static_assert(kMinInflatedSize > kMaxFileSize);
  static uint64_t inflate_size(uint64_t size) { return kMinInflatedSize + (size % kKeptModulus); }

  enum class LockedRequest : uint8_t {
    kWrite,     // Can continue the call of the previous one.
    kUnstable,  // The kernel discards all attributes until its reply (FUSE_I_SIZE_UNSTABLE).
    kOther,
  };

  // For an inode of a previous daemon.
  CachedSize() = default;
  explicit CachedSize(uint64_t size) : settled_{size, size}, append_offsets_(settled_) {}

  // `offsets` includes get_future_append_offsets() of the previous daemon.
  void inherit_append_offsets(SizeBounds offsets) { inherited_offsets_ = offsets; }

  // Goals.
  void raise_to(uint64_t size);
  void lower_to(uint64_t size) { limit_ = std::min(limit_.value_or(size), size); }
  // Replaces both goals after a shrink, and tries again to reach the file.
  void reset_goals(uint64_t size);
  void set_inflation(bool is_required) { is_inflation_required_ = is_required; }
  // Seeks the proof that the answered calls have ended, which also narrows the append offsets.
  void request_lock_pass() { needs_lock_pass_ = needs_parent_pass_ = true; }
  // kForce comes first, since its lock keeps truncations from overtaking its caller. Call this if
  // the holder of that lock can be waiting for the current lowering.
  void allow_refetch() { allows_refetch_ = limit_.has_value(); }

  // Events.
  void set_descriptors(bool has_reader, bool has_writer);
  // Call these when a request arrives that holds the lock on the inode, and after any reply to it.
  void begin_locked_request(LockedRequest kind);
  void end_locked_request();
  // The holder of the lock will raise the size to `size`.
  void record_extension(uint64_t size);
  // The kernel may now ignore the earlier WRITEs of the same call.
  void record_failed_write() { extension_.min = inherited_offsets_.min = 0; }
  // The call has extended the size by now, unless a later WRITE of it extends that further.
  void merge_extension();
  // The call waits for a reply, before or after its extension. Lets a lowering precede it.
  void suspend_extension();
  // Call it when that wait may have ended.
  void resume_extension();
  // These three require can_send_size(), and the real size. Only one CREATE may be pending.
  void record_forced_reply(uint64_t size);
  void record_create_reply(uint64_t size);
  void record_refetch_reply(uint64_t size, uint64_t call_id);
  // The kernel may store `size` at any time until the next invalidation or change of the size.
  void record_unguarded_size(uint64_t size);
  // Proofs other than the steps.
  void finish_locked_call();
  void finish_unguarded_callers() { has_unguarded_caller_ = false; }
  // The caller of the last locked request has run since the reply, and waits for no page.
  void record_caller_progress() { forced_ ? finish_locked_call() : merge_extension(); }
  void finish_creation();
  // The kernel has stored or discarded the last refetched size.
  void finish_refetch_reply();
  // The thread of a refetch has zeroed the pages, and only waits to drop the others.
  void record_refetch_zeroing(uint64_t call_id) { zeroed_offsets_[call_id] = UINT64_MAX; }
  void finish_refetch_call(uint64_t call_id) { zeroed_offsets_.erase(call_id); }

  // Call it after each goal and event, until it returns nothing.
  std::optional<SizeStep> begin_step();
  // `size` is what kRefetch, kForce or kObserve has read, or nothing if its call has failed.
  void end_step(SizeStep step, std::optional<uint64_t> size = {});

  // Returns the bounds that hold from now until the next reply or step.
  [[nodiscard]] SizeBounds get_bounds() const;
  // Returns the lower bound for the next holder of the lock.
  [[nodiscard]] uint64_t get_final_min_size() const;
  [[nodiscard]] bool is_exact(uint64_t size) const {
    return get_bounds() == SizeBounds{size, size};
  }
  [[nodiscard]] bool is_inflated() const { return get_bounds().max > kMaxFileSize; }
  // True if a caller may yet zero or discard a cached byte below `end`.
  [[nodiscard]] bool may_zero_data(uint64_t end) const;
  // True if an answered call may yet extend the size above `size`.
  [[nodiscard]] bool may_extend_beyond(uint64_t size) const {
    return extension_.max > size && !is_locked();
  }
  [[nodiscard]] bool has_extension() const {
    return extension_.max > 0 || has_suspended_extension();
  }
  [[nodiscard]] bool has_suspended_extension() const { return suspended_extension_ > 0; }
  // Returns the sizes that the holder of the lock can have read, apart from inflated ones.
  [[nodiscard]] SizeBounds get_append_offsets() const {
    return append_offsets_.intersect(inherited_offsets_);
  }
  // The same for that and all later holders, until the next reply or step.
  [[nodiscard]] SizeBounds get_future_append_offsets() const;
  [[nodiscard]] bool has_outdated_append_offsets() const;

  [[nodiscard]] bool is_open() const { return has_reader_ || has_writer_; }
  [[nodiscard]] bool has_reader() const { return has_reader_; }
  [[nodiscard]] bool has_writer() const { return has_writer_; }
  [[nodiscard]] bool is_locked() const { return locked_request_count_ > 0; }
  [[nodiscard]] bool is_unstable() const { return is_unstable_; }
  [[nodiscard]] bool is_unreachable() const { return is_unreachable_; }
  [[nodiscard]] bool is_running(SizeStep step) const { return running_steps_[to_index(step)]; }
  [[nodiscard]] bool has_unfinished_call() const { return has_unfinished_call_; }
  [[nodiscard]] bool has_pending_creation() const { return created_.has_value(); }
  // True if the caller of a CREATE can replace `size` by its own.
  [[nodiscard]] bool may_creation_undo(uint64_t size) const {
    return created_ && created_->size != size;
  }
  // True if kRefetch should make the kernel discard its reply, and end before its call.
  [[nodiscard]] bool is_refetch_overtaken() const { return is_refetch_overtaken_; }
  [[nodiscard]] bool has_pending_caller() const {
    return forced_ || created_ || refetched_ || !zeroed_offsets_.empty();
  }
  // True if the caller of a GETATTR or LOOKUP may have resized the file while it was closed.
  [[nodiscard]] bool has_unguarded_caller() const { return has_unguarded_caller_; }
  // False if the caller for which `step` waits has finished once it has stored its reply.
  [[nodiscard]] bool may_caller_wait_for_pages(SizeStep step) const;
  [[nodiscard]] bool may_refetch_zero_data(uint64_t end) const;
  // True if a running step can be waiting for a page READ.
  [[nodiscard]] bool is_waiting_for_caller() const;
  [[nodiscard]] bool can_send_size() const { return !is_running(SizeStep::kStore); }
  [[nodiscard]] bool accepts_refetch_reply() const;
  [[nodiscard]] uint64_t get_stored_size() const { return stored_.max; }

  [[nodiscard]] bool is_raising_to(uint64_t size) const {
    return std::min(target_, size) > get_bounds().min;
  }
  // True if a goal cannot be reached before a pending caller has finished.
  [[nodiscard]] bool is_blocked_by_caller() const;
  [[nodiscard]] bool is_lowering() const { return limit_.has_value(); }
  // Counts how often is_lowering() has become false.
  [[nodiscard]] uint32_t get_lowering_count() const { return lowering_count_; }
  // True if the end of a lowering depends on the reply to a request of a program.
  [[nodiscard]] bool is_lowering_deferred() const {
    return is_unstable_ || (is_locked() && refetch_count_ > 0);
  }

 private:
  struct Caller {
    uint64_t size = 0;
    bool may_resize = false;
    bool is_truncation = false;
    bool may_be_overtaken = false;  // Another change can follow its own.
  };

  static constexpr size_t to_index(SizeStep step) { return static_cast<size_t>(step); }
  static constexpr size_t kStepCount = static_cast<size_t>(SizeStep::kUnblockCaller) + 1;

  [[nodiscard]] bool needs_step(SizeStep step) const;
  [[nodiscard]] bool needs_inflation() const;
  [[nodiscard]] bool can_refetch() const;
  [[nodiscard]] bool can_caller_reach_goal() const;
  [[nodiscard]] SizeBounds include_callers(SizeBounds bounds) const;
  [[nodiscard]] SizeBounds get_next_append_offsets() const;
  [[nodiscard]] std::array<const std::optional<Caller>*, 3> list_callers() const {
    return {&forced_, &created_, &refetched_};
  }
  Caller make_caller(uint64_t size);
  void overtake_callers(uint64_t size);
  void settle_size(uint64_t size);
  void finish_extension();
  void discard_observations() { is_observation_valid_ = is_refetch_valid_ = false; }
  void widen_append_offsets();
  void remove_reached_goals();

  SizeBounds settled_;  // Omits the effects of the other members of this group.
  std::optional<Caller> forced_;
  std::optional<Caller> created_;
  std::optional<Caller> refetched_;
  // The offset from which the thread of each unfinished refetch may yet zero the pages.
  boost::container::flat_map<uint64_t, uint64_t> zeroed_offsets_;
  // For these two, `max` is the size that is set, and `min` what is certain to remain of it.
  SizeBounds extension_{0, 0};
  SizeBounds stored_{0, 0};
  uint64_t suspended_extension_ = 0;

  uint64_t target_ = 0;
  std::optional<uint64_t> limit_;
  SizeBounds append_offsets_;
  // Limits `append_offsets_`, which a new daemon learns only gradually. Widened by each change.
  SizeBounds inherited_offsets_;
  // Like `append_offsets_` and `extension_.max`, but since the start of kPassLock.
  SizeBounds later_append_offsets_;
  uint64_t later_extension_ = 0;

  std::bitset<kStepCount> running_steps_;
  uint32_t locked_request_count_ = 0;  // Unanswered ones. Above 1 for the parts of one write.
  uint32_t lowering_count_ = 0;
  uint32_t refetch_count_ = 0;  // Of the current lowering.
  bool has_reader_ = false;
  bool has_writer_ = false;
  bool is_unstable_ = false;
  bool has_unfinished_call_ = false;  // It may still hold the lock.
  bool has_unguarded_caller_ = false;
  bool is_refetch_overtaken_ = false;
  bool is_inflation_required_ = false;
  bool needs_lock_pass_ = false;
  bool needs_parent_pass_ = false;
  bool allows_refetch_ = false;
  bool is_unreachable_ = false;
  bool can_force_ = true;
  // Each is false if its running step has been overtaken, so that the result proves nothing.
  bool is_lock_pass_valid_ = false;
  bool is_parent_pass_valid_ = false;
  bool is_observation_valid_ = false;
  bool is_refetch_valid_ = false;
};

}  // namespace rollfs
