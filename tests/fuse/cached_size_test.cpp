// Runs CachedSize against a model of the kernel, whose threads a seeded scheduler interleaves.
#include "fuse/data/cached_size.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <random>
#include <set>
#include <utility>

namespace rollfs {
namespace {

using enum CachedSize::LockedRequest;

// The kernel's side follows fs/fuse. A write drops its page before its extension, after it or
// never, as different releases do. The daemon's side takes no pin, as after a loss of its locks, so
// other nodes change the file at any time.
class KernelModel {
 public:
  explicit KernelModel(uint64_t seed) : random_(seed) { state_.set_descriptors(true, true); }

  void run() {
    for (int count = 0; count < kCallCount; ++count) {
      start_random_call();
      run_threads(random_() % 12);
    }
    run_threads(kMaxActionCount);
    ASSERT_TRUE(threads_.empty()) << threads_.size() << " threads have not finished";
    state_.reset_goals(real_size_);
    run_threads(kMaxActionCount);
    ASSERT_TRUE(state_.is_exact(real_size_));
  }

  [[nodiscard]] const std::set<SizeStep>& get_executed_steps() const { return executed_steps_; }
  // True if only is_zeroing_harmless() has excused a zeroing.
  [[nodiscard]] bool has_untracked_zeroing() const { return has_untracked_zeroing_; }

 private:
  static constexpr int kCallCount = 60;
  static constexpr uint64_t kMaxActionCount = 200'000;
  static constexpr uint64_t kInitialSize = 10;

  // An atomic part of a call, which waits until its condition holds.
  struct Action {
    std::function<void()> execute;
    std::function<bool()> condition = [] { return true; };
  };

  struct Thread {
    std::deque<Action> actions;
    uint64_t delay = 1;  // It runs in one of this many turns.
    uint64_t size = 0;
    uint64_t version = 0;
    bool is_zeroing = false;
    uint64_t refetch_id = 0;
  };

  void run_threads(uint64_t action_count) {
    for (start_steps(); action_count > 0 && !threads_.empty(); --action_count) {
      const auto thread =
          std::next(threads_.begin(), static_cast<int>(random_() % threads_.size()));
      if (random_() % thread->delay != 0 || !thread->actions.front().condition()) {
        start_steps();
        continue;
      }
      thread->actions.front().execute();
      thread->actions.pop_front();
      if (thread->actions.empty()) {
        threads_.erase(thread);
      }
      start_steps();
      check_invariants();
      if (testing::Test::HasFailure()) {
        threads_.clear();
      }
    }
  }

  void check_invariants() {
    const SizeBounds bounds = state_.get_bounds();
    ASSERT_TRUE(bounds.contains(kernel_size_))
        << kernel_size_ << " is outside [" << bounds.min << ", " << bounds.max << "]";
    for (const Thread& thread : threads_) {
      if (thread.is_zeroing && !state_.may_zero_data(thread.size + 1)) {
        ASSERT_TRUE(is_zeroing_harmless(thread));
        has_untracked_zeroing_ = true;
      }
    }
  }

  // No store may go beyond the refetched size before the truncation that extends it has returned.
  [[nodiscard]] bool is_zeroing_harmless(const Thread& thread) const {
    return thread.refetch_id != 0 && state_.has_unfinished_call() && last_request_ == kUnstable;
  }

  void receive_locked_request(CachedSize::LockedRequest kind) {
    state_.begin_locked_request(last_request_ = kind);
  }

  Thread& add_thread() {
    return threads_.emplace_back(Thread{.delay = random_() % 4 == 0 ? 16U : 1U});
  }

  void start_random_call() {
    Thread& thread = add_thread();
    switch (random_() % 14) {
      case 0:
        add_setattr(thread, /*is_truncation=*/true);
        break;
      case 1:
        add_setattr(thread, /*is_truncation=*/false);
        break;
      case 2:
        add_create(thread);
        break;
      case 3:
        add_stat(thread);
        break;
      case 4:
        add_lease_expiry(thread);
        break;
      case 9:  // unlink()
        add_lock(thread, is_parent_locked_);
        add_lock(thread, is_inode_locked_);
        add_unlock(thread, is_inode_locked_);
        add_unlock(thread, is_parent_locked_);
        break;
      case 10:
        add_size_query(thread);
        break;
      case 5:
      case 6:
        add_page_read(thread);
        break;
      case 7:
      case 8:
        add_append(thread);
        break;
      default:
        add_remote_change(thread);
    }
  }

