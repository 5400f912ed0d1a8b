// A test fixture: a real mount of a MemoryFilesystem, served by a thread of the test process.
#pragma once

#include <future>

#include "fuse/manual_lease.h"
#include "fuse/memory_filesystem.h"
#include "fuse/posix_calls.h"
#include "fuse/protocol/kernel_mount.h"
#include "fuse/session/session.h"
#include "support/result_matchers.h"

namespace rollfs {

class MountedSession : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;
  [[nodiscard]] virtual SessionOptions get_options() const { return {}; }

  // Runs `function` on the thread of the session, the only one that may use the members below.
  template <typename Function>
  auto call_on_loop(Function function) {
    std::packaged_task task(std::move(function));
    auto result = task.get_future();
    const auto shared_task = std::make_shared<decltype(task)>(std::move(task));
    reactor_->post([shared_task] { (*shared_task)(); });
    return result.get();
  }
  // Runs the task that `make_task` returns on that thread, to its end.
  void await_on_loop(const std::function<Task<>()>& make_task);
  // Returns false if `condition`, evaluated on that thread, stays false.
  bool wait_on_loop(const std::function<bool()>& condition);

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return mount_->get_mountpoint() / name;
  }
  [[nodiscard]] FileDescriptor open_file(const std::string& name, int flags = O_RDWR) const {
    return FileDescriptor(::open(get_path(name).c_str(), flags | O_CLOEXEC, 0644));
  }
  // Creates `name` in the root directory without the kernel's knowledge.
  InodeId create_remotely(const std::string& name, const std::string& data = {},
                          uint32_t mode = S_IFREG | 0666, uint32_t user_id = 0);
  std::string read_remotely(const std::string& name);

  // Calls `function` on a new thread, and returns once it has a call of `operation` blocked in the
  // filesystem.
  template <typename Function>
  auto start_blocked_call(const std::string& operation, Function function) {
    const size_t count = call_on_loop([&] {
      filesystem_.block_calls(operation);
      return filesystem_.get_blocked_call_count();
    });
    auto result = std::async(std::launch::async, std::move(function));
    EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_blocked_call_count() > count; }));
    return result;
  }
  void unblock_calls();

  [[nodiscard]] FuseChannel get_channel() const { return mount_->get_channel(); }
  [[nodiscard]] const SharedState& get_shared_state() const { return *shared_state_; }
  uint64_t get_request_count(fuse_opcode opcode);
  uint64_t get_probe_count(const std::string& name);
  void set_lease_expiry(TimePoint expiry);

  MemoryFilesystem filesystem_;
  ManualLease lease_;
  std::unique_ptr<FuseSession> session_;

 private:
  Task<Result<>> serve_until_torn_down();

  std::optional<KernelMount> mount_;
  SharedState::Pointer shared_state_;
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<TaskScope> tasks_;
  Completion<bool> teardown_requested_;
  std::promise<void> test_finished_;
  std::jthread watchdog_;
  std::jthread server_;
};

}  // namespace rollfs
