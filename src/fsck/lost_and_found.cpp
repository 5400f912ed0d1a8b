#include "fsck/lost_and_found.h"

#include <sys/stat.h>

#include "format/repair_rules.h"
#include "fsck/directory_contents.h"

namespace rollfs {
namespace {

using EntriesByName = std::map<std::string, BucketEntry>;

Task<Result<EntriesByName>> read_entries(RepairContext& context, RecordNumber directory) {
  const DirectoryContents contents =
      CO_TRY(co_await salvage_directory_contents(context, directory));
  EntriesByName entries;
  for (const BucketEntry& entry : contents.entries) {
    entries.emplace(entry.name, entry);
  }
  if (const auto rewrite = context.rewrites.find(directory); rewrite != context.rewrites.end()) {
    for (const BucketEntry& entry : rewrite->second.added_entries) {
      entries.emplace(entry.name, entry);
    }
  }
  co_return entries;
}

// Returns `name`, with a numeric suffix if it is in `entries`.
std::string make_unused_name(const EntriesByName& entries, const std::string& name) {
  std::string candidate = name;
  for (size_t suffix = 1; entries.contains(candidate); ++suffix) {
    candidate = add_name_suffix(name, suffix);
  }
  return candidate;
}

void add_entry(RepairContext& context, InodeId parent, const std::string& name, InodeId id) {
  InodeSummary& inode = *context.find_inode(id.number);
  inode.entry_count = 1;
  context.rewrites[parent.number].added_entries.push_back(
      {hash_name(name, context.superblock), name, id, inode.file_type});
  if (S_ISDIR(inode.file_type)) {
    context.links[id.number] = {parent, name};
  } else {
    context.file_paths[id.number] = context.get_path(parent.number, name);
    if (context.superblock.has_format_2) {
      context.rewrites[id.number].last_parent = parent.number;
    }
  }
}

Task<Result<bool>> is_usable_directory(RepairContext& context, const BucketEntry& entry) {
  const auto link = context.links.find(entry.inode.number);
  if (link == context.links.end() || link->second.parent != kRootInode ||
      link->second.name != entry.name) {
    co_return false;
  }
  if (context.directories.at(entry.inode.number).index_record == 0) {
    co_return true;  // The repair has recreated it.
  }
  const Metadata sector = CO_TRY(co_await context.reader.read_record(entry.inode.number));
  const InodeRecord inode = CO_TRY(decode_inode(sector, context.superblock));
  co_return is_private_directory(inode.fields.mode, inode.fields.user_id);
}

Task<Result<InodeId>> find_or_add_directory(RepairContext& context, RepairAllocator& allocator) {
  const std::string name(kLostAndFoundName);
  const EntriesByName entries = CO_TRY(co_await read_entries(context, kRootInode.number));
  if (const auto entry = entries.find(name); entry != entries.end()) {
    const bool is_usable = CO_TRY(co_await is_usable_directory(context, entry->second));
    if (is_usable) {
      co_return entry->second.inode;
    }
  }
  // The record of a discarded inode is free, but its summary remains.
  UnitRange record = CO_TRY(allocator.allocate_units(UnitKind::kRecord, 1));
  while (context.find_inode(record.first) != nullptr) {
    record = CO_TRY(allocator.allocate_units(UnitKind::kRecord, 1));
  }
  const InodeId id{record.first, static_cast<uint32_t>(context.random.generate_integer())};
  context.add_new_directory(id, "created the directory");
  context.created_directory = id.number;
  add_entry(context, kRootInode, make_unused_name(entries, name), id);
  co_return id;
}

}  // namespace

Task<Result<>> plan_lost_and_found(RepairContext& context, RepairAllocator& allocator) {
  const InodeId directory = CO_TRY(co_await find_or_add_directory(context, allocator));
  const EntriesByName entries = CO_TRY(co_await read_entries(context, directory.number));
  for (const InodeId id : context.unreachable_inodes) {
    add_entry(context, directory, make_unused_name(entries, fmt::format("#{}", id.number)), id);
    context.add_action("{}: gave it this name, because it had none",
                       context.describe_inode(id.number));
  }
  co_return {};
}

}  // namespace rollfs
