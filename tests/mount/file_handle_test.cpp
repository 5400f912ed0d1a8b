// name_to_handle_at() and open_by_handle_at() on mounts with `-o export`.
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <thread>

#include "fuse/protocol/node_id.h"
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

// A `struct file_handle` as fuse_encode_fh() fills it.
struct Handle {
  uint32_t size = 3 * sizeof(uint32_t);
  int32_t type = 0;
  uint32_t node_id_high = 0;
  uint32_t node_id_low = 0;
  uint32_t generation = 0;

  bool operator==(const Handle&) const = default;
};

Handle get_handle(const Path& path) {
  Handle handle;
  int mount_id = 0;
  EXPECT_ERRNO(0, ::name_to_handle_at(AT_FDCWD, path.c_str(),
                                      reinterpret_cast<file_handle*>(&handle), &mount_id, 0));
  return handle;
}

Path get_descriptor_path(const FileDescriptor& file) {
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()));
}

class FileHandleTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 2;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount, "--size 64G -o export"));
  }

  // Sets errno if the result is invalid.
  [[nodiscard]] FileDescriptor open_handle(Handle handle, int flags = O_RDONLY) const {
    const FileDescriptor root = open_file(get_path(1), O_RDONLY);
    return FileDescriptor(::open_by_handle_at(root.get(), reinterpret_cast<file_handle*>(&handle),
                                              flags | O_CLOEXEC));
  }

  [[nodiscard]] int get_handle_error(Handle handle) const {
    return get_errno(open_handle(handle).get());
  }

  // A reconfiguration shrinks the dentry cache of this mount alone.
  void evict_inodes() const {
    ASSERT_SYSCALL(::mount(nullptr, get_path(1).c_str(), nullptr, MS_REMOUNT, nullptr));
  }

  [[nodiscard]] CommandResult upgrade_node(const std::string& binary) const {
    return run_rollfs(fmt::format("upgrade node '{}' --binary '{}'", get_path(1).string(), binary));
  }

  // Node 1 keeps opening the handle of "a/directory" while node 0 moves that.
  void expect_valid_handle_during_moves() const {
    std::filesystem::create_directory(get_path(0, "b"));
    const Handle directory = get_handle(get_path(0, "a/directory"));
    std::atomic<size_t> move_count = 0;
    const std::jthread mover([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); move_count += 2) {
        std::filesystem::rename(get_path(0, "a/directory"), get_path(0, "b/directory"));
        std::filesystem::rename(get_path(0, "b/directory"), get_path(0, "a/directory"));
      }
    });
    while (move_count < 100) {
      evict_inodes();
      ASSERT_EQ(get_handle_error(directory), 0);
    }
  }

  // Requires that handles of node 1 from before `disrupt_node` work after it.
  void expect_valid_handles_after(const std::function<void()>& disrupt_node) const {
    std::filesystem::create_directories(get_path(1, "a/b/c"));
    const Handle directory = get_handle(get_path(1, "a/b/c"));
    std::vector<Handle> files;
    for (size_t index = 0; index < 50; ++index) {
      const Path path = get_path(1, fmt::format("a/b/c/{}", index));
      write_file(path, std::to_string(index));
      files.push_back(get_handle(path));
    }
    disrupt_node();
    for (size_t round = 0; round < 2; ++round) {
      for (size_t index = 0; index < files.size(); ++index) {
        ASSERT_EQ(read_all(open_handle(files[index])), std::to_string(index));
      }
      EXPECT_EQ(get_descriptor_path(open_handle(directory)), get_path(1, "a/b/c"));
      evict_inodes();
    }
    write_at(open_handle(files[0], O_WRONLY), 0, "new");
    EXPECT_EQ(read_file(get_path(0, "a/b/c/0")), "new");
  }
};

TEST_F(FileHandleTest, HandlesSurviveEviction) {
  expect_valid_handles_after([&] { evict_inodes(); });
}

TEST_F(FileHandleTest, HandlesSurviveALiveUpgrade) {
  expect_valid_handles_after([&] { ASSERT_TRUE(has_succeeded(upgrade_node(ROLLFS_EXECUTABLE))); });
}

TEST_F(FileHandleTest, HandlesSurviveACrashOfTheDaemon) {
  expect_valid_handles_after([&] {
    ASSERT_TRUE(apply_node_action(1, "crash"));
    ASSERT_TRUE(wait_for_members(1, kNodeCount));
  });
}

TEST_F(FileHandleTest, HandlesSurviveARemount) {
  expect_valid_handles_after([&] {
    ASSERT_TRUE(apply_node_action(1, "stop"));
    ASSERT_TRUE(apply_node_action(1, "start"));
  });
}

TEST_F(FileHandleTest, HandlesOfAnotherNodeFollowRenames) {
  std::filesystem::create_directories(get_path(0, "old/directory"));
  write_file(get_path(0, "old/file"), "data");
  const Handle directory = get_handle(get_path(0, "old/directory"));
  const Handle file = get_handle(get_path(0, "old/file"));
  std::filesystem::create_directory(get_path(0, "new"));
  std::filesystem::rename(get_path(0, "old/directory"), get_path(0, "new/moved"));
  std::filesystem::create_hard_link(get_path(0, "old/file"), get_path(0, "link"));
  std::filesystem::remove_all(get_path(0, "old"));

  EXPECT_EQ(read_all(open_handle(file)), "data");
  EXPECT_EQ(get_descriptor_path(open_handle(directory)), get_path(1, "new/moved"));
  EXPECT_EQ(get_handle(get_path(1, "link")), file);
}

