// The sizes and the uses of files that several nodes have open.
#include "dlm/lock_table.h"
#include "filesystem_fixture.h"
#include "fs/open_files/open_file_codec.h"
#include "fs/volume.h"

namespace rollfs {
namespace {

using enum DescriptorMode;

constexpr std::string_view kRecord = "0123456789";

class OpenFileTest : public SeededFilesystemTest {
 protected:
  // Creates an empty file that every node references.
  void create_shared_file(SimulatedClusterOptions options = {.node_count = 4}) {
    options.seed = GetParam();
    start_cluster(options);
    ASSERT_OK(get_node(0).write_file("/file", ""));
    for (size_t index = 0; index < options.node_count; ++index) {
      id_ = require_value(get_node(index).open_file("/file"));
    }
    const std::shared_ptr<const View> view = get_node(0).get_status().view;
    const ShardIndex shard = get_shard_index(make_lock_name(LockType::kInode, id_.number));
    for (size_t index = 0; index < options.node_count; ++index) {
      if (get_node(index).get_status().id.value_or(NodeId{}).slot == view->shards[shard].master) {
        master_ = index;
      } else {
        clients_.push_back(index);
      }
    }
  }

  SimulatedMount& get_mount(size_t index) { return get_node(index).get_mount(); }
  uint64_t get_cached_size(size_t index) { return get_mount(index).get_cached_size(id_); }
  uint64_t count_requests() { return probes_.get_count("fs.watcher_request_sent"); }

  Result<> open_descriptor(size_t index, DescriptorMode mode) {
    return get_node(index).run_task(get_mount(index).open_descriptor(id_, mode));
  }

  void set_permissions(size_t index, uint32_t permissions) {
    ASSERT_OK(get_node(index).run_task(
        get_mount(index).set_attributes(id_, {.permissions = permissions})));
  }

  // Checks that no append starts with a cached size below that after the appends that have
  // returned.
  Task<Result<>> append_records(size_t index, int count, std::vector<size_t> readers) {
    for (; count > 0; --count) {
      const uint64_t offset = get_cached_size(index);
      EXPECT_GE(offset, returned_size_) << "node " << index;
      CO_TRY(co_await get_mount(index).write(id_, offset, as_bytes(kRecord), {.is_append = true}));
      get_mount(index).record_own_change(id_, offset + kRecord.size());
      returned_size_ += kRecord.size();
      for (const size_t reader : readers) {
        EXPECT_GE(get_cached_size(reader), returned_size_) << "reader " << reader;
      }
    }
    co_return {};
  }

  Task<Result<>> resize_randomly(size_t index, int count) {
    for (; count > 0; --count) {
      co_await sleep_for(get_node(index).get_loop(), generate_delay(2ms));
      CO_TRY(co_await get_mount(index).set_attributes(id_, {.size = generate_below(1000)}));
    }
    co_return {};
  }

  // Leaves node `index` with every lock that a later write needs. An empty file needs fewer.
  void write_first_record(size_t index) {
    ASSERT_OK(get_node(index).append_data(id_, kRecord));
    ASSERT_OK(get_node(index).write_data(id_, 0, kRecord));
  }

  void finish_calls() {
    for (PendingCall<void>& call : calls_) {
      EXPECT_OK(call.wait_for_result());
    }
    calls_.clear();
  }

  InodeId id_;
  size_t master_ = 0;  // Of the kInode lock.
  std::vector<size_t> clients_;
  uint64_t returned_size_ = 0;
  std::deque<PendingCall<void>> calls_;
};

class OpenFileFaultTest : public OpenFileTest {};

class ManyWatchersTest : public OpenFileTest {
 protected:
  static constexpr size_t kNodeCount = 24;

  void open_everywhere(SimulatedClusterOptions options = {.node_count = kNodeCount}) {
    options.disk.size = 1024 * kGiB;  // Has enough slots.
    create_shared_file(options);
    for (size_t index = 0; index < options.node_count; ++index) {
      ASSERT_OK(open_descriptor(index, kRead));
    }
    ASSERT_OK(get_node(clients_[0]).truncate_file(id_, 1));
  }

  void expect_size_on_watchers(uint64_t size, size_t first_client = 1) {
    for (const size_t index : std::span(clients_).subspan(first_client)) {
      EXPECT_EQ(get_cached_size(index), size) << "node " << index;
    }
  }

