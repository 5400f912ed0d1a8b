// Listings, renames and removals, alone and against each other.
#include <set>

#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

using NamespaceTest = FilesystemTest;
using NamespaceRaceTest = SeededFilesystemTest;
INSTANTIATE_TEST_SUITE_P(Seeds, NamespaceRaceTest, testing::Range<uint64_t>(1, 5));

// About 15 such names fill a bucket.
std::string make_long_name(std::string_view prefix, size_t index) {
  return fmt::format("{}{:0>250}", prefix, index);
}

TEST_F(NamespaceTest, ListingReturnsEachNameOnceWhileBucketsSplit) {
  // The cache holds fewer buckets than the directory has.
  start_cluster({.node_count = 2, .mount = {.filesystem = {.cache_size = kMiB}}});
  std::set<std::string> unlisted_names;
  for (size_t index = 0; index < 100; ++index) {
    ASSERT_OK(
        get_node(0).write_file("/" + *unlisted_names.insert(make_long_name("a", index)).first, ""));
  }
  const ProbeCounter probes;
  std::set<std::string> listed_names;
  size_t added_count = 0;
  for (uint64_t cookie = 0;;) {
    const std::vector<DirectoryEntry> entries = require_value(
        get_node(1).run_task(get_node(1).get_mount().read_directory(kRootInode, cookie, 17)));
    if (entries.empty()) {
      break;
    }
    for (const DirectoryEntry& entry : entries) {
      ASSERT_TRUE(listed_names.insert(entry.name).second) << entry.name;
      unlisted_names.erase(entry.name);
    }
    cookie = entries.back().next_cookie;
    for (size_t count = 0; count < 40 && added_count < 400; ++count) {
      ASSERT_OK(get_node(0).write_file("/" + make_long_name("b", added_count++), ""));
    }
  }
  EXPECT_THAT(unlisted_names, testing::IsEmpty());
  EXPECT_GT(probes.get_count("fs.bucket_split"), 10);
  EXPECT_GT(read_directory_index(kRootInode).root.level, 0);
}

TEST_F(NamespaceTest, RenameSplitsAFullTargetBucket) {
  start_cluster({.node_count = 2});
  ASSERT_OK(get_node(0).create_directory("/target"));
  for (size_t index = 0; index < 40; ++index) {
    ASSERT_OK(get_node(0).write_file("/source", ""));
    ASSERT_OK(get_node(0).rename_file("/source", "/target/" + make_long_name("a", index)));
  }
  EXPECT_GT(probes_.get_count("fs.bucket_split"), 0);
  EXPECT_EQ(require_value(get_node(1).list_directory("/target")).size(), 40);
}

TEST_F(NamespaceTest, ColdLookupFindsTheIndexWhetherOrNotItFollowsTheInode) {
  start_cluster({.node_count = 2});
  SimulatedNode& writer = get_node(0);
  ASSERT_OK(writer.create_directory("/adjacent"));
  ASSERT_OK(writer.write_file("/adjacent/file", "first"));
  // The next directory reuses the record of "/removed", whose successor is in use.
  ASSERT_OK(writer.write_file("/removed", ""));
  ASSERT_OK(writer.write_file("/kept", ""));
  ASSERT_OK(writer.unlink_file("/removed"));
  cluster_->advance_clock(100ms);
  ASSERT_OK(writer.create_directory("/separate"));
  ASSERT_OK(writer.write_file("/separate/file", "second"));
  ASSERT_OK(writer.stop());

  const ProbeCounter probes;
  EXPECT_TRUE(has_content(get_node(1).read_file("/separate/file"), "second"));
  const InodeId id = require_value(get_node(1).get_attributes("/separate")).id;
  ASSERT_NE(read_inode_record(id).fields.index_record, id.number + 1);
  EXPECT_TRUE(has_content(get_node(1).read_file("/adjacent/file"), "first"));
  EXPECT_GT(probes.get_count("fs.index_read_with_inode"), 0);
}

