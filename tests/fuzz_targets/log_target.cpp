// The replay and the salvage of a log. The first record of an input is the payload of the header.
// Each further one is an entry, whose size and checksum are corrected unless both are 0. The header
// selects the format. In format 2, an entry of one byte damages the copies whose bits it sets,
// and one that exceeds a block is compressed.
#include "base/checksum.h"
#include "format/log_compression.h"
#include "fuzz_targets/fuzz_target.h"
#include "sim_disk/simulated_disk.h"
#include "wal/log_reader.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

constexpr SlotIndex kSlot = 0;
// Smaller than any real volume, so that a run is short and the entries wrap around the ring.
constexpr Superblock kLayout{.volume_id = 1,
                             .volume_size = 4 * kMiB,
                             .sector_size = 512,
                             .slot_count = 1,
                             .log_size = 4 * kBlockSize,
                             .slot_table_size = kBlockSize,
                             .group_count = 2,
                             .records_per_group = 64,
                             .blocks_per_group = 8,
                             .has_format_2 = true};

void correct_entry(Bytes& entry) {
  if (ByteReader(entry).read<Le64>() != 0) {
    std::ranges::copy(as_bytes(Le32(entry.size())), entry.begin() + sizeof(Le32));
    const Le32 checksum = compute_checksum(ByteSpan(entry).subspan(sizeof(Le32)));
    std::ranges::copy(as_bytes(checksum), entry.begin());
  }
}

void write_mirrored_ring(SimulatedDisk& disk, const LogHeader& header, std::span<Bytes> entries) {
  for (size_t copy_index = 0; copy_index < kLogCopyCount; ++copy_index) {
    Bytes ring = encode_empty_ring(kLayout, kSlot);
    uint64_t position = header.tail_position;
    for (Bytes& entry : entries) {
      correct_entry(entry);
      const bool is_damaged =
          entry.size() == 1 && (entry.front() >> copy_index & std::byte{1}) != std::byte{0};
      const bool is_compressed =
          entry.size() > kBlockSize && entry.size() <= kMaxCompressedContentSize;
      const Bytes stored = is_compressed ? compress_log_entry(entry) : entry;
      for (const std::byte byte : encode_log_sectors(stored, position, header, kLayout, kSlot)) {
        ring[position++ % ring.size()] = is_damaged ? std::byte{0} : byte;
      }
    }
    disk.write_image(get_mirrored_ring_offset(kLayout, kSlot, copy_index), ring);
  }
}

void write_log_image(SimulatedDisk& disk, ByteSpan input) {
  std::vector<Bytes> records = split_records(input);
  records.resize(std::max<size_t>(records.size(), 1));
  Metadata header{MetadataType::kLogHeader, 0, records.front()};
  header.payload.resize(std::min(header.payload.size(), kLayout.get_payload_capacity()));
  Bytes sector(kLayout.sector_size);
  encode_metadata(header, kLayout.volume_id, kLayout.get_log_offset(kSlot), sector);
  disk.write_image(kLayout.get_log_offset(kSlot), sector);
  const LogHeader decoded = decode_log_header(header, kLayout).value_or(LogHeader{});
  if (decoded.has_format_2()) {
    write_mirrored_ring(disk, decoded, std::span(records).subspan(1));
    return;
  }

  Bytes ring;
  for (Bytes& entry : std::span(records).subspan(1)) {
    correct_entry(entry);
    append_bytes(ring, entry);
    ring.resize(round_up(ring.size(), kLayout.sector_size));
  }
  ring.resize(get_log_ring_size(kLayout));
  std::ranges::rotate(ring, ring.end() - (decoded.tail_position % ring.size()));
  disk.write_image(get_log_ring_offset(kLayout, kSlot), ring);
}

// A replay writes nothing before the slot headers or after the last group, and leaves an empty log.
Task<Result<>> recover_log(Environment environment, BlockDevice& device) {
  const LogLocation log{environment.loop, device, kLayout, kSlot};
  const auto salvaged = CO_TRY(co_await plan_salvage(log)).updates;
  std::ignore = co_await read_slot_header_copy(log);
  for (const SectorUpdate& update : salvaged) {
    CHECK(update.offset >= kLayout.get_slot_header_offset(0) &&
          update.offset < kLayout.get_group_offset(kLayout.group_count));
  }
  CO_TRY(co_await replay_log(environment, device, kLayout, kSlot));
  const auto remaining = co_await plan_replay(log);
  CHECK(remaining && remaining->updates.empty());
  if (salvaged.empty()) {
    co_return make_error(ENODATA, "the log has no update");
  }
  co_return {};
}

Result<> run_log(ByteSpan input) {
  const std::unique_ptr<Simulator> simulator = Simulator::create(1);
  SimulatedDisk disk(*simulator, {.size = kLayout.volume_size});
  SimulatedProcess& process = simulator->add_process("node");
  write_log_image(disk, input);
  const std::unique_ptr<BlockDevice> device = disk.open_device(process);
  return simulator->run_task(process, recover_log(process.get_environment(), *device));
}

Bytes make_seed(uint64_t tail_position, uint64_t generation) {
  constexpr uint64_t kLogId = 7;
  const BlockNumber block = kLayout.get_first_unit(0, UnitKind::kBlock);
  std::vector<Bytes> records{encode_log_header(
      {.log_id = kLogId, .tail_position = tail_position, .generation = generation})};
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    const Metadata metadata{MetadataType::kInode, sequence, Bytes(sequence, std::byte{1})};
    LogEntry entry{.log_id = kLogId,
                   .sequence = sequence,
                   .durable_sequence = sequence - 1,
                   .updates = {{kLayout.get_record_offset(1), metadata},
                               {kLayout.get_slot_header_offset(0), metadata}}};
    if (generation == 0) {
      entry.blocks = {{block, 1}};
    } else {
      entry.retained_sectors = {{kLayout.get_slot_table_offset(0), metadata}};
      entry.hashed_blocks = {{block, {1}}};
      entry.parity.resize(kLayout.sector_size);
      entry.embedded_blocks.resize(sequence == 1 ? 1 : 0, {block + 1, Bytes(kBlockSize)});
    }
    records.push_back(encode_unpadded_log_entry(entry, kLayout));
  }
  return join_records(records);
}

}  // namespace

FuzzTarget make_log_target() {
  return {run_log,
          {make_seed(0, 0), make_seed(get_log_ring_size(kLayout) - kLayout.sector_size, 0),
           make_seed(0, 1), make_seed(get_mirrored_ring_size(kLayout) - kLayout.sector_size, 1)}};
}

}  // namespace rollfs