  Task<Result<>> resize_and_check(uint64_t count) {
    for (; count > 0; --count) {
      CO_TRY(co_await get_mount(clients_[0]).set_attributes(id_, {.size = count + 1}));
      expect_size_on_watchers(count + 1);
    }
    co_return {};
  }
};

INSTANTIATE_TEST_SUITE_P(Seed, ManyWatchersTest, testing::Values(1, 2),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Seed, OpenFileTest, testing::Values(1), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, OpenFileFaultTest, testing::Range<uint64_t>(1, 13),
                         testing::PrintToStringParamName());

TEST_P(OpenFileTest, EachChangeOfTheSizeReachesAnOpenFileBeforeItReturns) {
  create_shared_file(
      {.node_count = 3, .mount = {.filesystem = {.durability = DurabilityMode::kClose}}});
  ASSERT_OK(open_descriptor(0, kWrite));
  ASSERT_OK(open_descriptor(1, kRead));
  ASSERT_OK(get_node(0).append_data(id_, kRecord));
  EXPECT_EQ(get_cached_size(1), 10);
  ASSERT_OK(get_node(2).truncate_file(id_, 5000));
  EXPECT_EQ(get_cached_size(1), 5000);
  ASSERT_OK(get_node(0).run_task(
      get_mount(0).change_range(id_, {.offset = 0, .size = 9000, .extends_file = true})));
  EXPECT_EQ(get_cached_size(1), 9000);
  ASSERT_OK(get_node(0).truncate_file(id_, 3));
  EXPECT_EQ(get_cached_size(1), 3);
  kill_node(0);
  EXPECT_EQ(require_value(get_node(2).get_attributes(id_)).size, 3);
}

TEST_P(OpenFileTest, SlowWatcherHandlesARepeatedUpdateOnce) {
  create_shared_file();
  ASSERT_OK(open_descriptor(1, kRead));
  OpenFileModel& kernel = get_mount(1).get_open_files();
  kernel.set_update_delay(3s);
  const uint64_t update_count = kernel.get_update_count();
  ASSERT_OK(get_node(0).truncate_file(id_, 5));
  EXPECT_GT(count_requests(), 10);
  EXPECT_EQ(kernel.get_update_count(), update_count + 1);
}

TEST_P(ManyWatchersTest, WriterNeedsNoLinkToTheWatchers) {
  open_everywhere();
  cluster_->set_links_blocked({clients_[0]}, {clients_[1], clients_[2]}, true);
  calls_.emplace_back(get_node(clients_[0]), resize_and_check(1));
  cluster_->advance_clock(100ms);
  EXPECT_TRUE(calls_.front().is_finished());
  cluster_->set_links_blocked({clients_[0]}, {clients_[1], clients_[2]}, false);
  finish_calls();
}

TEST_P(ManyWatchersTest, SlowWatchersGetOneRequestEach) {
  open_everywhere();
  const std::vector<size_t> watchers(clients_.begin() + 1, clients_.end());
  const uint64_t request_count = count_requests();
  cluster_->set_links_blocked(watchers, {master_}, true);
  calls_.emplace_back(get_node(clients_[0]), resize_and_check(1));
  cluster_->advance_clock(250ms);
  ASSERT_FALSE(calls_.front().is_finished());
  cluster_->set_links_blocked(watchers, {master_}, false);
  finish_calls();
  EXPECT_LE(count_requests() - request_count, kNodeCount + 4);  // The relay request is repeated.
}

TEST_P(ManyWatchersTest, WriterLearnsWhichNodesHaveClosedTheFile) {
  open_everywhere();
  for (size_t index = 0; index < kNodeCount; ++index) {
    get_mount(index).close_descriptors(id_);
  }
  ASSERT_OK(get_node(clients_[0]).truncate_file(id_, 2));
  const uint64_t request_count = count_requests();
  ASSERT_OK(get_node(clients_[0]).truncate_file(id_, 3));
  EXPECT_EQ(count_requests(), request_count);
}

TEST_P(ManyWatchersTest, SizesArriveAcrossAnUpgradeAndTheLossOfTheRelayAndARollback) {
  open_everywhere({.node_count = 12});
  calls_.emplace_back(get_node(clients_[0]), resize_and_check(1500));
  cluster_->advance_clock(generate_delay(10ms));
  ASSERT_OK(get_node(master_).upgrade());
  cluster_->advance_clock(100ms + generate_delay(10ms));
  kill_node(master_);
  ASSERT_FALSE(calls_.front().is_finished());
  ASSERT_OK(get_node(clients_[1]).change_version(kProtocol13));
  finish_calls();
  EXPECT_GT(probes_.get_count("fs.size_relayed"), 1);
}

TEST_P(ManyWatchersTest, StaggeredRecoveriesRefreshEachFileOnce) {
  constexpr size_t kVictimCount = 6;
  open_everywhere();
  const uint64_t refresh_count = probes_.get_count("fs.size_refreshed");
  for (const size_t index : std::span(clients_).last(kVictimCount)) {
    get_node(index).kill();
    cluster_->advance_clock(600ms);
  }
  cluster_->advance_clock(15s);
  EXPECT_GT(probes_.get_count("fs.size_refreshed"), refresh_count);
  EXPECT_LE(probes_.get_count("fs.size_refreshed") - refresh_count, kNodeCount - kVictimCount);
}

TEST_P(ManyWatchersTest, ExecutionFindsAWriterThatItsGrantOmits) {
  open_everywhere();
  const size_t writer = clients_[0];  // It becomes the last watcher.
  for (size_t index = 0; index < kNodeCount; ++index) {
    get_mount(index).close_descriptors(id_);
  }
  cluster_->advance_clock(1s);
  ASSERT_OK(get_node(clients_[1]).truncate_file(id_, 2));
  ASSERT_OK(open_descriptor(writer, kWrite));
  for (const size_t index : std::span(clients_).subspan(1)) {
    ASSERT_OK(open_descriptor(index, kRead));
  }
  set_permissions(writer, 0755);
  EXPECT_EQ(get_error_code(open_descriptor(clients_[1], kExecute)), ETXTBSY);
}

TEST_P(OpenFileTest, SendsNothingForAFileThatOtherNodesOnlyReferenceOrHaveClosed) {
  create_shared_file();
  ASSERT_OK(open_descriptor(0, kReadWrite));
  ASSERT_OK(get_node(0).append_data(id_, kRecord));
  EXPECT_EQ(count_requests() + probes_.get_count("fs.open_file_watched"), 0);

  ASSERT_OK(open_descriptor(1, kRead));
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(get_node(0).write_data(id_, 0, "overwrite"));
  }
  EXPECT_EQ(count_requests(), 1);  // Only the first overwrite repeats the size.
  get_mount(1).close_descriptors(id_);
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(get_node(0).append_data(id_, kRecord));
  }
  EXPECT_EQ(count_requests(), 2);
}

