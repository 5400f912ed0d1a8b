// The owners and special mode bits that a change sends to the kernels of other nodes.
#include "filesystem_fixture.h"
#include "fs/open_files/open_file_codec.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 5;

class PermissionExchangeTest : public SeededFilesystemTest {
 protected:
  // Creates a file, or with an odd seed a directory, that the nodes 0 to 2 reference.
  void create_shared_inode(SimulatedClusterOptions options = {}) {
    options.node_count = kNodeCount;
    options.seed = GetParam();
    start_cluster(options);
    ASSERT_OK(GetParam() % 2 == 0 ? get_node(0).write_file("/inode", "")
                                  : get_node(0).create_directory("/inode"));
    for (size_t index = 0; index < 3; ++index) {
      id_ = require_value(get_node(index).open_file("/inode"));
    }
  }

  Task<Result<Attributes>> start_change(size_t index, AttributeChanges changes) {
    return get_node(index).get_mount().set_attributes(id_, std::move(changes));
  }

  void change_attributes(AttributeChanges changes) {
    ASSERT_OK(get_node(0).run_task(start_change(0, std::move(changes))));
  }

  std::vector<Attributes>& get_updates(size_t index) {
    return get_node(index).get_mount().get_kernel_cache_calls().updated_permissions;
  }

  // Returns the nodes whose last update has `user_id`.
  std::vector<size_t> list_nodes_with_owner(uint32_t user_id) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (get_node(index).is_running() && !get_updates(index).empty() &&
          get_updates(index).back().user_id == user_id) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  Task<Result<>> change_owner_repeatedly(size_t index, uint32_t count) {
    for (uint32_t number = 1; number <= count; ++number) {
      co_await sleep_for(get_node(index).get_loop(), generate_delay(1ms));
      CO_TRY(co_await start_change(index, {.user_id = (1000 * index) + number}));
    }
    co_return {};
  }

  InodeId id_;
};

INSTANTIATE_TEST_SUITE_P(Seed, PermissionExchangeTest, testing::Range<uint64_t>(1, 9),
                         testing::PrintToStringParamName());

TEST_P(PermissionExchangeTest, NewOwnerReachesExactlyTheOtherHolders) {
  create_shared_inode();
  change_attributes({.user_id = 7});
  EXPECT_EQ(list_nodes_with_owner(7), std::vector<size_t>({1, 2}));
  EXPECT_EQ(probes_.get_count("fs.permissions_broadcast"), 0);
}

TEST_P(PermissionExchangeTest, NewOwnerOfTheRootReachesAllNodes) {
  create_shared_inode();
  id_ = kRootInode;
  change_attributes({.user_id = 7});
  EXPECT_EQ(list_nodes_with_owner(7), std::vector<size_t>({1, 2, 3, 4}));
}

TEST_P(PermissionExchangeTest, OfTheModeOnlySpecialBitsAreSent) {
  create_shared_inode();
  change_attributes({.permissions = 0700});
  EXPECT_TRUE(get_updates(1).empty());
  for (const uint32_t bit : {S_ISUID, S_ISGID, S_ISVTX, 0}) {
    change_attributes({.permissions = 0700 | bit});
    ASSERT_FALSE(get_updates(1).empty());
    EXPECT_EQ(get_updates(1).back().mode & ALLPERMS, 0700 | bit);
  }
}

TEST_P(PermissionExchangeTest, ChangeOfANewFileSendsNoRequest) {
  create_shared_inode();
  id_ = require_value(get_node(0).create_file("/new"));
  const uint64_t request_count = probes_.get_count("fs.watcher_request_sent");
  change_attributes({.user_id = 7});
  EXPECT_EQ(probes_.get_count("fs.watcher_request_sent"), request_count);
}

