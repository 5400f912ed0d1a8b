#include "wal/log_fixture.h"

#include "base/checksum.h"
#include "wal/replay.h"

namespace rollfs {

LogTest::LogTest(uint32_t sector_size)
    : disk_(*simulator_, {.sector_size = sector_size}),
      superblock_(require_value(plan_layout(device_->get_size(), sector_size))) {
  superblock_.volume_id = 0x1234;
  write_metadata(superblock_.get_log_offset(kSlot),
                 {MetadataType::kLogHeader, 0, encode_log_header({})});
}

Result<> LogTest::open_log() {
  log_.emplace(process_.get_environment(), *device_, superblock_, kSlot,
               [this](const Error& error) { failures_.push_back(error); });
  return run_task(log_->open());
}

void LogTest::crash_node() {
  log_.reset();
  device_.reset();
  disk_.inject_power_loss();
  simulator_->run_for(100ms);  // In place of fencing: no command of the old device remains.
  device_ = disk_.open_device(process_);
}

Result<> LogTest::replay(Duration timeout) {
  return run_task(replay_log(process_.get_environment(), *device_, superblock_, kSlot), timeout);
}

Metadata LogTest::make_metadata(uint64_t version, std::string_view text) {
  const ByteSpan payload = as_bytes(text);
  return {MetadataType::kInode, version, Bytes(payload.begin(), payload.end())};
}

Buffer LogTest::make_block(uint64_t value) {
  Bytes bytes;
  while (bytes.size() < kBlockSize) {
    append_packed(bytes, Le64(value));
  }
  // All blocks that end in their own checksum, as the pages of a database do, have one checksum.
  bytes.resize(kBlockSize - sizeof(Le32));
  append_packed(bytes, Le32(compute_checksum(bytes)));
  return Buffer::copy_from(bytes);
}

uint64_t LogTest::get_sector_offset(size_t index) const {
  return superblock_.get_record_offset(1 + index);
}

BlockNumber LogTest::get_block_number(size_t index) const {
  return superblock_.get_first_unit(0, UnitKind::kBlock) + index;
}

SectorPtr LogTest::load_sector(size_t index) {
  return require_value(run_task(log_->load_sector(get_sector_offset(index))));
}

void LogTest::update_sector(const SectorPtr& sector, std::string_view text) {
  log_->update_sector(sector, MetadataType::kInode, make_metadata(0, text).payload);
}

void LogTest::stage_block(size_t index, uint64_t value) {
  log_->stage_blocks(get_block_number(index), make_block(value), /*has_checksums=*/true);
}

Metadata LogTest::read_metadata(uint64_t offset) {
  Result<Metadata> metadata = decode_metadata(disk_.read_image(offset, superblock_.sector_size),
                                              superblock_.volume_id, offset);
  return get_error_code(metadata) == ENODATA ? Metadata{} : require_value(std::move(metadata));
}

Metadata LogTest::read_home(size_t index) { return read_metadata(get_sector_offset(index)); }

void LogTest::write_metadata(uint64_t offset, const Metadata& metadata) {
  Bytes sector(superblock_.sector_size);
  encode_metadata(metadata, superblock_.volume_id, offset, sector);
  disk_.write_image(offset, sector);
}

LogHeader LogTest::read_log_header() {
  return require_value(
      decode_log_header(read_metadata(superblock_.get_log_offset(kSlot)), superblock_));
}

bool LogTest::has_block(size_t index, uint64_t value) {
  return std::ranges::equal(disk_.read_image(get_block_number(index) * kBlockSize, kBlockSize),
                            make_block(value).get_span());
}

void LogTest::damage_byte(uint64_t offset) {
  Bytes byte = disk_.read_image(offset, 1);
  byte.front() ^= std::byte{1};
  disk_.write_image(offset, byte);
}

}  // namespace rollfs
