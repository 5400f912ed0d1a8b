#include <fstream>

#include "disk/device_topology.h"
#include "disk/multipath_reservations.h"
#include "mock_reservation_port.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

using testing::ElementsAre;

// Path i answers each change with `codes[i]`.
class MultipathPortTest : public testing::Test {
 protected:
  ReservationPort& make_port(const std::vector<int>& codes) {
    used_paths_.clear();
    port_ = create_multipath_port([this, codes] {
      std::vector<ReservationPath> paths;
      for (size_t index = 0; index < codes.size(); ++index) {
        const auto answer = testing::InvokeWithoutArgs([this, index, code = codes[index]] {
          used_paths_.push_back(index);
          return code == 0 ? Result<>() : make_error(code);
        });
        auto path = std::make_unique<NiceReservationPort>();
        ON_CALL(*path, register_key).WillByDefault(answer);
        ON_CALL(*path, unregister_key).WillByDefault(answer);
        ON_CALL(*path, preempt_and_abort).WillByDefault(answer);
        paths.push_back({std::to_string(index), std::move(path)});
      }
      return paths;
    });
    return *port_;
  }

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

TEST_F(DeviceTopologyTest, ListsTheRunningPathsOfAMultipathMap) {
  add_scsi_disk("sda", "running");
  add_scsi_disk("sdb", "blocked");
  add_scsi_disk("sdc", "running");
  add_map("mpath-3600", {"sdc", "sdb", "sda", "deleted"});
  EXPECT_THAT(list_device_paths(root_ / "dm-0").value(),
              ElementsAre(DevicePath{"sda"}, DevicePath{"sdc"}));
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
