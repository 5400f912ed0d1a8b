#include "fuse/mounted_session.h"

#include <sys/mount.h>

#include "base/probe.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

Task<> run_and_notify(Task<> task, std::shared_ptr<std::promise<void>> finished) {
  co_await task;
  finished->set_value();
}

Task<> expect_success(Task<Result<>> task) {
  const Result<> result = co_await task;
  EXPECT_OK(result);
}

}  // namespace

void MountedSession::SetUp() {
  if (!can_mount()) {
    GTEST_SKIP() << "mounting requires root and /dev/fuse";
  }
  Result<KernelMount> mount =
      KernelMount::create({.source = "memory", .mountpoint = create_mountpoint()});
  ASSERT_OK(mount);
  mount_.emplace(std::move(*mount));
  // A deadlocked call on the mount cannot be killed, so the abort comes before any test timeout.
  watchdog_ = std::jthread([this, finished = test_finished_.get_future()] {
    if (finished.wait_for(2 * kTestTimeout) == std::future_status::timeout) {
      ADD_FAILURE() << "the mount hangs";
      mount_->abort_connection();
    }
  });
  reactor_ = Reactor::create().value();
  server_ = std::jthread([this] { EXPECT_OK(reactor_->run(serve_until_torn_down())); });
  ASSERT_TRUE(wait_on_loop([&] { return session_ != nullptr; }));
  await_on_loop([&] { return session_->attach_filesystem(filesystem_); });
}

void MountedSession::TearDown() {
  if (!mount_) {
    return;
  }
  EXPECT_EQ(::umount2(mount_->get_mountpoint().c_str(), MNT_DETACH), 0);  // Also after an abort.
  reactor_->post([&] { teardown_requested_.set_value(true); });
  server_.join();
  test_finished_.set_value();
  std::filesystem::remove(mount_->get_mountpoint());
}

Task<Result<>> MountedSession::serve_until_torn_down() {
  shared_state_ = CO_TRY(SharedState::create());
  SessionOptions options = get_options();
  options.device_number = get_device_number(mount_->get_mountpoint());
  options.worker_executable = ROLLFS_EXECUTABLE;
  session_ = CO_TRY(FuseSession::create(*reactor_, mount_->get_channel(), *shared_state_, options));
  tasks_ = std::make_unique<TaskScope>(reactor_->get_environment().loop);
  tasks_->spawn_inline(expect_success(session_->serve_requests(lease_)));
  co_await teardown_requested_.take_value();
  lease_.set_expiry(TimePoint::max());
  filesystem_.unblock_calls();
  co_await session_->stop();
  tasks_.reset();
  session_.reset();
  co_return {};
}

void MountedSession::await_on_loop(const std::function<Task<>()>& make_task) {
  const auto finished = std::make_shared<std::promise<void>>();
  const std::future<void> result = finished->get_future();
  call_on_loop([&] { tasks_->spawn_inline(run_and_notify(make_task(), finished)); });
  result.wait();
}

bool MountedSession::wait_on_loop(const std::function<bool()>& condition) {
  return wait_until([&] { return call_on_loop([&] { return condition(); }); });
}

InodeId MountedSession::create_remotely(const std::string& name, const std::string& data,
                                        uint32_t mode, uint32_t user_id) {
  return call_on_loop([&] {
    auto& file = filesystem_.add_file(kRootInode, name, {.mode = mode, .user_id = user_id});
    file.data = data;
    return file.attributes.id;
  });
}

std::string MountedSession::read_remotely(const std::string& name) {
  return call_on_loop([&] { return filesystem_.get_file(name).data; });
}

void MountedSession::unblock_calls() {
  call_on_loop([&] { filesystem_.unblock_calls(); });
}

uint64_t MountedSession::get_request_count(fuse_opcode opcode) {
  return call_on_loop([&] { return session_->get_request_count(opcode); });
}

uint64_t MountedSession::get_probe_count(const std::string& name) {
  return call_on_loop([&] {
    const auto found = get_probe_counts().find(name);
    return found == get_probe_counts().end() ? 0 : found->second;
  });
}

void MountedSession::set_lease_expiry(TimePoint expiry) {
  call_on_loop([&] { lease_.set_expiry(expiry); });
}

}  // namespace rollfs
