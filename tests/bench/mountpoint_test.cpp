#include "bench/bench_fixture.h"
#include "tools/bench/bench_mount.h"

namespace rollfs {
namespace {

using MountpointTest = BenchFixture;

// Calls no workload, which would write into "/" if the check were missing.
TEST_F(MountpointTest, RejectsWhatIsNotADirectory) {
  write_file(directory_ / "file", "");
  EXPECT_OK(check_mountpoints(mountpoints_));
  EXPECT_EQ(get_error_code(check_mountpoints({})), EINVAL);
  EXPECT_EQ(get_error_code(check_mountpoints({mountpoints_[0], ""})), ENOENT);
  EXPECT_EQ(get_error_code(check_mountpoints({directory_ / "missing"})), ENOENT);
  EXPECT_EQ(get_error_code(check_mountpoints({directory_ / "file"})), ENOTDIR);
}

}  // namespace
}  // namespace rollfs
