// Opens a volume that each release has written. Its nodes were killed, so it has a log to replay
// and an orphan to free.
#include <sys/xattr.h>

#include <cstdlib>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

constexpr size_t kEntryCount = 300;    // Several buckets.
constexpr size_t kFragmentCount = 40;  // More extents than an inode holds.
constexpr uint64_t kFragmentStride = 64 * kKiB;

std::string get_entry_name(size_t index) { return fmt::format("shots/frame-{:040}", index); }

class ReleasedVolumeTest : public ClusterFixture {
 protected:
  static Path get_archive(const std::string& version) {
    return fmt::format("{}/volume-{}.tar.xz", ROLLFS_DATA_DIRECTORY, version);
  }

  // Creates (c) or extracts (x) the archive of the image.
  [[nodiscard]] int run_tar(char operation, const std::string& version) const {
    return std::system(
        fmt::format("tar -{}JSf '{}' --owner=0 --group=0 --no-same-owner -C '{}' image", operation,
                    get_archive(version).string(), get_directory().string())
            .c_str());
  }

  // The archives hold this content, so it cannot change.
  void write_content() const {
    create_directory(get_path(0, "shots"));
    for (size_t index = 0; index < kEntryCount; ++index) {
      write_file(get_path(index % 2, get_entry_name(index)), index % 50 == 0 ? "frame" : "");
    }
    const FileDescriptor sparse = open_file(get_path(1, "sparse"), O_RDWR | O_CREAT, 0640);
    for (size_t index = 0; index < kFragmentCount; ++index) {
      write_at(sparse, index * kFragmentStride, generate_data(index, 100));
    }
    ASSERT_SYSCALL(::fsetxattr(sparse.get(), "user.shot", "42", 2, 0));
    create_hard_link(get_path(1, "sparse"), get_path(1, "link"));
    create_symlink("shots/target", get_path(1, "symlink"));
    ASSERT_SYSCALL(::fsync(sparse.get()));
  }

