#include "fsck/snapshot_tree.h"

#include <sys/stat.h>

#include "fsck/bucket_reader.h"
#include "fsck/extent_walk.h"
#include "fsck/xattr_check.h"
#include "wal/record_chain.h"

namespace rollfs {
namespace {

// The deletion of another snapshot can free a copy before it redirects the link to it.
constexpr Duration kChainTimeout = 30s;
constexpr Duration kChainRetryInterval = 20ms;

}  // namespace

Task<Result<std::optional<Metadata>>> SnapshotTree::find_record(RecordNumber number,
                                                                Duration timeout) const {
  const TimePoint deadline = context_.loop.get_time() + timeout;
  while (true) {
    Result<std::optional<Metadata>> content = co_await find_record_at(
        number, snapshot_, std::bind_front(&VolumeReader::read_record, &context_.reader));
    if (content || content.error().code != ESTALE || context_.loop.get_time() >= deadline) {
      co_return content;
    }
    co_await sleep_for(context_.loop, kChainRetryInterval);
  }
}

Task<Result<Metadata>> SnapshotTree::read_record(RecordNumber number) const {
  std::optional<Metadata> content = CO_TRY(co_await find_record(number, kChainTimeout));
  if (!content) {
    co_return make_error(ESTALE, "snapshot {} lacks record {}", snapshot_, number);
  }
  co_return std::move(*content);
}

Task<Result<Xattrs>> SnapshotTree::read_xattrs(RecordNumber number) const {
  const InodeFields fields = CO_TRY(co_await read_inode(number));
  if (fields.xattr_block == 0) {
    co_return Xattrs();
  }
  co_return co_await read_xattr_block(context_, {fields.xattr_block, fields.xattr_checksum});
}

bool SnapshotTree::is_linked_directory(const std::optional<Metadata>& content) const {
  const Result<InodeRecord> inode = decode_inode(content.value_or(Metadata()), context_.superblock);
  return inode && S_ISDIR(inode->fields.mode) && inode->fields.link_count > 0;
}

Task<Result<bool>> SnapshotTree::has_directory(RecordNumber number) const {
  const std::optional<Metadata> content = CO_TRY(co_await find_record(number, kChainTimeout));
  if (content && content->type == MetadataType::kInode) {
    CO_TRY(decode_inode(*content, context_.superblock));  // A damaged inode may be a directory.
  }
  co_return is_linked_directory(content);
}

Task<Result<InodeRecord>> SnapshotTree::read_inode_record(RecordNumber number) const {
  const Metadata content = CO_TRY(co_await read_record(number));
  co_return decode_inode(content, context_.superblock);
}

Task<Result<InodeFields>> SnapshotTree::read_inode(RecordNumber number) const {
  co_return CO_TRY(co_await read_inode_record(number)).fields;
}

Task<Result<SnapshotDirectory>> SnapshotTree::read_directory(RecordNumber number) const {
  const InodeFields inode = CO_TRY(co_await read_inode(number));
  const Metadata content = CO_TRY(co_await read_record(inode.index_record));
  DirectoryIndexRecord index = CO_TRY(decode_directory_index(content, context_.superblock));
  SnapshotDirectory directory{index.fields.modification_time};
  if (index.fields.is_shared) {
    const Metadata times = CO_TRY(co_await read_record(index.fields.times_record));
    const Timestamp time = CO_TRY(decode_directory_times(times)).modification_time;
    if (time > index.fields.change_time) {
      directory.modification_time = time;
    }
  }
  const TreeContents tree =
      CO_TRY(co_await read_tree_contents(context_, std::move(index.root), TreeKind::kDirectory));
  if (tree.damage) {
    co_return Failure(*tree.damage);
  }
  for (const Extent& bucket : tree.extents) {
    directory.buckets.insert(bucket.value);
  }
  co_return directory;
}

Task<Result<>> SnapshotTree::append_entries(RecordNumber bucket,
                                            std::vector<BucketEntry>& entries) const {
  const Metadata content = CO_TRY(co_await read_record(bucket));
  BucketRecord record = CO_TRY(decode_bucket(content, context_.superblock));
  std::vector<BucketEntry> part = CO_TRY(co_await read_bucket_entries(context_, std::move(record)));
  std::ranges::move(part, std::back_inserter(entries));
  co_return {};
}

Task<Result<std::vector<BucketEntry>>> SnapshotTree::read_entries(
    std::set<RecordNumber> buckets) const {
  std::vector<BucketEntry> entries;
  CO_TRY(co_await run_for_each(context_.loop, buckets, [&](RecordNumber bucket) {
    return append_entries(bucket, entries);
  }));
  co_return entries;
}

Result<> SnapshotTree::record_damage(RecordNumber number, const Error& error) const {
  if (!tolerates_damage_ || number == kRootInode.number || !is_snapshot_damage(error)) {
    return Failure(error);
  }
  damaged_inodes_.insert(number);
  return {};
}

Task<Result<>> SnapshotTree::visit_directory(RecordNumber number, const EntryVisitor& visit_entry,
                                             std::set<RecordNumber>& subdirectories) const {
  if (damaged_inodes_.contains(number)) {
    co_return {};
  }
  Result<SnapshotDirectory> directory = co_await read_directory(number);
  if (!directory) {
    co_return record_damage(number, directory.error());
  }
  const auto entries = co_await read_entries(std::move(directory->buckets));
  if (!entries) {
    co_return record_damage(number, entries.error());
  }
  for (const BucketEntry& entry : *entries) {
    if (visit_entry(number, entry) && S_ISDIR(entry.file_type)) {
      subdirectories.insert(entry.inode.number);
    }
  }
  co_return {};
}

Task<Result<>> SnapshotTree::walk_directories(std::set<RecordNumber> directories,
                                              EntryVisitor visit_entry) const {
  std::set<RecordNumber> visited;  // Damage can form a cycle.
  while (!directories.empty()) {
    std::set<RecordNumber> level = std::exchange(directories, {});
    std::erase_if(level, [&](RecordNumber number) { return !visited.insert(number).second; });
    CO_TRY(co_await run_for_each(context_.loop, level, [&](RecordNumber number) {
      return visit_directory(number, visit_entry, directories);
    }));
  }
  co_return {};
}

Task<Result<>> SnapshotTree::plan_search(RecordNumber inode, LinkCounts& incomplete,
                                         std::set<RecordNumber>& parents) {
  const InodeFields fields = CO_TRY(co_await read_inode(inode));
  if (names_[inode].size() < fields.link_count) {
    incomplete[inode] = fields.link_count;
    if (S_ISDIR(fields.mode)) {
      parents.insert(fields.parent.number);
      co_return {};
    }
    // A last parent is only a hint, so it need not be in use.
    const Result<std::optional<Metadata>> parent = co_await find_record(fields.last_parent, 0s);
    if (parent && is_linked_directory(*parent)) {
      parents.insert(fields.last_parent);
    }
  }
  co_return {};
}

Task<Result<>> SnapshotTree::search_names(const std::set<RecordNumber>& inodes) {
  LinkCounts incomplete;
  std::set<RecordNumber> parents;
  CO_TRY(co_await run_for_each(context_.loop, inodes, [&](RecordNumber inode) {
    return plan_search(inode, incomplete, parents);
  }));
  for (const bool is_recursive : {false, true}) {
    if (is_recursive && !incomplete.empty()) {
      parents = {kRootInode.number};
    }
    CO_TRY(co_await walk_directories(
        std::exchange(parents, {}), [&](RecordNumber directory, const BucketEntry& entry) {
          if (const auto inode = incomplete.find(entry.inode.number); inode != incomplete.end()) {
            add_name(directory, entry);
            if (names_[inode->first].size() == inode->second) {
              incomplete.erase(inode);
            }
          }
          return is_recursive && !incomplete.empty();
        }));
  }
  for (const RecordNumber inode : inodes) {
    if (names_[inode].empty()) {
      co_return make_error(kErrorCorrupt, "inode {} has no name in snapshot {}", inode, snapshot_);
    }
  }
  co_return {};
}

Task<Result<>> SnapshotTree::find_names(std::set<RecordNumber> inodes) {
  for (std::set<RecordNumber> visited{kRootInode.number}; !inodes.empty();) {
    std::erase_if(inodes, [&](RecordNumber number) { return !visited.insert(number).second; });
    CO_TRY(co_await search_names(inodes));
    for (const RecordNumber inode : std::exchange(inodes, {})) {
      for (const SnapshotName& name : names_.at(inode)) {
        inodes.insert(name.directory);
      }
    }
  }
  co_return {};
}

std::vector<std::string> SnapshotTree::list_paths(RecordNumber inode) const {
  if (inode == kRootInode.number) {
    return {"."};
  }
  std::vector<std::string> paths;
  for (const SnapshotName& name : names_.at(inode)) {
    paths.push_back(get_path(name));
  }
  return paths;
}

std::string SnapshotTree::get_path(SnapshotName name) const {
  for (size_t depth = 0; name.directory != kRootInode.number && depth < names_.size(); ++depth) {
    const SnapshotName& parent = *names_.at(name.directory).begin();
    name = {parent.directory, parent.text + '/' + name.text};
  }
  return name.text;
}

}  // namespace rollfs
