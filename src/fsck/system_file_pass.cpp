#include "fsck/passes.h"
#include "fsck/repair_passes.h"
#include "wal/system_file_reader.h"

namespace rollfs {
namespace {

Task<Result<SystemRecord>> read_system_record(const CheckContext& context) {
  co_return decode_system_record(CO_TRY(co_await read_system_sector(context)), context.superblock);
}

Task<Result<SystemFileContent>> read_file(const CheckContext& context, const SystemRecord& record,
                                          SystemFile name) {
  SystemFileContent file = CO_TRY(
      co_await read_system_file(record.at(static_cast<size_t>(name)), context.superblock,
                                std::bind_front(&VolumeReader::read_block, &context.reader)));
  if (name == SystemFile::kQuotaLimits) {
    if (const Result<QuotaLimits> limits = decode_quota_limits(file.bytes, context.superblock);
        !limits) {
      file.damage = limits.error();
    }
  }
  co_return file;
}

Task<Result<>> claim_system_files(CheckContext& context) {
  const SystemRecord record = CO_TRY(co_await read_system_record(context));
  for (size_t index = 0; index < record.size(); ++index) {
    const SystemFileContent file =
        CO_TRY(co_await read_file(context, record, static_cast<SystemFile>(index)));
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

Task<Result<Metadata>> read_system_sector(const CheckContext& context) {
  const Result<Metadata> sector = co_await context.reader.read_record(kSystemRecord);
  if (sector || sector.error().code != kErrorCorrupt) {
    co_return sector;
  }
  const uint64_t written_count = CO_TRY(co_await context.reader.find_written_end(
      context.superblock.get_record_offset(kSystemRecord), 1));
  co_return written_count == 0 ? Metadata() : sector;
}

Task<Result<>> erase_system_files(RepairContext& context) {
  const Result<Metadata> sector = co_await read_system_sector(context);
  if (sector == Metadata()) {
    co_return {};
  }
  const std::optional<SystemRecord> record =
      CO_TRY(ignore_damage(co_await read_system_record(context)));
  SystemRecord kept_files;
  size_t damaged_count = 0;
  for (const SystemFile name : {SystemFile::kQuotaLimits, SystemFile::kQuotaLimitsCopy}) {
    const SystemFileContent file =
        CO_TRY(co_await read_file(context, record.value_or(SystemRecord{}), name));
    if (const auto index = static_cast<size_t>(name); record && !file.damage) {
      kept_files.at(index - damaged_count) =
          record->at(index);  // A sole copy becomes the original.
      context.claim_blocks(file.blocks, Owner::from_inode(kSystemRecord));
    } else {
      ++damaged_count;
    }
  }
  if (damaged_count > 0 && kept_files == SystemRecord{}) {
    context.add_action("any quota limits are lost; set them again with `rollfs quota set`");
  }
  if (record != kept_files) {
    context.add_action(
        "erased the system files; run `rollfs scrub start` to list damaged data again");
  }
  co_return co_await context.write_sectors({context.make_record(
      kSystemRecord, MetadataType::kSystemRecord, encode_system_record(kept_files))});
}

}  // namespace rollfs
