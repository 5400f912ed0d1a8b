// After an online repair, every intact file has a name, and none has a name that it should not
// have.
#include "fs/scrub_fixture.h"
#include "fs/snapshot_tree_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string get_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

class OnlineRepairTest : public ScrubTest {
 protected:
  uint64_t get_bucket_offset(InodeId directory) {
    return get_offset(read_directory_index(directory).root.extents.at(0).value);
  }
  uint64_t get_offset(RecordNumber number) {
    return cluster_->get_superblock().get_record_offset(number);
  }

  void flip_bits_and_repair(const std::vector<uint64_t>& offsets) {
    require_value(cluster_->stop_all_nodes());
    for (const uint64_t offset : offsets) {
      flip_bit(offset + kEnvelopeSize);
    }
    require_value(cluster_->start_all_nodes());
    run_scrub(0, {.repairs = true});
    expects_clean_volume_ = false;
  }

  std::vector<std::string> list_names(const std::string& path) {
    return require_value(get_node(1).list_directory(path));
  }
};

TEST_F(OnlineRepairTest, LostLinkOfAnotherParentGoesToAPrivateDirectory) {
  start_cluster();
  const InodeId directory = create_directory_with_files("/first", 0);
  const InodeId file = write_and_open("/first/file", "data");
  ASSERT_OK(get_node(0).link_file("/first/file", "/newest"));
  ASSERT_OK(get_node(0).create_directory("/lost+found"));  // All users can read it.
  remount_all_nodes();
  flip_bits_and_repair({get_bucket_offset(directory)});
  EXPECT_THAT(list_damaged_paths(1), IsEmpty());
  EXPECT_THAT(list_names("/first"), IsEmpty());
  EXPECT_THAT(list_names("/lost+found"), IsEmpty());
  EXPECT_THAT(list_names("/lost+found.1"), ElementsAre(fmt::format("#{}", file.number)));
  EXPECT_EQ(require_value(get_node(1).get_attributes("/lost+found.1")).mode, S_IFDIR | 0700);
}

TEST_F(OnlineRepairTest, LostIndexBringsBackNoNameOfADroppedBucket) {
  start_cluster();
  const InodeId directory = create_directory_with_files("/directory", 0);
  const InodeId file = write_and_open("/directory/file", "data");
  remount_all_nodes();
  const uint64_t dropped_offset = get_bucket_offset(directory);
  const Bytes dropped_sector = get_disk().read_image(dropped_offset, 512);
  flip_bits_and_repair({dropped_offset});
  ASSERT_OK(get_node(1).rename_file(fmt::format("/directory/#{}", file.number), "/moved"));
  ASSERT_OK(get_node(1).write_file("/directory/new", "new"));
  remount_all_nodes();
  get_disk().write_image(dropped_offset, dropped_sector);  // Release 1.3.0 has not erased it.
  flip_bits_and_repair({get_offset(read_inode_record(directory).fields.index_record)});
  EXPECT_THAT(list_names("/directory"), ElementsAre("new"));
  EXPECT_THAT(list_names("/"), testing::UnorderedElementsAre("directory", "moved"));
  EXPECT_EQ(require_value(get_node(1).get_attributes("/moved")).link_count, 1);
}

// The offline repair of release 1.3.0 has left the last parent of the files that it moved.
TEST_F(OnlineRepairTest, WrongLastParentAddsNoName) {
  start_cluster();
  const InodeId directory = create_directory_with_files("/directory", 1);
  const InodeId file = write_and_open("/file", "data");
  ASSERT_OK(cluster_->stop_all_nodes());
  InodeRecord inode = read_inode_record(file);
  inode.fields.last_parent = directory.number;
  Bytes sector(cluster_->get_superblock().sector_size);
  encode_metadata({MetadataType::kInode, 1000, encode_inode(inode.fields, inode.root)},
                  cluster_->get_superblock().volume_id, get_offset(file.number), sector);
  get_disk().write_image(get_offset(file.number), sector);
  ASSERT_OK(cluster_->start_all_nodes());
  flip_bits_and_repair({get_bucket_offset(directory)});
  EXPECT_EQ(count_renamed_files(1, "/directory", 1), 1);
}

