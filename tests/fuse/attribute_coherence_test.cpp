// The attributes that calls return while the kernel discards, limits or stores a reply.
#include "fuse/mounted_session.h"
#include "fuse/state/attribute_tracker.h"

namespace rollfs {
namespace {

TEST(AttributeTrackerTest, ChangedAttributesNeedAProcessedReplyToALaterRequest) {
  fuse_attr attributes{.mode = S_IFREG | 0644};
  AttributeTracker tracker(attributes);
  tracker.record_reply(attributes, /*reply=*/1);
  EXPECT_TRUE(tracker.has_stored_attributes());
  attributes.mtimensec = 1;
  tracker.record_reply(attributes, 10);
  EXPECT_TRUE(tracker.has_stored_permissions());
  tracker.record_reply(attributes, 20);
  tracker.record_processed_reply(/*event=*/9);
  EXPECT_FALSE(tracker.has_stored_attributes());
  tracker.record_processed_reply(10);
  EXPECT_TRUE(tracker.has_stored_attributes());
  tracker.record_discarded_reply();
  tracker.record_reply(attributes, 30);
  EXPECT_FALSE(tracker.has_stored_attributes());
}

TEST(AttributeTrackerTest, PermissionsCountAsStoredAlthoughTheSizeKeepsChanging) {
  AttributeTracker tracker;
  fuse_attr attributes{.mode = S_IFREG | 0644};
  tracker.record_reply(attributes, 1);
  EXPECT_FALSE(tracker.has_stored_attributes());
  EXPECT_FALSE(tracker.has_stored_permissions());  // Those of an inherited inode are unknown.
  tracker.record_stored_permissions();
  EXPECT_TRUE(tracker.has_stored_permissions());
  attributes.uid = 1;
  for (const EventNumber reply : {10, 20}) {
    ++attributes.size;
    tracker.record_reply(attributes, reply);
    EXPECT_FALSE(tracker.has_stored_permissions());
  }
  tracker.record_processed_reply(10);  // A size update can have made the kernel discard that reply.
  tracker.record_forced_reply(9);
  EXPECT_FALSE(tracker.has_stored_permissions());
  tracker.record_forced_reply(10);
  EXPECT_TRUE(tracker.has_stored_permissions());
  EXPECT_FALSE(tracker.has_stored_attributes());
}

TEST(AttributeTrackerTest, DirectoryLosesItsTimeoutOnlyForNewPermissions) {
  AttributeTracker tracker;
  fuse_attr attributes{.mode = S_IFDIR | 0755};
  tracker.record_reply(attributes, 1);
  attributes.mtime = 1;
  tracker.record_reply(attributes, 2);
  EXPECT_TRUE(tracker.has_stored_attributes());
  attributes.uid = 1;
  tracker.record_reply(attributes, 3);
  EXPECT_FALSE(tracker.has_stored_attributes());
  EXPECT_FALSE(tracker.has_stored_permissions());
}

class AttributeCoherenceTest : public MountedSession {
 protected:
  void SetUp() override {
    MountedSession::SetUp();
    if (!IsSkipped()) {
      id_ = create_remotely("file", "0123456789");
      file_ = open_file("file");
    }
  }

  void TearDown() override {
    file_ = {};
    MountedSession::TearDown();
  }

  void resize_remotely(size_t size, uint32_t permissions = 0666) {
    call_on_loop([&] {
      session_->invalidate_attributes(id_);
      filesystem_.get_file("file").data.resize(size, 'x');
      filesystem_.get_file("file").attributes.mode = S_IFREG | permissions;
    });
  }

  void expect_remote_sizes() {
    for (const off_t size : {20, 5, 0, 5000}) {
      resize_remotely(size);
      EXPECT_EQ(get_status(file_).st_size, size);
      resize_remotely(size + 1);
      EXPECT_EQ(std::filesystem::file_size(get_path("file")), size + 1);
    }
  }