TEST_F(NamespaceTest, PrefetchSkipsTheEntriesThatWereRemovedBeforeItStarted) {
  constexpr size_t kFileCount = 100;
  constexpr size_t kRemovedCount = 80;
  start_cluster({.node_count = 1});
  SimulatedNode& node = get_node(0);
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(node.write_file(fmt::format("/{}", index), ""));
  }
  ASSERT_OK(node.stop());
  ASSERT_OK(node.start());
  const std::vector<DirectoryEntry> entries =
      require_value(node.run_task(node.get_mount().read_directory(kRootInode, 0, kFileCount + 2)));
  const std::span files = std::span(entries).last(kFileCount);
  for (const DirectoryEntry& entry : files.first(kRemovedCount)) {
    ASSERT_OK(node.get_attributes("/" + entry.name));
    ASSERT_OK(node.unlink_file("/" + entry.name));
    cluster_->advance_clock(20ms);  // Too slow to start the prefetch.
  }
  cluster_->advance_clock(60s);

  const uint64_t read_count = cluster_->get_disk().get_statistics().read_count;
  for (const DirectoryEntry& entry : files.subspan(kRemovedCount)) {
    ASSERT_OK(node.get_attributes("/" + entry.name));
  }
  EXPECT_LT(cluster_->get_disk().get_statistics().read_count - read_count, kRemovedCount / 2);
}

TEST_F(NamespaceTest, InvalidOperationsFailWithTheirPosixErrorAndChangeNothing) {
  start_cluster({.node_count = 1});
  SimulatedNode& node = get_node(0);
  for (const char* path : {"/empty", "/parent", "/parent/child"}) {
    ASSERT_OK(node.create_directory(path));
  }
  ASSERT_OK(node.write_file("/file", "data"));

  EXPECT_EQ(get_error_code(node.create_file("/file")), EEXIST);
  EXPECT_EQ(get_error_code(node.create_file("/file/child")), ENOTDIR);
  EXPECT_EQ(get_error_code(node.create_file("/" + std::string(256, 'x'))), ENAMETOOLONG);
  EXPECT_EQ(get_error_code(node.create_symlink("/link", std::string(4096, 'x'))), ENAMETOOLONG);
  EXPECT_EQ(get_error_code(node.link_file("/empty", "/link")), EPERM);
  EXPECT_EQ(get_error_code(node.unlink_file("/empty")), EISDIR);
  EXPECT_EQ(get_error_code(node.unlink_file("/missing")), ENOENT);
  EXPECT_EQ(get_error_code(node.remove_directory("/file")), ENOTDIR);
  EXPECT_EQ(get_error_code(node.remove_directory("/parent")), ENOTEMPTY);
  EXPECT_EQ(get_error_code(node.rename_file("/missing", "/file")), ENOENT);
  EXPECT_EQ(get_error_code(node.rename_file("/file", "/empty")), EISDIR);
  EXPECT_EQ(get_error_code(node.rename_file("/empty", "/file")), ENOTDIR);
  EXPECT_EQ(get_error_code(node.rename_file("/empty", "/parent")), ENOTEMPTY);
  EXPECT_EQ(get_error_code(node.rename_file("/parent/child", "/parent")), ENOTEMPTY);
  EXPECT_EQ(get_error_code(node.rename_file("/parent", "/parent/child/below")), EINVAL);
  EXPECT_EQ(get_error_code(node.rename_file("/file", "/empty", RenameMode::kNoReplace)), EEXIST);
  EXPECT_EQ(get_error_code(node.rename_file("/file", "/missing", RenameMode::kExchange)), ENOENT);
  EXPECT_EQ(get_error_code(node.rename_file("/parent/child", "/parent", RenameMode::kExchange)),
            EINVAL);
  EXPECT_THAT(require_value(node.list_directory("/")), ElementsAre("empty", "file", "parent"));
}

