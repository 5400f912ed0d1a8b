// The snapshot table, the creation protocol and schedules.
#include "fs/damage_fixture.h"
#include "fs/snapshot/snapshot_message.h"
#include "fs/snapshot/snapshot_schedule.h"
#include "sim_cluster/snapshot_calls.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SnapshotCreationTest : public DamagedVolumeTest {
 protected:
  void SetUp() override { start_cluster(); }

  Result<SnapshotCreation> run_creation(size_t index, std::string name) {
    return get_node(index).run_task(create_snapshot(get_node(index), std::move(name)));
  }
  Result<> run_destruction(size_t index, std::string name) {
    return get_node(index).run_task(destroy_snapshot(get_node(index), std::move(name)));
  }
  Result<SnapshotTable> read_table(size_t index) {
    return get_node(index).run_task(read_snapshot_table(get_node(index)));
  }
  // Includes those of incomplete snapshots.
  std::vector<std::string> list_names(size_t index) {
    std::vector<std::string> names;
    std::ranges::transform(require_value(read_table(index)).entries, std::back_inserter(names),
                           &SnapshotEntry::name);
    return names;
  }
  void wait_for_probe(std::string_view name, uint64_t count = 1) {
    const ProbeCounter probes;
    ASSERT_TRUE(
        cluster_->get_simulator().run_until([&] { return probes.get_count(name) >= count; }, 10s));
  }
  Duration measure_write(size_t index, InodeId file) {
    const Duration start_time = cluster_->get_simulator().get_elapsed_time();
    require_value(get_node(index).write_data(file, 0, "new"));
    return cluster_->get_simulator().get_elapsed_time() - start_time;
  }
  InodeId create_written_file(size_t index) {
    const InodeId file = require_value(get_node(index).create_file("/file"));
    require_value(get_node(index).write_data(file, 0, "old"));
    return file;
  }
  void create_pending_name() {
    require_value(get_node(0).create_directory("/shared"));
    share_directory("/shared");
    for (size_t index = 0; index < 6; ++index) {
      SimulatedNode& node = get_node(index % 3);
      require_value(node.open_file("/shared"));
      const InodeId file = require_value(node.create_file(fmt::format("/shared/{}", index)));
      require_value(node.unlink_file(fmt::format("/shared/{}", index)));
      node.close_file(file);
      cluster_->advance_clock(600ms);
    }
    const ProbeCounter probes;
    require_value(get_node(1).create_file("/shared/file"));
    ASSERT_EQ(probes.get_count("fs.pending_name_added"), 1);
  }
};

TEST_F(SnapshotCreationTest, RefusesInvalidAndDuplicateNames) {
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "a/b", "a\n", std::string(256, 'a')}) {
    EXPECT_EQ(get_error_code(run_creation(0, name)), EINVAL) << name;
  }
  PendingCall first(get_node(0), create_snapshot(get_node(0), "same"));
  PendingCall second(get_node(1), create_snapshot(get_node(1), "same"));
  const std::set codes{get_error_code(first.wait_for_result()),
                       get_error_code(second.wait_for_result())};
  EXPECT_THAT(codes, ElementsAre(0, EEXIST));
  EXPECT_EQ(get_error_code(run_destruction(2, "other")), ENOENT);
  EXPECT_THAT(list_names(2), ElementsAre("same"));
}

TEST_F(SnapshotCreationTest, KeepsTheMaximumCountOfLongNamesThroughAPowerLoss) {
  const InodeId file = create_written_file(1);
  const FreeSpace free_space = get_free_space(0);
  const auto make_name = [](size_t index) { return fmt::format("{:0255}", index); };
  for (size_t index = 0; index < kMaxSnapshotCount; ++index) {
    ASSERT_OK(get_node(1).write_data(file, 0, make_name(index)));
    ASSERT_OK(run_creation(index % 3, make_name(index)));
  }
  EXPECT_EQ(get_error_code(run_creation(0, "excess")), EMLINK);
  crash_and_restart_cluster();
  for (size_t count = 0; count < kMaxSnapshotCount; ++count) {
    const std::string name = make_name(count * 77 % kMaxSnapshotCount);
    ASSERT_TRUE(has_content(get_node(2).read_file("/.snapshots/" + name + "/file"), name));
    ASSERT_OK(run_destruction(count % 3, name));
  }
  // The two copies of the table and the index of the dead lists remain.
  EXPECT_TRUE(wait_for_free_space(0, {free_space.block_count - 3, free_space.record_count}));
}

TEST_F(SnapshotCreationTest, ContainsAPendingName) {
  create_pending_name();
  EXPECT_EQ(require_value(run_creation(0, "first")).attempt_count, 1);
  ASSERT_OK(get_node(1).unlink_file("/shared/file"));
  EXPECT_THAT(require_value(get_node(2).list_directory("/.snapshots/first/shared")),
              ElementsAre("file"));
}