  InodeId id_;
  FileDescriptor file_;
};

TEST_F(AttributeCoherenceTest, StatDuringTruncateReturnsTheSizeOfRemoteChanges) {
  auto result = start_blocked_call("set_attributes", [&] { return ::ftruncate(file_.get(), 30); });
  expect_remote_sizes();
  unblock_calls();
  EXPECT_EQ(result.get(), 0);
  EXPECT_EQ(::lseek(file_.get(), 0, SEEK_END), 30);
}

TEST_F(AttributeCoherenceTest, StatDuringFallocateReturnsTheSizeOfRemoteChanges) {
  auto result =
      start_blocked_call("change_range", [&] { return ::fallocate(file_.get(), 0, 0, 30); });
  expect_remote_sizes();
  unblock_calls();
  result.wait();
}

// The kernel stores no attributes until the fallocate() ends, so both calls wait for that.
TEST_F(AttributeCoherenceTest, NewModeAndSizeApplyDuringALongFallocate) {
  auto result =
      start_blocked_call("change_range", [&] { return ::fallocate(file_.get(), 0, 0, 30); });
  resize_remotely(6000, 0777);
  auto size = std::async(std::launch::async, [&] { return get_status(file_).st_size; });
  auto error = std::async(std::launch::async, [&] {
    return get_errno(::faccessat(file_.get(), "", X_OK, AT_EMPTY_PATH));
  });
  EXPECT_TRUE(wait_until([&] { return get_request_count(FUSE_GETATTR) > 1100; }));
  unblock_calls();
  result.wait();
  EXPECT_EQ(size.get(), 6000);
  EXPECT_EQ(error.get(), 0);
}

TEST_F(AttributeCoherenceTest, PermissionCheckSeesEachNewModeDuringASeriesOfFallocates) {
  const auto allocate_repeatedly = [&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::ignore = ::fallocate(file_.get(), 0, 0, 30);
    }
  };
  const std::array threads = {std::jthread(allocate_repeatedly), std::jthread(allocate_repeatedly)};
  for (int index = 0; index < 40; ++index) {
    resize_remotely(30, index % 2 == 0 ? 0777 : 0666);
    ASSERT_EQ(get_errno(::faccessat(file_.get(), "", X_OK, AT_EMPTY_PATH)),
              index % 2 == 0 ? 0 : EACCES);
  }
}

TEST_F(AttributeCoherenceTest, PermissionCheckSeesANewModeAlthoughEveryGetattrIsDiscarded) {
  resize_remotely(10, 0777);
  call_on_loop([&] {
    filesystem_.set_call_observer([&](const std::string& /*operation*/) {
      get_channel().invalidate_attributes(session_->get_inode_table().find_inode(id_));
    });
  });
  EXPECT_EQ(get_errno(::faccessat(file_.get(), "", X_OK, AT_EMPTY_PATH)), 0);
  EXPECT_EQ(call_on_loop([&] { return filesystem_.get_call_count("set_attributes"); }), 0);
}

// The first change leaves the kernel with an old size, and the invalidation of the second makes it
// discard the reply.
TEST_F(AttributeCoherenceTest, SeekToTheEndSeesGrowthAlthoughItsReplyIsDiscarded) {
  const PrivateMapping mapping(file_, 1);
  resize_remotely(20);
  EXPECT_EQ(mapping.read_byte_in_child(0), '0');
  auto offset =
      start_blocked_call("get_attributes", [&] { return ::lseek(file_.get(), 0, SEEK_END); });
  await_on_loop([&] { return session_->invalidate_pages(id_); });
  resize_remotely(30);
  unblock_calls();
  EXPECT_EQ(offset.get(), 30);
  EXPECT_EQ(mapping.read_byte_in_child(29), 'x');
}

TEST_F(AttributeCoherenceTest, PermissionCheckSeesAModeThatChangedTogetherWithTheSize) {
  resize_remotely(20, 0777);
  EXPECT_EQ(get_errno(::faccessat(file_.get(), "", X_OK, AT_EMPTY_PATH)), 0);
  resize_remotely(30, 0666);
  EXPECT_EQ(get_errno(::faccessat(file_.get(), "", X_OK, AT_EMPTY_PATH)), EACCES);
}

TEST_F(AttributeCoherenceTest, PermissionCheckSeesANewModeAlthoughAWriteFinishesMeanwhile) {
  resize_remotely(10, 0777);
  auto error = start_blocked_call(
      "lookup", [&] { return get_errno(::access(get_path("file").c_str(), X_OK)); });
  // One write overtakes the LOOKUP, and another would overtake the GETATTR that follows it.
  EXPECT_EQ(write_text(file_, "x"), 0);
  const uint64_t getattr_count = get_request_count(FUSE_GETATTR);
  call_on_loop([&] {
    filesystem_.unblock_calls();
    filesystem_.block_calls("get_attributes");
  });
  EXPECT_TRUE(wait_until([&] { return get_request_count(FUSE_GETATTR) > getattr_count; }));
  EXPECT_EQ(write_text(file_, "x"), 0);
  unblock_calls();
  EXPECT_EQ(error.get(), 0);
}

TEST_F(AttributeCoherenceTest, PermissionCheckSeesANewModeAlthoughASizeUpdateOvertakesIt) {
  resize_remotely(10, 0777);
  auto error = start_blocked_call("get_attributes", [&] {
    return get_errno(::faccessat(file_.get(), "", X_OK, AT_EMPTY_PATH));
  });
  resize_remotely(20, 0777);
  await_on_loop([&] { return session_->update_size(id_, 20, /*may_have_shrunk=*/false); });
  unblock_calls();
  EXPECT_EQ(error.get(), 0);
}

TEST_F(AttributeCoherenceTest, ReplyWithChangedAttributesHasNoTimeout) {
  const auto is_cached = [&] {
    const uint64_t count = get_request_count(FUSE_GETATTR);
    EXPECT_EQ(get_status(file_).st_size, 5);
    return get_request_count(FUSE_GETATTR) == count;
  };
  resize_remotely(5);
  EXPECT_FALSE(is_cached());
  EXPECT_FALSE(is_cached());
  EXPECT_TRUE(wait_until(is_cached));
}

TEST_F(AttributeCoherenceTest, KernelStoresNewTimesOnlyAfterTheOldTimeoutHasEnded) {
  const auto get_stored_time = [&] {
    struct statx status{};
    EXPECT_EQ(::statx(file_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MTIME, &status),
              0);
    return status.stx_mtime.tv_sec;
  };
  int64_t time = get_stored_time();
  // Repeated in case this thread is delayed until the timeout has ended.
  EXPECT_TRUE(wait_until([&] {
    get_status(file_);
    call_on_loop([&] {
      session_->invalidate_attributes(id_);
      filesystem_.get_file("file").attributes.modification_time.seconds = ++time;
    });
    EXPECT_EQ(get_status(file_).st_mtim.tv_sec, time);
    const bool was_stored = get_stored_time() == time;
    EXPECT_TRUE(wait_until([&] { return get_status(file_).st_mtim.tv_sec == get_stored_time(); }));
    return !was_stored;
  }));
}

}  // namespace
}  // namespace rollfs