TEST_P(PermissionExchangeTest, LastUpdateOfConcurrentChangesHasTheFinalOwner) {
  create_shared_inode();
  PendingCall first(get_node(0), change_owner_repeatedly(0, 20));
  PendingCall second(get_node(1), change_owner_repeatedly(1, 20));
  ASSERT_OK(first.wait_for_result());
  ASSERT_OK(second.wait_for_result());
  ASSERT_EQ(get_updates(2).size(), 40);
  EXPECT_EQ(get_updates(2).back().user_id, require_value(get_node(2).get_attributes(id_)).user_id);
}

TEST_P(PermissionExchangeTest, InodeCanBeReadButNotChangedUntilAllHoldersHaveAnswered) {
  create_shared_inode();
  change_attributes({.user_id = 6});  // Takes the inode lock from node 2.
  get_node(2).set_paused(true);
  PendingCall change(get_node(0), start_change(0, {.user_id = 7}));
  PendingCall read(get_node(0), get_node(0).get_mount().read_access_rules(id_), 100ms);
  PendingCall later_change(get_node(0), start_change(0, {.permissions = 0600}), 200ms);
  cluster_->advance_clock(300ms);
  EXPECT_FALSE(change.is_finished());
  EXPECT_TRUE(read.is_finished());
  EXPECT_FALSE(later_change.is_finished());
  get_node(2).set_paused(false);
  EXPECT_OK(later_change.wait_for_result());
}

TEST_P(PermissionExchangeTest, ChangeSurvivesTheLossOfAHolderOrOfTheMaster) {
  create_shared_inode();
  change_attributes({.user_id = 6});
  get_node(2 + generate_below(3)).kill();
  change_attributes({.user_id = 7});
  EXPECT_EQ(get_updates(1).back().user_id, 7);
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(PermissionExchangeTest, ChangesContinueThroughAnUpgradeARollbackAndAFinalize) {
  create_shared_inode({});
  PendingCall changes(get_node(0), change_owner_repeatedly(0, 300));
  ASSERT_OK(get_node(1).upgrade());
  ASSERT_OK(get_node(3).change_version(kProtocol13));
  ASSERT_OK(changes.wait_for_result());
  change_attributes({.user_id = 7000});
  EXPECT_EQ(list_nodes_with_owner(7000), std::vector<size_t>({1, 2}));
  ASSERT_OK(get_node(3).change_version(kProtocol14));
  cluster_->advance_clock(1s);
  change_attributes({.user_id = 8000});
  EXPECT_EQ(list_nodes_with_owner(8000), std::vector<size_t>({1, 2}));
}

TEST(PermissionCodecTest, EncodesTheDocumentedBytes) {
  const std::vector<std::pair<OpenFileMessageBody, std::string>> samples{
      {PermissionUpdate{{{5, 6}, 0100644, 1, 2, 3, 4, 300, 4096, {10, 11}, {12, 13}, {14, 15}}, 9},
       "01000300050700000000000000"
       "0500000000000000060000000900000000000000"
       "a481000001000000020000000300000004000000"
       "2c010000000000000010000000000000"
       "0a000000000000000b0000000c000000000000000d0000000e000000000000000f000000"},
      {HolderQuery{{5, 6}}, "01000300060700000000000000050000000000000006000000"},
      {RelayRequest{{{5, 6}, {300, 9}, true}, {{2, 3}}},
       "01000300080700000000000000"
       "0500000000000000060000002c01000000000000090000000000000001"
       "0100000002000300000000000000"},
      {HolderList{{{2, 3}}}, "010003000707000000000000000100000002000300000000000000"}};
  for (const auto& [body, expected_text] : samples) {
    Bytes bytes = encode_open_file_message({kProtocol13, 7, body});
    EXPECT_EQ(fmt::format("{:02x}", fmt::join(bytes, "")), expected_text);
    EXPECT_EQ(require_value(decode_open_file_message(bytes)).body, body);
    bytes.pop_back();
    EXPECT_EQ(get_error_code(decode_open_file_message(bytes)), EPROTO);
  }
}

}  // namespace
}  // namespace rollfs