TEST_F(OnlineRepairTest, OfflineRepairKeepsOnlyTheDamagedDataInTheList) {
  start_cluster();
  const InodeId directory = create_directory_with_files("/directory", 1);
  const InodeId file = write_and_open("/file", generate_data(kBlockSize, 1));
  ASSERT_OK(cluster_->stop_all_nodes());
  flip_bit(find_data_offset(file, 0));
  flip_bit(get_bucket_offset(directory) + kEnvelopeSize);
  ASSERT_OK(cluster_->start_all_nodes());
  run_scrub(0);
  ASSERT_EQ(list_damaged_paths(1).size(), 2);
  ASSERT_OK(cluster_->stop_all_nodes());
  SimulatedProcess& tool = cluster_->get_tool_process();
  const auto device = get_disk().open_device(tool);
  ASSERT_OK(cluster_->get_simulator().run_task(
      tool, repair_volume(tool.get_environment(), *device, {}, {})));
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_THAT(list_damaged_paths(1), ElementsAre("/file"));
}

class ConcurrentRepairTest : public OnlineRepairTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kLinkedFileCount = 8;
  static constexpr size_t kLinkDirectoryCount = 100;

  // Each file of /archive, which has one bucket, gets a second link in another directory.
  InodeId create_linked_files() {
    const InodeId archive = create_directory_with_files("/archive", kLinkedFileCount);
    for (size_t index = 0; index < kLinkDirectoryCount; ++index) {
      require_value(get_node(0).create_directory(fmt::format("/{}", index)));
    }
    for (size_t index = 0; index < kLinkedFileCount; ++index) {
      link_paths_.push_back(fmt::format("/{0}/{0}", index));
      require_value(
          get_node(0).link_file(fmt::format("/archive/{:0200}", index), link_paths_.back()));
    }
    remount_all_nodes();
    return archive;
  }

  // Each link alternates between two directories.
  void move_links_until(const std::function<bool()>& condition) {
    for (size_t step = 0; !condition(); ++step) {
      ASSERT_LT(step, 100'000);
      const size_t index = step % kLinkedFileCount;
      const bool is_returning = step / kLinkedFileCount % 2 == 1;
      const std::string path =
          fmt::format("/{}/{}", is_returning ? index : kLinkDirectoryCount - 1 - index, index);
      ASSERT_OK(get_node(0).rename_file(std::exchange(link_paths_[index], path), path));
    }
  }

  void move_links_until_rebuilt() {
    move_links_until([this] { return probes_.get_count("fs.directory_rebuilt") > 0; });
  }

  std::vector<std::string> link_paths_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ConcurrentRepairTest, testing::ValuesIn(list_seeds()));