TEST_P(OpenFileTest, OverwriteOfAnUnpublishedExtensionPublishesTheSize) {
  create_shared_file();
  const size_t extender = clients_[0];
  const size_t reader = clients_[1];
  ASSERT_OK(open_descriptor(reader, kRead));
  ASSERT_OK(get_node(extender).append_data(id_, kRecord));
  cluster_->set_links_blocked({extender}, {reader}, true);
  calls_.emplace_back(get_node(extender),
                      get_mount(extender).write(id_, 90, as_bytes(kRecord), {}));
  cluster_->advance_clock(100ms);
  ASSERT_OK(get_node(clients_[2]).write_data(id_, 50, "overwrite"));
  ASSERT_FALSE(calls_.front().is_finished());
  EXPECT_EQ(get_cached_size(reader), 100);
  cluster_->set_links_blocked({extender}, {reader}, false);
  finish_calls();
}

TEST_P(OpenFileTest, NodesThatOnlyAppendLearnTheSizeFromTheirReplies) {
  create_shared_file({.node_count = 8});
  for (const size_t index : clients_) {
    ASSERT_OK(open_descriptor(index, kWrite));
  }
  for (const size_t index : clients_) {
    calls_.emplace_back(get_node(index), append_records(index, 200, {}));
  }
  finish_calls();
  EXPECT_GT(probes_.get_count("fs.write_forwarded"), 1300);
  EXPECT_LT(count_requests(), 700);
}

TEST_P(OpenFileTest, RejoinedNodeReadsTheSizeAndWatchesAgain) {
  create_shared_file();
  ASSERT_OK(open_descriptor(1, kRead));
  ASSERT_OK(get_node(0).append_data(id_, kRecord));
  get_node(1).set_paused(true);
  const TimePoint start_time = get_node(0).get_loop().get_time();
  ASSERT_OK(get_node(0).append_data(id_, kRecord));
  EXPECT_LT(get_node(0).get_loop().get_time() - start_time, 30s);
  get_node(1).set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_TRUE(cluster_->wait_until([&] { return get_cached_size(1) == 20; }, 1s));
  ASSERT_OK(get_node(0).append_data(id_, kRecord));
  EXPECT_EQ(get_cached_size(1), 30);
}

