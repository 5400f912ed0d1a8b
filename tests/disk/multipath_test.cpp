#include <fstream>

#include "disk/device_topology.h"
#include "disk/multipath_reservations.h"
#include "disk/write_cache.h"
#include "mock_reservation_port.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

using testing::ElementsAre;

// Path i answers each change with `codes[i]`.
class MultipathPortTest : public testing::Test {
 protected:
  ReservationPort& make_port(const std::vector<int>& codes, size_t failed_index = SIZE_MAX) {
    used_paths_.clear();
    codes_ = codes;
    const auto list_paths = [this, failed_index] {
      std::vector<ReservationPath> paths;
      for (size_t index = 0; index < codes_.size(); ++index) {
        const auto answer = testing::InvokeWithoutArgs([this, index, code = codes_[index]] {
          used_paths_.push_back(index);
          return code == 0 ? Result<>() : make_error(code);
        });
        auto path = std::make_unique<NiceReservationPort>();
        ON_CALL(*path, register_key).WillByDefault(answer);
        ON_CALL(*path, unregister_key).WillByDefault(answer);
        ON_CALL(*path, preempt_and_abort).WillByDefault(answer);
        ON_CALL(*path, confirm_registration).WillByDefault(answer);
        paths.push_back({std::to_string(index), std::move(path), index == failed_index});
      }
      return paths;
    };
    port_ = create_multipath_port(list_paths, is_lio_);
    return *port_;
  }

  bool is_lio_ = false;
  std::vector<int> codes_;
  std::vector<size_t> used_paths_;
  std::unique_ptr<ReservationPort> port_;
};

TEST_F(MultipathPortTest, RegistersEveryReachablePath) {
  EXPECT_OK(make_port({0, kErrorUnreachable, 0}).register_key(1));
  EXPECT_THAT(used_paths_, ElementsAre(0, 1, 2));
  EXPECT_EQ(get_error_code(make_port({0, EIO}).register_key(1)), EIO);
  EXPECT_EQ(get_error_code(make_port({kErrorUnreachable}).register_key(1)), kErrorUnreachable);
  EXPECT_EQ(get_error_code(make_port({}).register_key(1)), kErrorUnreachable);
}

TEST_F(MultipathPortTest, UnregistersEveryRegisteredPath) {
  EXPECT_OK(make_port({kErrorFenced, 0, kErrorFenced}).unregister_key(1));
  EXPECT_THAT(used_paths_, ElementsAre(0, 1, 2));
  EXPECT_EQ(get_error_code(make_port({kErrorFenced, kErrorFenced}).unregister_key(1)),
            kErrorFenced);
}

TEST_F(MultipathPortTest, PreemptsOnTheFirstPathThatWorks) {
  EXPECT_OK(make_port({kErrorUnreachable, kErrorFenced, 0, 0}).preempt_and_abort(1, 2));
  EXPECT_THAT(used_paths_, ElementsAre(0, 1, 2));
  EXPECT_EQ(get_error_code(make_port({kErrorFenced, kErrorUnreachable}).preempt_and_abort(1, 2)),
            kErrorFenced);
}

TEST_F(MultipathPortTest, RepeatsATimedOutPreemptionOfLioOnlyOnItsPath) {
  is_lio_ = true;
  ReservationPort& port = make_port({kErrorFenced, ETIMEDOUT, 0});
  EXPECT_EQ(get_error_code(port.preempt_and_abort(1, 2)), ETIMEDOUT);
  EXPECT_EQ(get_error_code(port.preempt_and_abort(1, 2)), ETIMEDOUT);
  EXPECT_THAT(used_paths_, ElementsAre(0, 1, 1));
}

TEST_F(MultipathPortTest, RepeatsATimedOutPreemptionOnAnotherPath) {
  ReservationPort& port = make_port({ETIMEDOUT, 0});
  EXPECT_EQ(get_error_code(port.preempt_and_abort(1, 2)), ETIMEDOUT);
  EXPECT_OK(port.preempt_and_abort(1, 2));
  EXPECT_THAT(used_paths_, ElementsAre(0, 1));
}

TEST_F(MultipathPortTest, PreemptsOnAnotherPathOfLioIfTheTimedOutOneReturnsUnregistered) {
  is_lio_ = true;
  ReservationPort& port = make_port({ETIMEDOUT, 0});
  EXPECT_EQ(get_error_code(port.preempt_and_abort(1, 2)), ETIMEDOUT);
  codes_ = {kErrorFenced, 0};
  EXPECT_OK(port.preempt_and_abort(1, 2));
}

