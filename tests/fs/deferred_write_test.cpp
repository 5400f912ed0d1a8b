// `durability=close`: what is deferred, when it is committed, and what a failure leaves.
#include <filesystem>

#include "fs/filesystem_fixture.h"
#include "sim_cluster/snapshot_calls.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

// Node 0 writes "/file", and the other nodes observe it.
class DeferredWriteTest : public FilesystemTest {
 protected:
  void start_deferring_cluster(SimulatedClusterOptions options = {}) {
    options.mount.filesystem.durability = DurabilityMode::kClose;
    start_cluster(options);
    create_file("/file");
  }

  SimulatedNode& get_writer() { return get_node(0); }
  SimulatedMount& get_mount() { return get_writer().get_mount(); }
  uint64_t get_commit_count() { return get_writer().get_status().filesystem.commit_count; }

  void create_file(const std::filesystem::path& path) {
    const InodeId parent = require_value(get_writer().open_file(path.parent_path().native()));
    const NewFile file{.mode = S_IFREG | 0644, .is_opened_for_writing = true};
    file_ = require_value(
                get_writer().run_task(get_mount().create(parent, path.filename().native(), file)))
                .attributes.id;
    open_descriptor();
    model_.clear();
  }

  void open_descriptor() {
    require_value(
        get_writer().run_task(get_mount().open_descriptor(file_, DescriptorMode::kWrite)));
  }

  void close_descriptor() {
    require_value(get_writer().run_task(get_mount().flush_descriptor(file_)));
    get_mount().close_descriptors(file_);
  }

  void apply_to_model(uint64_t offset, std::string_view data) {
    model_.resize(std::max(model_.size(), offset + data.size()));
    model_.replace(offset, data.size(), data);
  }

  // Returns true if the write is deferred.
  bool write_range(uint64_t offset, size_t size) {
    const std::string data = generate_data(size, ++write_count_);
    require_value(get_writer().write_data(file_, offset, data));
    apply_to_model(offset, data);
    return has_deferred_change();
  }
  bool append_range(size_t size) { return write_range(model_.size(), size); }
  bool has_deferred_change() { return get_mount().get_filesystem().has_unwritten_data(file_); }

  // The first write of a new file commits with the intent, and the second one is deferred.
  bool start_appending() {
    append_range(100);
    return append_range(100);
  }

  // The first two writes after a close commit, and the second one can also load the directories.
  bool defers_appends() {
    cluster_->advance_clock(2s);  // Ends the forwarding of writes after a loss of the lock.
    for (int index = 0; index < 3; ++index) {
      append_range(100);
      cluster_->advance_clock(100ms);
    }
    return append_range(100);
  }

  Result<> set_durability(std::string_view path, std::optional<std::string> value) {
    SimulatedNode& node = get_node(1);
    const InodeId id = TRY(node.open_file(path));
    return node.run_task(
        node.get_mount().change_xattr(id, {std::string(kDurabilityXattr), std::move(value)}));
  }

  std::optional<uint64_t> read_lost_offset() {
    SimulatedNode& node = get_node(1);
    require_value(node.open_file("/file"));
    return require_value(
        node.run_task(node.get_mount().get_filesystem().read_lost_offset(file_, 0)));
  }

  void accept_loss() {
    require_value(get_node(1).run_task(get_node(1).get_mount().accept_lost_data(file_)));
  }

  void fence_and_rejoin() {
    require_value(cluster_->fence_node(0));
    get_writer().set_paused(false);
    require_value(cluster_->wait_until_stable());
  }

  InodeId file_;
  std::string model_;
  uint64_t write_count_ = 0;
};

TEST_F(DeferredWriteTest, NewFileWithAttributesTakesThreeCommits) {
  start_deferring_cluster();
  append_range(1);  // Fills the pools.
  close_descriptor();
  cluster_->advance_clock(3s);
  const uint64_t commit_count = get_commit_count();
  create_file("/extracted");
  ASSERT_FALSE(append_range(1000));
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(append_range(1000));
  }
  const AttributeChanges changes{
      .permissions = 0600, .user_id = 7, .modification_time = Timestamp{5, 0}};
  const Attributes attributes =
      require_value(get_writer().run_task(get_mount().set_attributes(file_, changes)));
  ASSERT_OK(get_writer().run_task(get_mount().change_xattr(file_, {"user.name", "value"})));
  EXPECT_TRUE(has_content(get_writer().read_data(file_, 0, kMiB), model_));
  close_descriptor();
  EXPECT_EQ(get_commit_count() - commit_count, 3);

  crash_and_restart_cluster();
  EXPECT_TRUE(has_content(get_node(1).read_file("/extracted"), model_));
  const Attributes recovered = require_value(get_node(1).get_attributes("/extracted"));
  EXPECT_EQ(recovered.mode, attributes.mode);
  EXPECT_EQ(recovered.user_id, 7);
  EXPECT_EQ(recovered.modification_time, attributes.modification_time);
  EXPECT_EQ(read_file_extents(file_).size(), 1);
}

