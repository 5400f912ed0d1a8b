#include <fmt/format.h>
#include <gtest/gtest.h>

#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

// Returns the phase of a GETATTR from the permission check of an open. `caller` calls that check.
CallPhase parse_open_phase(std::string_view caller, bool is_creating_open) {
  std::string stack;
  for (const std::string_view function : std::to_array<std::string_view>(
           {"fuse_permission", "inode_permission", caller, "path_openat", "do_sys_openat2"})) {
    stack += function.empty() ? "" : fmt::format("[<0>] {}+0x10/0x90\n", function);
  }
  return parse_call_phase(stack, is_creating_open);
}

TEST(CallPhaseTest, CreatingOpenChangesTheDirectoryEvenIfLookupOpenIsInlined) {
  EXPECT_EQ(parse_open_phase("lookup_open.isra.0", true), CallPhase::kDirectoryChange);
  EXPECT_EQ(parse_open_phase("", true), CallPhase::kDirectoryChange);
}

TEST(CallPhaseTest, OtherStepsOfAnOpenChangeNoDirectory) {
  EXPECT_EQ(parse_open_phase("", false), CallPhase::kUnknown);
  EXPECT_EQ(parse_open_phase("may_open", true), CallPhase::kUnknown);
  EXPECT_EQ(parse_open_phase("link_path_walk.part.0", true), CallPhase::kPathWalk);
}

}  // namespace
}  // namespace rollfs
