// The old daemon between the commit of a live upgrade and its exit.
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using PredecessorExitTest = ClusterFixture;

TEST_F(PredecessorExitTest, WorkerThreadCanFinishAfterTheCommit) {
  ASSERT_TRUE(start_cluster(1));
  const Path script = get_directory() / "preloaded.sh";
  write_file(script, fmt::format("#!/bin/sh\nLD_PRELOAD='{}' exec '{}' \"$@\"\n",
                                 ROLLFS_LATE_WORKER, ROLLFS_EXECUTABLE));
  ASSERT_SYSCALL(::chmod(script.c_str(), 0755));
  for (const Path& binary : {script, Path(ROLLFS_EXECUTABLE)}) {
    ASSERT_TRUE(has_succeeded(run_rollfs(
        fmt::format("upgrade node '{}' --binary '{}'", get_path(0).string(), binary.string()))));
  }
  const auto read_log = [&] { return read_file(get_directory() / "logs/node-0.log"); };
  ASSERT_TRUE(wait_until([&] { return read_log().find("the late worker") != std::string::npos; },
                         kRecoveryTimeout));
  EXPECT_THAT(read_log(), testing::HasSubstr("the late worker has succeeded"));
}

}  // namespace
}  // namespace rollfs