  static void add_lock(Thread& thread, bool& is_locked) {
    thread.actions.push_back({[&] { is_locked = true; }, [&] { return !is_locked; }});
  }
  static void add_unlock(Thread& thread, bool& is_locked) {
    thread.actions.push_back({[&] { is_locked = false; }});
  }

  // fuse_change_attributes()
  void store_reply(Thread& thread) {
    ++version_;
    thread.is_zeroing = std::exchange(kernel_size_, thread.size) != thread.size;
  }
  // truncate_pagecache()
  void add_zeroing(Thread& thread) {
    thread.actions.push_back({[&] { thread.is_zeroing = false; },
                              [&] { return !thread.is_zeroing || !is_page_locked_; }});
  }

  void add_append(Thread& thread) {
    add_lock(thread, is_inode_locked_);
    thread.actions.push_back({[&] { thread.size = kernel_size_; }});
    thread.actions.push_back({[&] {
      EXPECT_TRUE(thread.size > kMaxFileSize || state_.get_append_offsets().contains(thread.size));
    }});
    for (uint64_t part_count = 1 + (random_() % 2); part_count > 0; --part_count) {
      thread.actions.push_back({[&] { receive_locked_request(kWrite); }});
      thread.actions.push_back({[&] { answer_append(thread); }, [&] { return has_lease_; }});
    }
    const uint64_t order = random_() % 3;
    if (order == 0) {
      add_page_drop(thread);
    }
    thread.actions.push_back({[&] {  // fuse_write_update_attr()
      ++version_;
      kernel_size_ =
          thread.size > kMaxFileSize ? kernel_size_ : std::max(kernel_size_, thread.size);
    }});
    if (order == 1) {
      add_page_drop(thread);
    }
    add_unlock(thread, is_inode_locked_);
  }

  // invalidate_inode_pages2_range(), in which /proc shows the thread.
  void add_page_drop(Thread& thread) {
    const auto try_lock_page = [&] {
      if (is_page_locked_ && state_.is_running(SizeStep::kPassLock)) {
        state_.suspend_extension();
      }
      return !is_page_locked_;
    };
    thread.actions.push_back({[] {}, try_lock_page});
  }

  void answer_append(Thread& thread) {
    if (thread.size > kMaxFileSize) {
      state_.record_failed_write();
    } else {
      if (++thread.size > ++real_size_) {
        state_.lower_to(real_size_);
      }
      state_.record_extension(thread.size);
    }
    state_.end_locked_request();
  }

  bool can_send_size() { return has_lease_ && state_.can_send_size(); }

  // fuse_do_setattr()
  void add_setattr(Thread& thread, bool is_truncation) {
    add_lock(thread, is_inode_locked_);
    thread.actions.push_back({[=, this] { is_unstable_ = is_truncation; }});
    thread.actions.push_back(
        {[=, this] { receive_locked_request(is_truncation ? kUnstable : kOther); }});
    const auto answer = [&, is_truncation] {
      thread.size = real_size_ = is_truncation ? random_() % 20 : real_size_;
      state_.record_forced_reply(thread.size);
      state_.end_locked_request();
    };
    thread.actions.push_back({answer, [&] { return can_send_size(); }});
    thread.actions.push_back({[&] { store_reply(thread); }});
    add_zeroing(thread);
    thread.actions.push_back({[&] { is_unstable_ = false; }});
    add_unlock(thread, is_inode_locked_);
  }

  void add_create(Thread& thread) {
    add_lock(thread, is_parent_locked_);
    thread.actions.push_back({[&] {
      thread.version = ++creation_count_;
      state_.finish_creation();
    }});
    thread.actions.push_back({[&] { state_.record_create_reply(thread.size = real_size_); },
                              [&] { return can_send_size(); }});
    thread.actions.push_back({[&] {
      if (!is_unstable_) {
        store_reply(thread);
      }
    }});
    add_zeroing(thread);
    add_unlock(thread, is_parent_locked_);
    thread.actions.push_back({[&] {  // /proc shows that the thread has run.
      if (thread.version == creation_count_) {
        state_.finish_creation();
      }
    }});
  }

