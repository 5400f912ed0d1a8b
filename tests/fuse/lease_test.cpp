#include "fuse/mounted_session.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

class LeaseTest : public MountedSession {
 protected:
  void expire_lease() { set_lease_expiry({}); }
  void renew_lease() { set_lease_expiry(TimePoint::max()); }

  void detach_filesystem(const std::vector<InodeId>& lost_files = {}) {
    call_on_loop([&] {
      session_->detach_filesystem(lost_files);
      EXPECT_EQ(filesystem_.get_blocked_call_count(), 0);
      filesystem_.reset_references();
      filesystem_.unblock_calls();
    });
  }

  void attach_filesystem() {
    await_on_loop([&] { return session_->attach_filesystem(filesystem_); });
  }

  // Returns an O_PATH descriptor of `name`, whose attributes the kernel does not cache.
  FileDescriptor open_uncached_path(const std::string& name) {
    FileDescriptor file = open_file(name, O_PATH);
    call_on_loop(
        [&] { session_->invalidate_attributes(filesystem_.get_file(name).attributes.id); });
    return file;
  }

  // Calls `function` on a new thread, and returns once its request with `opcode` has arrived.
  template <typename Function>
  auto start_request(fuse_opcode opcode, Function function) {
    const uint64_t count = get_request_count(opcode);
    auto result = std::async(std::launch::async, std::move(function));
    EXPECT_TRUE(wait_until([&] { return get_request_count(opcode) > count; }));
    return result;
  }

  template <typename T>
  static bool is_pending(const std::future<T>& result) {
    return result.wait_for(50ms) == std::future_status::timeout;
  }
};

TEST_F(LeaseTest, StartsNoCallWithoutALease) {
  create_remotely("file", "old");
  const FileDescriptor file = open_file("file");
  expire_lease();
  auto result = start_request(FUSE_WRITE, [&] { return write_text(file, "new"); });
  EXPECT_TRUE(is_pending(result));
  EXPECT_EQ(read_remotely("file"), "old");
  renew_lease();
  EXPECT_EQ(result.get(), 0);
  EXPECT_EQ(read_remotely("file"), "new");
}

TEST_F(LeaseTest, WithholdsAResultComputedAfterTheLeaseExpiryAndDoesNotCacheIt) {
  create_remotely("file", "old");
  const FileDescriptor file = open_uncached_path("file");
  auto size = start_blocked_call("get_attributes", [&] { return get_status(file).st_size; });
  expire_lease();
  unblock_calls();
  EXPECT_TRUE(wait_until([&] { return get_probe_count("frontend.reply_waited_for_lease") == 1; }));
  EXPECT_TRUE(is_pending(size));
  call_on_loop([&] { filesystem_.get_file("file").data = "longer"; });
  renew_lease();
  EXPECT_EQ(size.get(), 3);
  EXPECT_EQ(get_status(file).st_size, 6);
}

TEST_F(LeaseTest, RereadsAPageAfterWaitingForTheLease) {
  create_remotely("file", "old");
  const PrivateMapping mapping(open_file("file"), 3);
  auto fault = start_blocked_call("read", [&] { return mapping.read_byte(0); });
  expire_lease();
  unblock_calls();
  EXPECT_TRUE(wait_until([&] { return get_probe_count("frontend.reply_waited_for_lease") == 1; }));
  call_on_loop([&] { filesystem_.get_file("file").data = "new"; });
  renew_lease();
  EXPECT_EQ(fault.get(), 'n');
}

TEST_F(LeaseTest, KernelCachesEndWithTheLease) {
  create_remotely("file", "data");
  create_remotely("directory", "", S_IFDIR | 0777);
  const FileDescriptor file = open_uncached_path("file");
  const TimePoint expiry = SystemClock().get_time() + 700ms;
  set_lease_expiry(expiry);
  auto caching = std::async(std::launch::async, [&] {
    return get_status(file).st_size == 4 && open_file("directory", O_PATH).is_valid();
  });
  std::this_thread::sleep_for(expiry - SystemClock().get_time());

  auto size = start_request(FUSE_GETATTR, [&] { return get_status(file).st_size; });
  auto directory = std::async(std::launch::async, [&] { return open_file("directory", O_PATH); });
  EXPECT_TRUE(is_pending(size));
  EXPECT_TRUE(is_pending(directory));
  renew_lease();
  EXPECT_TRUE(caching.get());
}

