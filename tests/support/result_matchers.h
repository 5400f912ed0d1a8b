// GoogleTest assertions on Result values.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result.h"

namespace rollfs {

template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  if (result) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << result.error().to_string();
}

// Returns the errno value of `result`, or 0 on success.
template <typename T>
int get_error_code(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

}  // namespace rollfs

#define ASSERT_OK(...) ASSERT_TRUE(::rollfs::is_success(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::rollfs::is_success(__VA_ARGS__))