  // fuse_do_getattr()
  void add_stat(Thread& thread, bool is_refetch = false) {
    thread.actions.push_back({[&] { thread.version = version_; }});
    const auto answer = [&, is_refetch] {
      thread.size = real_size_;
      if (is_refetch && state_.accepts_refetch_reply()) {
        state_.record_refetch_reply(thread.size, thread.refetch_id = ++refetch_count_);
      } else if (!state_.is_exact(thread.size)) {
        ++version_;
      }
    };
    thread.actions.push_back(
        {answer, [=, this] { return is_refetch ? can_send_size() : has_lease_; }});
    thread.actions.push_back({[&] {
      if (thread.version == version_ && !is_unstable_) {
        store_reply(thread);
      }
    }});
    add_zeroing(thread);
  }

  void add_refetch(Thread& step) {
    const auto has_returned = std::make_shared<bool>(false);
    Thread& caller = add_thread();
    add_stat(caller, /*is_refetch=*/true);
    caller.actions.push_back({[&, has_returned] {
      state_.finish_refetch_call(caller.refetch_id);
      *has_returned = true;
    }});
    step.actions.push_back(
        {[&, has_returned] { version_ += *has_returned ? 0 : 1; },
         [&, has_returned] { return *has_returned || state_.is_refetch_overtaken(); }});
  }

  // lseek(SEEK_END), whose reply ReplySizeGuard::lower_under_lock() delays.
  void add_size_query(Thread& thread) {
    add_lock(thread, is_inode_locked_);
    thread.actions.push_back({[&] { receive_locked_request(kOther); }});
    const auto is_lowered = [&] {
      state_.lower_to(real_size_);
      state_.allow_refetch();
      return has_lease_ && state_.get_bounds().max <= real_size_;
    };
    thread.actions.push_back({[&] { state_.end_locked_request(); }, is_lowered});
    add_unlock(thread, is_inode_locked_);
  }

  // The READ of the last page, which ReplySizeGuard::prepare_page_read() delays.
  void add_page_read(Thread& thread) {
    add_lock(thread, is_page_locked_);
    const auto can_answer = [&] {
      if (!has_lease_) {
        return false;
      }
      if (state_.may_zero_data(real_size_)) {
        state_.raise_to(real_size_);
        must_fail_read_ |= !state_.is_raising_to(real_size_) && random_() % 16 == 0;
      } else if (state_.get_bounds().max > real_size_) {
        state_.lower_to(real_size_);
      } else {
        return true;
      }
      return std::exchange(must_fail_read_, false);
    };
    const auto answer = [&] {
      is_page_locked_ = false;
      state_.resume_extension();
    };
    thread.actions.push_back({answer, can_answer});
  }

  void add_remote_change(Thread& thread) {
    thread.actions.push_back({[&] {
      thread.size = random_() % 20;
      if (std::exchange(real_size_, thread.size) > thread.size) {
        state_.reset_goals(thread.size);
      } else {
        state_.raise_to(thread.size);
      }
    }});
    thread.actions.push_back({[] {}, [&] { return !state_.is_raising_to(thread.size); }});
    thread.actions.push_back({[] {}, [&] { return !state_.is_lowering(); }});
  }

  void add_lease_expiry(Thread& thread) {
    const auto expire_lease = [&] {
      has_lease_ = false;
      state_.set_inflation(true);
    };
    const auto renew_lease = [&] {
      has_lease_ = true;
      state_.set_inflation(false);
      state_.lower_to(kMaxFileSize);
    };
    thread.actions.push_back({expire_lease, [&] { return has_lease_; }});
    thread.actions.push_back(
        {renew_lease, [&] { return kernel_size_ > kMaxFileSize || is_page_locked_; }});
  }

