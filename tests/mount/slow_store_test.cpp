// Size updates that take the daemon long to store.
#include <future>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using SlowStoreTest = ClusterFixture;

// A CREATE that finds the file of another node holds the lock of the directory meanwhile.
TEST_F(SlowStoreTest, NodesCanCreateAndExtendOneFileAtOnce) {
  constexpr size_t kNodeCount = 6;
  const Path script = get_directory().string() + ".sh";
  write_file(script, fmt::format("#!/bin/sh\nLD_PRELOAD='{}' exec '{}' \"$@\"\n", ROLLFS_SLOW_STORE,
                                 ROLLFS_EXECUTABLE));
  ASSERT_SYSCALL(::chmod(script.c_str(), 0755));
  const auto result =
      start_cluster(kNodeCount, fmt::format("--size 64G --binary '{}'", script.string()));
  remove(script);
  ASSERT_TRUE(result);
  const std::string data = generate_data(1, 4 * kKiB);
  for (int round = 0; round < 15; ++round) {
    std::vector<std::future<void>> writers(kNodeCount);
    for (size_t node = 0; node < kNodeCount; ++node) {
      writers[node] = std::async(std::launch::async, [&, node] {
        const FileDescriptor file =
            open_file(get_path(node, std::to_string(round)), O_WRONLY | O_CREAT);
        for (size_t index = 0; index < 3; ++index) {
          write_at(file, (node * 3 + index) * data.size(), data);
        }
      });
    }
  }
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(get_status(node).at("rejoin_count"), 0);
  }
}

}  // namespace
}  // namespace rollfs
