// Writes of a contended file that go to the master of its lock.
#include <gtest/gtest-spi.h>

#include "dlm/lock_table.h"
#include "filesystem_fixture.h"
#include "fs/forwarding/forwarding_codec.h"
#include "fs/volume.h"
#include "sim_cluster/end_quarantine.h"

namespace rollfs {
namespace {

constexpr size_t kRecordSize = 100;

class WriteForwardingTest : public SeededFilesystemTest {
 protected:
  // Opens an empty file on every node.
  void open_shared_file(size_t node_count = 4) {
    start_cluster({.node_count = node_count, .seed = GetParam()});
    ASSERT_OK(get_node(0).write_file("/log", ""));
    for (size_t index = 0; index < node_count; ++index) {
      id_ = require_value(get_node(index).open_file("/log"));
    }
    const std::shared_ptr<const View> view = get_node(0).get_status().view;
    const ShardIndex shard = get_shard_index(make_lock_name(LockType::kInode, id_.number));
    for (size_t index = 0; index < node_count; ++index) {
      if (get_node(index).get_status().id.value_or(NodeId{}).slot == view->shards[shard].master) {
        server_ = index;
      } else {
        senders_.push_back(index);
      }
    }
  }

  Task<Result<>> append_records(size_t index, int count) {
    for (; count > 0; --count) {
      const std::string record = fmt::format("{:<{}}", next_serial_++, kRecordSize);
      CO_TRY(co_await get_node(index).get_mount().write(id_, 0, as_bytes(std::string_view(record)),
                                                        {.is_append = true}));
      records_.push_back(record);
    }
    co_return {};
  }

  // Returns while the appends are being forwarded, at a moment that depends on the seed.
  void start_appends(int count) {
    for (const size_t index : senders_) {
      calls_.emplace_back(get_node(index), append_records(index, count));
    }
    cluster_->advance_clock(30ms + generate_delay(3ms));
  }

  void finish_appends() {
    for (PendingCall<void>& call : calls_) {
      EXPECT_OK(call.wait_for_result());
    }
    calls_.clear();
  }

  void expect_each_record_once() {
    const std::string content = require_value(get_node(senders_.front()).read_file("/log"));
    std::vector<std::string> records;
    for (size_t offset = 0; offset < content.size(); offset += kRecordSize) {
      records.push_back(content.substr(offset, kRecordSize));
    }
    std::ranges::sort(records);
    std::ranges::sort(records_);
    EXPECT_EQ(records, records_);
  }

  uint64_t count_forwarded_writes() { return probes_.get_count("fs.write_forwarded"); }

  InodeId id_;
  size_t server_ = 0;
  std::vector<size_t> senders_;
  int next_serial_ = 0;
  std::vector<std::string> records_;  // Those whose append has succeeded.
  std::deque<PendingCall<void>> calls_;
};

class WriteForwardingFaultTest : public WriteForwardingTest {};

INSTANTIATE_TEST_SUITE_P(Seed, WriteForwardingTest, testing::Values(1),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, WriteForwardingFaultTest, testing::Range<uint64_t>(1, 13),
                         testing::PrintToStringParamName());

TEST_P(WriteForwardingTest, ConcurrentAppendsShareCommitsAndMoveNoLock) {
  open_shared_file(8);
  start_appends(200);
  cluster_->advance_clock(50ms);
  const uint64_t message_count = count_lock_messages();
  finish_appends();
  EXPECT_LT(count_lock_messages() - message_count, 50);
  EXPECT_GT(count_forwarded_writes(), 1300);
  EXPECT_LT(probes_.get_count("fs.forwarded_batch"), 500);
  expect_each_record_once();
}

TEST_P(WriteForwardingTest, LargeWritesOfDisjointRangesShareCommits) {
  constexpr size_t kRoundCount = 8;
  open_shared_file(6);
  std::string expected;
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (const size_t index : senders_) {
      const std::string data = generate_data(kMaxForwardedSize >> (round % 3), expected.size());
      calls_.emplace_back(get_node(index),
                          get_node(index).get_mount().write(id_, expected.size(),
                                                            as_bytes(std::string_view(data)), {}));
      expected += data;
    }
    finish_appends();
  }
  EXPECT_GE(count_forwarded_writes(), (kRoundCount - 2) * senders_.size());
  EXPECT_LT(probes_.get_count("fs.forwarded_batch"), count_forwarded_writes() * 2 / 3);
  EXPECT_TRUE(has_content(get_node(server_).read_file("/log"), expected));
}

TEST_P(WriteForwardingTest, ForwardsWritesAtAnOffsetAndClearsPrivileges) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  ASSERT_OK(get_node(server_).run_task(
      get_node(server_).get_mount().set_attributes(id_, {.permissions = S_ISUID | 0644})));
  const uint64_t forwarded_count = count_forwarded_writes();
  SimulatedNode& sender = get_node(senders_.front());
  ASSERT_OK(sender.run_task(sender.get_mount().write(id_, 4090, as_bytes("tile of a frame"),
                                                     {.clears_privileges = true})));
  EXPECT_EQ(count_forwarded_writes(), forwarded_count + 1);
  EXPECT_EQ(get_node(senders_.back()).read_data(id_, 4090, 15), "tile of a frame");
  EXPECT_EQ(require_value(sender.get_attributes(id_)).mode, S_IFREG | 0644);
}

