#include "fuse/operations/resolved_names.h"

#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

TEST(ResolvedNamesTest, SuccessorKnowsTheSourceThatTheTableHasLost) {
  const std::unique_ptr<Reactor> reactor = Reactor::create().value();
  EventLoop& loop = reactor->get_environment().loop;
  constexpr InodeId kFile{.number = 7, .generation = 1};
  const Name source{FUSE_ROOT_ID, "source"};
  for (const uint32_t thread_id : {0U, static_cast<uint32_t>(::getpid())}) {
    InodeTable table;
    ResolvedNames predecessor(loop, table);
    predecessor.record_lookup(thread_id, source, *table.add_lookup(kFile, /*is_directory=*/false));
    predecessor.record_lookup(/*thread_id=*/0, source, /*inode=*/0);
    ResolvedNames successor(loop, table);
    successor.inherit_state(predecessor.get_state());
    EXPECT_EQ(
        successor.list_other_names(thread_id, {FUSE_ROOT_ID, "target"}, kFile, loop.get_time()),
        std::vector{source});
  }
}

}  // namespace
}  // namespace rollfs
