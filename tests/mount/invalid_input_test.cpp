// Invalid input gets an error that names the cause. It crashes no node and changes no volume.
#include <arpa/inet.h>
#include <sys/socket.h>

#include <map>

#include "base/checksum.h"
#include "mount/cluster_fixture.h"
#include "runtime/network.h"

namespace rollfs {
namespace {

// Returns the checksum of the data ranges of a sparse file.
uint32_t compute_sparse_checksum(const Path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  uint32_t checksum = 0;
  off_t end = 0;
  for (off_t begin = 0; (begin = ::lseek(file.get(), end, SEEK_DATA)) >= 0;) {
    end = ::lseek(file.get(), begin, SEEK_HOLE);
    checksum = compute_checksum(as_bytes(read_at(file, begin, end - begin)), checksum);
  }
  return checksum;
}

// Sends `data` to a server of the test's own cluster, and expects it to close the connection.
void expect_rejection(const std::string& address_text, const std::string& data) {
  const Address address = parse_address(address_text).value();
  ASSERT_EQ(address.host, "127.0.0.1");
  const sockaddr_in socket_address{
      .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const FileDescriptor connection(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = kRecoveryTimeout / 1s};
  ASSERT_SYSCALL(
      ::setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)));
  ASSERT_SYSCALL(::connect(connection.get(), reinterpret_cast<const sockaddr*>(&socket_address),
                           sizeof(socket_address)));
  ASSERT_SYSCALL(::send(connection.get(), data.data(), data.size(), MSG_NOSIGNAL));
  std::array<char, kKiB> response;
  ssize_t size = 1;
  while (size > 0) {
    size = ::recv(connection.get(), response.data(), response.size(), 0);
  }
  EXPECT_THAT(get_errno(size), testing::AnyOf(0, ECONNRESET));
}

// Starts with a volume that holds one file, a running disk and no mounted node.
class InvalidInputTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(1, "--size 1G"));
    write_file(get_path(0, "file"), "data");
    ASSERT_TRUE(apply_node_action(0, "stop"));
  }

  // Includes the reservations. The stand-in holds the writes that are not durable in memory, but
  // rollfs flushes before it relies on one.
  [[nodiscard]] std::map<std::string, uint32_t> compute_image_checksums() const {
    std::map<std::string, uint32_t> checksums;
    for (const std::string& name : list_directory(get_directory() / "image")) {
      checksums[name] = compute_sparse_checksum(get_directory() / "image" / name);
    }
    return checksums;
  }

  [[nodiscard]] FileDescriptor open_superblock() const {
    return open_file(get_directory() / "image/stripe-00", O_RDWR);
  }

  void expect_refusal(const std::string& command, const std::string& arguments,
                      const std::string& cause) const {
    const auto checksums = compute_image_checksums();
    EXPECT_TRUE(has_failed_with(
        run_rollfs(fmt::format("{} {} {}", command, get_disk_url(), arguments)), cause));
    EXPECT_EQ(compute_image_checksums(), checksums);
    EXPECT_EQ(count_mounts(), 0);
  }

  void expect_mount_refusal(const std::string& options, const std::string& cause) const {
    expect_refusal("mount", fmt::format("'{}' {}", get_path(0).string(), options), cause);
  }

  void expect_intact_volume() const {
    ASSERT_TRUE(apply_node_action(0, "start"));
    EXPECT_EQ(read_file(get_path(0, "file")), "data");
  }
};

TEST_F(InvalidInputTest, RefusesForeignDevice) {
  const std::string original = read_at(open_superblock(), 0, 4 * kKiB);
  const auto original_checksums = compute_image_checksums();
  write_at(open_superblock(), 0, generate_data(1, original.size()));
  ASSERT_NE(compute_image_checksums(), original_checksums);

  expect_mount_refusal("", "not a rollfs volume");
  expect_refusal("fsck", "", "not a rollfs volume");
  write_at(open_superblock(), 0, original);
  expect_intact_volume();
}

TEST_F(InvalidInputTest, RefusesBadChecksum) {
  constexpr uint64_t kOffset = 40;
  const std::string original = read_at(open_superblock(), kOffset, 1);
  for (const uint64_t copy_offset : {uint64_t{0}, (2 * kMiB) - (4 * kKiB)}) {
    write_at(open_superblock(), copy_offset + kOffset,
             std::string(1, static_cast<char>(~original[0])));
  }

  expect_mount_refusal("", "checksum");
  expect_refusal("fsck", "", "checksum");
  expect_refusal("mkfs", "", "already formatted");
  write_at(open_superblock(), kOffset, original);
  expect_intact_volume();
}

TEST_F(InvalidInputTest, RefusesInvalidOptions) {
  expect_mount_refusal("-o no_such_option", "no_such_option.*unknown option");
  expect_mount_refusal("-o cache_size=large", "cache_size");
  expect_mount_refusal("--no-such-flag", "--no-such-flag");
  expect_refusal("mkfs", "--no-such-flag", "--no-such-flag");
  expect_refusal("mount", get_path(0, "missing"), "missing");
  expect_refusal("no-such-command", "", "no-such-command");
  EXPECT_TRUE(has_failed_with(run_rollfs("fsck tcp://127.0.0.1"), "127.0.0.1"));
  EXPECT_TRUE(has_failed_with(run_rollfs("status " + get_path(0).string()), "no rollfs daemon"));
  expect_intact_volume();
}

TEST_F(InvalidInputTest, RefusesIncompatibleProtocolVersion) {
  expect_mount_refusal("-o max_protocol=0.9",
                       "cluster uses protocol version 1.4, the joining node supports none");
  expect_mount_refusal("-o max_protocol=0.9", "with max_protocol=0.9");
  expect_intact_volume();
}

TEST_F(InvalidInputTest, MkfsOverwritesVolumeOnlyWithForce) {
  expect_refusal("mkfs", "", "already formatted");
  expect_intact_volume();
  ASSERT_TRUE(apply_node_action(0, "stop"));

  ASSERT_TRUE(has_succeeded(run_rollfs("mkfs --force " + get_disk_url())));
  ASSERT_TRUE(apply_node_action(0, "start"));
  EXPECT_THAT(list_directory(get_path(0)), testing::IsEmpty());
}

TEST_F(InvalidInputTest, MkfsAndFsckRefuseVolumeInUse) {
  ASSERT_TRUE(apply_node_action(0, "start"));
  for (const std::string command : {"mkfs ", "mkfs --force ", "fsck "}) {
    EXPECT_TRUE(has_failed_with(run_rollfs(command + get_disk_url()), "in use"));
  }
  EXPECT_EQ(get_status(0).at("rejoin_count"), 0);
  ASSERT_TRUE(apply_node_action(0, "stop"));
  expect_intact_volume();
}

TEST_F(InvalidInputTest, NodeAndDiskRejectMalformedMessages) {
  ASSERT_TRUE(apply_node_action(0, "start"));
  const std::string disk_address = get_disk_url().substr(std::string_view("tcp://").size());
  const std::string oversized_frame(64, '\xff');
  const std::string invalid_frame = std::string("\x40\0\0\0", 4) + generate_data(1, 64);
  for (const std::string& data : {oversized_frame, invalid_frame}) {
    expect_rejection(get_status(0).at("address"), data);
    expect_rejection(disk_address, data);
  }

  EXPECT_THAT(read_file(get_directory() / "logs/node-0.log"),
              testing::HasSubstr("closed an incoming peer connection: "));
  write_file(get_path(0, "other"), "data");
  EXPECT_EQ(get_status(0).at("rejoin_count"), 0);
}

}  // namespace
}  // namespace rollfs
