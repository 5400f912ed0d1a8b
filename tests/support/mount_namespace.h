// Gives each test program that includes this file a mount namespace of its own. Otherwise a new
// namespace of any other process would copy its mounts, and keep them alive after their unmount.
#pragma once

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

namespace rollfs {

class PrivateMountNamespace : public testing::Environment {
 public:
  void SetUp() override {
    if (::unshare(CLONE_NEWNS) == 0) {  // Requires root.
      ASSERT_EQ(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    }
  }
};

inline const testing::Environment* const kPrivateMountNamespace =
    testing::AddGlobalTestEnvironment(std::make_unique<PrivateMountNamespace>().release());

}  // namespace rollfs
