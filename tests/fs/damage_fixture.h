// The fixture of the tests that damage a mounted volume.
#pragma once

#include "fs/filesystem_fixture.h"

namespace rollfs {

class DamagedVolumeTest : public FilesystemTest {
 protected:
  SimulatedDisk& get_disk() { return cluster_->get_disk(); }

  // Node 0 writes the file, and nodes 0 and 1 keep it open.
  InodeId write_and_open(std::string_view path, std::string_view data) {
    require_value(get_node(0).write_file(path, data));
    require_value(get_node(1).open_file(path));
    return require_value(get_node(0).open_file(path));
  }

  // Returns the disk offset of a byte of the file.
  uint64_t find_data_offset(InodeId id, uint64_t file_offset) {
    for (const Extent& extent : read_file_extents(id)) {
      if (file_offset < extent.get_end() * kBlockSize) {
        return ((extent.value - extent.key) * kBlockSize) + file_offset;
      }
    }
    throw std::out_of_range(fmt::format("no extent maps file_offset {}", file_offset));
  }

  void flip_bit(uint64_t disk_offset) {
    Bytes byte = get_disk().read_image(disk_offset, 1);
    byte.front() ^= std::byte{0x10};
    get_disk().write_image(disk_offset, byte);
  }

  void damage_record(RecordNumber number) {
    flip_bit(cluster_->get_superblock().get_record_offset(number) + kEnvelopeSize);
  }

  FsckReport stop_and_check_volume() {
    expects_clean_volume_ = false;
    require_value(cluster_->stop_all_nodes());
    return require_value(cluster_->check_volume());
  }
};

}  // namespace rollfs