TEST_F(LeaseTest, AttributesFromALookupExpireWithTheLease) {
  create_remotely("file", "data");
  const TimePoint expiry = SystemClock().get_time() + 200ms;
  set_lease_expiry(expiry);
  // On a loaded machine, the lookup itself can wait for the lease.
  auto file = std::async(std::launch::async, [&] { return open_file("file", O_PATH); });
  std::this_thread::sleep_for(expiry - SystemClock().get_time());

  auto size = std::async(std::launch::async, [&] { return get_status(file.get()).st_size; });
  EXPECT_TRUE(is_pending(size));
  renew_lease();
  EXPECT_EQ(size.get(), 4);
}

TEST_F(LeaseTest, DropsPagesWhenTheLeaseExpires) {
  create_remotely("file", "data");
  const PrivateMapping mapping(open_file("file"), 4);
  ASSERT_EQ(mapping.read_byte(0), 'd');
  ASSERT_TRUE(mapping.is_first_page_cached());
  expire_lease();
  EXPECT_TRUE(wait_until([&] { return !mapping.is_first_page_cached(); }));
}

TEST_F(LeaseTest, RepeatsReadsAndUnstartedRequestsAfterARejoin) {
  create_remotely("read", "old");
  create_remotely("written");
  const FileDescriptor read_file = open_file("read");
  const FileDescriptor written_file = open_file("written");
  auto read = start_blocked_call("read", [&] { return read_text(read_file); });
  detach_filesystem();
  auto write = start_request(FUSE_WRITE, [&] { return write_text(written_file, "data"); });
  call_on_loop([&] { filesystem_.get_file("read").data = "new"; });
  attach_filesystem();
  EXPECT_EQ(read.get(), "new");
  EXPECT_EQ(write.get(), 0);
  EXPECT_EQ(read_remotely("written"), "data");
}

TEST_F(LeaseTest, FailsAMutationWhoseOutcomeIsUnknown) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  auto write = start_blocked_call("write", [&] { return write_text(file, "data"); });
  detach_filesystem();
  EXPECT_EQ(write.get(), EIO);
  attach_filesystem();
  EXPECT_EQ(write_text(file, "data"), 0);
}

TEST_F(LeaseTest, UndoesALookupWhoseReplyWasNeverSent) {
  const InodeId id = create_remotely("file");
  auto lookup = start_blocked_call("lookup", [&] { return open_file("file").is_valid(); });
  expire_lease();
  unblock_calls();
  EXPECT_TRUE(wait_until([&] { return get_probe_count("frontend.reply_waited_for_lease") == 1; }));
  detach_filesystem();
  renew_lease();
  attach_filesystem();
  EXPECT_TRUE(lookup.get());
  call_on_loop([&] { session_->drop_idle_references(id); });
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_reference_count() == 0; }));
}

TEST_F(LeaseTest, DescriptorsSurviveARejoinUnlessFreedOrLost) {
  create_remotely("kept", "kept");
  create_remotely("freed", "freed");
  const InodeId lost_id = create_remotely("lost", "durable");
  const FileDescriptor kept = open_file("kept");
  const FileDescriptor freed = open_file("freed");
  const FileDescriptor lost = open_file("lost");
  ASSERT_EQ(::unlink(get_path("freed").c_str()), 0);
  detach_filesystem({lost_id});
  attach_filesystem();

  EXPECT_EQ(read_text(kept), "kept");
  EXPECT_EQ(read_text(freed), "<ESTALE>");
  EXPECT_EQ(read_text(lost), "<EIO>");
  EXPECT_EQ(write_text(lost, "data"), EIO);
  EXPECT_EQ(get_errno(::fsync(lost.get())), EIO);
  EXPECT_EQ(get_errno(::ftruncate(lost.get(), 0)), EIO);
  EXPECT_EQ(read_text(open_file("lost")), "durable");
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_reference_count(); }), 2);
}

TEST_F(LeaseTest, RejoinDropsCachedAttributesAndPages) {
  create_remotely("file", "old");
  const FileDescriptor file = open_file("file");
  const PrivateMapping mapping(file, 3);
  ASSERT_EQ(mapping.read_byte(0), 'o');
  ASSERT_EQ(get_status(file).st_uid, 0);
  detach_filesystem();
  call_on_loop([&] {
    filesystem_.get_file("file").data = "new";
    filesystem_.get_file("file").attributes.user_id = 7;
  });
  attach_filesystem();
  EXPECT_EQ(get_status(file).st_uid, 7);
  EXPECT_TRUE(wait_until([&] { return !mapping.is_first_page_cached(); }));
  EXPECT_EQ(mapping.read_byte(0), 'n');
}