TEST_F(NamespaceTest, RenameBetweenLinksOfOneFileKeepsBoth) {
  start_cluster({.node_count = 1});
  ASSERT_OK(get_node(0).write_file("/first", "data"));
  ASSERT_OK(get_node(0).link_file("/first", "/second"));
  ASSERT_OK(get_node(0).rename_file("/first", "/second"));
  EXPECT_EQ(require_value(get_node(0).get_attributes("/first")).link_count, 2);
}

TEST_F(NamespaceTest, ExchangeOfAFileAndADirectoryUpdatesParentsAndLinkCounts) {
  start_cluster();
  for (const char* path : {"/left", "/right", "/left/name"}) {
    ASSERT_OK(get_node(0).create_directory(path));
  }
  ASSERT_OK(get_node(0).write_file("/right/name", "data"));
  ASSERT_OK(get_node(1).rename_file("/left/name", "/right/name", RenameMode::kExchange));
  kill_node(1);

  SimulatedNode& node = get_node(2);
  EXPECT_TRUE(has_content(node.read_file("/left/name"), "data"));
  EXPECT_EQ(require_value(node.get_attributes("/left")).link_count, 2);
  const Attributes right = require_value(node.get_attributes("/right"));
  EXPECT_EQ(right.link_count, 3);
  EXPECT_EQ(read_inode_record(require_value(node.open_file("/right/name"))).fields.parent,
            right.id);
}

TEST_F(NamespaceTest, RemoteRenameRevokesACachedDirectoryName) {
  start_cluster();
  ASSERT_OK(get_node(0).create_directory("/directory"));
  SimulatedMount& mount = get_node(1).get_mount();
  Entry entry;
  ASSERT_TRUE(cluster_->wait_until(
      [&] {
        entry = require_value(get_node(1).run_task(mount.lookup(kRootInode, "directory")));
        return entry.is_name_cacheable;
      },
      1s));
  ASSERT_OK(get_node(0).write_file("/directory/file", ""));
  EXPECT_THAT(mount.get_kernel_cache_calls().revoked_names, testing::IsEmpty());
  ASSERT_OK(get_node(0).rename_file("/directory", "/renamed"));
  EXPECT_THAT(mount.get_kernel_cache_calls().revoked_names, Contains(entry.attributes.id));
}

TEST_F(NamespaceTest, RemoteRenameAndUnlinkRevokeTheNameOfANewFile) {
  start_cluster();
  const InodeId renamed = require_value(get_node(1).create_file("/old"));
  const InodeId unlinked = require_value(get_node(1).create_file("/unlinked"));
  const std::vector<InodeId>& names =
      get_node(1).get_mount().get_kernel_cache_calls().revoked_names;
  ASSERT_OK(get_node(0).read_file("/old"));
  EXPECT_THAT(names, testing::IsEmpty());
  ASSERT_OK(get_node(0).rename_file("/old", "/new"));
  ASSERT_OK(get_node(0).unlink_file("/unlinked"));
  EXPECT_THAT(names, testing::ElementsAre(renamed, unlinked));
}

TEST_F(NamespaceTest, EntriesAreStableUntilTheyChangeOrTheDirectoryIsShared) {
  start_cluster();
  ASSERT_OK(get_node(0).create_directory("/directory"));
  const InodeId id = require_value(get_node(1).open_file("/directory"));
  SimulatedMount& mount = get_node(1).get_mount();
  const std::optional<TimePoint> first_time = mount.get_entries_stable_time(id);
  ASSERT_TRUE(first_time);
  ASSERT_OK(get_node(2).list_directory("/directory"));
  EXPECT_EQ(mount.get_entries_stable_time(id), first_time);
  EXPECT_THAT(mount.get_kernel_cache_calls().revoked_entries, testing::Not(Contains(id)));

  ASSERT_OK(get_node(0).write_file("/directory/remote", ""));
  EXPECT_THAT(mount.get_kernel_cache_calls().revoked_entries, Contains(id));
  EXPECT_FALSE(mount.get_entries_stable_time(id));
  ASSERT_OK(get_node(1).list_directory("/directory"));
  const std::optional<TimePoint> second_time = mount.get_entries_stable_time(id);
  EXPECT_GT(second_time, first_time);
  ASSERT_OK(get_node(1).write_file("/directory/local", ""));
  EXPECT_GT(mount.get_entries_stable_time(id), second_time);

  share_directory("/directory");
  ASSERT_OK(get_node(1).list_directory("/directory"));
  EXPECT_FALSE(mount.get_entries_stable_time(id));
}

