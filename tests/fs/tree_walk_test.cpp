// The prefetch ahead of programs that walk a tree that another node wrote.
#include "fs/filesystem_fixture.h"
#include "node/incarnation.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr size_t kDirectoryCount = 20;
constexpr size_t kFilesPerDirectory = 30;
constexpr size_t kFileCount = kDirectoryCount * kFilesPerDirectory;
constexpr Duration kDiskLatency = 2ms;

class TreeWalkTest : public FilesystemTest {
 protected:
  using Visitor = std::function<void(InodeId parent, const DirectoryEntry&)>;

  void SetUp() override {
    start_cluster();
    for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
      ASSERT_OK(get_node(0).create_directory(fmt::format("/{}", directory)));
      for (size_t file = 0; file < kFilesPerDirectory; ++file) {
        ASSERT_OK(get_node(0).write_file(fmt::format("/{}/{}", directory, file),
                                         generate_data(kBlockSize, file)));
      }
    }
    cluster_->advance_clock(3s);
    cluster_->get_disk().set_latency(kDiskLatency, 0ms);
  }

  Filesystem& get_mount() { return get_node(1).get_mount(); }

  std::vector<DirectoryEntry> list_entries(InodeId directory) {
    std::vector<DirectoryEntry> entries =
        require_value(get_node(1).run_task(get_mount().read_directory(directory, 0, 100)));
    entries.erase(entries.begin(), entries.begin() + 2);
    return entries;
  }

  InodeId look_up_entry(InodeId parent, const DirectoryEntry& entry) {
    return require_value(get_node(1).run_task(get_mount().lookup(parent, entry.name)))
        .attributes.id;
  }

  // Returns how many calls of `visit_file` took longer than `max_duration`.
  size_t walk_tree(const Visitor& visit_file, Duration max_duration = {}) {
    size_t stall_count = 0;
    for (const DirectoryEntry& entry : list_entries(kRootInode)) {
      const InodeId directory = look_up_entry(kRootInode, entry);
      for (const DirectoryEntry& file : list_entries(directory)) {
        const Duration start_time = cluster_->get_simulator().get_elapsed_time();
        visit_file(directory, file);
        stall_count +=
            cluster_->get_simulator().get_elapsed_time() > start_time + max_duration ? 1 : 0;
        cluster_->advance_clock(500us);
      }
    }
    return stall_count;
  }
};

TEST_F(TreeWalkTest, StatFindsItsInodesLoadedAndLoadsNoData) {
  const size_t stall_count =
      walk_tree([&](InodeId parent, const DirectoryEntry& file) { look_up_entry(parent, file); });
  EXPECT_LT(stall_count, kDirectoryCount);
  EXPECT_EQ(get_node(1).get_status().filesystem.cached_data_size, 0);
}

TEST_F(TreeWalkTest, ListingSuppliesFilesOnlyAfterLookupsAndUnderTheirLocks) {
  Filesystem& filesystem = get_node(1).get_daemon().find_incarnation()->get_filesystem();
  const auto load_files = [&](InodeId directory) {
    return require_value(get_node(1).run_task(
        then(filesystem.load_listed_files(directory, list_entries(directory).back().next_cookie),
             [](bool has_files) { return Result<bool>(has_files); })));
  };
  list_entries(kRootInode);
  const InodeId first_directory = look_up_entry(kRootInode, {"0"});
  EXPECT_FALSE(load_files(first_directory));
  for (const DirectoryEntry& entry : list_entries(first_directory)) {
    look_up_entry(first_directory, entry);
  }
  const InodeId directory = look_up_entry(kRootInode, {"1"});
  ASSERT_TRUE(load_files(directory));
  ASSERT_OK(get_node(0).write_file("/1/0", "changed"));
  for (const DirectoryEntry& entry : list_entries(directory)) {
    const std::optional<Attributes> attributes = filesystem.try_reference_file(entry.inode_number);
    ASSERT_EQ(attributes.has_value(), entry.name != "0") << entry.name;
    if (attributes) {
      EXPECT_EQ(attributes->size, kBlockSize);
      filesystem.drop_references(attributes->id, 1);
    }
  }
}

TEST_F(TreeWalkTest, ReadFindsItsDataLoaded) {
  const size_t stall_count = walk_tree([&](InodeId parent, const DirectoryEntry& file) {
    EXPECT_TRUE(has_content(get_node(1).read_data(look_up_entry(parent, file), 0, kBlockSize),
                            generate_data(kBlockSize, std::stoul(file.name))));
  });
  EXPECT_LT(stall_count, kDirectoryCount);
}

TEST_F(TreeWalkTest, UnlinkWaitsOnlyForItsCommit) {
  const auto unlink_file = [&](InodeId parent, const DirectoryEntry& file) {
    const InodeId id = look_up_entry(parent, file);
    EXPECT_OK(get_node(1).run_task(get_mount().unlink(parent, file.name)));
    get_node(1).close_file(id);
  };
  EXPECT_LT(walk_tree(unlink_file, 3 * kDiskLatency / 2), kFileCount / 10);
}

TEST_F(TreeWalkTest, PrefetchForARemovalLeavesAFileOpenableOnOtherNodes) {
  for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
    require_value(get_node(2).open_file(fmt::format("/{}/0", directory)));
  }
  walk_tree([&](InodeId parent, const DirectoryEntry& file) {
    if (file.name != "0") {
      get_node(1).close_file(look_up_entry(parent, file));
      EXPECT_OK(get_node(1).run_task(get_mount().unlink(parent, file.name)));
    }
  });
  for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
    EXPECT_TRUE(has_content(get_node(0).read_file(fmt::format("/{}/0", directory)),
                            generate_data(kBlockSize, 0)));
  }
}

TEST_F(TreeWalkTest, UnrelatedLookupsInAListedDirectoryLoadNothing) {
  const InodeId directory = require_value(get_node(1).open_file("/0"));
  std::vector<DirectoryEntry> files = list_entries(directory);
  for (std::ranges::reverse(files); const DirectoryEntry& file : files) {
    look_up_entry(directory, file);
    cluster_->advance_clock(50ms);
  }
  EXPECT_EQ(probes_.get_count("fs.entry_prefetched"), 0);
}

}  // namespace
}  // namespace rollfs
