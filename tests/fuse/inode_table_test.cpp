#include "fuse/state/inode_table.h"

#include <sys/mman.h>

#include "fuse/state/shared_state.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr InodeId kFirstId{.number = 7, .generation = 1};
constexpr InodeId kSecondId{.number = 7, .generation = 2};

TEST(InodeTableTest, CountsLookupsAndReusesIdentifiers) {
  InodeTable table;
  EXPECT_EQ(table.find_inode(kRootInode), FUSE_ROOT_ID);
  const KernelInodeId first = table.add_lookup(kFirstId, false).value();
  EXPECT_EQ(table.add_lookup(kFirstId, false).value(), first);
  EXPECT_EQ(table.get_inode(first).lookup_count, 2);
  EXPECT_EQ(table.find_inode(kSecondId), 0);

  table.set_name({FUSE_ROOT_ID, "name"}, first);
  table.erase_inode(first);
  EXPECT_EQ(table.get_non_directory_count(), 0);
  EXPECT_EQ(table.add_lookup(kSecondId, false).value(), first);
  EXPECT_EQ(table.remove_name({FUSE_ROOT_ID, "name"}), 0);
}

// A file handle is an index and a generation, which all versions of a file share.
TEST(InodeTableTest, NextDaemonGivesNoIndexToAnotherVersion) {
  constexpr RecordNumber kFileCount = 2048;
  const auto cycle_inodes = [&](InodeTable& table, bool is_snapshot) {
    std::set<KernelInodeId> indexes;
    for (RecordNumber number = 100; number < 100 + kFileCount; ++number) {
      const InodeId id{number, 1};
      indexes.insert(table.add_lookup(is_snapshot ? make_snapshot_id(1, id) : id, false).value());
    }
    for (const KernelInodeId index : indexes) {
      table.publish_inode(index);
      table.erase_inode(index);
    }
    return indexes;
  };
  for (const bool was_snapshot : {false, true}) {
    const FileDescriptor file(::memfd_create("recovery", MFD_CLOEXEC));
    const RecoveryMemory::Pointer memory = RecoveryMemory::map_file(file.get()).value();
    InodeTable table;
    table.publish_state(*memory);
    const std::set<KernelInodeId> old_indexes = cycle_inodes(table, was_snapshot);
    StateWriter writer(/*format=*/2);
    table.save_state(writer);
    StateReader reader(/*format=*/2, writer.take_state().value());
    std::array<InodeTable, 2> successors;
    successors[0].restore_state(reader);
    ASSERT_OK(reader.check_complete());
    successors[1].recover_state(*memory);
    for (InodeTable& successor : successors) {
      const std::set<KernelInodeId> indexes = cycle_inodes(successor, !was_snapshot);
      EXPECT_EQ(std::ranges::find_first_of(indexes, old_indexes), indexes.end());
    }
  }
}

TEST(InodeTableTest, FreedInodeDoesNotAliasItsSuccessor) {
  InodeTable table;
  const KernelInodeId freed = table.add_lookup(kFirstId, false).value();
  table.mark_freed(freed);
  const KernelInodeId successor = table.add_lookup(kFirstId, false).value();
  EXPECT_NE(successor, freed);
  table.erase_inode(freed);
  EXPECT_EQ(table.find_inode(kFirstId), successor);
}

TEST(InodeTableTest, NameBelongsToTheInodeThatItLastResolvedTo) {
  InodeTable table;
  const KernelInodeId first = table.add_lookup(kFirstId, false).value();
  const KernelInodeId second = table.add_lookup(kSecondId, false).value();
  table.set_name({FUSE_ROOT_ID, "name"}, first);
  table.set_name({FUSE_ROOT_ID, "name"}, second);
  table.set_name({FUSE_ROOT_ID, "name"}, second);
  EXPECT_THAT(table.list_names(first), IsEmpty());
  EXPECT_THAT(table.list_names(second), ElementsAre(Name{FUSE_ROOT_ID, "name"}));
}

TEST(InodeTableTest, OnlyAFileKeepsSeveralNames) {
  InodeTable table;
  for (const bool is_directory : {false, true}) {
    const KernelInodeId inode = table.add_lookup(kFirstId, is_directory).value();
    table.set_name({FUSE_ROOT_ID, "old"}, inode);
    table.set_name({FUSE_ROOT_ID, "new"}, inode);
    EXPECT_EQ(table.list_names(inode).size(), is_directory ? 1 : 2);
    EXPECT_EQ(table.list_names(inode).back().text, "new");
    table.erase_inode(inode);
  }
}

TEST(InodeBitmapTest, ListsItsElements) {
  const SharedState::Pointer state = SharedState::create().value();
  InodeBitmap& bitmap = state->inodes_with_pages;
  for (const KernelInodeId inode : {1, 63, 64, 100000}) {
    bitmap.insert(inode);
  }
  bitmap.erase(63);
  bitmap.erase(62);
  EXPECT_THAT(bitmap.list_inodes(), ElementsAre(1, 64, 100000));
}

}  // namespace
}  // namespace rollfs
