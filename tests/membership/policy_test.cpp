// The pure decision functions.
#include <random>

#include "format/view_codec.h"
#include "membership/backup_assignment.h"
#include "membership/eviction_policy.h"
#include "membership/shard_assignment.h"
#include "membership/view_transition.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SlotIndex kSlotCount = 1024;

NodeId add_member(View& view, MasterPreference preference = MasterPreference::kDefault) {
  const Member candidate{.supported_versions = {view.active_version},
                         .master_preference = preference};
  const NodeId id = admit_member(view, candidate, {.slot_count = kSlotCount}).value();
  view.coordinator = view.members.front().id;
  return id;
}

View make_view(size_t member_count) {
  View view{.epoch = 1};
  for (size_t index = 0; index < member_count; ++index) {
    add_member(view);
  }
  assign_shards(View{}, view);
  return view;
}

TEST(ShardAssignmentTest, StaysBalancedAndMovesOnlyTheSurplus) {
  std::mt19937_64 random(1);
  View view = make_view(60);
  for (int step = 0; step < 400; ++step) {
    View next = begin_next_view(view, 1);
    for (uint64_t count = random() % 4; count > 0 && next.members.size() > 1; --count) {
      remove_member(next, next.members[random() % next.members.size()].id);
    }
    for (uint64_t count = random() % 4; count > 0; --count) {
      add_member(next);
    }
    next.coordinator = next.members.front().id;
    assign_shards(view, next);

    const std::vector<size_t> old_counts = count_shards_by_slot(view);
    const std::vector<size_t> counts = count_shards_by_slot(next);
    const bool is_dedicated = next.members.size() >= 3;
    const size_t master_count =
        std::min(next.members.size() - (is_dedicated ? 1 : 0), kMaxMasterCount);
    size_t gained_count = 0;
    for (const Member& member : next.members) {
      const size_t count = counts[member.id.slot];
      ASSERT_TRUE(count == 0 || count - (kShardCount / master_count) <= 1) << step;
      const size_t old_count = view.find_member(member.id) ? old_counts[member.id.slot] : 0;
      gained_count += count - std::min(count, old_count);
    }
    ASSERT_EQ(counts.size() - std::ranges::count(counts, 0), master_count);
    ASSERT_EQ(counts[next.coordinator.slot] == 0, is_dedicated);
    for (size_t index = 0; index < kShardCount; ++index) {
      const bool has_moved = view.find_member_in_slot(view.shards[index].master)->id !=
                             next.find_member_in_slot(next.shards[index].master)->id;
      ASSERT_EQ(next.shards[index].epoch, has_moved ? next.epoch : view.shards[index].epoch);
    }
    ASSERT_EQ(std::ranges::count(next.shards, next.epoch, &ShardAssignment::epoch), gained_count);
    view = next;
  }
}

TEST(ShardAssignmentTest, IncrementalBackupsEqualThoseOfAFullRanking) {
  const auto list_backups = [](const View& view, SlotIndex owner) {
    std::vector<SlotIndex> slots;
    for (const BackupAssignment& assignment : view.get_backups(owner)) {
      slots.push_back(assignment.backup);
    }
    return slots;
  };
  std::mt19937_64 random(1);
  View view = make_view(20);
  for (int step = 0; step < 300; ++step) {
    View next = begin_next_view(view, 1);
    const auto choose_member = [&]() -> Member& {
      return next.members[random() % next.members.size()];
    };
    remove_member(next, choose_member().id);
    add_member(next, random() % 4 == 0 ? MasterPreference::kNever : MasterPreference::kDefault);
    choose_member().is_suspect = random() % 4 == 0;
    next.coordinator = choose_member().id;
    View expected = next;
    assign_shards(view, next);
    assign_backups(View{}, expected);
    for (const Member& member : next.members) {
      if (!member.is_suspect) {  // A suspect keeps its backups.
        ASSERT_EQ(list_backups(next, member.id.slot), list_backups(expected, member.id.slot))
            << step;
      }
    }
    view = next;
  }
}

TEST(ShardAssignmentTest, LargeClusterMovesShardsOnlyForMastersAndPreferredMembers) {
  const View view = make_view(200);
  const auto count_moves = [&](const std::function<void(View&)>& change) {
    View next = begin_next_view(view, 1);
    change(next);
    assign_shards(view, next);
    return std::ranges::count(next.shards, next.epoch, &ShardAssignment::epoch);
  };
  EXPECT_EQ(count_moves([](View& next) { add_member(next); }), 0);
  EXPECT_EQ(count_moves([](View& next) { evict_member(next, {150, 1}); }), 0);
  EXPECT_EQ(count_moves([](View& next) { evict_member(next, {5, 1}); }), 64);
  EXPECT_EQ(count_moves([](View& next) { add_member(next, MasterPreference::kPrefer); }), 64);
}

TEST(ShardAssignmentTest, UsesNeverMembersWhenThereIsNoOther) {
  View view{.epoch = 1};
  add_member(view, MasterPreference::kNever);
  assign_shards(View{}, view);
  EXPECT_THAT(count_shards_by_slot(view), ElementsAre(kShardCount));
}