TEST_F(NamespaceTest, RemovedDirectoryAcceptsNoNameAndIsFreedAfterItsLastReference) {
  start_cluster();
  const FreeSpace empty_space = get_free_space(0);
  ASSERT_OK(get_node(0).create_directory("/removed"));
  const InodeId file = require_value(get_node(1).create_file("/file"));
  const InodeId directory = require_value(get_node(1).open_file("/removed"));
  ASSERT_OK(get_node(2).remove_directory("/removed"));
  cluster_->advance_clock(3s);

  SimulatedNode& node = get_node(1);
  Filesystem& mount = node.get_mount();
  EXPECT_EQ(require_value(node.get_attributes(directory)).link_count, 0);
  EXPECT_EQ(get_error_code(node.run_task(mount.lookup(directory, "name"))), ENOENT);
  EXPECT_EQ(get_error_code(node.run_task(mount.create(directory, "name", {.mode = S_IFREG}))),
            ENOENT);
  EXPECT_EQ(get_error_code(node.run_task(mount.link(file, directory, "name"))), ENOENT);
  EXPECT_EQ(get_error_code(node.run_task(
                mount.rename(kRootInode, "file", directory, "name", RenameMode::kReplace))),
            ENOENT);

  ASSERT_OK(node.unlink_file("/file"));
  node.close_file(file);
  node.close_file(directory);
  EXPECT_TRUE(wait_for_free_space(0, empty_space));
}

TEST_P(NamespaceRaceTest, ExactlyOneOfConcurrentCreatesCreatesTheFile) {
  start_cluster({.seed = GetParam()});
  for (size_t round = 0; round < 20; ++round) {
    const NewFile file{.mode = S_IFREG, .is_exclusive = round % 2 == 0};
    std::deque<PendingCall<Entry>> creates;
    for (size_t index = 0; index < 3; ++index) {
      creates.emplace_back(
          get_node(index),
          get_node(index).get_mount().create(kRootInode, std::to_string(round), file),
          generate_delay(1ms));
    }
    size_t created_count = 0;
    std::set<InodeId> ids;
    for (PendingCall<Entry>& create : creates) {
      if (const Result<Entry> entry = create.wait_for_result()) {
        created_count += entry->was_created ? 1 : 0;
        ids.insert(entry->attributes.id);
      } else {
        ASSERT_TRUE(file.is_exclusive && entry.error().code == EEXIST) << entry.error().to_string();
      }
    }
    ASSERT_EQ(created_count, 1);
    ASSERT_EQ(ids.size(), 1);
  }
  EXPECT_EQ(probes_.get_count("fs.create_found_existing_name"), 20);
}