TEST_F(SnapshotCreationTest, ContainsThePendingNameOfADeadNode) {
  create_pending_name();
  get_node(1).kill();
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return cluster_->is_stable(); }, 30s));
  ASSERT_OK(run_creation(2, "first"));
  EXPECT_THAT(require_value(get_node(2).list_directory("/.snapshots/first/shared")),
              ElementsAre("file"));
}

TEST_F(SnapshotCreationTest, ContainsDeferredWrites) {
  start_cluster({.mount = {.filesystem = {.durability = DurabilityMode::kClose}}});
  SimulatedNode& writer = get_node(1);
  const NewFile new_file{.mode = S_IFREG, .is_opened_for_writing = true};
  const InodeId file =
      require_value(writer.run_task(writer.get_mount().create(kRootInode, "file", new_file)))
          .attributes.id;
  ASSERT_OK(writer.run_task(writer.get_mount().open_descriptor(file, DescriptorMode::kReadWrite)));
  ASSERT_OK(writer.append_data(file, "x"));
  ASSERT_OK(writer.append_data(file, "x"));
  ASSERT_GT(probes_.get_count("fs.change_deferred"), 0);
  PendingCall creation(get_node(0), create_snapshot(get_node(0), "first"));
  while (!creation.is_finished()) {
    ASSERT_OK(writer.append_data(file, "x"));
    cluster_->advance_clock(100us);
  }
  EXPECT_EQ(require_value(creation.wait_for_result()).attempt_count, 1);
  kill_node(1);
  EXPECT_THAT(require_value(get_node(2).read_file("/.snapshots/first/file")),
              testing::MatchesRegex("xx+"));
}

TEST_F(SnapshotCreationTest, PausedMemberStartsNoHold) {
  get_node(2).set_paused(true);
  ASSERT_GT(require_value(run_creation(0, "first")).attempt_count, 1);
  EXPECT_EQ(probes_.get_count("fs.snapshot_hold_started"), 2);
  get_node(2).kill();
}

TEST_F(SnapshotCreationTest, RetriesWithANewNumberAfterAHoldHasExpired) {
  for (const size_t paused_index : {0, 2}) {
    start_cluster();
    const InodeId file = create_written_file(1);
    PendingCall creation(get_node(0), create_snapshot(get_node(0), "first"));
    wait_for_probe("fs.snapshot_hold_started", 3);
    get_node(paused_index).set_paused(true);
    EXPECT_THAT(measure_write(1, file), testing::AllOf(testing::Gt(400ms), testing::Lt(600ms)));
    get_node(paused_index).set_paused(false);
    EXPECT_GT(require_value(creation.wait_for_result()).entry.epoch, 0);
    EXPECT_THAT(list_names(1), ElementsAre("first"));
    EXPECT_TRUE(has_content(get_node(2).read_file("/.snapshots/first/file"), "new"));
  }
}

TEST_F(SnapshotCreationTest, RenewsTheHoldsOnSlowLinks) {
  start_cluster({.mount = {.network_delay = 125ms}});
  cluster_->advance_clock(30s);  // Until its links are open, a new member is unreachable.
  const SnapshotCreation creation = require_value(run_creation(0, "first"));
  EXPECT_EQ(creation.attempt_count, 1);
  EXPECT_GT(creation.hold_duration, 450ms);
}

TEST_F(SnapshotCreationTest, RetriesAfterAGapBetweenRenewals) {
  start_cluster({.mount = {.network_delay = 125ms}});
  cluster_->advance_clock(30s);  // Until its links are open, a new member is unreachable.
  PendingCall creation(get_node(0), create_snapshot(get_node(0), "first"));
  wait_for_probe("fs.snapshot_epoch_entered", 3);
  get_node(1).set_paused(true);
  cluster_->advance_clock(550ms);
  get_node(1).set_paused(false);
  EXPECT_GT(require_value(creation.wait_for_result()).attempt_count, 1);
}

TEST_F(SnapshotCreationTest, CoordinatorRemovesTheSnapshotOfADeadCreator) {
  const InodeId file = create_written_file(1);
  const PendingCall creation(get_node(0), create_snapshot(get_node(0), "first"));
  wait_for_probe("fs.snapshot_epoch_entered", 2);
  get_node(0).kill();
  EXPECT_LT(measure_write(1, file), 600ms);
  EXPECT_EQ(get_error_code(get_node(1).get_attributes("/.snapshots/first")), ENOENT);
  cluster_->advance_clock(30s);
  EXPECT_THAT(list_names(1), IsEmpty());
}