TEST_F(DeferredWriteTest, CommitsWithin100Milliseconds) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  crash_and_restart_cluster();
  ASSERT_EQ(read_lost_offset(), 0);
  accept_loss();
  EXPECT_TRUE(has_content(get_node(2).read_file("/file"), model_));
}

TEST_F(DeferredWriteTest, RenameAndLinkCommitTheData) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  ASSERT_OK(get_writer().rename_file("/file", "/renamed"));
  EXPECT_FALSE(has_deferred_change());
  ASSERT_TRUE(defers_appends());
  ASSERT_OK(get_writer().link_file("/renamed", "/link"));
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/link"), model_));
}

TEST_F(DeferredWriteTest, FileThatIsRenamedWhileOpenStaysReadable) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  ASSERT_OK(get_writer().rename_file("/file", "/renamed"));
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/renamed"), model_));
}

TEST_F(DeferredWriteTest, FsyncOnAnotherNodeCoversTheData) {
  start_deferring_cluster();
  require_value(get_node(1).open_file("/file"));
  ASSERT_TRUE(defers_appends());
  ASSERT_OK(get_node(1).synchronize_file(file_));
  const uint64_t synchronized_size = model_.size();
  ASSERT_TRUE(defers_appends());
  crash_and_restart_cluster();
  EXPECT_EQ(read_lost_offset(), synchronized_size);
}

TEST_F(DeferredWriteTest, LossFailsEveryCallThatDependsOnTheData) {
  start_deferring_cluster();
  append_range(5000);
  ASSERT_OK(get_writer().synchronize_file(file_));
  ASSERT_TRUE(defers_appends());
  EXPECT_FALSE(write_range(4999, 2));
  EXPECT_TRUE(write_range(5000, 2));
  kill_node(0);

  SimulatedNode& node = get_node(1);
  ASSERT_EQ(read_lost_offset(), 5000);
  EXPECT_TRUE(has_content(node.read_data(file_, 0, 5000), model_.substr(0, 5000)));
  EXPECT_EQ(get_error_code(node.read_data(file_, 0, 5001)), EIO);
  EXPECT_EQ(get_error_code(node.read_data(file_, kMiB, 1)), EIO);
  EXPECT_EQ(get_error_code(node.run_task(node.get_mount().seek(file_, 0, SeekTarget::kHole))), EIO);
  EXPECT_EQ(get_error_code(node.rename_file("/file", "/renamed")), EIO);
  EXPECT_EQ(get_error_code(node.synchronize_file(file_)), EIO);
  EXPECT_EQ(get_error_code(node.link_file("/file", "/link")), EIO);

  ASSERT_OK(node.truncate_file(file_, 5001));
  EXPECT_EQ(read_lost_offset(), 5000);
  ASSERT_OK(node.truncate_file(file_, 5000));
  EXPECT_OK(node.rename_file("/file", "/renamed"));
  EXPECT_TRUE(has_content(get_node(2).read_file("/renamed"), model_.substr(0, 5000)));
}

TEST_F(DeferredWriteTest, LaterWriterDoesNotHideTheLoss) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  kill_node(0);
  ASSERT_OK(get_writer().start());
  require_value(get_writer().open_file("/file"));
  open_descriptor();
  EXPECT_FALSE(defers_appends());
  close_descriptor();
  EXPECT_EQ(read_lost_offset(), 0);
}

TEST_F(DeferredWriteTest, EmptyFileHasNoIntent) {
  start_deferring_cluster();
  const InodeId unwritten = file_;
  create_file("/truncated");
  ASSERT_TRUE(start_appending());
  ASSERT_OK(get_writer().truncate_file(file_, 0));
  EXPECT_FALSE(has_deferred_change());
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/truncated"), ""));
  file_ = unwritten;
  EXPECT_EQ(read_lost_offset(), std::nullopt);
}

