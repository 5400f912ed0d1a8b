// A reader of a snapshot takes no lock, so a copy must be at home before its origin points to it.
#include "wal/log_fixture.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

// Origins have the even indexes, each with its copy in the next sector.
class RecordCopyOrderTest : public LogTest {
 protected:
  static constexpr size_t kSectorCount = 40;

  void SetUp() override {
    ASSERT_OK(open_log());
    for (size_t index = 0; index < kSectorCount; index += 2) {
      const SectorPtr origin = load_sector(index);
      log_->write_record_copy(load_sector(index + 1), {.type = MetadataType::kInodeCopy}, *origin);
      update_sector(origin, "new");
    }
  }

  // Inspects the disk after each step of `task`.
  void expect_ordered_writes(Task<Result<>> task) {
    std::optional<Result<>> result;
    WaitQueue completed;
    TaskScope scope(get_loop());
    scope.spawn(store_result(std::move(task), result, completed));
    std::set<size_t> written_copies;
    ASSERT_TRUE(simulator_->run_until(
        [&] {
          for (size_t index = 0; index < kSectorCount; index += 2) {
            EXPECT_TRUE(read_home(index).version == 0 || written_copies.contains(index + 1));
            if (read_home(index + 1).version > 0) {
              written_copies.insert(index + 1);
            }
          }
          return result.has_value() || HasFailure();
        },
        10s));
    EXPECT_EQ(read_home(0), make_metadata(1, "new"));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RecordCopyOrderTest, testing::Values(1, 2));

TEST_P(RecordCopyOrderTest, HoldsInACheckpoint) { expect_ordered_writes(log_->checkpoint()); }

TEST_P(RecordCopyOrderTest, HoldsInTheFlushOfADownconversion) {
  expect_ordered_writes(log_->flush_sector(get_sector_offset(0)));
}

TEST_P(RecordCopyOrderTest, HoldsInAReplay) {
  ASSERT_OK(run_task(log_->commit()));
  crash_node();
  expect_ordered_writes(replay_log(process_.get_environment(), *device_, superblock_, kSlot));
}

}  // namespace
}  // namespace rollfs
