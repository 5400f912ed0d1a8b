// Calls whose locks are cached, and the reclaim of files that only one node has seen.
#include "base/work_counters.h"
#include "fs/filesystem_fixture.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

template <typename T>
Task<Result<T>> call_when_cancelled(std::function<Task<Result<T>>()> call) {
  CancellationFlag flag;
  flag.set();
  co_await UseCancellationFlag(flag);
  co_return co_await call();
}

class RequestCostTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster();
    require_value(get_node(0).create_directory("/directory"));
    directory_ = require_value(get_node(0).open_file("/directory"));
  }

  // Returns the filesystem below the mount of node 0.
  Filesystem& get_filesystem() { return get_node(0).get_mount().get_filesystem(); }
  FilesystemStatistics get_statistics() { return get_node(0).get_status().filesystem; }

  InodeId create_unlinked_file() {
    SimulatedNode& node = get_node(0);
    const std::string name = fmt::format("scratch-{}", file_count_++);
    const Entry entry = require_value(node.run_task(node.get_mount().create(
        directory_, name, {.mode = S_IFREG | 0600, .is_opened_for_update = true})));
    require_value(node.run_task(node.get_mount().unlink(directory_, name)));
    return entry.attributes.id;
  }

  InodeId directory_;
  std::string data_ = generate_data(10'000, 1);
  size_t file_count_ = 0;
};

TEST_F(RequestCostTest, CachedCallsNeedNoCoroutine) {
  const InodeId file = create_unlinked_file();
  Filesystem& filesystem = get_filesystem();
  const uint64_t frame_count = get_work_counters().coroutine_frames;

  auto write = filesystem.write(file, 0, as_bytes(data_), {});
  auto read = filesystem.read(file, 0, kMiB);
  auto file_attributes = filesystem.get_attributes(file);
  auto directory_attributes = filesystem.get_attributes(directory_);
  auto size = filesystem.watch_size(file);

  ASSERT_EQ(get_work_counters().coroutine_frames, frame_count);
  EXPECT_OK(write.get_value());
  EXPECT_EQ(as_text(require_value(read.get_value()).at(0).get_span()), data_);
  EXPECT_EQ(require_value(file_attributes.get_value()).size, data_.size());
  EXPECT_EQ(require_value(directory_attributes.get_value()).id, directory_);
  EXPECT_EQ(require_value(size.get_value()), data_.size());
}

TEST_F(RequestCostTest, CancelledCallChangesNothingAlthoughItsLocksAreCached) {
  const InodeId file = create_unlinked_file();
  Filesystem& filesystem = get_filesystem();
  SimulatedNode& node = get_node(0);

  EXPECT_EQ(get_error_code(node.run_task(call_when_cancelled<void>(
                [&] { return filesystem.write(file, 0, as_bytes(data_), {}); }))),
            EINTR);
  EXPECT_EQ(get_error_code(node.run_task(call_when_cancelled<Attributes>(
                [&] { return filesystem.set_attributes(file, {.permissions = 0400}); }))),
            EINTR);
  EXPECT_EQ(get_error_code(node.run_task(call_when_cancelled<Entry>(
                [&] { return filesystem.create(directory_, "new", {.mode = S_IFREG}); }))),
            EINTR);
  const Attributes attributes = require_value(node.run_task(filesystem.get_attributes(file)));
  EXPECT_EQ(attributes.size, 0);
  EXPECT_EQ(attributes.mode, S_IFREG | 0600);
  EXPECT_EQ(get_error_code(node.open_file("/directory/new")), ENOENT);
}

TEST_F(RequestCostTest, ScratchFileIsFreedInTheStepOfItsLastReference) {
  const InodeId file = create_unlinked_file();
  ASSERT_OK(get_node(0).write_data(file, 0, data_));
  EXPECT_EQ(get_statistics().orphan_count, 1);

  get_node(0).get_mount().drop_references(file, 1);
  EXPECT_EQ(get_statistics().orphan_count, 0);
  EXPECT_EQ(get_statistics().cached_data_size, 0);
}

TEST_F(RequestCostTest, ScratchFileOutlivesItsLastReferenceWhileItsReclaimIsBlocked) {
  const InodeId file = create_unlinked_file();
  auto blocker = require_value(get_node(0).run_task(get_filesystem().block_reclaim(file)));

  get_node(0).get_mount().drop_references(file, 1);
  cluster_->advance_clock(1s);
  EXPECT_EQ(get_statistics().orphan_count, 1);

  blocker = nullptr;
  cluster_->advance_clock(10ms);
  EXPECT_EQ(get_statistics().orphan_count, 0);
}

TEST_F(RequestCostTest, ScratchFileIsFreedIfAFailedCallHasItsLastReference) {
  ASSERT_OK(get_node(1).write_file("/remote", ""));  // So that the link waits for a lock.
  const InodeId file = create_unlinked_file();
  PendingCall link(get_node(0), get_filesystem().link(file, kRootInode, "remote"));
  cluster_->advance_clock(1us);
  get_node(0).get_mount().drop_references(file, 1);
  ASSERT_FALSE(link.is_finished());

  EXPECT_EQ(get_error_code(link.wait_for_result()), EEXIST);
  cluster_->advance_clock(1s);
  EXPECT_EQ(get_statistics().orphan_count, 0);
}

TEST_F(RequestCostTest, BurstOfLastClosesStaysWithinTheLog) {
  std::vector<InodeId> files(8000);
  std::ranges::generate(files, [&] { return create_unlinked_file(); });
  ASSERT_OK(get_node(0).run_task(get_filesystem().synchronize(directory_)));

  for (const InodeId file : files) {
    get_node(0).get_mount().drop_references(file, 1);
  }
  cluster_->advance_clock(5s);
  EXPECT_EQ(get_statistics().orphan_count, 0);
}

TEST_F(RequestCostTest, ScratchFileCostsTwoCommits) {
  create_unlinked_file();
  cluster_->advance_clock(1s);
  const uint64_t commit_count = get_statistics().commit_count;
  ASSERT_OK(get_node(0).write_data(create_unlinked_file(), 0, data_));
  EXPECT_EQ(get_statistics().commit_count - commit_count, 2);
}

}  // namespace
}  // namespace rollfs
