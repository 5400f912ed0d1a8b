// The terms of busy directories: their cost, and their exact times and link counts after each
// event.
#include <fmt/ranges.h>

#include "fs/directory/term_message.h"
#include "fs/directory_term_fixture.h"
#include "fs/quota/quota_service.h"

namespace rollfs {
namespace {

class DirectoryTermTest : public DirectoryTermFixture {
 protected:
  void start_term(const SimulatedClusterOptions& options = {.node_count = 5}) {
    start_shared_directory(options);
    open_term();
  }

  // Nodes 1 and 2 make changes until one of them serves a term. Node 3 then joins it.
  void open_term() {
    const ProbeCounter probes;
    for (size_t turn = 0; probes.get_count("fs.term_opened") == 0; ++turn) {
      ASSERT_LT(turn, 64);
      server_ = 1 + (turn % 2);
      ASSERT_OK(get_node(server_).write_file(generate_path(), ""));
      cluster_->advance_clock(20ms);
    }
    for (const size_t index : std::array<size_t, 3>{1, 2, kWriter}) {
      create_subdirectory(index);
    }
  }

  std::string generate_path() { return fmt::format("/busy/{}", ++name_count_); }

  std::string create_subdirectory(size_t node_index) {
    const std::string path = generate_path();
    EXPECT_OK(get_node(node_index).create_directory(path));
    ++subdirectory_count_;
    return path;
  }

  void expect_exact_change(const std::function<Result<>()>& change, int subdirectory_delta) {
    const Attributes before = read_common_attributes();
    ASSERT_OK(change());
    const Attributes after = read_common_attributes();
    EXPECT_GT(after.modification_time, before.modification_time);
    EXPECT_EQ(after.change_time, after.modification_time);
    subdirectory_count_ += subdirectory_delta;
    EXPECT_EQ(after.link_count, 2 + subdirectory_count_);
  }

  // Also expects an exact change after `event`, which must leave node 0 running.
  void expect_same_attributes_after(const std::function<void()>& event) {
    const Attributes before = read_common_attributes();
    ASSERT_EQ(before.link_count, 2 + subdirectory_count_);
    event();
    const Attributes after = read_common_attributes();
    EXPECT_EQ(after.modification_time, before.modification_time);
    EXPECT_EQ(after.link_count, before.link_count);
    expect_exact_change([&] { return get_node(0).create_directory(generate_path()); }, 1);
  }

  // Returns when the mkdir of kWriter is durable, but its announcement cannot reach the server.
  void run_unannounced_mkdir(std::optional<PendingCall<Entry>>& call) {
    SimulatedNode& node = get_node(kWriter);
    const ProbeCounter probes;
    call.emplace(node, node.get_mount().create(directory_, "late", {.mode = S_IFDIR | 0755}));
    while (probes.get_count("fs.term_change_recorded") == 0) {
      cluster_->advance_clock(10us);
    }
    cluster_->set_links_blocked({kWriter}, {server_}, true);
    cluster_->advance_clock(100ms);
    ASSERT_FALSE(call->is_finished());
    ++subdirectory_count_;
  }

  uint64_t count_messages_of_changes(size_t node_count) {
    start_term({.node_count = node_count, .disk = {.size = 64 * kGiB}});
    const auto change_directory = [&] {
      ASSERT_OK(get_node(kWriter).create_directory("/busy/task"));
      ASSERT_OK(get_node(kWriter).remove_directory("/busy/task"));
    };
    change_directory();
    uint64_t count = 0;
    for (size_t round = 0; round < 8; ++round) {
      read_common_attributes();
      const ProbeCounter probes;
      const uint64_t old_count = count_lock_messages();
      change_directory();
      count += count_lock_messages() - old_count + probes.get_count("fs.term_message_sent");
    }
    return count;
  }

  static constexpr size_t kWriter = 3;

