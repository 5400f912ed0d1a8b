// A change takes effect exactly once, at whichever step its incarnation ends.
#include "dlm/lock_table.h"
#include "fs/filesystem_fixture.h"
#include "fs/space/grace_period.h"

namespace rollfs {
namespace {

enum class Fault : uint8_t { kCrash, kCrashOnConvertedVolume, kDiskOutage, kEviction };

constexpr size_t kObserver = 0;
constexpr size_t kCaller = 1;
constexpr std::string_view kInitialData = "initial";
constexpr std::string_view kNewData = "new";

template <typename T>
Task<Result<>> discard_value(Task<Result<T>> task) {
  CO_TRY(co_await task);
  co_return {};
}

Task<Result<>> drop_entry(SimulatedMount& mount, Task<Result<Entry>> task) {
  const Entry entry = CO_TRY(co_await task);
  mount.drop_references(entry.attributes.id, 1);
  co_return {};
}

class InterruptedCallTest : public FilesystemTest, public testing::WithParamInterface<Fault> {
 protected:
  struct Change {
    std::function<Task<Result<>>()> start;
    // Runs on another node. If the change has taken effect, reverts it and returns true.
    std::function<bool()> try_revert;
  };

  void SetUp() override {
    start_cluster(
        {.node_count = 3, .format = GetParam() == Fault::kCrashOnConvertedVolume ? 1U : 2U});
    ASSERT_OK(get_observer().write_file("/file", kInitialData));
    file_ = require_value(get_observer().open_file("/file"));
    require_value(get_node(kCaller).open_file("/file"));
  }

  SimulatedNode& get_observer() { return get_node(kObserver); }
  SimulatedMount& get_mount() { return get_node(kCaller).get_mount(); }

  void set_fault(size_t index, bool is_active) {
    if (GetParam() == Fault::kDiskOutage) {
      cluster_->get_disk().set_disk_lost(is_active, get_node(index).get_host());
    } else if (GetParam() == Fault::kEviction) {
      get_node(index).set_paused(is_active);
      cluster_->set_node_isolated(index, is_active);
    } else if (is_active) {
      get_node(index).crash_daemon(10s);
    }
  }

  void inject_fault_until_recovery(size_t index, size_t observer) {
    set_fault(index, true);
    ASSERT_TRUE(cluster_->wait_until(
        [&] {
          const std::shared_ptr<const View> view = get_node(observer).get_status().view;
          return view->members.size() == 2 && view->recoveries.empty();
        },
        60s));
  }

  // Returns false if `call` has finished within `step_count` steps of the simulator.
  bool run_steps(const PendingCall<void>& call, size_t step_count) {
    cluster_->get_simulator().run_until([&] { return step_count-- == 0 || call.is_finished(); },
                                        60s);
    return !call.is_finished();
  }

  // The reversion during the absence makes a second execution visible.
  void interrupt_call(const Change& change, PendingCall<void>& call) {
    ASSERT_NO_FATAL_FAILURE(inject_fault_until_recovery(kCaller, kObserver));
    const bool was_durable = change.try_revert();
    set_fault(kCaller, false);
    ASSERT_OK(call.wait_for_result());
    ASSERT_OK(cluster_->wait_until_stable());
    ASSERT_NE(change.try_revert(), was_durable);
  }

  // The step count of an attempt varies, so run_interruptions() can end before it hits the commit.
  void interrupt_at_log_write(const Change& change) {
    const Superblock& superblock = cluster_->get_superblock();
    const SlotIndex slot = get_node(kCaller).get_status().id.value_or(NodeId{}).slot;
    SectorFaults& faults = cluster_->get_disk().get_sector_faults();
    bool has_written_log = false;
    faults.set_dropped_writes([&](uint64_t offset, ByteSpan /*data*/) {
      has_written_log |= offset - superblock.get_log_offset(slot) < superblock.log_size;
      return false;
    });
    PendingCall call(get_node(kCaller), change.start());
    cluster_->get_simulator().run_until([&] { return has_written_log || call.is_finished(); }, 60s);
    faults.clear_faults();
    interrupt_call(change, call);
  }

