#include "fsck/repair_context.h"

#include <sys/stat.h>

#include <algorithm>

#include "format/record_copy.h"
#include "format/repair_rules.h"

namespace rollfs {

void RepairContext::add_new_directory(InodeId id, std::string correction) {
  const Timestamp now = get_timestamp();
  const InodeFields fields{.generation = id.generation,
                           .mode = kPrivateDirectoryMode,
                           .link_count = 1,
                           .access_time = now,
                           .modification_time = now,
                           .change_time = now};
  add_inode_summary(id.number, fields);
  rewrites[id.number].new_fields = fields;
  add_correction(id.number, std::move(correction));
}

std::string RepairContext::get_path(RecordNumber directory, std::string_view name) const {
  std::string path = fmt::format("/{}", name);
  while (directory != kRootInode.number) {
    const DirectoryLink& link = links.at(directory);
    path.insert(0, "/" + link.name);
    directory = link.parent.number;
    if (directory == 0) {
      return "/lost+found" + path;
    }
  }
  return path;
}

std::string RepairContext::describe_inode(RecordNumber number) const {
  if (const auto link = links.find(number); link != links.end()) {
    return fmt::format("{} (inode {})", get_path(number, ""), number);
  }
  if (const auto path = file_paths.find(number); path != file_paths.end()) {
    return fmt::format("{} (inode {})", path->second, number);
  }
  return fmt::format("inode {}", number);
}

Timestamp RepairContext::get_timestamp() const {
  return {
      std::chrono::floor<std::chrono::seconds>(loop.get_wall_time().time_since_epoch()).count()};
}

// The old version may be unreadable. The time in nanoseconds exceeds any version counted from 0.
SectorUpdate RepairContext::make_update(uint64_t offset, MetadataType type, Bytes payload) const {
  const auto version = static_cast<uint64_t>(loop.get_wall_time().time_since_epoch().count());
  return {offset, {type, version, std::move(payload)}};
}

Task<Result<>> RepairContext::write_sectors(std::vector<SectorUpdate> sectors) const {
  CO_TRY(result.output_status);
  co_return co_await device.write_sectors(loop, sectors);
}

Task<Result<>> RepairContext::erase_records(const std::vector<RecordNumber>& records) const {
  std::vector<SectorUpdate> sectors;
  sectors.reserve(records.size());
  for (const RecordNumber record : records) {
    const auto history = histories.find(record);
    sectors.push_back(
        make_record(record, MetadataType::kFreeRecord,
                    history == histories.end() ? Bytes() : encode_free_record(history->second)));
  }
  return write_sectors(std::move(sectors));
}

}  // namespace rollfs