TEST_P(WriteForwardingTest, ServerInvalidatesItsKernelCachesBeforeTheWriteReturns) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  const auto& calls = get_node(server_).get_mount().get_kernel_cache_calls();
  const auto attribute_count = std::ranges::count(calls.invalidated_attributes, id_);
  const auto page_count = std::ranges::count(calls.invalidated_pages, id_);
  ASSERT_OK(get_node(senders_.front()).append_data(id_, "record"));
  EXPECT_EQ(std::ranges::count(calls.invalidated_attributes, id_), attribute_count + 1);
  EXPECT_EQ(std::ranges::count(calls.invalidated_pages, id_), page_count + 1);
}

TEST_P(WriteForwardingTest, ServerDoesNotSeeAWriteBeforeItIsDurable) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  SimulatedNode& server = get_node(server_);
  cluster_->get_disk().pause_commands(1s, server.get_host());
  calls_.emplace_back(get_node(senders_.front()), append_records(senders_.front(), 1));
  cluster_->advance_clock(100ms);
  PendingCall<Attributes> stat_call(server, server.get_mount().get_attributes(id_));
  cluster_->advance_clock(100ms);
  EXPECT_FALSE(stat_call.is_finished());
  finish_appends();
  EXPECT_EQ(require_value(stat_call.wait_for_result()).size, records_.size() * kRecordSize);
}

TEST_P(WriteForwardingTest, EarlierChangesOfTheSenderAreDurableFirst) {
  open_shared_file();
  SimulatedNode& sender = get_node(senders_.front());
  ASSERT_OK(sender.create_directory("/task"));
  start_appends(50);
  finish_appends();
  const uint64_t forwarded_count = count_forwarded_writes();
  ASSERT_OK(sender.create_directory("/task/output"));
  ASSERT_OK(sender.append_data(id_, "created /task/output"));
  ASSERT_EQ(count_forwarded_writes(), forwarded_count + 1);
  kill_node(senders_.front());
  EXPECT_OK(get_node(server_).get_attributes("/task/output"));
}

TEST_P(WriteForwardingTest, RemainingWriterTakesTheLockAndTheReceiptFileIsFreed) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  EXPECT_EQ(get_node(server_).get_status().filesystem.orphan_count, 1);
  SimulatedNode& sender = get_node(senders_.front());
  ASSERT_OK(sender.run_task(append_records(senders_.front(), 2000)));
  const uint64_t forwarded_count = count_forwarded_writes();
  ASSERT_OK(sender.run_task(append_records(senders_.front(), 10)));
  EXPECT_EQ(count_forwarded_writes(), forwarded_count);
  cluster_->advance_clock(4s);
  EXPECT_EQ(get_node(server_).get_status().filesystem.orphan_count, 0);
}

TEST_P(WriteForwardingTest, NodeThatAlsoReadsKeepsTakingTheLock) {
  open_shared_file();
  for (int round = 0; round < 10; ++round) {
    for (const size_t index : senders_) {
      ASSERT_OK(get_node(index).read_data(id_, 0, kRecordSize));
      ASSERT_OK(get_node(index).write_data(id_, 0, "counter"));
    }
  }
  EXPECT_EQ(count_forwarded_writes(), 0);
}

TEST_P(WriteForwardingTest, ReplacesAFullReceiptFile) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  for (int count = 0; count < 700; ++count) {
    calls_.emplace_back(get_node(senders_.front()), append_records(senders_.front(), 1));
  }
  finish_appends();
  EXPECT_GT(probes_.get_count("fs.receipt_file_full"), 0);
  expect_each_record_once();
}

// The sender takes the open lock of a free record, which the next receipt file would use.
TEST_P(WriteForwardingFaultTest, ReplyThatNamesAFreedReceiptFileCausesNoDeadlock) {
  open_shared_file();
  const size_t sender = senders_.front();
  ASSERT_OK(get_node(server_).write_file("/other", "fills the pools"));
  for (const size_t index : {sender, senders_.back()}) {
    ASSERT_OK(get_node(index).run_task(append_records(index, 1)));
  }
  calls_.emplace_back(get_node(sender), append_records(sender, 1));
  cluster_->advance_clock(10us);
  get_node(sender).set_paused(true);
  cluster_->advance_clock(4200ms);
  get_node(sender).set_paused(false);
  finish_appends();
  expect_each_record_once();
}

TEST_P(WriteForwardingTest, SenderGetsTheErrorOfARefusedWrite) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  EXPECT_EQ(get_error_code(get_node(senders_.front()).write_data(id_, kMaxFileSize, "data")),
            EFBIG);
  EXPECT_EQ(probes_.get_count("fs.forwarded_write_refused"), 1);
}