TEST_F(MultipathPortTest, UsesAFailedPathOnlyIfNoOtherAnswers) {
  ReservationPort& port = make_port({kErrorUnreachable, 0}, /*failed_index=*/0);
  EXPECT_OK(port.register_key(1));
  EXPECT_OK(port.preempt_and_abort(1, 2));
  EXPECT_OK(port.confirm_registration(1));
  EXPECT_THAT(used_paths_, ElementsAre(1, 1, 1));
  EXPECT_FALSE(make_port({kErrorUnreachable, kErrorFenced}, 0).preempt_and_abort(1, 2));
  EXPECT_THAT(used_paths_, ElementsAre(1));
  EXPECT_OK(make_port({0, kErrorUnreachable}, 0).preempt_and_abort(1, 2));
  EXPECT_THAT(used_paths_, ElementsAre(1, 0));
}

TEST_F(MultipathPortTest, TriesAPathLastOnceItHasBeenUnreachable) {
  ReservationPort& port = make_port({kErrorUnreachable, 0});
  EXPECT_OK(port.preempt_and_abort(1, 2));
  EXPECT_OK(port.preempt_and_abort(1, 3));
  EXPECT_THAT(used_paths_, ElementsAre(0, 1, 1));
}

TEST_F(MultipathPortTest, ConfirmationWithoutAnyAnswerIsNoFence) {
  EXPECT_EQ(get_error_code(make_port({kErrorUnreachable}).confirm_registration(1)),
            kErrorUnreachable);
  EXPECT_EQ(get_error_code(make_port({kErrorUnreachable, kErrorFenced}).confirm_registration(1)),
            kErrorFenced);
}

// Three paths, of which the first is registered. Another host preempts the key before the command
// with the index `preemption_index`.
struct PreemptedHost {
  static constexpr ReservationKey kKey = 7;

  // The command sets the key of `path` if `expected_key` is absent or matches.
  Result<> replace_key(size_t path, std::optional<ReservationKey> expected_key,
                       ReservationKey key) {
    if (command_count++ == preemption_index) {
      std::ranges::replace(keys, kKey, 0);
    }
    const int index = command_count - 1;
    const bool is_lost = index >= outage_index && index - outage_index < outage_length;
    if (is_lost && !loses_only_replies) {
      return make_error(kErrorUnreachable);
    }
    ReservationKey& current_key = keys[shares_registration ? 0 : path];
    if (current_key != expected_key.value_or(current_key)) {
      return make_error(is_lost ? kErrorUnreachable : kErrorFenced);
    }
    current_key = key;
    return is_lost ? make_error(kErrorUnreachable) : Result<>();
  }

  std::vector<ReservationPath> list_paths() {
    std::vector<ReservationPath> paths;
    for (size_t path = 0; path < keys.size(); ++path) {
      auto port = std::make_unique<NiceReservationPort>();
      ON_CALL(*port, register_key).WillByDefault([=, this](ReservationKey key) {
        return replace_key(path, std::nullopt, key);
      });
      ON_CALL(*port, confirm_registration).WillByDefault([=, this](ReservationKey key) {
        return replace_key(path, key, key);
      });
      ON_CALL(*port, unregister_key).WillByDefault([=, this](ReservationKey key) {
        return replace_key(path, key, 0);
      });
      paths.push_back({std::to_string(path), std::move(port)});
    }
    return paths;
  }

  bool shares_registration = false;
  int preemption_index = 0;
  int outage_index = 0;  // Of the first of `outage_length` commands with a transport error.
  int outage_length = 0;
  bool loses_only_replies = false;
  int command_count = 0;
  std::array<ReservationKey, 3> keys{kKey};
};

TEST(NewPathTest, RegistrationNeverUndoesAPreemption) {
  for (const bool shares_registration : {false, true}) {
    for (int index = 0;; ++index) {
      PreemptedHost host{.shares_registration = shares_registration, .preemption_index = index};
      const Result<> result = create_multipath_port([&] {
                                return host.list_paths();
                              })->confirm_registration(PreemptedHost::kKey);
      if (host.command_count <= index) {
        EXPECT_OK(result);
        EXPECT_EQ(std::ranges::count(host.keys, PreemptedHost::kKey), shares_registration ? 1 : 3);
        break;
      }
      EXPECT_EQ(get_error_code(result), kErrorFenced) << index;
      EXPECT_THAT(host.keys, testing::Each(0)) << index;
    }
  }
}