TEST_F(LeaseTest, StopEndsARejoinThatIsRestoringReferences) {
  create_remotely("file");
  const FileDescriptor file = open_file("file");
  detach_filesystem();
  auto rejoin = start_blocked_call("add_reference", [&] { attach_filesystem(); });
  await_on_loop([&] { return session_->stop(); });
  rejoin.get();
  unblock_calls();
  EXPECT_EQ(read_text(file), "<ENOTCONN>");
}

TEST_F(LeaseTest, DropsTheReferenceOfAnInodeForgottenDuringTheRejoin) {
  const InodeId id = create_remotely("file");
  ASSERT_TRUE(open_file("file").is_valid());
  detach_filesystem();
  auto rejoin = start_blocked_call("add_reference", [&] { attach_filesystem(); });
  call_on_loop([&] { session_->drop_idle_references(id); });
  EXPECT_TRUE(wait_until([&] { return get_request_count(FUSE_FORGET) == 1; }));
  unblock_calls();
  rejoin.get();
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_reference_count(); }), 0);
}

TEST_F(LeaseTest, StopFinishesRunningRequestsAndRefusesNewOnes) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  auto write = start_blocked_call("write", [&] { return write_text(file, "data"); });
  auto stop =
      std::async(std::launch::async, [&] { await_on_loop([&] { return session_->stop(); }); });
  EXPECT_TRUE(wait_until([&] { return read_text(file) == "<ENOTCONN>"; }));
  EXPECT_TRUE(is_pending(stop));
  unblock_calls();
  EXPECT_EQ(write.get(), 0);
}

class RequestTimeoutTest : public LeaseTest {
 protected:
  static constexpr Duration kRequestTimeout = 200ms;
  [[nodiscard]] SessionOptions get_options() const override {
    return {.request_timeout = kRequestTimeout};
  }
};

TEST_F(RequestTimeoutTest, FailsARequestWhileTheNodeCannotRejoin) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  detach_filesystem();
  const TimePoint start_time = SystemClock().get_time();
  EXPECT_EQ(write_text(file, "data"), EIO);
  EXPECT_GE(SystemClock().get_time() - start_time, kRequestTimeout);
  attach_filesystem();
  EXPECT_EQ(read_text(file), "");
}

TEST_F(RequestTimeoutTest, AppliesANewTimeoutToAWaitingRequest) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  call_on_loop([&] { session_->set_request_timeout(std::nullopt); });
  detach_filesystem();
  auto write = std::async(std::launch::async, [&] { return write_text(file, "data"); });
  EXPECT_EQ(write.wait_for(3 * kRequestTimeout), std::future_status::timeout);
  call_on_loop([&] { session_->set_request_timeout(kRequestTimeout); });
  EXPECT_EQ(write.get(), EIO);
  attach_filesystem();
}

TEST_F(RequestTimeoutTest, WaitsForASlowCallWhileTheLeaseIsValid) {
  const FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  auto write = start_blocked_call("write", [&] { return write_text(file, "data"); });
  EXPECT_EQ(write.wait_for(3 * kRequestTimeout), std::future_status::timeout);
  unblock_calls();
  EXPECT_EQ(write.get(), 0);
}

TEST_F(RequestTimeoutTest, KeepsTheInodeOfAnAbandonedCall) {
  FileDescriptor file = open_file("file", O_RDWR | O_CREAT);
  ASSERT_EQ(::unlink(get_path("file").c_str()), 0);
  auto write = start_blocked_call("write", [&] { return write_text(file, "data"); });
  expire_lease();
  EXPECT_EQ(write.get(), EIO);
  file = {};
  EXPECT_TRUE(wait_until([&] { return get_request_count(FUSE_FORGET) == 1; }));
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_reference_count(); }), 1);
  renew_lease();
  unblock_calls();
  EXPECT_TRUE(wait_on_loop([&] { return filesystem_.get_file_count() == 1; }));
}

}  // namespace
}  // namespace rollfs
