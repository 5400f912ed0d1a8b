#include "fuse/protocol/kernel_limits.h"

#include <fstream>

#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

TEST(KernelLimitsTest, AcceptsTheDefaultsAndAKernelWithoutTheSettings) {
  const TemporaryDirectory directory;
  EXPECT_OK(check_kernel_limits(directory.get_path()));
  std::ofstream(directory.get_path() / "max_pages_limit") << "256\n";
  std::ofstream(directory.get_path() / "default_request_timeout") << "0\n";
  std::ofstream(directory.get_path() / "max_request_timeout") << "0\n";
  EXPECT_OK(check_kernel_limits(directory.get_path()));
}

TEST(KernelLimitsTest, NamesEachSettingThatOverridesTheInitReply) {
  for (const std::string name :
       {"max_pages_limit", "default_request_timeout", "max_request_timeout"}) {
    const TemporaryDirectory directory;
    std::ofstream(directory.get_path() / name) << "15\n";
    const Result<> result = check_kernel_limits(directory.get_path());
    ASSERT_EQ(get_error_code(result), EINVAL);
    EXPECT_THAT(result.error().message, testing::HasSubstr("fs.fuse." + name + " is 15"));
  }
}

}  // namespace
}  // namespace rollfs