TEST_P(OpenFileTest, WatcherReadsTheSizeThatAFailedWriterHasCommitted) {
  create_shared_file();
  const size_t writer = clients_[0];
  const size_t reader = clients_[1];
  ASSERT_OK(open_descriptor(reader, kRead));
  write_first_record(writer);
  cluster_->set_links_blocked({writer}, {reader}, true);
  calls_.emplace_back(get_node(writer), get_mount(writer).write(id_, 10, as_bytes(kRecord), {}));
  cluster_->advance_clock(100ms);
  ASSERT_FALSE(calls_.front().is_finished());
  calls_.clear();
  kill_node(writer);
  EXPECT_TRUE(cluster_->wait_until([&] { return get_cached_size(reader) == 20; }, 1s));
}

TEST_P(OpenFileTest, WriterDropsItsCachedAttributesBeforeItWaitsForAWatcher) {
  create_shared_file();
  const size_t writer = clients_[0];
  ASSERT_OK(open_descriptor(clients_[1], kRead));
  write_first_record(writer);
  cluster_->set_links_blocked({writer}, {clients_[1]}, true);
  std::vector<InodeId>& invalidations =
      get_mount(writer).get_kernel_cache_calls().invalidated_attributes;
  invalidations.clear();
  calls_.emplace_back(get_node(writer), get_mount(writer).write(id_, 10, as_bytes(kRecord), {}));
  cluster_->advance_clock(100ms);
  ASSERT_FALSE(calls_.front().is_finished());
  EXPECT_THAT(invalidations, testing::Contains(id_));
  cluster_->set_links_blocked({writer}, {clients_[1]}, false);
  finish_calls();
}