TEST_F(SnapshotCreationTest, NodesInDifferentEpochsShareAFileAfterAnAbort) {
  create_written_file(1);
  ASSERT_OK(run_creation(0, "first"));
  const PendingCall creation(get_node(0), create_snapshot(get_node(0), "aborted"));
  wait_for_probe("fs.snapshot_hold_started", 3);
  cluster_->set_links_blocked({0}, {2}, true);
  wait_for_probe("fs.snapshot_epoch_entered", 2);
  kill_node(0);
  for (const size_t index : {1, 2, 1, 2}) {
    ASSERT_OK(get_node(index).write_file("/file", std::to_string(index)));
  }
  ASSERT_OK(run_creation(2, "second"));
  ASSERT_OK(get_node(2).unlink_file("/file"));
  cluster_->advance_clock(30s);
  EXPECT_TRUE(has_content(get_node(1).read_file("/.snapshots/first/file"), "old"));
  EXPECT_TRUE(has_content(get_node(1).read_file("/.snapshots/second/file"), "2"));
}

TEST_F(SnapshotCreationTest, UsesTheCopyOfADamagedTable) {
  expects_clean_volume_ = false;  // The damaged block leaks.
  ASSERT_OK(run_creation(0, "first"));
  ASSERT_OK(cluster_->stop_all_nodes());
  const SystemRecord record =
      require_value(decode_system_record(read_record(kSystemRecord), cluster_->get_superblock()));
  flip_bit((record.at(static_cast<size_t>(SystemFile::kSnapshotTable)).block * kBlockSize) +
           kEnvelopeSize);
  ASSERT_OK(cluster_->start_all_nodes());
  ASSERT_OK(run_creation(1, "second"));
  EXPECT_THAT(list_names(2), ElementsAre("first", "second"));
}

TEST_F(SnapshotCreationTest, ReusesNoNumberAfterTheLossOfTheTable) {
  ASSERT_OK(run_creation(0, "first"));
  create_written_file(0);
  ASSERT_OK(cluster_->stop_all_nodes());
  const SystemRecord record =
      require_value(decode_system_record(read_record(kSystemRecord), cluster_->get_superblock()));
  for (const SystemFile file : {SystemFile::kSnapshotTable, SystemFile::kSnapshotTableCopy}) {
    flip_bit((record.at(static_cast<size_t>(file)).block * kBlockSize) + kEnvelopeSize);
  }
  expects_clean_volume_ = false;
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_OK(get_node(1).write_file("/file", "new"));
  const Result<SnapshotCreation> creation = run_creation(1, "second");
  ASSERT_FALSE(creation);
  EXPECT_THAT(creation.error().message, HasSubstr("the snapshot table is lost"));
}

TEST_F(SnapshotCreationTest, ScheduleSurvivesItsCoordinatorAndKeepsManualSnapshots) {
  ASSERT_OK(run_creation(1, "hourly-manual"));
  ASSERT_OK(get_node(1).run_task(set_snapshot_schedule(get_node(1), {1, 1, 0})));
  ASSERT_TRUE(get_node(0).get_status().is_coordinator);
  wait_for_probe("fs.snapshot_epoch_entered", 4);
  kill_node(0);
  cluster_->advance_clock(30s);
  EXPECT_THAT(list_names(2),
              ElementsAre("hourly-manual", "hourly-2025-01-01-00", "daily-2025-01-01"));
  ASSERT_OK(cluster_->stop_all_nodes());
  cluster_->advance_clock(3h);
  ASSERT_OK(cluster_->start_all_nodes());
  cluster_->advance_clock(30s);
  EXPECT_THAT(list_names(2),
              ElementsAre("hourly-manual", "daily-2025-01-01", "hourly-2025-01-01-03"));
}

enum class Disturbance : uint8_t { kKill, kPause, kJoin, kLeave, kUpgrade, kPowerLoss };