TEST_F(DeferredWriteTest, CrashWithAnUncommittedXattrMarksTheFile) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  const uint64_t commit_count = get_commit_count();
  ASSERT_OK(get_writer().run_task(get_mount().change_xattr(file_, {"user.name", "value"})));
  ASSERT_EQ(get_commit_count(), commit_count);
  kill_node(0);
  SimulatedNode& node = get_node(1);
  require_value(node.open_file("/file"));
  EXPECT_THAT(require_value(node.run_task(node.get_mount().read_xattrs(file_))),
              testing::IsEmpty());
  EXPECT_EQ(read_lost_offset(), 0);
}

TEST_F(DeferredWriteTest, OverwriteKeepsTheLoss) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  kill_node(0);
  ASSERT_EQ(read_lost_offset(), 0);
  SimulatedNode& node = get_node(1);
  ASSERT_OK(node.write_data(file_, 1, std::string(199, 'x')));
  EXPECT_EQ(read_lost_offset(), 0);
  ASSERT_OK(node.write_data(file_, 0, std::string(300, 'a')));
  EXPECT_EQ(read_lost_offset(), 0);
  EXPECT_EQ(get_error_code(node.rename_file("/file", "/renamed")), EIO);
}

TEST_F(DeferredWriteTest, OneByteAboveTheLostOffsetKeepsTheLoss) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  kill_node(0);
  ASSERT_EQ(read_lost_offset(), 0);
  SimulatedNode& node = get_node(1);
  ASSERT_OK(node.truncate_file(file_, 1));
  EXPECT_EQ(read_lost_offset(), 0);
  EXPECT_EQ(get_error_code(node.read_data(file_, 0, 1)), EIO);
  ASSERT_OK(node.truncate_file(file_, 0));
  EXPECT_EQ(read_lost_offset(), std::nullopt);
}

TEST_F(DeferredWriteTest, SynchronousWriteFailsWithoutEffectIfItWouldBeUnreadable) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  kill_node(0);
  ASSERT_EQ(read_lost_offset(), 0);
  SimulatedNode& node = get_node(1);
  const auto write_synchronously = [&](uint64_t offset, bool is_append) {
    return get_error_code(node.run_task(node.get_mount().get_filesystem().write(
        file_, offset, as_bytes(model_), {.is_append = is_append, .must_be_readable = true})));
  };
  EXPECT_EQ(write_synchronously(0, /*is_append=*/true), EIO);
  EXPECT_EQ(write_synchronously(0, /*is_append=*/false), EIO);
  EXPECT_EQ(write_synchronously(1, /*is_append=*/false), EIO);
  EXPECT_EQ(require_value(node.get_attributes(file_)).size, model_.size());
  accept_loss();
  EXPECT_EQ(write_synchronously(0, /*is_append=*/false), 0);
  EXPECT_TRUE(has_content(get_node(2).read_file("/file"), model_));
}

TEST_F(DeferredWriteTest, WithdrawalKeepsTheLostStoresOfAnotherNode) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  ASSERT_OK(cluster_->fence_node(0));
  SimulatedNode& other = get_node(2);
  require_value(other.open_file("/file"));
  ASSERT_OK(other.run_task(other.get_mount().get_filesystem().pin_file(file_)));
  ASSERT_OK(other.run_task(other.get_mount().get_filesystem().record_write_intent(file_, 7, 0, 1)));
  other.kill();
  get_writer().set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
  EXPECT_EQ(get_error_code(get_node(1).rename_file("/file", "/renamed")), EIO);
}

TEST_F(DeferredWriteTest, SnapshotKeepsAnIntentThatIsWithdrawn) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  ASSERT_OK(cluster_->fence_node(0));
  ASSERT_EQ(read_lost_offset(), 0);
  ASSERT_OK(get_node(1).run_task(create_snapshot(get_node(1), "first")));
  get_writer().set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
  ASSERT_OK(get_node(1).run_task(create_snapshot(get_node(1), "second")));
  EXPECT_EQ(get_error_code(get_node(2).read_file("/.snapshots/first/file")), EIO);
  EXPECT_TRUE(has_content(get_node(2).read_file("/.snapshots/second/file"), model_));
}

TEST_F(DeferredWriteTest, RejoinKeepsALoss) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  fence_and_rejoin();
  EXPECT_EQ(get_error_code(get_writer().run_task(get_mount().flush_descriptor(file_))), EIO);
  fence_and_rejoin();
  EXPECT_EQ(read_lost_offset(), 0);
}

TEST_F(DeferredWriteTest, RejoinWithoutALossWithdrawsTheIntent) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  cluster_->advance_clock(100ms);
  fence_and_rejoin();
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
  EXPECT_TRUE(defers_appends());
}