  void check_content() const {
    EXPECT_EQ(list_directory(get_path(0, "shots")).size(), kEntryCount);
    for (size_t index = 0; index < kEntryCount; ++index) {
      EXPECT_EQ(read_file(get_path(0, get_entry_name(index))), index % 50 == 0 ? "frame" : "");
    }
    std::string expected;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      expected.resize(index * kFragmentStride);
      expected += generate_data(index, 100);
    }
    EXPECT_TRUE(is_same_data(read_file(get_path(0, "link")), expected));
    const struct stat attributes = get_attributes(get_path(0, "sparse"));
    EXPECT_EQ(attributes.st_mode, S_IFREG | 0640);
    EXPECT_EQ(attributes.st_nlink, 2);
    std::string value(2, '\0');
    EXPECT_EQ(::getxattr(get_path(0, "sparse").c_str(), "user.shot", value.data(), 2), 2);
    EXPECT_EQ(value, "42");
    EXPECT_EQ(read_symlink(get_path(0, "symlink")), "shots/target");
    EXPECT_EQ(read_file(get_path(0, "last")), "only in the log");
  }

  // Returns the log of the conversion.
  std::string convert_and_mount_volume() {
    const Path image = get_directory() / "image";
    // The server prints "listening on URL", and the shell ends it after the commands.
    // A snapshot mount needs no conversion, and leaves the log to be replayed again.
    const std::string script = R"(
      exec 3< <(exec "$0" disk serve "$1" --size 64M --listen 127.0.0.1:0 2>/dev/null)
      trap "kill $!; wait $!" EXIT
      read -r _ _ url _ <&3
      mountpoint=${1%/*}/mnt/0
      "$0" mount -o snapshot "$url" "$mountpoint" && cat "$mountpoint/last" && umount "$mountpoint"
      ! "$0" mount --foreground "$url" "$mountpoint" && "$0" upgrade convert "$url")";
    const Path log_path = get_directory() / "logs/convert.log";
    EXPECT_EQ(std::system(fmt::format("timeout 120 bash -c '{}' '{}' '{}' >'{}' 2>&1", script,
                                      ROLLFS_EXECUTABLE, image.string(), log_path.string())
                              .c_str()),
              0);
    const std::string log = read_file(log_path);
    EXPECT_THAT(log, testing::HasSubstr("only in the log"));
    EXPECT_THAT(log, testing::HasSubstr("run `rollfs upgrade convert DISK`"));
    EXPECT_THAT(log, testing::HasSubstr("converted the volume to disk format 2"));
    EXPECT_TRUE(start_cluster(1, ""));
    return log;
  }

  void check_release(const std::string& version, int disk_format = 1) {
    ASSERT_TRUE(start_cluster(1, "--size 64M"));
    stop_and_check_cluster();
    remove_all(get_directory() / "image");
    ASSERT_EQ(run_tar('x', version), 0);
    // A volume of format 2 records its device, of which the extracted image is a copy.
    std::string log;
    if (disk_format == 1) {
      log = convert_and_mount_volume();
    } else {
      ASSERT_TRUE(start_cluster(1, "-o adopt_device"));
      log = read_file(get_directory() / "logs/node-0.log");
    }
    EXPECT_THAT(log, testing::ContainsRegex("replayed the log of slot [0-9]+: [1-9]"));
    EXPECT_EQ(get_status(0).at("protocol_version"), "1.3");
    EXPECT_EQ(get_status(0).at("disk_format"), 2);
    check_content();
    write_file(get_path(0, "new"), generate_data(1, kMiB));
    remove_all(get_path(0, "shots"));
  }
};

// The volumes before 1.3.0 have disk format 1 and a retired protocol.
TEST_F(ReleasedVolumeTest, OpensRelease010) { check_release("0.1.0"); }
TEST_F(ReleasedVolumeTest, OpensRelease100) { check_release("1.0.0"); }
TEST_F(ReleasedVolumeTest, OpensRelease101) { check_release("1.0.1"); }
TEST_F(ReleasedVolumeTest, OpensRelease110) { check_release("1.1.0"); }
TEST_F(ReleasedVolumeTest, OpensRelease111) { check_release("1.1.1"); }
TEST_F(ReleasedVolumeTest, OpensRelease120) { check_release("1.2.0"); }
TEST_F(ReleasedVolumeTest, OpensRelease121) { check_release("1.2.1"); }
TEST_F(ReleasedVolumeTest, OpensRelease130) { check_release("1.3.0", 2); }
TEST_F(ReleasedVolumeTest, OpensRelease131) { check_release("1.3.1", 2); }

// Run it once per release, with the path of the binary in ROLLFS_RELEASE_EXECUTABLE.
TEST_F(ReleasedVolumeTest, DISABLED_WritesTheVolumeOfARelease) {
  const char* executable = std::getenv("ROLLFS_RELEASE_EXECUTABLE");
  ASSERT_NE(executable, nullptr);
  ASSERT_TRUE(start_cluster(2, fmt::format("--size 64M --binary '{}'", executable)));
  const std::string version = get_status(0).at("software_version");
  write_content();
  {
    const FileDescriptor orphan = open_file(get_path(0, "orphan"), O_RDWR | O_CREAT);
    write_at(orphan, 0, "orphan");
    ASSERT_SYSCALL(::unlink(get_path(0, "orphan").c_str()));
    ASSERT_TRUE(apply_node_action(1, "stop"));
    write_file(get_path(0, "last"), "only in the log");
    ASSERT_TRUE(apply_node_action(0, "kill"));
  }
  ASSERT_TRUE(has_succeeded(run_cluster_command("down")));
  ASSERT_EQ(run_tar('c', version), 0);
  ASSERT_TRUE(start_cluster(1, ""));
  check_content();
}

}  // namespace
}  // namespace rollfs