  void run_interruptions(const Change& change) {
    // The steps include background work, so one attempt can finish in fewer than the others.
    constexpr size_t kFinishedAttemptCount = 4;
    for (size_t step = 1, finished_count = 0;; ++step) {
      SCOPED_TRACE(testing::Message() << "step " << step);
      PendingCall call(get_node(kCaller), change.start());
      if (!run_steps(call, step)) {
        if (++finished_count == kFinishedAttemptCount) {
          break;
        }
        ASSERT_TRUE(change.try_revert());
        continue;
      }
      ASSERT_NO_FATAL_FAILURE(interrupt_call(change, call));
    }
    EXPECT_GT(probes_.get_count("frontend.request_repeated"), 0);
  }

  void interrupt_at_every_step(const Change& change) {
    ASSERT_NO_FATAL_FAILURE(run_interruptions(change));
    ASSERT_TRUE(change.try_revert());  // The last attempt.
    interrupt_at_log_write(change);
    EXPECT_GT(probes_.get_count("fs.interrupted_call_finished") +
                  probes_.get_count("fs.interrupted_call_repeated"),
              0);
  }

  // `prepare` runs before each attempt.
  void interrupt_deferred_creation(const std::function<void()>& prepare) {
    const NewFile file{.mode = S_IFREG, .is_opened_for_update = true, .may_defer_commit = true};
    run_interruptions({[&] {
                         prepare();
                         return drop_entry(get_mount(),
                                           get_mount().create(kRootInode, "new", file));
                       },
                       [&] {
                         const bool exists = get_observer().unlink_file("/new").has_value();
                         cluster_->advance_clock(exists ? GracePeriod::kDuration + 1s : 0s);
                         return exists;
                       }});
    if (GetParam() == Fault::kDiskOutage) {
      EXPECT_GT(probes_.get_count("kernel_model.lost_creation_retried"), 0);
    } else if (GetParam() == Fault::kEviction) {
      EXPECT_GT(probes_.get_count("kernel_model.freed_creation_confirmed"), 0);
    }
  }

