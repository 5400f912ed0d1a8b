// P2 with descriptors kept open, and the atomicity of one read or write (P5).
#include <atomic>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class CoherenceTest : public ClusterFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(3, "--size 64G " + GetParam()));
  }

  [[nodiscard]] std::array<FileDescriptor, 3> open_on_every_node() const {
    return {open_file(get_path(0, "file"), O_RDWR | O_CREAT),
            open_file(get_path(1, "file"), O_RDWR), open_file(get_path(2, "file"), O_RDWR)};
  }
};

TEST_P(CoherenceTest, ReadSeesLatestOverwrite) {
  const auto files = open_on_every_node();
  for (uint64_t round = 0; round < 150; ++round) {
    const std::string data = generate_data(round, 6000);
    write_at(files.at(round % files.size()), 100, data);
    for (const FileDescriptor& file : files) {
      ASSERT_TRUE(is_same_data(read_at(file, 100, data.size()), data)) << "round " << round;
    }
  }
}

TEST_P(CoherenceTest, ReadAndFstatSeeLatestSize) {
  const auto files = open_on_every_node();
  std::string expected;
  for (uint64_t round = 0; round < 90; ++round) {
    const FileDescriptor& writer = files.at(round % files.size());
    if (round % 4 == 3) {
      expected.resize(expected.size() / 2);
      ASSERT_SYSCALL(::ftruncate(writer.get(), std::ssize(expected)));
    } else {
      const std::string data = generate_data(round, 3000);
      write_at(writer, expected.size(), data);
      expected += data;
    }
    for (const FileDescriptor& file : files) {
      ASSERT_EQ(get_attributes(file).st_size, expected.size()) << "round " << round;
      ASSERT_TRUE(is_same_data(read_all(file), expected)) << "round " << round;
    }
  }
}

TEST_P(CoherenceTest, ConcurrentReadIsNeitherStaleNorTorn) {
  constexpr size_t kSize = 512 * kKiB;
  const auto files = open_on_every_node();
  write_at(files[0], 0, std::string(kSize, '\0'));
  std::atomic<char> written_version = 0;
  const auto verify_reads = [&](const std::stop_token& stop_token, size_t node) {
    while (!stop_token.stop_requested()) {
      const char minimum_version = written_version;
      const std::string data = read_at(files.at(node), 0, kSize);
      ASSERT_TRUE(is_same_data(data, std::string(kSize, data[0])));
      ASSERT_GE(data[0], minimum_version);
    }
  };
  const std::jthread local_reader(verify_reads, 0);
  const std::jthread remote_reader(verify_reads, 1);
  for (char version = 1; version <= 100; ++version) {
    write_at(files.at(version % 2 == 0 ? 0 : 2), 0, std::string(kSize, version));
    written_version = version;
  }
}

INSTANTIATE_TEST_SUITE_P(CommitModes, CoherenceTest, testing::Values("", "-o durability=close"),
                         [](const auto& test) { return test.param.empty() ? "Default" : "Close"; });

}  // namespace
}  // namespace rollfs
