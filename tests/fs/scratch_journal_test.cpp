// What the next incarnation finds in the memory of a ScratchJournal.
#include "fs/inode/scratch_journal.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

constexpr InodeId kFile{7, 1};

TEST(ScratchJournalTest, KeepsTheLastPublishedWriteAndDropsAnInterruptedOne) {
  Bytes memory(kMiB);
  ScratchJournal journal;
  journal.attach_memory(memory);
  ScratchJournal::FileBlocks blocks;
  for (uint64_t size = 1; size <= 1000; ++size) {
    ASSERT_TRUE(journal.can_add(blocks, 2));
    journal.add_blocks(kFile, 3, Bytes(2 * kBlockSize, static_cast<std::byte>(size % 7)));
    journal.publish_write(blocks, {.size = size});
  }
  journal.add_blocks(kFile, 4, Bytes(2 * kBlockSize, std::byte{9}));

  ScratchJournal second;
  second.attach_memory(memory);
  ScratchJournal::FileBlocks other_blocks;
  second.add_blocks({8, 1}, 0, Bytes(kBlockSize));
  second.publish_write(other_blocks, {});
  second.erase_blocks(other_blocks);

  ScratchJournal third;
  third.attach_memory(memory);
  EXPECT_EQ(third.find_inherited_file({8, 1}), nullptr);
  const ScratchJournal::FileBlocks* const inherited = third.find_inherited_file(kFile);
  ASSERT_NE(inherited, nullptr);
  EXPECT_EQ(third.get_latest_fields(*inherited).size, 1000);
  EXPECT_TRUE(std::ranges::equal(third.copy_run(*inherited, 3, 10).get_span(),
                                 Bytes(2 * kBlockSize, std::byte{1000 % 7})));
}

TEST(ScratchJournalTest, AcceptsNoBlockWithoutMemory) {
  ScratchJournal journal;
  journal.attach_memory({});
  EXPECT_FALSE(journal.can_add({}, 1));
}

}  // namespace
}  // namespace rollfs