// Unlike in the tests above, the writer can lack a lock whose master is the watcher.
TEST_P(OpenFileTest, SecondWriteSucceedsInTimeWhileAWatcherIsUnreachable) {
  create_shared_file();
  SimulatedNode& writer = get_node(clients_[0]);
  ASSERT_OK(open_descriptor(clients_[1], kRead));
  ASSERT_OK(writer.append_data(id_, kRecord));
  cluster_->set_node_isolated(clients_[1], true);
  const Duration start_time = cluster_->get_simulator().get_elapsed_time();
  EXPECT_OK(writer.write_data(id_, 10, kRecord));
  EXPECT_LE((cluster_->get_simulator().get_elapsed_time() - start_time) / 1ms, 12'000);
  cluster_->set_node_isolated(clients_[1], false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_EQ(require_value(get_node(clients_[1]).get_attributes(id_)).size, 20);
}

TEST_P(OpenFileTest, WatchesFilesAcrossVersionChanges) {
  create_shared_file({.node_count = 3, .initial_protocol = kProtocol13});
  ASSERT_OK(open_descriptor(1, kRead));
  for (const auto& [version, size] : {std::pair(kProtocol14, 200), {kProtocol13, 100}}) {
    ASSERT_OK(get_node(0).change_version(version));
    ASSERT_OK(get_node(0).truncate_file(id_, size));
    EXPECT_EQ(get_cached_size(1), size);
  }
}

TEST_P(OpenFileTest, ExecutionAndWritingExcludeEachOtherAcrossNodes) {
  create_shared_file();
  set_permissions(0, 0755);
  ASSERT_OK(open_descriptor(1, kExecute));
  ASSERT_OK(open_descriptor(2, kExecute));
  EXPECT_EQ(get_error_code(open_descriptor(0, kWrite)), ETXTBSY);
  get_mount(1).close_descriptors(id_);
  ASSERT_OK(get_node(2).upgrade());
  EXPECT_EQ(get_error_code(open_descriptor(0, kWrite)), ETXTBSY);
  kill_node(2);
  ASSERT_OK(open_descriptor(0, kWrite));
  EXPECT_EQ(get_error_code(open_descriptor(1, kExecute)), ETXTBSY);
  get_mount(0).close_descriptors(id_);
  EXPECT_OK(open_descriptor(1, kExecute));
}

TEST_P(OpenFileTest, ChangeOfTheModeHidesNoUse) {
  create_shared_file();
  for (const size_t changing_node : {0, 1, 2}) {
    ASSERT_OK(open_descriptor(0, kWrite));
    set_permissions(changing_node, 0755);
    EXPECT_EQ(get_error_code(open_descriptor(1, kExecute)), ETXTBSY) << changing_node;
    get_mount(0).close_descriptors(id_);

    ASSERT_OK(open_descriptor(0, kExecute));
    set_permissions(changing_node, 0644);
    EXPECT_EQ(get_error_code(open_descriptor(1, kWrite)), ETXTBSY) << changing_node;
    get_mount(0).close_descriptors(id_);
  }
}

TEST_P(OpenFileFaultTest, ExactlyOneOfTwoConcurrentUsesSucceeds) {
  create_shared_file();
  set_permissions(0, 0755);
  PendingCall<void> execution(get_node(1), get_mount(1).open_descriptor(id_, kExecute),
                              generate_delay(1ms));
  PendingCall<void> writing(get_node(2), get_mount(2).open_descriptor(id_, kWrite),
                            generate_delay(1ms));
  EXPECT_NE(execution.wait_for_result().has_value(), writing.wait_for_result().has_value());
}

TEST_P(OpenFileFaultTest, ConcurrentTruncationsLeaveTheFinalSize) {
  create_shared_file();
  ASSERT_OK(open_descriptor(3, kRead));
  for (int round = 0; round < 20; ++round) {
    // The update of node 0 arrives after those of later truncations.
    cluster_->set_links_blocked({0}, {3}, round % 2 == 1);
    for (const size_t index : {0, 1, 2}) {
      calls_.emplace_back(get_node(index), resize_randomly(index, index == 0 ? 1 : 3));
    }
    cluster_->advance_clock(50ms);
    cluster_->set_links_blocked({0}, {3}, false);
    finish_calls();
    EXPECT_EQ(get_cached_size(3), require_value(get_node(0).get_attributes(id_)).size);
  }
}

TEST_P(OpenFileFaultTest, AppendsReachAReaderAcrossUpgradesAndTheLossOfTheServer) {
  create_shared_file({.node_count = 5});
  const size_t reader = clients_.back();
  clients_.pop_back();
  ASSERT_OK(open_descriptor(reader, kRead));
  for (const size_t index : clients_) {
    ASSERT_OK(open_descriptor(index, kWrite));
  }
  for (const size_t index : clients_) {
    calls_.emplace_back(get_node(index), append_records(index, 1000, {reader}));
  }
  for (const size_t index : {reader, clients_.front(), master_}) {
    cluster_->advance_clock(10ms + generate_delay(3ms));
    ASSERT_OK(get_node(index).upgrade());
  }
  cluster_->advance_clock(30ms + generate_delay(3ms));
  ASSERT_FALSE(calls_.back().is_finished());
  kill_node(master_);
  finish_calls();
  EXPECT_EQ(get_cached_size(reader), 3000 * kRecord.size());
}

TEST(OpenFileCodecTest, EncodesTheDocumentedBytesAndRejectsOthers) {
  const OpenFileMessage message{kProtocol13, 7, SizeUpdate{{5, 6}, {300, 9}, true}};
  Bytes bytes = encode_open_file_message(message);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(bytes, "")),
            "01000300010700000000000000"
            "050000000000000006000000"
            "2c01000000000000090000000000000001");
  EXPECT_EQ(require_value(decode_open_file_message(bytes)), message);
  bytes.back() = std::byte{2};
  EXPECT_EQ(
      require_value(decode_open_file_message(bytes)).body,
      OpenFileMessageBody(SizeUpdate{.file = {5, 6}, .size = {300, 9}, .is_from_server = true}));
  bytes.back() = std::byte{3};
  EXPECT_EQ(get_error_code(decode_open_file_message(bytes)), EPROTO);

  for (const OpenFileMessageBody& body :
       {OpenFileMessageBody(UseQuery{{5, 6}, ExclusiveUse::kExecute}),
        OpenFileMessageBody(WatcherReply::kInUse)}) {
    bytes = encode_open_file_message({kProtocol13, 7, body});
    EXPECT_EQ(require_value(decode_open_file_message(bytes)).body, body);
    bytes.back() = std::byte{3};
    EXPECT_EQ(get_error_code(decode_open_file_message(bytes)), EPROTO);
    bytes.pop_back();
    EXPECT_EQ(get_error_code(decode_open_file_message(bytes)), EPROTO);
  }
}

}  // namespace
}  // namespace rollfs
