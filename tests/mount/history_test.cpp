// `rollfs bench history` on real mounts without faults, and the anomalies that it has found.
#include <sys/stat.h>
#include <sys/uio.h>

#include <future>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class MountedHistoryTest : public ClusterFixture {
 protected:
  // Requires a cluster of 3 nodes.
  nlohmann::json run_history() {
    const CommandResult result = run_rollfs(fmt::format(
        "bench history --mounts '{},{},{}' --duration 5s --interval 5ms --faulty-nodes none --json",
        get_path(0).string(), get_path(1).string(), get_path(2).string()));
    EXPECT_TRUE(nlohmann::json::accept(result.output)) << result.error_output;
    return nlohmann::json::parse(result.output);
  }
};

off_t read_size(const FileDescriptor& file) {
  struct stat attributes{};
  EXPECT_ERRNO(0, ::fstat(file.get(), &attributes));
  return attributes.st_size;
}

TEST_F(MountedHistoryTest, FindsNoViolation) {
  ASSERT_TRUE(start_cluster(3));
  const nlohmann::json report = run_history();
  EXPECT_EQ(report.at("violation_count"), 0) << report.at("violations");
}

TEST_F(MountedHistoryTest, AppendFlagAppliesToItsOwnCallOnly) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "log"), "");
  write_file(get_path(0, "other"), "old");
  const FileDescriptor other = open_file(get_path(0, "other"), O_WRONLY);
  const std::array logs = {open_file(get_path(0, "log"), O_RDWR),
                           open_file(get_path(1, "log"), O_RDWR)};
  char record = 'x';
  const iovec buffer{&record, 1};
  for (size_t index = 0; index < 20; ++index) {
    ASSERT_EQ(::pwritev2(logs.at(index % 2).get(), &buffer, 1, -1, RWF_APPEND), 1);
    ASSERT_EQ(::pwrite(other.get(), "new", 3, 0), 3);
  }
  EXPECT_EQ(read_file(get_path(1, "other")), "new");
}

TEST_F(MountedHistoryTest, TruncatingNodeShowsTheSizeThatAnotherNodeHasSeen) {
  ASSERT_TRUE(start_cluster(2));
  write_file(get_path(0, "file"), "");
  const FileDescriptor local = open_file(get_path(0, "file"), O_RDWR);
  const FileDescriptor remote = open_file(get_path(1, "file"), O_RDWR);
  for (off_t size = 1; size <= 300; ++size) {
    // Lets the kernel cache the old size.
    for (int count = 0; count < 4; ++count) {
      ASSERT_EQ(read_size(local), size - 1);
    }
    std::future<int> truncation = std::async(std::launch::async, ::ftruncate, local.get(), size);
    while (read_size(remote) < size && truncation.wait_for(0s) != std::future_status::ready) {
    }
    ASSERT_EQ(read_size(local), size);
    ASSERT_EQ(truncation.get(), 0);
  }
}

}  // namespace
}  // namespace rollfs
