// A call that the kernel repeats after ESTALE, and whose request outlasts the record of that retry.
#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

class RetryTimeoutTest : public MountedSession {
 protected:
  void move_entry(const std::string& source, const std::string& target) {
    auto& entries = filesystem_.get_root().entries;
    entries[target] = entries.extract(source).mapped();
  }
};

TEST_F(RetryTimeoutTest, SlowRepeatedRenameReportsTheAbsentSource) {
  create_remotely("source", "", S_IFDIR | 0777);
  create_remotely("other", "", S_IFDIR | 0777);
  // The first attempt finds the source under both names, and the second finds two directories.
  call_on_loop([&] {
    filesystem_.set_call_observer([this, lookup_count = 0](const std::string& name) mutable {
      if (name != "lookup") {
        return;
      }
      if (++lookup_count == 2) {
        move_entry("source", "target");
      } else if (lookup_count == 3) {
        move_entry("target", "source");
        move_entry("other", "target");
      }
    });
  });
  auto result = start_blocked_call("rename", [&] {
    return get_errno(::rename(get_path("source").c_str(), get_path("target").c_str()));
  });
  std::this_thread::sleep_for(1200ms);
  call_on_loop([&] {
    filesystem_.set_call_observer(nullptr);
    move_entry("source", "moved");
  });
  unblock_calls();
  EXPECT_EQ(result.get(), ENOENT);
}

}  // namespace
}  // namespace rollfs
