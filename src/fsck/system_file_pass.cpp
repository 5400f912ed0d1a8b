#include "format/snapshot_table.h"
#include "fsck/passes.h"
#include "fsck/repair_passes.h"
#include "wal/system_file_reader.h"

namespace rollfs {
namespace {

Task<Result<SystemRecord>> read_system_record(const CheckContext& context) {
  co_return decode_system_record(CO_TRY(co_await read_system_sector(context)), context.superblock);
}

Result<> check_content(SystemFile name, ByteSpan bytes, const Superblock& superblock) {
  if (name == SystemFile::kQuotaLimits) {
    TRY(decode_quota_limits(bytes, superblock));
  } else if (name == SystemFile::kSnapshotTable || name == SystemFile::kSnapshotTableCopy) {
    TRY(decode_snapshot_table(bytes));
  } else if (name == SystemFile::kDeadLists && !bytes.empty()) {
    TRY(decode_dead_list_index(bytes, superblock));
  }
  return {};
}

Task<Result<SystemFileContent>> read_file(const CheckContext& context, const SystemRecord& record,
                                          SystemFile name) {
  SystemFileContent file = CO_TRY(
      co_await read_system_file(record.at(static_cast<size_t>(name)), context.superblock,
                                std::bind_front(&VolumeReader::read_block, &context.reader)));
  if (const Result<> result = check_content(name, file.bytes, context.superblock); !result) {
    file.damage = result.error();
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
    } else if (record.at(index) == kLostPointer) {
      context.add_problem("system file {}: damage to record 0 has lost its pointer", index);
    }
  }
  co_return {};
}

// Adds the intact copies of a file to `kept_files`. Returns false if the file is lost.
Task<Result<bool>> keep_copies(RepairContext& context, const std::optional<SystemRecord>& record,
                               SystemFile original, SystemRecord& kept_files) {
  size_t damaged_count = 0;
  for (const SystemFile name : {original, get_other_copy(original).value_or(original)}) {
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
  co_return damaged_count == 0 || kept_files.at(static_cast<size_t>(original)).block != 0;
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

Task<Result<Bytes>> read_intact_file(const CheckContext& context, SystemFile name) {
  const std::optional<SystemRecord> record =
      CO_TRY(ignore_damage(co_await read_system_record(context)));
  for (const SystemFile copy : {name, get_other_copy(name).value_or(name)}) {
    SystemFileContent file =
        CO_TRY(co_await read_file(context, record.value_or(SystemRecord{}), copy));
    if (!file.damage) {
      co_return std::move(file.bytes);
    }
  }
  co_return Bytes();
}

Task<Result<DamageList>> read_file_damage(const CheckContext& context) {
  const Bytes bytes = CO_TRY(co_await read_intact_file(context, SystemFile::kDamageList));
  DamageList entries = decode_damage_list(bytes).value_or(DamageList());
  std::erase_if(entries, [](const DamageEntry& entry) {
    return entry.inode.number == 0 || entry.version == 0 ||
           entry.version == DamageEntry::kUnfinishedRepair;
  });
  for (DamageEntry& entry : entries) {
    entry.version = 1;  // A node checks it again, and drops what the repair has corrected.
  }
  co_return entries;
}

Task<Result<>> erase_system_files(RepairContext& context) {
  const Result<Metadata> sector = co_await read_system_sector(context);
  if (sector == Metadata()) {
    co_return {};
  }
  const std::optional<SystemRecord> record =
      CO_TRY(ignore_damage(co_await read_system_record(context)));
  SystemRecord kept_files;
  if (!context.new_snapshot_table) {
    CO_TRY(co_await keep_copies(context, record, SystemFile::kSnapshotTable, kept_files));
  }
  const bool has_limits =
      CO_TRY(co_await keep_copies(context, record, SystemFile::kQuotaLimits, kept_files));
  if (!has_limits) {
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