TEST_F(DeferredWriteTest, RejoinKeepsTheLaterLossOfAnotherNode) {
  start_deferring_cluster();
  ASSERT_OK(cluster_->fence_node(0));
  SimulatedNode& other = get_node(2);
  require_value(other.open_file("/file"));
  ASSERT_OK(other.run_task(other.get_mount().open_descriptor(file_, DescriptorMode::kWrite)));
  ASSERT_OK(other.truncate_file(file_, 0));
  ASSERT_OK(other.write_data(file_, 0, "lost"));
  other.kill();
  get_writer().set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_EQ(read_lost_offset(), 0);
}

TEST_F(DeferredWriteTest, FlushForAFreezeLeavesNoIntent) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  ASSERT_OK(get_writer().run_task(get_writer().get_daemon().flush_data()));
  crash_and_restart_cluster();
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
}

TEST_F(DeferredWriteTest, UnmountLeavesNoIntent) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  ASSERT_OK(get_writer().stop());
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
}

TEST_F(DeferredWriteTest, ReleaseWithoutAFlushCommitsInTheBackground) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  get_mount().close_descriptors(file_);
  cluster_->advance_clock(10ms);
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), model_));
}

TEST_F(DeferredWriteTest, DefersNothingWhileAnotherNodeHasTheFileOpen) {
  start_deferring_cluster();
  SimulatedNode& other = get_node(1);
  require_value(other.open_file("/file"));
  ASSERT_OK(other.run_task(other.get_mount().open_descriptor(file_, DescriptorMode::kWrite)));
  EXPECT_FALSE(defers_appends());
}

TEST_F(DeferredWriteTest, DefersNothingWhileTheFileIsMapped) {
  start_deferring_cluster();
  ASSERT_TRUE(start_appending());
  ASSERT_OK(get_writer().run_task(get_mount().get_filesystem().pin_file(file_)));
  EXPECT_FALSE(defers_appends());
  get_mount().get_filesystem().unpin_file(file_);
  EXPECT_TRUE(defers_appends());
}

TEST_F(DeferredWriteTest, DefersNothingOnAnExport) {
  start_deferring_cluster({.mount = {.filesystem = {.allows_deferral = false}}});
  ASSERT_OK(set_durability("/", "close"));
  EXPECT_FALSE(defers_appends());
}

TEST_F(DeferredWriteTest, PermissionsOfProtectedDataAreNotDeferred) {
  start_deferring_cluster();
  append_range(100);
  close_descriptor();
  open_descriptor();
  ASSERT_TRUE(defers_appends());
  ASSERT_OK(get_writer().run_task(get_mount().set_attributes(file_, {.permissions = 0600})));
  EXPECT_FALSE(has_deferred_change());
}

