#include "fuse/state/attribute_tracker.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace rollfs {
namespace {

TEST(AttributeTrackerTest, OwnershipIsUnstoredUntilTheKernelHasThePermissions) {
  AttributeTracker tracker(fuse_attr{.mode = S_IFDIR | 0700, .gid = 1});
  tracker.record_reply({.mode = S_IFDIR | 0700, .gid = 2}, 1);
  tracker.record_reply({.mode = S_IFDIR | 0770, .gid = 2}, 2);
  EXPECT_FALSE(tracker.has_stored_ownership());
  tracker.record_stored_permissions();
  tracker.record_reply({.mode = S_IFDIR | 0700, .gid = 2}, 3);
  EXPECT_TRUE(tracker.has_stored_ownership());
}

}  // namespace
}  // namespace rollfs