  size_t server_ = 0;
  size_t name_count_ = 0;
  int subdirectory_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryTermTest, testing::Range<uint64_t>(1, 4));

TEST_P(DirectoryTermTest, EachKindOfChangeShowsOnEveryNodeAtOnce) {
  start_term();
  const auto pick_node = [&]() -> SimulatedNode& { return get_node(generate_below(5)); };
  const ProbeCounter probes;
  expect_exact_change([&] { return pick_node().write_file("/busy/a", ""); }, 0);
  expect_exact_change([&] { return pick_node().link_file("/busy/a", "/busy/b"); }, 0);
  expect_exact_change([&] { return pick_node().rename_file("/busy/b", "/busy/c"); }, 0);
  expect_exact_change([&] { return pick_node().create_directory("/busy/d"); }, 1);
  expect_exact_change([&] { return pick_node().rename_file("/busy/d", "/busy/e"); }, 0);
  expect_exact_change([&] { return pick_node().rename_file("/busy/e", "/e"); }, -1);
  expect_exact_change(
      [&] { return pick_node().rename_file("/e", "/busy/c", RenameMode::kExchange); }, 1);
  expect_exact_change([&] { return pick_node().remove_directory("/busy/c"); }, -1);
  expect_exact_change([&] { return pick_node().unlink_file("/busy/a"); }, 0);
  EXPECT_EQ(probes.get_count("fs.term_closed"), 0);
  EXPECT_EQ(probes.get_count("fs.directory_time_published"), 0);
  EXPECT_EQ(probes.get_count("fs.tallies_gathered"), 0);
}

TEST_P(DirectoryTermTest, MessagesPerChangeDoNotGrowWithTheNodeCount) {
  const uint64_t small_count = count_messages_of_changes(8);
  EXPECT_LT(count_messages_of_changes(32), small_count * 3 / 2);
}

TEST_P(DirectoryTermTest, SlowWritersOpenATermTogether) {
  start_shared_directory({.node_count = 16, .disk = {.size = 16 * kGiB}});
  for (size_t turn = 0; turn < 48; ++turn) {
    create_subdirectory(turn % 16);
    cluster_->advance_clock(100ms);
  }
  EXPECT_EQ(probes_.get_count("fs.term_opened"), 1);
  EXPECT_EQ(probes_.get_count("fs.term_closed"), 0);
}

TEST_P(DirectoryTermTest, RareChangesOpenNoTerm) {
  start_shared_directory();
  for (size_t turn = 0; turn < 48; ++turn) {
    cluster_->advance_clock(500ms);
    create_subdirectory(turn % 5);
  }
  EXPECT_EQ(probes_.get_count("fs.term_opened"), 0);
}

TEST_P(DirectoryTermTest, IdleTermClosesAndItsTalliesAreErased) {
  start_term();
  EXPECT_EQ(require_value(get_node(0).get_attributes(directory_)).max_cache_duration, 0s);
  expect_same_attributes_after([&] {
    cluster_->advance_clock(8s);
    EXPECT_FALSE(read_directory_index(directory_).fields.has_term());
    const ProbeCounter probes;
    crash_and_restart_cluster();
    EXPECT_EQ(probes.get_count("fs.tally_adopted"), 0);
  });
}

TEST_P(DirectoryTermTest, DirectoryStaysSharedAfterALongTerm) {
  start_term();
  for (size_t turn = 0; turn < 280; ++turn) {
    create_subdirectory(turn % 5);
    cluster_->advance_clock(250ms);
  }
  create_snapshot("first");
  read_common_attributes();
  cluster_->advance_clock(100ms);
  EXPECT_EQ(probes_.get_count("fs.term_closed"), 1);
  EXPECT_EQ(probes_.get_count("fs.directory_unshared"), 0);
}

TEST_P(DirectoryTermTest, SurvivesTheLossOfAWriter) {
  start_term();
  expect_same_attributes_after([&] { kill_node(kWriter); });
  EXPECT_GT(probes_.get_count("fs.tally_adopted"), 0);
}

TEST_P(DirectoryTermTest, SurvivesTheLossOfItsServer) {
  start_term();
  expect_same_attributes_after([&] { kill_node(server_); });
  cluster_->advance_clock(1s);
  EXPECT_EQ(probes_.get_count("fs.term_opened"), 2);
}

TEST_P(DirectoryTermTest, SurvivesTheLossOfItsServerAndAllWriters) {
  start_term({.node_count = 7});
  expect_same_attributes_after([&] {
    get_node(1).kill();
    get_node(2).kill();
    kill_node(kWriter);
  });
}

TEST_P(DirectoryTermTest, SurvivesAPowerLoss) {
  start_term();
  expect_same_attributes_after([&] {
    cluster_->kill_all_nodes();
    EXPECT_THAT(require_value(cluster_->check_volume()).problems, testing::IsEmpty());
    crash_and_restart_cluster();
  });
}

TEST_P(DirectoryTermTest, AdopterAnnouncesTheLastChangeOfALostWriter) {
  start_term();
  const Timestamp old_time = read_common_attributes().modification_time;
  {
    std::optional<PendingCall<Entry>> call;
    run_unannounced_mkdir(call);
  }
  get_node(kWriter).kill();
  ASSERT_OK(get_node(0).get_attributes("/busy/late"));
  const Attributes attributes = require_value(get_node(0).get_attributes(directory_));
  EXPECT_EQ(attributes.link_count, 2 + subdirectory_count_);
  EXPECT_GT(attributes.modification_time, old_time);
  EXPECT_EQ(probes_.get_count("fs.term_closed"), 0);
}

TEST_P(DirectoryTermTest, ResumedCallIsCountedOnce) {
  start_term();
  std::optional<PendingCall<Entry>> call;
  run_unannounced_mkdir(call);
  get_node(kWriter).crash_daemon();
  cluster_->set_links_blocked({kWriter}, {server_}, false);
  ASSERT_OK(call->wait_for_result());
  EXPECT_EQ(probes_.get_count("fs.interrupted_call_finished"), 1);
  EXPECT_EQ(read_common_attributes().link_count, 2 + subdirectory_count_);
}

TEST_P(DirectoryTermTest, ProvisionalAttributesDoNotNeedTheServer) {
  start_term();
  read_common_attributes();
  get_node(server_).set_paused(true);
  const Duration start_time = cluster_->get_simulator().get_elapsed_time();
  const Attributes attributes =
      require_value(get_node(0).run_task(get_filesystem(0).get_provisional_attributes(directory_)));
  EXPECT_LT(cluster_->get_simulator().get_elapsed_time() - start_time, 10ms);
  EXPECT_TRUE(attributes.is_provisional);
  EXPECT_EQ(attributes.link_count, 2 + subdirectory_count_);
  get_node(server_).set_paused(false);
}

TEST_P(DirectoryTermTest, SurvivesTheUpgradeOfEachNode) {
  start_term();
  for (size_t index = 0; index < 5; ++index) {
    expect_same_attributes_after([&] { ASSERT_OK(get_node(index).upgrade()); });
  }
  EXPECT_EQ(probes_.get_count("fs.served_term_restored"), 1);
}

TEST_P(DirectoryTermTest, UnmountOfAWriterClosesIt) {
  start_term();
  expect_same_attributes_after([&] { ASSERT_OK(get_node(kWriter).stop()); });
  EXPECT_EQ(probes_.get_count("fs.term_closed"), 1);
  EXPECT_EQ(probes_.get_count("fs.tally_adopted"), 0);
}

TEST_P(DirectoryTermTest, RollbackClosesItAndOpensNoOther) {
  start_term();
  expect_same_attributes_after([&] { ASSERT_OK(get_node(0).change_version(kProtocol13)); });
  for (size_t turn = 0; turn < 32; ++turn) {
    create_subdirectory(turn % 5);
  }
  EXPECT_FALSE(read_directory_index(directory_).fields.has_term());
  EXPECT_EQ(probes_.get_count("fs.term_opened"), 1);
  crash_and_restart_cluster();
  EXPECT_EQ(probes_.get_count("fs.tally_adopted"), 0);
  ASSERT_OK(get_node(0).change_version(kProtocol14));
  open_term();
  EXPECT_EQ(read_common_attributes().link_count, 2 + subdirectory_count_);
}

TEST_P(DirectoryTermTest, SnapshotHasItsChanges) {
  start_term();
  const Attributes live = read_common_attributes();
  expect_same_attributes_after([&] { create_snapshot("first"); });
  open_term();
  const Attributes stored = require_value(get_node(4).get_attributes("/.snapshots/first/busy"));
  EXPECT_EQ(stored.modification_time, live.modification_time);
  EXPECT_EQ(stored.link_count, live.link_count);
}

TEST_P(DirectoryTermTest, ClosesOnAFullVolumeWithASnapshot) {
  start_shared_directory({.node_count = 5, .disk = {.size = 64 * kMiB}});
  const InodeId filler = require_value(get_node(0).create_file("/filler"));
  create_snapshot("first");
  open_term();
  while (get_node(0).append_data(filler, std::string(256 * kKiB, 'f'))) {
    create_subdirectory(kWriter);  // Keeps the term open.
    ASSERT_OK(get_node(kWriter).remove_directory(fmt::format("/busy/{}", name_count_)));
    --subdirectory_count_;
  }
  Result<> result;
  while ((result = get_node(kWriter).create_directory(generate_path()))) {
    ++subdirectory_count_;
  }
  ASSERT_EQ(get_error_code(result), ENOSPC);
  const Attributes before = read_common_attributes();
  EXPECT_EQ(before.link_count, 2 + subdirectory_count_);
  cluster_->advance_clock(8s);
  EXPECT_FALSE(read_directory_index(directory_).fields.has_term());
  EXPECT_EQ(read_common_attributes(), before);
}

TEST_P(DirectoryTermTest, ChangeOverAQuotaDoesNotCount) {
  start_shared_directory();
  require_value(get_node(0).run_task(get_filesystem(0).get_quotas().set_limit(
      {QuotaType::kProject, directory_.number}, {.inode_count = 100})));
  open_term();
  Attributes before = read_common_attributes();
  Result<> result;
  while ((result = get_node(generate_below(5)).create_directory(generate_path()))) {
    ++subdirectory_count_;
    before = read_common_attributes();
  }
  EXPECT_EQ(get_error_code(result), EDQUOT);
  EXPECT_EQ(read_common_attributes(), before);
  EXPECT_EQ(before.link_count, 2 + subdirectory_count_);
}

TEST_P(DirectoryTermTest, ExplicitTimeClosesIt) {
  start_term();
  SimulatedNode& node = get_node(0);
  const Timestamp time{1000, 1};
  ASSERT_OK(
      node.run_task(node.get_mount().set_attributes(directory_, {.modification_time = time})));
  const Attributes attributes = read_common_attributes();
  EXPECT_EQ(attributes.modification_time, time);
  EXPECT_EQ(attributes.link_count, 2 + subdirectory_count_);
}

TEST_P(DirectoryTermTest, MispredictedScratchFileShowsAfterItsFirstWrite) {
  start_shared_directory();
  SimulatedNode& node = get_node(0);
  const NewFile file{.mode = S_IFREG, .is_opened_for_update = true};
  require_value(node.run_task(node.get_mount().create(directory_, "scratch", file)));
  ASSERT_OK(node.unlink_file("/busy/scratch"));
  open_term();
  cluster_->advance_clock(500ms);
  expect_exact_change(
      [&]() -> Result<> {
        const Entry entry = TRY(node.run_task(node.get_mount().create(directory_, "kept", file)));
        return node.write_data(entry.attributes.id, 0, "data");
      },
      0);
  EXPECT_EQ(probes_.get_count("fs.scratch_file_mispredicted"), 1);
  EXPECT_EQ(probes_.get_count("fs.term_closed"), 0);
}

TEST_P(DirectoryTermTest, DirectoryCanBeRemovedDuringItsTerm) {
  start_term();
  for (const std::string& name : require_value(get_node(0).list_directory("/busy"))) {
    const std::string path = "/busy/" + name;
    ASSERT_TRUE(get_node(1).unlink_file(path) || get_node(2).remove_directory(path));
  }
  ASSERT_OK(get_node(0).remove_directory("/busy"));
  EXPECT_EQ(require_value(get_node(4).get_attributes(directory_)).link_count, 0);
  for (size_t index = 0; index < 5; ++index) {
    get_node(index).close_file(directory_);
  }
  cluster_->advance_clock(30s);
  crash_and_restart_cluster();
  EXPECT_EQ(probes_.get_count("fs.tally_adopted"), 0);
}

TEST(TermCodecTest, MatchesGoldenBytes) {
  const TermId id{{0x11, 0x22}, make_term({.slot = 2, .incarnation = 0x1000044}, 0x55)};
  EXPECT_EQ(id.term, 0x0003'000044'000055);
  const Tally tally{0x66, {0x77, -2, {0x88, 0x99}}};
  const TermMessage message{kProtocol14, TermMessageKind::kReply, 0xaa, 0xbb, id, {tally}};
  Bytes bytes = encode_term_message(message);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(bytes, "")),
            "0100040004aa00000000000000bb00000000000000"
            "1100000000000000220000005500004400000300"
            "660000000000000077000000feffffff880000000000000099000000");
  EXPECT_EQ(require_value(decode_term_message(bytes)), message);
  bytes.pop_back();
  EXPECT_EQ(get_error_code(decode_term_message(bytes)), EPROTO);

  const auto entries = encode_tally(id, tally, /*index=*/3);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_slot_sector(entries), "")),
            "0a0c0000220000001100000000000000"
            "0a0d0000feffffff5500004400000300"
            "0a0e0000770000006600000000000000"
            "0a0f0000990000008800000000000000");
  const std::vector<DecodedTally> decoded = decode_tallies(entries);
  ASSERT_EQ(decoded.size(), 1);
  EXPECT_EQ(decoded.front().id, id);
  EXPECT_EQ(decoded.front().tally, tally);
  EXPECT_THAT(decode_tallies(std::span(entries).first(3)), testing::IsEmpty());
}

}  // namespace
}  // namespace rollfs