TEST_F(DeferredWriteTest, SingleAppendAndScratchFileTakeNoFurtherCommit) {
  start_deferring_cluster();
  append_range(1);
  close_descriptor();
  cluster_->advance_clock(3s);
  const uint64_t commit_count = get_commit_count();
  open_descriptor();
  append_range(100);
  close_descriptor();
  EXPECT_EQ(get_commit_count() - commit_count, 1);

  create_file("/scratch");
  ASSERT_OK(get_writer().unlink_file("/scratch"));
  append_range(20'000);
  close_descriptor();
  EXPECT_EQ(get_commit_count() - commit_count, 3);
}

TEST_F(DeferredWriteTest, NearestDirectoryAttributeDecides) {
  start_cluster();
  ASSERT_OK(get_writer().create_directory("/renders"));
  ASSERT_OK(get_writer().create_directory("/renders/shot"));
  create_file("/renders/shot/frame");
  EXPECT_FALSE(defers_appends());
  EXPECT_EQ(get_error_code(set_durability("/renders", "never")), EINVAL);
  EXPECT_EQ(get_error_code(set_durability("/renders/shot/frame", "close")), ENOTDIR);

  ASSERT_OK(set_durability("/renders", "close"));
  EXPECT_TRUE(defers_appends());
  ASSERT_OK(set_durability("/renders/shot", "write"));
  EXPECT_FALSE(append_range(1));
  EXPECT_FALSE(defers_appends());
  ASSERT_OK(set_durability("/renders/shot", std::nullopt));
  EXPECT_TRUE(defers_appends());
  ASSERT_OK(get_node(1).rename_file("/renders/shot", "/shot"));
  EXPECT_FALSE(append_range(1));
  EXPECT_FALSE(defers_appends());
  kill_node(0);
  EXPECT_TRUE(has_content(get_node(1).read_file("/shot/frame"), model_));
}

class DeferredWriteFaultTest : public DeferredWriteTest {
 protected:
  uint64_t generate_below(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }

  void protect_model() {
    protected_size_ = model_.size();
    states_.clear();
  }

  void resize_file(uint64_t size) {
    require_value(get_writer().truncate_file(file_, size));
    model_.resize(size);
    protected_size_ = std::min(protected_size_, size);
  }

  void punch_hole(uint64_t offset, uint64_t size) {
    require_value(get_writer().run_task(get_mount().change_range(
        file_, {offset, size, /*allocates_space=*/generate_below(2) == 0, /*zeroes_data=*/true})));
    const size_t file_size = model_.size();
    apply_to_model(offset, std::string(size, '\0'));
    model_.resize(file_size);
  }

  void apply_random_call() {
    const uint64_t offset = generate_below(model_.size() + 10'000);
    const size_t size = 1 + generate_below(generate_below(20) == 0 ? kMiB / 2 : 6000);
    switch (const uint64_t choice = generate_below(40)) {
      case 0:
        require_value(get_writer().synchronize_file(file_));
        protect_model();
        break;
      case 1:
        close_descriptor();
        protect_model();
        open_descriptor();
        break;
      case 2:
        require_value(get_node(2).synchronize_file(require_value(get_node(2).open_file("/file"))));
        protect_model();
        break;
      case 3:
        ASSERT_TRUE(has_content(get_node(generate_below(2)).read_file("/file"), model_));
        break;
      case 4:
        ASSERT_OK(get_writer().upgrade());
        break;
      case 5:
      case 6:
        resize_file(generate_below(3) == 0 ? 0 : offset);
        break;
      case 7:
        punch_hole(offset, size);
        break;
      default:
        write_range(choice % 3 == 0 ? offset : model_.size(), size);
    }
    states_.push_back(model_);
    cluster_->advance_clock(generate_below(generate_below(5) == 0 ? 150'000 : 500) * 1us);
  }

  void inject_fault() {
    const uint64_t choice = generate_below(4);
    if (choice == 0) {
      fence_and_rejoin();
    } else if (choice == 1) {
      get_writer().crash_daemon();
      cluster_->advance_clock(10s);
      require_value(cluster_->wait_until_stable());
    } else {
      {
        const PendingCall flush(get_writer(), get_mount().flush_descriptor(file_), 1ms);
        cluster_->advance_clock(generate_below(1500) * 1us);
      }
      choice == 2 ? kill_node(0) : crash_and_restart_cluster();
    }
  }

  // The file has its last content, or an error from an offset that no close or fsync has covered.
  void check_file() {
    const std::optional<uint64_t> offset = read_lost_offset();
    SimulatedNode& node = get_node(1);
    if (!offset) {
      ASSERT_TRUE(has_content(node.read_file("/file"), model_));
      return;
    }
    ++loss_count_;
    ASSERT_GE(*offset, protected_size_);
    ASSERT_TRUE(has_content(node.read_data(file_, 0, *offset), model_.substr(0, *offset)));
    ASSERT_EQ(get_error_code(node.read_data(file_, *offset, 1)), EIO);
    ASSERT_GT(require_value(node.get_attributes(file_)).size, *offset);
    accept_loss();
    ASSERT_GT(std::ranges::count(states_, require_value(node.read_file("/file"))), 0);
  }

  uint64_t protected_size_ = 0;
  std::vector<std::string> states_;  // The contents since the last close or fsync.
  uint64_t loss_count_ = 0;
};

TEST_F(DeferredWriteFaultTest, FailureLeavesNoStaleTornOrSilentlyLostData) {
  const SeedSelection selection(1, 40);
  for (const uint64_t seed : selection.get_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    start_deferring_cluster(
        {.seed = seed, .mount = {.filesystem = {.cache_size = seed % 4 == 0 ? kMiB : kGiB}}});
    protect_model();
    for (uint64_t count = 1 + generate_below(60); count > 0; --count) {
      ASSERT_NO_FATAL_FAILURE(apply_random_call());
    }
    inject_fault();
    ASSERT_NO_FATAL_FAILURE(check_file());
    ASSERT_OK(cluster_->run_fsck());
  }
  if (selection.is_default()) {
    EXPECT_GT(loss_count_, 0);
  }
}

}  // namespace
}  // namespace rollfs
