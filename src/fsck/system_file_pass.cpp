#include "fsck/passes.h"
#include "fsck/repair_passes.h"
#include "wal/system_file_reader.h"

namespace rollfs {
namespace {

Task<Result<SystemRecord>> read_system_record(const CheckContext& context) {
  const Result<Metadata> sector = co_await context.reader.read_record(kSystemRecord);
  if (sector) {
    co_return decode_system_record(*sector, context.superblock);
  }
  const uint64_t written_count = CO_TRY(co_await context.reader.find_written_end(
      context.superblock.get_record_offset(kSystemRecord), 1));
  const bool is_unwritten = sector.error().code == kErrorCorrupt && written_count == 0;
  co_return is_unwritten ? Result<SystemRecord>() : Failure(sector.error());
}

Task<Result<>> claim_system_files(CheckContext& context) {
  const SystemRecord record = CO_TRY(co_await read_system_record(context));
  for (size_t index = 0; index < record.size(); ++index) {
    const SystemFileContent file = CO_TRY(
        co_await read_system_file(record.at(index), context.superblock,
                                  std::bind_front(&VolumeReader::read_block, &context.reader)));
    context.claim_blocks(file.blocks, Owner::from_inode(kSystemRecord));
    if (file.damage) {
      context.add_problem("system file {}: {}", index, file.damage->to_string());
    }
  }
  co_return {};
}

}  // namespace

Task<Result<>> check_system_files(CheckContext& context) {
  return context.report_damage("record", kSystemRecord, claim_system_files(context));
}

Task<Result<>> erase_system_files(RepairContext& context) {
  const Result<SystemRecord> record = co_await read_system_record(context);
  if (record == SystemRecord{}) {
    co_return {};
  }
  context.add_action(
      "erased the system files; run `rollfs scrub start` to list damaged data again");
  co_return co_await context.write_sectors(
      {context.make_record(kSystemRecord, MetadataType::kSystemRecord, encode_system_record({}))});
}

}  // namespace rollfs