// Repeats the confirmation as the kernel device does.
Result<> confirm_until_answered(PreemptedHost& host) {
  const auto port = create_multipath_port([&] { return host.list_paths(); });
  Result<> result = make_error(kErrorUnreachable);
  while (get_error_code(result) == kErrorUnreachable) {
    result = port->confirm_registration(PreemptedHost::kKey);
  }
  return result;
}

TEST(NewPathTest, TransportErrorsNeitherFenceTheHostNorHideAPreemption) {
  constexpr int kMaxCommandCount = 10;
  for (const bool loses_only_replies : {false, true}) {
    for (int outage_index = 0; outage_index < kMaxCommandCount; ++outage_index) {
      for (int index = 0; index <= kMaxCommandCount; ++index) {
        PreemptedHost host{.preemption_index = index < kMaxCommandCount ? index : INT_MAX,
                           .outage_index = outage_index,
                           .outage_length = 2,
                           .loses_only_replies = loses_only_replies};
        const Result<> result = confirm_until_answered(host);
        SCOPED_TRACE(fmt::format("outage_index={} preemption_index={}", outage_index, index));
        if (host.command_count <= host.preemption_index) {
          EXPECT_OK(result);
        } else if (result) {
          EXPECT_THAT(host.keys, testing::Each(0));
        }
      }
    }
  }
}

TEST(NewPathTest, ASilentlyDeadPathDelaysOnlyOnePreemptionAndOnlyByAQuery) {
  int query_count = 0;
  const auto port = create_multipath_port([&] {
    auto dead_path = std::make_unique<NiceReservationPort>();
    EXPECT_CALL(*dead_path, confirm_registration).Times(0);
    ON_CALL(*dead_path, read_reservation).WillByDefault([&] {
      ++query_count;
      return make_error(kErrorUnreachable);
    });
    std::vector<ReservationPath> paths;
    paths.push_back({"sda", std::make_unique<NiceReservationPort>()});
    paths.push_back({"sdb", std::move(dead_path)});
    return paths;
  });
  for (const ReservationKey victim : {2, 3, 4}) {
    EXPECT_OK(port->preempt_and_abort(1, victim));
    EXPECT_OK(port->confirm_registration(1));
  }
  EXPECT_EQ(query_count, 1);
  EXPECT_OK(port->confirm_registration(1));  // As after the conflict of a write.
  EXPECT_EQ(query_count, 2);
}

class DeviceTopologyTest : public testing::Test {
 protected:
  void write_attribute(const std::string& path, const std::string& value = "") const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << value << '\n';
  }

  void add_scsi_disk(const std::string& name, const std::string& state) const {
    write_attribute(name + "/device/scsi_disk");
    write_attribute(name + "/device/state", state);
  }

  void add_map(const std::string& uuid, const std::vector<std::string>& names) const {
    write_attribute("dm-0/dm/uuid", uuid);
    std::filesystem::create_directory(root_ / "dm-0/slaves");
    for (const std::string& name : names) {
      std::filesystem::create_symlink(root_ / name, root_ / "dm-0/slaves" / name);
    }
  }

  TemporaryDirectory directory_;
  std::filesystem::path root_ = directory_.get_path();
};

TEST_F(DeviceTopologyTest, RecognizesWholeDevices) {
  add_scsi_disk("sda", "running");
  write_attribute("nvme0n1/nsid", "1");
  EXPECT_THAT(list_device_paths(root_ / "sda").value(), ElementsAre(DevicePath{"sda"}));
  EXPECT_THAT(list_device_paths(root_ / "nvme0n1").value(),
              ElementsAre(DevicePath{"nvme0n1", StorageProtocol::kNvme}));
}

TEST_F(DeviceTopologyTest, IdentifiesADeviceByItsWwid) {
  write_attribute("sda/device/wwid", "t10.LIO-ORG farm");
  write_attribute("sdb/device/wwid", "t10.LIO-ORG copy");
  write_attribute("nvme0n1/wwid", "eui.0025");
  add_map("mpath-3600", {"deleted", "sda"});
  EXPECT_NE(read_device_identity(root_ / "sda"), read_device_identity(root_ / "sdb"));
  EXPECT_EQ(read_device_identity(root_ / "dm-0"), read_device_identity(root_ / "sda"));
  EXPECT_NE(read_device_identity(root_ / "nvme0n1"), 0);
}