// The count misses a name that moves to a directory which it has passed.
TEST_P(ConcurrentRepairTest, AddsNoNameForFilesThatMoveMeanwhile) {
  constexpr uint64_t kDirectoryCount = 100;
  start_cluster({.seed = GetParam()});
  const InodeId damaged = create_directory_with_files("/damaged", 5);
  std::vector<std::string> paths;
  for (uint64_t index = 0; index < kDirectoryCount; ++index) {
    ASSERT_OK(get_node(0).create_directory(fmt::format("/{}", index)));
    paths.push_back(fmt::format("/{0}/{0}", index));
    ASSERT_OK(index % 2 == 0 ? get_node(0).create_directory(paths.back())
                             : get_node(0).write_file(paths.back(), ""));
    if (index % 4 == 1) {
      ASSERT_OK(get_node(0).link_file(paths.back(), paths.back() + ".link"));
    }
  }
  remount_all_nodes();
  flip_bit(get_bucket_offset(damaged) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  Random& random = cluster_->get_simulator().get_random();
  for (int step = 0; probes_.get_count("fs.directory_rebuilt") == 0; ++step) {
    ASSERT_LT(step, 100'000);
    const uint64_t index = random.generate_below(kDirectoryCount);
    const std::string path = fmt::format("/{}/{}", random.generate_below(kDirectoryCount), index);
    ASSERT_OK(get_node(index % 2).rename_file(std::exchange(paths[index], path), path));
  }
  wait_for_scrub(2);
  EXPECT_EQ(count_renamed_files(1, "/damaged", 5), 5);
  EXPECT_EQ(list_names("/").size(), kDirectoryCount + 1);
  expect_only_leaks();
}

// The count can double a moving link, and can include one that is removed afterward.
TEST_P(ConcurrentRepairTest, NamesFilesWhoseOtherLinkMovesAndDisappears) {
  start_cluster({.seed = GetParam()});
  const InodeId archive = create_linked_files();
  flip_bit(get_bucket_offset(archive) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  move_links_until_rebuilt();
  for (const std::string& path : link_paths_) {
    ASSERT_OK(get_node(0).unlink_file(path));
  }
  wait_for_scrub(2);
  EXPECT_EQ(list_names("/lost+found").size(), kLinkedFileCount);
  EXPECT_THAT(list_damaged_paths(1), IsEmpty());
  expects_clean_volume_ = false;
}

TEST_P(ConcurrentRepairTest, RestoresTheLinkOfAFileThatKeepsChanging) {
  start_cluster({.seed = GetParam()});
  const InodeId archive = create_linked_files();
  const InodeId file = require_value(get_node(0).open_file(link_paths_.front()));
  flip_bit(get_bucket_offset(archive) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  const std::string path = fmt::format("/lost+found/#{}", file.number);
  for (int step = 0; step % 100 != 0 || !get_node(1).get_attributes(path); ++step) {
    ASSERT_LT(step, 20'000);
    ASSERT_OK(get_node(0).write_data(file, 0, "data"));
  }
  wait_for_scrub(2);
  EXPECT_EQ(list_names("/lost+found").size(), kLinkedFileCount);
  expects_clean_volume_ = false;
}

// A count that doubles the moving link has as many names as links.
TEST_P(ConcurrentRepairTest, RestoresTheLinkOfAFileWhoseOtherLinkKeepsMoving) {
  start_cluster({.seed = GetParam()});
  const InodeId archive = create_linked_files();
  flip_bit(get_bucket_offset(archive) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  move_links_until([&] { return read_state(2).phase != ScrubPhase::kRunning; });
  EXPECT_EQ(list_names("/lost+found").size(), kLinkedFileCount);
  expects_clean_volume_ = false;
}

TEST_P(ConcurrentRepairTest, AddsNoNameForHealthyLinksThatKeepMoving) {
  start_cluster({.seed = GetParam()});
  const InodeId damaged = create_directory_with_files("/damaged", 5);
  create_linked_files();
  flip_bit(get_bucket_offset(damaged) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  move_links_until([&] { return read_state(2).phase != ScrubPhase::kRunning; });
  EXPECT_THAT(list_names("/"), testing::Not(testing::Contains("lost+found")));
  expect_only_leaks();
}

TEST_P(ConcurrentRepairTest, LostIndexKeepsNamesOfFilesWhoseOtherLinkMoves) {
  start_cluster({.seed = GetParam()});
  const InodeId archive = create_linked_files();
  flip_bit(get_offset(read_inode_record(archive).fields.index_record) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  move_links_until_rebuilt();
  wait_for_scrub(2);
  EXPECT_EQ(count_renamed_files(1, "/archive", kLinkedFileCount), 0);
  expect_only_leaks();
}

// The entry of the outdated bucket stays, since the changes prevent an exact count.
TEST_P(ConcurrentRepairTest, OutdatedEntryOfAChangingFileGetsALink) {
  start_cluster({.seed = GetParam()});
  const InodeId directory = create_directory_with_files("/directory", 0);
  write_and_open("/directory/file", "data");
  ASSERT_OK(get_node(0).link_file("/directory/file", "/first"));
  remount_all_nodes();
  const uint64_t offset = get_bucket_offset(directory);
  const Bytes outdated_sector = get_disk().read_image(offset, 512);
  ASSERT_OK(get_node(0).rename_file("/directory/file", "/second"));
  remount_all_nodes();
  get_disk().write_image(offset, outdated_sector);
  flip_bit(get_offset(read_inode_record(directory).fields.index_record) + kEnvelopeSize);
  ASSERT_OK(start_scrub(2, {.repairs = true}));
  for (int step = 0; probes_.get_count("fs.directory_rebuilt") == 0; ++step) {
    ASSERT_LT(step, 100'000);
    ASSERT_OK(get_node(0).write_file("/first", "data"));
  }
  wait_for_scrub(2);
  EXPECT_GE(require_value(get_node(1).get_attributes("/first")).link_count,
            2 + list_names("/directory").size());
  expects_clean_volume_ = false;
}

class RandomRepairTest : public OnlineRepairTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct File {
    Attributes attributes;
    std::multimap<RecordNumber, std::string> paths;  // By the directory.
  };
  using Files = std::map<InodeId, File>;

  uint64_t generate_below(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }
  std::string choose_path(const std::vector<std::string>& paths) {
    return paths.at(generate_below(paths.size()));
  }

  // A damaged file has no attributes, and is skipped.
  void add_files(Files& files, const std::string& path, RecordNumber directory) {
    for (const std::string& name : list_names(path)) {
      const std::string child = fmt::format("{}/{}", path, name);
      const Result<Attributes> attributes = get_node(1).get_attributes(child);
      if (!attributes || attributes->id.number == 0) {
        continue;
      }
      File& file = files[attributes->id];
      file.attributes = *attributes;
      file.paths.emplace(directory, child);
      if (S_ISDIR(attributes->mode) && file.paths.size() == 1) {
        add_files(files, child, attributes->id.number);
      }
    }
  }

  Files read_files() {
    Files files;
    add_files(files, "", kRootInode.number);
    return files;
  }

  // Calls with a path that an earlier one has removed fail.
  void change_tree(size_t change_count) {
    std::vector<std::string> directories{""};
    std::vector<std::string> files{"/absent"};
    for (const auto& [id, file] : read_files()) {
      (S_ISDIR(file.attributes.mode) ? directories : files).push_back(file.paths.begin()->second);
    }
    for (; change_count > 0; --change_count) {
      SimulatedNode& node = get_node(generate_below(2));
      const std::string path = fmt::format("{}/{:0{}}", choose_path(directories), ++name_count_,
                                           generate_below(3) == 0 ? 1 : 240);
      const uint64_t kind = generate_below(16);
      if (kind == 0 && node.create_directory(path)) {
        directories.push_back(path);
      } else if (kind == 1) {
        std::ignore = node.unlink_file(choose_path(files));
      } else if (kind == 2 || kind == 3) {
        const std::string source = choose_path(files);
        if (node.link_file(source, path) && kind == 3) {
          std::ignore = node.unlink_file(generate_below(2) == 0 ? source : path);
        }
      } else if (kind == 4) {
        std::ignore = node.rename_file(choose_path(files), path);
      } else if (node.write_file(path, "")) {
        files.push_back(path);
      }
    }
  }

  // Damages a record of a directory, or 4 KiB around it. Earlier damage may disappear.
  void damage_volume(const Files& files) {
    std::vector<RecordNumber> records;
    const auto add_directory = [&](InodeId id) {
      records.insert(records.end(), {id.number, read_inode_record(id).fields.index_record});
      for (const Extent& range :
           read_leaf_extents(read_directory_index(id).root, TreeKind::kDirectory)) {
        records.push_back(range.value);
      }
    };
    add_directory(kRootInode);
    for (const auto& [id, file] : files) {
      if (S_ISDIR(file.attributes.mode)) {
        add_directory(id);
      }
    }
    for (const auto& [number, sector] : std::exchange(original_sectors_, {})) {
      if (get_disk().read_image(get_offset(number), sector.size()) == Bytes(sector.size()) &&
          generate_below(2) == 0 && !inode_records_.contains(number)) {
        get_disk().write_image(get_offset(number), sector);
      }
    }
    for (uint64_t count = 1 + generate_below(3); count > 0; --count) {
      const uint64_t length = generate_below(2) == 0 ? 1 : 8;
      const RecordNumber first = records.at(generate_below(records.size())) / length * length;
      for (RecordNumber number = std::max<RecordNumber>(first, 1); number < first + length;
           ++number) {
        original_sectors_.emplace(number, get_disk().read_image(get_offset(number), 512));
        get_disk().write_image(get_offset(number), Bytes(512));
      }
    }
    for (const auto& [id, file] : files) {
      if (!S_ISDIR(file.attributes.mode)) {
        inode_records_.insert(id.number);
      }
    }
  }

  void expect_repaired_file(const File& before, const File& after, const Files& files) {
    const bool is_directory = S_ISDIR(after.attributes.mode);
    EXPECT_LE(after.paths.size(), is_directory ? 1 : after.attributes.link_count);
    EXPECT_EQ(after.attributes.mode & ~before.attributes.mode, 0);
    for (const auto& [directory, path] : after.paths) {
      const auto parent = files.lower_bound({directory, 0});
      EXPECT_TRUE(before.paths.contains(directory) ||
                  lost_links_.contains({directory, get_name(path)}) ||
                  (parent->first.number == directory &&
                   parent->second.paths.begin()->second.starts_with("/lost+found") &&
                   parent->second.attributes.mode == (S_IFDIR | 0700)))
          << "directory " << directory << ": " << path;
    }
  }

  size_t name_count_ = 0;
  // The links that damage has taken. They can come back if that disappears.
  std::set<std::pair<RecordNumber, std::string>> lost_links_;
  std::map<RecordNumber, Bytes> original_sectors_;  // Of the last damage.
  std::set<RecordNumber> inode_records_;            // Of files, whose damage is permanent.
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRepairTest, testing::ValuesIn(list_seeds()));

TEST_P(RandomRepairTest, NamesEveryIntactFileAndExposesNone) {
  start_cluster({.node_count = 2, .seed = GetParam()});
  expects_clean_volume_ = false;
  for (int round = 0; round < 3; ++round) {
    change_tree(round == 0 ? 150 : 40);
    const Files before = read_files();
    ASSERT_OK(cluster_->stop_all_nodes());
    damage_volume(before);
    ASSERT_OK(cluster_->start_all_nodes());
    run_scrub(generate_below(2), {.repairs = true});
    const Files after = read_files();
    list_damaged_paths(0);
    EXPECT_THAT(get_filesystem(0).get_damage_monitor().list_unfinished_repairs(), IsEmpty());
    for (const auto& [id, file] : before) {
      SCOPED_TRACE(fmt::format("round {}, inode {}", round, id.number));
      if (const auto found = after.find(id); found != after.end()) {
        expect_repaired_file(file, found->second, after);
        for (const auto& [directory, path] : file.paths) {
          const auto has_same_name = [&](const auto& other) {
            return other.first == directory && get_name(other.second) == get_name(path);
          };
          if (std::ranges::none_of(found->second.paths, has_same_name)) {
            lost_links_.emplace(directory, get_name(path));
          }
        }
      } else {
        EXPECT_TRUE(original_sectors_.contains(id.number));
      }
    }
  }
  EXPECT_THAT(stop_and_check_volume().problems,
              testing::Each(testing::Not(testing::ContainsRegex(
                  "unreachable|belongs to both|parent pointer|subdirectories"))));
}

}  // namespace
}  // namespace rollfs