  bool try_revert_data(std::string_view changed_data) {
    const std::string data = require_value(get_observer().read_file("/file"));
    if (data == kInitialData) {
      return false;
    }
    EXPECT_EQ(data, changed_data);
    require_value(get_observer().write_file("/file", kInitialData));
    return true;
  }

  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Faults, InterruptedCallTest,
                         testing::Values(Fault::kCrash, Fault::kCrashOnConvertedVolume,
                                         Fault::kDiskOutage, Fault::kEviction));

TEST_P(InterruptedCallTest, Write) {
  interrupt_at_every_step({[&] { return get_mount().write(file_, 1, as_bytes(kNewData), {}); },
                           [&] { return try_revert_data("inewial"); }});
}

TEST_P(InterruptedCallTest, Append) {
  interrupt_at_every_step(
      {[&] { return get_mount().write(file_, 0, as_bytes(kNewData), {.is_append = true}); },
       [&] { return try_revert_data("initialnew"); }});
}

TEST_P(InterruptedCallTest, Truncation) {
  interrupt_at_every_step(
      {[&] { return discard_value(get_mount().set_attributes(file_, {.size = 2})); },
       [&] { return try_revert_data("in"); }});
}

TEST_P(InterruptedCallTest, HolePunch) {
  interrupt_at_every_step(
      {[&] { return get_mount().change_range(file_, {.size = 1, .zeroes_data = true}); },
       [&] { return try_revert_data(std::string(1, '\0') + "nitial"); }});
}

TEST_P(InterruptedCallTest, ModeChange) {
  const auto set_permissions = [&](SimulatedMount& mount, uint32_t permissions) {
    return discard_value(mount.set_attributes(file_, {.permissions = permissions}));
  };
  interrupt_at_every_step({[&] { return set_permissions(get_mount(), S_ISUID | 0600); },
                           [&] {
                             SimulatedNode& node = get_observer();
                             const uint32_t mode = require_value(node.get_attributes(file_)).mode;
                             require_value(node.run_task(set_permissions(node.get_mount(), 0644)));
                             return mode == (S_IFREG | S_ISUID | 0600);
                           }});
}

TEST_P(InterruptedCallTest, XattrCreation) {
  interrupt_at_every_step({[&] {
                             return get_mount().change_xattr(
                                 file_, {.name = "user.a", .value = "1", .must_not_exist = true});
                           },
                           [&] {
                             const XattrChange removal{.name = "user.a", .must_exist = true};
                             return get_observer()
                                 .run_task(get_observer().get_mount().change_xattr(file_, removal))
                                 .has_value();
                           }});
}

TEST_P(InterruptedCallTest, ExclusiveCreation) {
  interrupt_at_every_step(
      {[&] {
         return drop_entry(get_mount(), get_mount().create(kRootInode, "new", {.mode = S_IFREG}));
       },
       [&] { return get_observer().unlink_file("/new").has_value(); }});
}

TEST_P(InterruptedCallTest, DeferredCreation) {
  interrupt_deferred_creation([] {});
}

TEST_P(InterruptedCallTest, DeferredCreationOfAPendingName) {
  interrupt_deferred_creation([&] {
    for (size_t turn = 0; turn < 6; ++turn) {
      SimulatedNode& node = get_node(turn % 3);
      const InodeId file = require_value(node.create_file("/scratch"));
      require_value(node.unlink_file("/scratch"));
      node.close_file(file);
    }
  });
  EXPECT_GT(probes_.get_count("fs.pending_name_adopted"), 0);
}

TEST_P(InterruptedCallTest, DirectoryCreation) {
  interrupt_at_every_step(
      {[&] {
         return drop_entry(get_mount(), get_mount().create(kRootInode, "new", {.mode = S_IFDIR}));
       },
       [&] {
         const bool exists = get_observer().remove_directory("/new").has_value();
         cluster_->advance_clock(exists ? GracePeriod::kDuration + 1s : 0s);
         return exists;
       }});
  if (GetParam() == Fault::kEviction) {
    EXPECT_GT(probes_.get_count("fs.created_file_freed_during_rejoin"), 0);
  }
}

TEST_P(InterruptedCallTest, Link) {
  interrupt_at_every_step(
      {[&] { return drop_entry(get_mount(), get_mount().link(file_, kRootInode, "new")); },
       [&] { return get_observer().unlink_file("/new").has_value(); }});
}

TEST_P(InterruptedCallTest, Unlink) {
  const auto try_link = [&] { return get_observer().link_file("/file", "/old").has_value(); };
  ASSERT_TRUE(try_link());
  interrupt_at_every_step({[&] { return get_mount().unlink(kRootInode, "old"); }, try_link});
}

TEST_P(InterruptedCallTest, DirectoryRemoval) {
  const auto try_create = [&] { return get_observer().create_directory("/old").has_value(); };
  ASSERT_TRUE(try_create());
  interrupt_at_every_step(
      {[&] { return get_mount().remove_directory(kRootInode, "old"); }, try_create});
}

TEST_P(InterruptedCallTest, Rename) {
  interrupt_at_every_step(
      {[&] {
         return get_mount().rename(kRootInode, "file", kRootInode, "new", RenameMode::kNoReplace);
       },
       [&] { return get_observer().rename_file("/new", "/file").has_value(); }});
}

// A kernel that delays a move until the caller's eviction for its disk gets its own node evicted.
using QuicklyInterruptedCallTest = InterruptedCallTest;

INSTANTIATE_TEST_SUITE_P(Faults, QuicklyInterruptedCallTest,
                         testing::Values(Fault::kCrash, Fault::kCrashOnConvertedVolume,
                                         Fault::kEviction));

TEST_P(QuicklyInterruptedCallTest, DirectoryRenameWaitsForTheOtherKernels) {
  ASSERT_OK(get_observer().create_directory("/old"));
  SimulatedMount& observer_mount = get_observer().get_mount();
  ASSERT_OK(get_observer().run_task(observer_mount.lookup(kRootInode, "old")));
  observer_mount.delay_directory_moves(100s);
  PendingCall call(get_node(kCaller), get_mount().rename(kRootInode, "old", kRootInode, "new",
                                                         RenameMode::kNoReplace));
  cluster_->advance_clock(1s);
  ASSERT_NO_FATAL_FAILURE(inject_fault_until_recovery(kCaller, kObserver));
  set_fault(kCaller, false);
  ASSERT_OK(cluster_->wait_until_stable());
  cluster_->advance_clock(1s);
  EXPECT_FALSE(call.is_finished());
  cluster_->advance_clock(100s);
  EXPECT_OK(call.wait_for_result());
}

TEST_P(InterruptedCallTest, ChangeWithoutAReceiptFails) {
  ASSERT_OK(get_observer().write_file("/file", kNewData));  // Makes the call wait for the lock.
  PendingCall call(get_node(kCaller), get_mount().synchronize(file_));
  cluster_->advance_clock(1us);
  ASSERT_FALSE(call.is_finished());
  ASSERT_NO_FATAL_FAILURE(inject_fault_until_recovery(kCaller, kObserver));
  set_fault(kCaller, false);
  const Result<> result = call.wait_for_result();
  EXPECT_EQ(get_error_code(result), kErrorInterrupted);
  ASSERT_OK(cluster_->wait_until_stable());
}

// A crash can separate a cached write from its reply, although no step of the simulator does.
TEST_P(InterruptedCallTest, AppendToAScratchFile) {
  SimulatedNode& node = get_node(kCaller);
  const InodeId id = require_value(node.create_file("/scratch"));
  ASSERT_OK(node.unlink_file("/scratch"));
  ChangeReceipt receipt;
  const auto append = [&] {
    return node.run_task(get_mount().get_filesystem().write(
        id, 0, as_bytes(kNewData), {.is_append = true, .receipt = &receipt}));
  };
  ASSERT_OK(append());
  ASSERT_NO_FATAL_FAILURE(inject_fault_until_recovery(kCaller, kObserver));
  set_fault(kCaller, false);
  ASSERT_OK(cluster_->wait_until_stable());
  ASSERT_OK(node.run_task(get_mount().get_filesystem().resolve_receipt(receipt)));
  ASSERT_OK(append());
  EXPECT_TRUE(has_content(node.read_data(id, 0, kMiB), "new"));
}

class InterruptedForwardingTest : public InterruptedCallTest {
 protected:
  static constexpr size_t kRecordSize = 8;