TEST_F(FileHandleTest, DirectoryIsFoundWhileAnotherNodeMovesIt) {
  std::filesystem::create_directories(get_path(0, "a/directory"));
  expect_valid_handle_during_moves();
}

// The watch keeps the inode without a dentry, so the kernel does not look the handle up.
TEST_F(FileHandleTest, CachedDirectoryIsFoundWhileAnotherNodeMovesIt) {
  std::filesystem::create_directories(get_path(0, "a/directory"));
  const FileDescriptor watcher(::inotify_init1(IN_CLOEXEC));
  ASSERT_SYSCALL(
      ::inotify_add_watch(watcher.get(), get_path(1, "a/directory").c_str(), IN_DELETE_SELF));
  expect_valid_handle_during_moves();
}

TEST_F(FileHandleTest, HandlesOfRemovedFilesAreStale) {
  std::filesystem::create_directory(get_path(0, "directory"));
  write_file(get_path(0, "freed"), "data");
  const FileDescriptor orphan = open_file(get_path(0, "orphan"), O_CREAT | O_WRONLY);
  for (const std::string name : {"directory", "freed", "orphan"}) {
    const Handle handle = get_handle(get_path(0, name));
    ASSERT_EQ(get_handle_error(handle), 0) << name;
    evict_inodes();
    std::filesystem::remove(get_path(0, name));
    EXPECT_EQ(get_handle_error(handle), ESTALE) << name;
  }
}

TEST_F(FileHandleTest, InvalidHandlesAreStale) {
  write_file(get_path(0, "file"), "data");
  ASSERT_EQ(read_file(get_path(1, "file")), "data");
  const Handle valid = get_handle(get_path(0, "file"));
  std::vector<FuseNodeId> node_ids = {FUSE_ROOT_ID + 1, UINT64_MAX};
  // No record, the root, its index and its bucket, and a record that was never written.
  for (const RecordNumber number : {0, 1, 2, 3, 500'000}) {
    node_ids.push_back(make_persistent_node_id({number, valid.generation}));
  }
  for (const FuseNodeId node_id : node_ids) {
    Handle handle = valid;
    handle.node_id_high = static_cast<uint32_t>(node_id >> 32U);
    handle.node_id_low = static_cast<uint32_t>(node_id);
    EXPECT_EQ(get_handle_error(handle), ESTALE) << node_id;
  }
}

// The kernel of the evicted node still has the freed file when it looks up the new one.
TEST_F(FileHandleTest, ReusedInodeNumberNamesAnotherFile) {
  write_file(get_path(0, "file"), "old");
  FileDescriptor old_file = open_file(get_path(1, "file"), O_RDONLY);
  const Handle old_handle = get_handle(get_path(1, "file"));
  const ino_t number = get_attributes(old_file).st_ino;
  ASSERT_TRUE(apply_node_action(1, "pause"));
  std::filesystem::remove(get_path(0, "file"));
  size_t file_count = 0;
  ASSERT_TRUE(wait_until([&] { return get_status(0).at("orphan_count") == 0; }, kRecoveryTimeout));
  std::string name;
  for (ino_t new_number = 0; new_number != number;) {
    ASSERT_LT(++file_count, 2000U);
    name = std::to_string(file_count);
    new_number = get_attributes(open_file(get_path(0, name), O_CREAT | O_WRONLY)).st_ino;
  }
  write_file(get_path(0, name), "new");
  ASSERT_TRUE(apply_node_action(1, "resume"));
  ASSERT_TRUE(wait_for_members(0, kNodeCount));

  const FileDescriptor new_file = open_handle(get_handle(get_path(0, name)));
  char byte = 0;
  EXPECT_ERRNO(ESTALE, ::read(old_file.get(), &byte, 1));
  EXPECT_EQ(get_handle_error(old_handle), ESTALE);
  old_file = {};
  evict_inodes();
  EXPECT_EQ(get_handle_error(old_handle), ESTALE);
  EXPECT_EQ(read_all(new_file), "new");
}

TEST_F(FileHandleTest, FileWithoutANameGetsInvalidations) {
  write_file(get_path(0, "file"), "old");
  const FileDescriptor file = open_handle(get_handle(get_path(0, "file")), O_RDWR | O_APPEND);
  void* mapping = ::mmap(nullptr, 3, PROT_READ, MAP_PRIVATE, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const std::string_view mapped_data(static_cast<const char*>(mapping), 3);
  EXPECT_EQ(mapped_data, "old");
  EXPECT_EQ(get_attributes(file).st_size, 3);

  write_at(open_file(get_path(0, "file"), O_WRONLY), 0, "new data");
  EXPECT_EQ(mapped_data, "new");
  EXPECT_EQ(get_attributes(file).st_size, 8);
  ::munmap(mapping, mapped_data.size());

  // The position after an append comes from the cached size, which only a refetch can lower.
  std::filesystem::resize_file(get_path(0, "file"), 2);
  ASSERT_EQ(::write(file.get(), "t", 1), 1);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 3);
}

TEST_F(FileHandleTest, CopyBetweenFilesWithoutNames) {
  write_file(get_path(0, "source"), "data");
  write_file(get_path(0, "target"), "");
  const FileDescriptor source = open_handle(get_handle(get_path(0, "source")));
  const FileDescriptor target = open_handle(get_handle(get_path(0, "target")), O_WRONLY);
  EXPECT_EQ(::copy_file_range(source.get(), nullptr, target.get(), nullptr, 4, 0), 4);
  EXPECT_EQ(read_file(get_path(0, "target")), "data");
}

}  // namespace
}  // namespace rollfs
