#include "fsck/used_sectors.h"

#include "disk/forwarding_device.h"
#include "format/sector.h"

namespace rollfs {

class UsedSectors::RecordingDevice final : public ForwardingDevice {
 public:
  RecordingDevice(std::unique_ptr<BlockDevice> device, UsedSectors& sectors)
      : ForwardingDevice(*device), device_(std::move(device)), sectors_(sectors) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    sectors_.record_command(Command::kRead, offset, size);
    return device_->read(offset, size);
  }

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    sectors_.record_command(Command::kWrite, offset, get_total_size(data));
    return device_->write(offset, std::move(data), durability);
  }

 private:
  std::unique_ptr<BlockDevice> device_;
  UsedSectors& sectors_;
};

UsedSectors::UsedSectors(SimulatedCluster& cluster) : cluster_(cluster) {
  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    NodeOptions& options = cluster.get_node(index).get_options();
    options.open_disk = [this, open_disk = options.open_disk] { return add_recorder(open_disk()); };
  }
}

Task<Result<DiskSession>> UsedSectors::add_recorder(Task<Result<DiskSession>> opening) {
  DiskSession disk = CO_TRY(co_await opening);
  disk.device = std::make_unique<RecordingDevice>(std::move(disk.device), *this);
  co_return disk;
}

void UsedSectors::record_command(Command command, uint64_t offset, size_t size) {
  const uint64_t end = command == recorded_command_ ? offset + size : offset;
  for (; offset < end; offset += cluster_.get_superblock().sector_size) {
    last_commands_[offset] = command;
  }
}

std::string UsedSectors::identify_structure(uint64_t offset, Command command) const {
  const Superblock& superblock = cluster_.get_superblock();
  for (const uint64_t size : {uint64_t{superblock.sector_size}, kBlockSize}) {
    const uint64_t start = offset / size * size;
    if (const Result<Metadata> metadata = decode_metadata(
            cluster_.get_disk().read_image(start, size), superblock.volume_id, start)) {
      return fmt::format("type_{:02}", static_cast<int>(metadata->type));
    }
  }
  if (offset == 0) {
    return "superblock";
  }
  if (superblock.is_valid_block_range(offset / kBlockSize, 1)) {
    return "data";
  }
  if (offset >= superblock.get_view_offset(0) && offset < superblock.get_heartbeat_offset(0)) {
    return (offset - superblock.get_view_offset(0)) % kViewCopySize == 0 ? "view_header" : "view";
  }
  return command == Command::kWrite ? "log" : "";
}

std::map<std::string, std::vector<uint64_t>> UsedSectors::group_by_structure() const {
  std::map<std::string, std::vector<uint64_t>> offsets;
  for (const auto& [offset, command] : last_commands_) {
    offsets[identify_structure(offset, command)].push_back(offset);
  }
  offsets.erase("");
  return offsets;
}

}  // namespace rollfs