TEST_P(NamespaceRaceTest, OnlyOneOfTwoCrossedDirectoryRenamesSucceeds) {
  start_cluster({.seed = GetParam()});
  for (size_t round = 0; round < 10; ++round) {
    // The renames share no parent, so only the ancestry locks order them.
    const std::array parents = {fmt::format("/left{}", round), fmt::format("/right{}", round)};
    for (const std::string& parent : parents) {
      for (const char* suffix : {"", "/moved", "/moved/inner"}) {
        ASSERT_OK(get_node(2).create_directory(parent + suffix));
      }
    }
    std::vector<Task<Result<>>> renames;
    for (size_t index = 0; index < 2; ++index) {
      SimulatedNode& node = get_node(index);
      const InodeId source = require_value(node.open_file(parents.at(index)));
      const InodeId target = require_value(node.open_file(parents.at(1 - index) + "/moved/inner"));
      renames.push_back(
          node.get_mount().rename(source, "moved", target, "moved", RenameMode::kReplace));
    }
    PendingCall first(get_node(0), std::move(renames[0]), generate_delay(2ms));
    PendingCall second(get_node(1), std::move(renames[1]), generate_delay(2ms));
    const std::array error_codes = {get_error_code(first.wait_for_result()),
                                    get_error_code(second.wait_for_result())};
    ASSERT_THAT(error_codes, UnorderedElementsAre(0, EINVAL));
  }
  EXPECT_GE(probes_.get_count("fs.rename_into_own_subtree"), 10);
}

TEST_P(NamespaceRaceTest, OnlyOneOfTwoRenamesOfOneNameSucceeds) {
  start_cluster({.seed = GetParam()});
  for (size_t round = 0; round < 20; ++round) {
    ASSERT_OK(round % 2 == 0 ? get_node(2).write_file("/source", "")
                             : get_node(2).create_directory("/source"));
    std::deque<PendingCall<void>> renames;
    for (size_t index = 0; index < 2; ++index) {
      const std::string target = fmt::format("{}-{}", round, index);
      renames.emplace_back(get_node(index),
                           get_node(index).get_mount().rename(kRootInode, "source", kRootInode,
                                                              target, RenameMode::kReplace),
                           generate_delay(1ms));
    }
    const std::array error_codes = {get_error_code(renames[0].wait_for_result()),
                                    get_error_code(renames[1].wait_for_result())};
    ASSERT_THAT(error_codes, UnorderedElementsAre(0, ENOENT));
  }
  EXPECT_EQ(require_value(get_node(2).list_directory("/")).size(), 20);
  EXPECT_GT(probes_.get_count("fs.name_changed_while_locking"), 0);
}

TEST_P(NamespaceRaceTest, EitherRmdirOrACreateInTheDirectorySucceeds) {
  start_cluster({.seed = GetParam()});
  std::set<std::pair<int, int>> outcomes;
  for (size_t round = 0; round < 30; ++round) {
    const std::string name = std::to_string(round);
    ASSERT_OK(get_node(2).create_directory("/" + name));
    if (round % 2 == 0) {
      share_directory("/" + name);
    }
    const InodeId directory = require_value(get_node(1).open_file("/" + name));
    PendingCall removal(get_node(0), get_node(0).get_mount().remove_directory(kRootInode, name),
                        generate_delay(10ms));
    PendingCall create(get_node(1),
                       get_node(1).get_mount().create(directory, "file", {.mode = S_IFREG}),
                       generate_delay(15ms));
    const int removal_error = get_error_code(removal.wait_for_result());
    outcomes.emplace(removal_error, get_error_code(create.wait_for_result()));
  }
  EXPECT_THAT(outcomes, UnorderedElementsAre(std::pair(0, ENOENT), std::pair(ENOTEMPTY, 0)));
}

TEST_P(NamespaceRaceTest, NameIsNeverMissingWhileARenameReplacesIt) {
  start_cluster({.seed = GetParam()});
  ASSERT_OK(get_node(0).write_file("/current", "0"));
  for (size_t round = 1; round < 40; ++round) {
    ASSERT_OK(get_node(0).write_file("/next", std::to_string(round)));
    PendingCall rename(get_node(0),
                       get_node(0).get_mount().rename(kRootInode, "next", kRootInode, "current",
                                                      RenameMode::kReplace),
                       generate_delay(4ms));
    ASSERT_THAT(require_value(get_node(1).read_file("/current")),
                AnyOf(std::to_string(round - 1), std::to_string(round)));
    ASSERT_OK(rename.wait_for_result());
  }
}

}  // namespace
}  // namespace rollfs