class SnapshotDisturbanceTest : public SnapshotCreationTest,
                                public testing::WithParamInterface<Disturbance> {
 protected:
  void disturb_node(SimulatedNode& node) {
    switch (GetParam()) {
      case Disturbance::kKill:
        node.kill();
        break;
      case Disturbance::kPause:
        node.set_paused(true);
        cluster_->advance_clock(600ms);
        node.set_paused(false);
        break;
      case Disturbance::kJoin:
        break;
      case Disturbance::kLeave:
        require_value(node.stop());
        break;
      case Disturbance::kUpgrade:
        require_value(node.upgrade());
        break;
      case Disturbance::kPowerLoss:
        crash_and_restart_cluster();
    }
    require_value(cluster_->start_all_nodes());
  }

  // Returns false if the creation takes fewer than `step_count` steps.
  bool disturb_creation(size_t step_count, size_t victim_index) {
    start_cluster({.seed = step_count});
    require_value(get_node(1).write_file("/cause", "old"));
    require_value(get_node(2).write_file("/effect", "old"));
    if (GetParam() == Disturbance::kJoin) {
      require_value(get_node(2).stop());
    }
    PendingCall creation(get_node(0), create_snapshot(get_node(0), "first"));
    cluster_->get_simulator().run_until([&] { return creation.is_finished() || step_count-- == 0; },
                                        10s);
    const bool is_disturbed = !creation.is_finished();
    disturb_node(get_node(victim_index));
    require_value(get_node(2).write_data(require_value(get_node(2).open_file("/cause")), 0, "new"));
    require_value(
        get_node(1).write_data(require_value(get_node(1).open_file("/effect")), 0, "new"));
    const bool is_created = creation.wait_for_result().has_value();
    EXPECT_TRUE(is_created || victim_index == 0 || GetParam() == Disturbance::kPowerLoss);
    if (is_created || get_node(1).get_attributes("/.snapshots/first")) {
      std::string contents = require_value(get_node(1).read_file("/.snapshots/first/cause"));
      contents += require_value(get_node(2).read_file("/.snapshots/first/effect"));
      EXPECT_THAT(contents, testing::AnyOf("oldold", "newold", "newnew"));
    }
    EXPECT_OK(cluster_->wait_until_stable());
    EXPECT_OK(cluster_->run_fsck());
    return is_disturbed;
  }
};

TEST_P(SnapshotDisturbanceTest, LeavesOneInstantOrNoSnapshot) {
  size_t step_count = 1;
  while (disturb_creation(step_count, step_count % 2 == 0 ? 0 : 2)) {
    ASSERT_FALSE(HasFailure()) << "after " << step_count << " steps";
    step_count += 7;
  }
  EXPECT_GT(step_count, 50);
}

INSTANTIATE_TEST_SUITE_P(Disturbances, SnapshotDisturbanceTest,
                         testing::Values(Disturbance::kKill, Disturbance::kPause,
                                         Disturbance::kJoin, Disturbance::kLeave,
                                         Disturbance::kUpgrade, Disturbance::kPowerLoss));

TEST(SnapshotScheduleTest, NamesEachPeriodAndExpiresOnlyItsOldestSnapshots) {
  SnapshotTable table{.current_epoch = 9, .schedule = {2, 1, 1}};
  for (const char* name : {"hourly-a", "daily-2027-01-01", "hourly-b", "hourly-c", "hourly-d"}) {
    table.entries.push_back({static_cast<Epoch>(table.entries.size()), name, {}, true, true});
  }
  EXPECT_THAT(list_due_snapshots(table, {1'798'808'400}),
              ElementsAre("hourly-2027-01-01-13", "weekly-2026-W53"));
  EXPECT_THAT(list_expired_snapshots(table), ElementsAre("hourly-b", "hourly-a"));
  table.schedule = {};
  EXPECT_THAT(list_due_snapshots(table, {}), IsEmpty());
  EXPECT_THAT(list_expired_snapshots(table), IsEmpty());
  EXPECT_EQ(get_error_code(check_schedule({200, 50, 6})), EINVAL);
}

TEST(SnapshotCodecTest, TableMatchesItsGoldenBytes) {
  using namespace std::string_literals;
  const std::string golden = "\7\0\0\0\1\0\2\0\3\0\1\0\6\0\0\0\4\0\0\0\0\0\0\0\5\0\0\0\3\2ab"s;
  SnapshotTable table{7, {1, 2, 3}, {{6, "ab", {4, 5}, true, true}}};
  EXPECT_EQ(as_text(encode_snapshot_table(table)), golden);
  EXPECT_EQ(decode_snapshot_table(as_bytes(golden)), table);
  for (size_t size = 1; size < golden.size(); ++size) {
    EXPECT_FALSE(decode_snapshot_table(as_bytes(golden).first(size))) << size;
  }
  table.current_epoch = 6;
  EXPECT_EQ(get_error_code(decode_snapshot_table(encode_snapshot_table(table))), kErrorCorrupt);
}

TEST(SnapshotCodecTest, MessageMatchesItsGoldenBytes) {
  using namespace std::string_literals;
  const std::string golden = "\1\0\3\0\2\0\0\0\0\0\0\0\4\5\0\0\0\6\0\0\0\0\0\0\0\1\7\0ab"s;
  const SnapshotMessage message{{1, 3}, 2, {SnapshotStep::kEnter, 5, 6}, true, 7, "ab"};
  EXPECT_EQ(as_text(encode_snapshot_message(message)), golden);
  EXPECT_EQ(decode_snapshot_message(as_bytes(golden)), message);
  EXPECT_EQ(get_error_code(decode_snapshot_message(as_bytes(golden).first(27))), EPROTO);
}

}  // namespace
}  // namespace rollfs