  void add_force_timeout(Thread& thread) {
    const auto has_ended = [&] {
      if (state_.is_running(SizeStep::kForce) && random_() % 16 == 0) {
        state_.allow_refetch();
      }
      return !state_.is_running(SizeStep::kForce);
    };
    thread.actions.push_back({[] {}, has_ended});
  }

  void start_steps() {
    while (const std::optional<SizeStep> step = state_.begin_step()) {
      executed_steps_.insert(*step);
      Thread& thread = add_thread();
      add_step(thread, *step);
      thread.actions.push_back({[&] { thread.size = kernel_size_; }});
      thread.actions.push_back({[&, kind = *step] { state_.end_step(kind, thread.size); }});
    }
  }

  void add_step(Thread& thread, SizeStep step) {
    bool& is_locked = step == SizeStep::kPassLock ? is_inode_locked_ : is_parent_locked_;
    switch (step) {
      case SizeStep::kStore:  // fuse_notify_store()
        thread.actions.push_back({[&] { ++version_; }});
        thread.actions.push_back({[&, size = state_.get_stored_size()] {
          version_ += size > kernel_size_ ? 1 : 0;
          kernel_size_ = std::max(kernel_size_, size);
        }});
        break;
      case SizeStep::kPassLock:
      case SizeStep::kPassParentLock:
        add_lock(thread, is_locked);
        add_unlock(thread, is_locked);
        break;
      case SizeStep::kRefetch:
        add_refetch(thread);
        break;
      case SizeStep::kForce:
        add_force_timeout(add_thread());
        add_setattr(thread, /*is_truncation=*/false);
        break;
      case SizeStep::kObserve:
        break;
      case SizeStep::kUnblockCaller:
        thread.actions.push_back(
            {[&] { must_fail_read_ = is_page_locked_ && state_.is_blocked_by_caller(); }});
        break;
    }
  }

  std::mt19937_64 random_;
  std::list<Thread> threads_;
  std::set<SizeStep> executed_steps_;

  CachedSize state_{kInitialSize};
  uint64_t real_size_ = kInitialSize;
  uint64_t creation_count_ = 0;
  uint64_t refetch_count_ = 0;
  CachedSize::LockedRequest last_request_ = kOther;
  bool has_lease_ = true;
  bool must_fail_read_ = false;
  bool has_untracked_zeroing_ = false;

  uint64_t kernel_size_ = kInitialSize;
  uint64_t version_ = 0;
  bool is_unstable_ = false;
  bool is_inode_locked_ = false;
  bool is_parent_locked_ = false;
  bool is_page_locked_ = false;
};

TEST(CachedSizeTest, TracksTheKernelAndReachesItsGoalsInRandomSchedules) {
  std::set<SizeStep> steps;
  for (uint64_t seed = 1; seed <= 2000; ++seed) {
    KernelModel model(seed);
    model.run();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    steps.insert(model.get_executed_steps().begin(), model.get_executed_steps().end());
  }
  EXPECT_EQ(steps.size(), 7);
}

// Expected failure: a known issue.
TEST(CachedSizeTest, TracksTheZeroingOfARefetchDuringATruncation) {
  bool has_untracked_zeroing = false;
  for (uint64_t seed = 1; seed <= 2000 && !has_untracked_zeroing; ++seed) {
    KernelModel model(seed);
    model.run();
    has_untracked_zeroing = model.has_untracked_zeroing();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_untracked_zeroing), "has_untracked_zeroing");
}

TEST(CachedSizeTest, ScratchFileNeedsNoStep) {
  CachedSize state(0);
  state.set_descriptors(/*has_reader=*/true, /*has_writer=*/true);
  state.record_create_reply(0);
  EXPECT_EQ(state.begin_step(), std::nullopt);
  state.finish_creation();
  state.begin_locked_request(kWrite);
  state.record_extension(100);
  state.end_locked_request();
  EXPECT_EQ(state.begin_step(), std::nullopt);
  state.set_descriptors(/*has_reader=*/false, /*has_writer=*/false);
  EXPECT_EQ(state.begin_step(), std::nullopt);
  EXPECT_TRUE(state.is_exact(100));
}

}  // namespace
}  // namespace rollfs
