#include "base/result.h"

#include <memory>

#include "support/result_matchers.h"

namespace rollfs {
namespace {

Result<int> dereference_result(Result<std::unique_ptr<int>> input) {
  const std::unique_ptr<int> value = TRY(std::move(input));
  return *value;
}

TEST(ResultTest, TryYieldsValueOrReturnsError) {
  EXPECT_EQ(dereference_result(std::make_unique<int>(7)).value(), 7);
  const Result<int> failure = dereference_result(make_error(ENOSPC, "group {} is full", 3));
  ASSERT_EQ(get_error_code(failure), ENOSPC);
  EXPECT_EQ(failure.error().to_string(), "group 3 is full");
}

TEST(ResultTest, SystemErrorNamesContextAndCause) {
  errno = ENOENT;
  const Error error = make_system_error("open {}", "image").value();
  EXPECT_EQ(error.code, ENOENT);
  EXPECT_EQ(add_context(error, "mount").value().to_string(),
            "mount: open image: No such file or directory");
}

}  // namespace
}  // namespace rollfs