TEST(BackupAssignmentTest, ExcludesSuspectsAndKeepsTheBackupsOfUnreachableNodes) {
  const View view = make_view(10);
  View next = begin_next_view(view, 1);
  next.members[4].is_suspect = true;
  evict_member(next, {7, 1});
  for (int count = 0; count < 30; ++count) {
    add_member(next);
  }
  assign_shards(view, next);
  EXPECT_EQ(count_shards_by_slot(next)[4], 0);
  for (const Member& member : next.members) {
    EXPECT_EQ(next.get_backups(member.id.slot).size(), kMaxBackupCount);
  }
  for (const BackupAssignment& assignment : next.backups) {
    EXPECT_THAT(assignment.backup, testing::Not(testing::AnyOf(0, 7, assignment.owner)));
    EXPECT_TRUE(assignment.backup != 4 || assignment.owner == 7);
    EXPECT_TRUE(assignment.epoch == next.epoch ||
                std::ranges::count(view.backups, assignment) == 1);
  }
  for (const BackupAssignment& assignment : view.backups) {
    if ((assignment.owner == 4 || assignment.owner == 7) && assignment.backup != 7) {
      EXPECT_EQ(std::ranges::count(next.backups, assignment), 1);
    }
  }
}

TEST(ViewTransitionTest, RefusesMemberThatOverflowsRecord) {
  View view{.epoch = 1};
  Result<NodeId> id = NodeId{};
  for (int index = 0; id; ++index) {
    id = admit_member(view,
                      {.host = std::string(255, 'h'),
                       .supported_versions = {{0, 0}},
                       .node_name = fmt::format("{:255}", index)},
                      {.slot_count = kSlotCount});
  }
  EXPECT_EQ(get_error_code(id), ENOSPC);
}

TEST(ViewTransitionTest, AdmitsRegisteredNameToRecordThatAnEarlierReleaseFilled) {
  View view{.epoch = 1};
  while (get_max_view_record_size(view) < kViewCopySize) {
    view.registered_nodes.push_back(
        {fmt::format("{:255}", view.registered_nodes.size()), {{0, 0}}});
  }
  Member candidate{
      .host = std::string(255, 'h'), .supported_versions = {{0, 0}}, .node_name = "new"};
  EXPECT_EQ(get_error_code(admit_member(view, candidate, {.slot_count = kSlotCount})), ENOSPC);
  candidate.node_name = view.registered_nodes.front().name;
  ASSERT_OK(admit_member(view, candidate, {.slot_count = kSlotCount}));
  EXPECT_LE(encode_view_record(view, {.sector_size = 512}).size(), kViewCopySize);
}

TEST(ViewTransitionTest, AssignsReplayerOnlyAfterVictimAndPredecessorHaveExpired) {
  View view = make_view(3);
  const auto [survivor, replayer, victim] = std::tuple(NodeId{0, 1}, NodeId{1, 1}, NodeId{2, 1});
  evict_member(view, victim);
  assign_replayers(view, {}, {replayer});
  EXPECT_EQ(view.find_recovery(victim)->replayer, NodeId{});
  assign_replayers(view, {victim}, {replayer});
  evict_member(view, replayer);
  assign_replayers(view, {victim}, {survivor});
  EXPECT_EQ(view.find_recovery(victim)->replayer, replayer);
  view.recoveries.push_back({.id = {4, 1}, .replayer = survivor});
  assign_replayers(view, {replayer}, {survivor, {3, 1}});
  EXPECT_EQ(view.find_recovery(victim)->replayer, survivor);
}

TEST(EvictionPolicyTest, AppliesEachTimeout) {
  const auto find_cause = [](const MemberHealth& health) {
    return find_eviction_cause(health, {});
  };
  EXPECT_EQ(find_cause({.disk_silence = 1s, .refuses_connections = true}),
            EvictionCause::kProcessDead);
  EXPECT_EQ(find_cause({.network_silence = 1min, .refuses_connections = true}), std::nullopt);
  EXPECT_EQ(find_cause({5s, 5s}), EvictionCause::kSilent);
  EXPECT_EQ(find_cause({14s, 4s}), std::nullopt);
  EXPECT_EQ(find_cause({14s, 14s, false, /*has_heartbeat=*/false}), std::nullopt);
  EXPECT_EQ(find_cause({15s, 0s}), EvictionCause::kDiskLost);
}

TEST(EvictionPolicyTest, EvictsFewestMembersForFailedLinks) {
  const auto [coordinator, first, second] = std::tuple(NodeId{0, 1}, NodeId{1, 2}, NodeId{2, 3});
  const auto select_victims = [&](const std::vector<FailedLink>& links) {
    return select_link_victims(links, {}, coordinator, 10, {});
  };
  EXPECT_THAT(select_victims({{first, second, 6900ms}}), IsEmpty());
  EXPECT_THAT(select_victims({{first, second, 7s}}), ElementsAre(second));
  EXPECT_THAT(select_victims({{first, second, 15s}, {first, coordinator, 1s}}),
              ElementsAre(second));
  EXPECT_THAT(select_victims({{first, second, 15s}, {first, coordinator, 6s}}), ElementsAre(first));
  EXPECT_THAT(select_victims({{coordinator, first, 15s}, {coordinator, second, 15s}}),
              ElementsAre(coordinator));
}

}  // namespace
}  // namespace rollfs