  size_t find_server() {
    const ShardIndex shard = get_shard_index(make_lock_name(LockType::kInode, file_.number));
    const SlotIndex slot = get_observer().get_status().view->shards[shard].master;
    size_t index = 0;
    while (get_node(index).get_status().id.value_or(NodeId{}).slot != slot) {
      ++index;
    }
    return index;
  }

  Task<Result<>> append_records(size_t index) {
    while (is_appending_) {
      const std::string record = fmt::format("{:0{}}", record_count_++, kRecordSize);
      CO_TRY(co_await get_node(index).get_mount().write(
          file_, 0, as_bytes(std::string_view(record)), {.is_append = true}));
    }
    co_return {};
  }

  void interrupt_appends(bool is_server_failing, Duration absence_duration) {
    require_value(get_node(2).open_file("/file"));
    ASSERT_OK(get_observer().truncate_file(file_, 0));
    for (size_t step = 1; step < 60; ++step) {
      const size_t victim = (find_server() + (is_server_failing ? 0 : 1)) % 3;
      is_appending_ = true;
      std::deque<PendingCall<void>> calls;
      for (size_t index = 0; index < 3; ++index) {
        calls.emplace_back(get_node(index), append_records(index));
      }
      cluster_->advance_clock(50ms);
      run_steps(calls[victim], step);
      is_appending_ = false;
      ASSERT_NO_FATAL_FAILURE(inject_fault_until_recovery(victim, (victim + 1) % 3));
      cluster_->advance_clock(absence_duration);
      set_fault(victim, false);
      for (PendingCall<void>& call : calls) {
        ASSERT_OK(call.wait_for_result());
      }
      ASSERT_OK(cluster_->wait_until_stable());
    }
    const std::string data = require_value(get_observer().read_file("/file"));
    std::set<std::string> records;
    for (size_t offset = 0; offset < data.size(); offset += kRecordSize) {
      records.insert(data.substr(offset, kRecordSize));
    }
    EXPECT_EQ(records.size(), record_count_);
    EXPECT_EQ(data.size(), record_count_ * kRecordSize);
    EXPECT_GT(probes_.get_count("fs.write_forwarded"), 0);
  }

  bool is_appending_ = false;
  size_t record_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Faults, InterruptedForwardingTest,
                         testing::Values(Fault::kCrash, Fault::kDiskOutage, Fault::kEviction));

TEST_P(InterruptedForwardingTest, SenderFails) { interrupt_appends(false, 0s); }

TEST_P(InterruptedForwardingTest, SenderOutlastsTheReceiptFile) {
  interrupt_appends(false, 2 * GracePeriod::kDuration);
  if (GetParam() == Fault::kEviction) {
    EXPECT_GT(probes_.get_count("fs.forwarded_write_queried"), 0);
  }
}

TEST_P(InterruptedForwardingTest, ServerFailsDuringItsOwnAppend) {
  interrupt_appends(true, 2 * GracePeriod::kDuration);
}

}  // namespace
}  // namespace rollfs