TEST_F(DeviceTopologyTest, DeviceWithoutAWwidKeepsItsIdentityOnlyWhileItIsAttached) {
  write_attribute("vda/diskseq", "1");
  write_attribute("vdb/diskseq", "2");
  const uint64_t identity = read_device_identity(root_ / "vda");
  EXPECT_NE(identity, 0);
  EXPECT_EQ(read_device_identity(root_ / "vda"), identity);
  EXPECT_NE(read_device_identity(root_ / "vdb"), identity);
  write_attribute("vda/diskseq", "3");
  EXPECT_NE(read_device_identity(root_ / "vda"), identity);
}

TEST_F(DeviceTopologyTest, ListsTheRunningPathsOfAMultipathMap) {
  add_scsi_disk("sda", "running");
  add_scsi_disk("sdb", "blocked");
  add_scsi_disk("sdc", "running");
  add_map("mpath-3600", {"sdc", "sdb", "sda", "deleted"});
  EXPECT_THAT(list_device_paths(root_ / "dm-0").value(),
              ElementsAre(DevicePath{"sda"}, DevicePath{"sdc"}));
}

TEST_F(DeviceTopologyTest, ReadsTheErrorCountersAndTheShortestTimeoutOfAllPaths) {
  for (const auto& [name, timeout] : {std::pair("sda", "30"), {"sdb", "20"}}) {
    write_attribute(std::string(name) + "/device/ioerr_cnt", "0x1");
    write_attribute(std::string(name) + "/device/timeout", timeout);
  }
  add_map("mpath-3600", {"sda", "sdb"});
  const PathErrors errors = read_path_errors(root_ / "dm-0");
  EXPECT_EQ(errors.command_timeout, 20s);
  EXPECT_EQ(read_path_errors(root_ / "dm-0").counters, errors.counters);
  write_attribute("sdb/device/ioerr_cnt", "0x2");
  EXPECT_NE(read_path_errors(root_ / "dm-0").counters, errors.counters);

  write_attribute("nvme0n1/nsid", "1");
  EXPECT_EQ(read_path_errors(root_ / "nvme0n1").command_timeout, 1s);
}

TEST_F(DeviceTopologyTest, RecognizesLioByItsIdentifier) {
  write_attribute("sda/device/wwid", "naa.6001405fa0000000000000000000000");
  write_attribute("sdb/device/wwid", "naa.600a0980383030");
  add_map("mpath-3600", {"sda"});
  EXPECT_TRUE(is_lio_device(root_ / "dm-0"));
  EXPECT_FALSE(is_lio_device(root_ / "sdb"));
}

TEST_F(DeviceTopologyTest, MarksThePathsThatTheMapHasFailed) {
  for (const auto& [name, number] : {std::pair("sda", "8:0"), {"sdb", "68:0"}}) {
    add_scsi_disk(name, "running");
    write_attribute(std::string(name) + "/dev", number);
  }
  add_map("mpath-3600", {"sda", "sdb"});
  EXPECT_THAT(list_device_paths(root_ / "dm-0", "2 0 0 0 1 1 A 0 2 0 8:0 A 0 68:0 F 1 ").value(),
              ElementsAre(DevicePath{"sda"}, DevicePath{.name = "sdb", .is_failed = true}));
}

TEST_F(DeviceTopologyTest, RejectsAVolatileCacheThatTheKernelDoesNotFlush) {
  NiceReservationPort port;
  ON_CALL(port, has_volatile_cache).WillByDefault(testing::Return(true));
  add_map("mpath-3600", {"sda"});
  write_attribute("dm-0/queue/write_cache", "write back");
  write_attribute("sda/queue/write_cache", "write back");
  EXPECT_OK(check_write_cache(root_ / "dm-0", port));
  write_attribute("sda/queue/write_cache", "write through");
  EXPECT_EQ(get_error_code(check_write_cache(root_ / "dm-0", port)), EOPNOTSUPP);
  for (const Result<bool>& reply : {Result<bool>(false), Result<bool>(make_error(EOPNOTSUPP))}) {
    ON_CALL(port, has_volatile_cache).WillByDefault(testing::Return(reply));
    EXPECT_OK(check_write_cache(root_ / "dm-0", port));
  }
}

TEST_F(DeviceTopologyTest, RejectsPartitionsLogicalVolumesAndVirtualDisks) {
  add_scsi_disk("sda", "running");
  write_attribute("sda/sda1/partition", "1");
  add_map("LVM-abc", {"sda"});
  write_attribute("vda/device/status");
  for (const char* name : {"sda/sda1", "dm-0", "vda"}) {
    EXPECT_EQ(get_error_code(list_device_paths(root_ / name)), EOPNOTSUPP) << name;
  }
}

}  // namespace
}  // namespace rollfs