// The server never learns of the death, so only the deadline protects the later write.
TEST_P(WriteForwardingTest, DelayedWriteOfADeadSenderIsNotAppliedAfterItsLease) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  const size_t sender = senders_.front();
  cluster_->set_links_blocked({sender}, {server_}, true);
  calls_.emplace_back(get_node(sender), append_records(sender, 1));
  cluster_->advance_clock(10ms);
  get_node(sender).set_paused(true);
  // Keeps the receipt file open.
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(get_node(senders_.back()).run_task(append_records(senders_.back(), 1)));
    ASSERT_OK(get_node(server_).run_task(append_records(server_, 1)));
    cluster_->advance_clock(160ms);
  }
  cluster_->set_links_blocked({sender}, {server_}, false);
  cluster_->advance_clock(500ms);
  EXPECT_EQ(require_value(get_node(server_).get_attributes(id_)).size,
            records_.size() * kRecordSize);
  get_node(sender).set_paused(false);
  finish_appends();
  expect_each_record_once();
}

// Expected failure: a known issue.
TEST_P(WriteForwardingTest, DelayedWriteIsNotAppliedAfterTheDeathOfItsSender) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  const size_t sender = senders_.front();
  cluster_->set_links_blocked({sender}, {server_}, true);
  calls_.emplace_back(get_node(sender), append_records(sender, 1));
  cluster_->advance_clock(10ms);
  calls_.clear();
  get_node(sender).kill();
  cluster_->advance_clock(100ms);
  const auto read_size = [this] {
    return require_value(get_node(server_).get_attributes(id_)).size;
  };
  const uint64_t size = read_size();
  cluster_->set_links_blocked({sender}, {server_}, false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_size(), size), "read_size");
}

TEST_P(WriteForwardingTest, WriteThatWaitsForThePoolOfItsDeadSenderIsNotApplied) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  SimulatedNode& sender = get_node(senders_.front());
  const InodeId filler = require_value(sender.create_file("/filler"));
  const uint64_t size = (get_free_space(server_).block_count - 100) * kBlockSize;
  ASSERT_OK(sender.run_task(
      sender.get_mount().change_range(filler, {.size = size, .allocates_space = true})));
  ASSERT_OK(sender.write_file("/other", "data"));
  const ProbeCounter probes;
  calls_.emplace_back(sender, append_records(senders_.front(), 1));
  cluster_->advance_clock(300us);
  calls_.clear();
  kill_node(senders_.front());
  cluster_->advance_clock(2s);
  ASSERT_OK(end_quarantine(get_node(server_)));
  cluster_->advance_clock(5s);
  EXPECT_EQ(probes.get_count("fs.write_expired_during_wait"), 1);
  EXPECT_EQ(require_value(get_node(server_).get_attributes(id_)).size,
            records_.size() * kRecordSize);
}

TEST_P(WriteForwardingFaultTest, AppendsApplyOnceIfTheServerIsKilled) {
  open_shared_file();
  start_appends(100);
  kill_node(server_);
  finish_appends();
  EXPECT_GT(probes_.get_count("fs.receipt_found") + probes_.get_count("fs.receipt_missing"), 0);
  expect_each_record_once();
}

TEST_P(WriteForwardingFaultTest, AppendsApplyOnceIfTheServerCommitsButCannotReply) {
  open_shared_file();
  start_appends(100);
  cluster_->set_links_blocked({server_}, senders_, true);
  finish_appends();
  EXPECT_GT(probes_.get_count("fs.receipt_found"), 0);
  expect_each_record_once();
  cluster_->set_links_blocked({server_}, senders_, false);
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(WriteForwardingFaultTest, ReceiptOutlivesTheIdleTimeoutWhileItsReplyIsMissing) {
  open_shared_file();
  start_appends(50);
  finish_appends();
  const size_t sender = senders_.back();
  cluster_->set_links_blocked({server_}, {sender}, true);
  calls_.emplace_back(get_node(sender), append_records(sender, 1));
  cluster_->advance_clock(6s);
  kill_node(server_);
  finish_appends();
  expect_each_record_once();
}

TEST_P(WriteForwardingFaultTest, AppendsApplyOnceIfTheServerUnmounts) {
  open_shared_file();
  start_appends(100);
  ASSERT_OK(get_node(server_).stop());
  finish_appends();
  expect_each_record_once();
}

TEST_P(WriteForwardingFaultTest, AppendsApplyOnceIfTheServerAndASenderAreUpgraded) {
  open_shared_file();
  start_appends(200);
  ASSERT_OK(get_node(server_).upgrade());
  ASSERT_OK(get_node(senders_.front()).upgrade());
  const uint64_t forwarded_count = count_forwarded_writes();
  finish_appends();
  EXPECT_GT(count_forwarded_writes(), forwarded_count);
  expect_each_record_once();
}

TEST_P(WriteForwardingFaultTest, AppendsApplyOnceAcrossARollbackAndAReturnOfTheServer) {
  open_shared_file();
  start_appends(200);
  ASSERT_OK(get_node(0).change_version(kProtocol13));
  get_node(server_).get_options().supported_versions = {kProtocol13};
  ASSERT_TRUE(cluster_->wait_until([&] { return get_node(server_).upgrade().has_value(); }, 10s));
  finish_appends();
  expect_each_record_once();
}

}  // namespace
}  // namespace rollfs
