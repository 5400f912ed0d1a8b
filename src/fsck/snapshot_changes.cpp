#include "fsck/snapshot_changes.h"

#include <sys/stat.h>

#include "fsck/live_volume.h"

namespace rollfs {
namespace {

auto get_compared_fields(const InodeFields& fields) {
  return std::tuple(fields.mode, fields.link_count, fields.user_id, fields.group_id, fields.size,
                    fields.modification_time, fields.data_version, fields.xattr_block);
}

class ChangeFinder {
 public:
  ChangeFinder(EventLoop& loop, const Superblock& superblock, const SnapshotTree& old_tree,
               const SnapshotTree& new_tree)
      : loop_(loop), superblock_(superblock), old_tree_(old_tree), new_tree_(new_tree) {}

  Task<Result<SnapshotChanges>> run(std::optional<std::vector<RecordNumber>> records) {
    compares_all_ = !records;
    if (records) {
      records_.insert(records->begin(), records->end());
    } else {
      records_ = {kRootInode.number};
      CO_TRY(co_await old_tree_.walk_directories(
          records_, [this](RecordNumber /*directory*/, const BucketEntry& entry) {
            return records_.insert(entry.inode.number).second;
          }));
    }
    const auto compare =
        compares_all_ ? &ChangeFinder::read_and_compare_inode : &ChangeFinder::compare_record;
    CO_TRY(co_await run_for_each(loop_, records_, std::bind_front(compare, this)));
    CO_TRY(co_await run_for_each(loop_, bucket_owners_,
                                 std::bind_front(&ChangeFinder::check_bucket_owner, this)));
    std::erase_if(directories_, [this](RecordNumber number) { return unlinked_.contains(number); });
    CO_TRY(co_await run_for_each(loop_, directories_,
                                 std::bind_front(&ChangeFinder::compare_directory, this)));
    // A directory of both snapshots that has a new name has also lost its old one.
    CO_TRY(co_await add_subtrees(old_tree_, changes_.removed_entries, [this](RecordNumber number) {
      return unlinked_.contains(number);
    }));
    std::set<RecordNumber> old_inodes;
    for (const auto& [name, entry] : changes_.removed_entries) {
      if (!is_damaged(entry.inode.number)) {
        old_inodes.insert(entry.inode.number);
      }
    }
    CO_TRY(co_await add_subtrees(new_tree_, changes_.added_entries, [&](RecordNumber number) {
      return !old_inodes.contains(number);
    }));
    co_return std::move(changes_);
  }

 private:
  // Such an inode counts as replaced, since its old state is unknown.
  [[nodiscard]] bool is_damaged(RecordNumber number) const {
    return old_tree_.get_damaged_inodes().contains(number);
  }

  Task<Result<>> read_and_compare_inode(RecordNumber number) {
    if (is_damaged(number)) {
      co_return {};
    }
    const Result<InodeFields> before = co_await old_tree_.read_inode(number);
    if (!before) {
      co_return old_tree_.record_damage(number, before.error());
    }
    co_return co_await compare_inode(number, *before);
  }

  // No record is reused while a snapshot has it.
  Task<Result<>> compare_record(RecordNumber number) {
    const Metadata before = CO_TRY(co_await old_tree_.read_record(number));
    if (before.type == MetadataType::kInode) {
      co_return co_await compare_inode(number, CO_TRY(decode_inode(before, superblock_)).fields);
    }
    if (before.type == MetadataType::kDirectoryIndex) {
      const DirectoryIndexFields index = CO_TRY(decode_directory_index(before, superblock_)).fields;
      (index.is_removed ? unlinked_ : directories_).insert(index.directory);
    } else if (before.type == MetadataType::kDirectoryBucket) {
      bucket_owners_.insert(CO_TRY(decode_bucket(before, superblock_)).directory);
    } else {
      directories_.insert(CO_TRY(decode_directory_times(before)).directory);
    }
    co_return {};
  }

  // Release 1.3.0 gave some new buckets epoch 0, so they appear in snapshots from before their
  // directory.
  Task<Result<>> check_bucket_owner(RecordNumber number) {
    if (CO_TRY(co_await old_tree_.has_directory(number))) {
      directories_.insert(number);
    }
    co_return {};
  }

  Task<Result<>> compare_inode(RecordNumber number, InodeFields before) {
    if (before.link_count == 0) {
      unlinked_.insert(number);
      co_return {};
    }
    const Metadata content = CO_TRY(co_await new_tree_.read_record(number));
    InodeFields after;
    if (content.type != MetadataType::kFreeRecord) {
      after = CO_TRY(decode_inode(content, superblock_)).fields;
    }
    if (after.link_count == 0) {
      unlinked_.insert(number);
      co_return {};
    }
    if (get_compared_fields(before) != get_compared_fields(after)) {
      changes_.modified_inodes[number] = after.mode & S_IFMT;
    }
    if (before.is_sealed != after.is_sealed || before.seals_on_close != after.seals_on_close) {
      changes_.sealed_inodes[number] = after.mode & S_IFMT;
    }
    if (S_ISDIR(after.mode) && (compares_all_ || before.index_record != after.index_record)) {
      directories_.insert(number);
    }
    co_return {};
  }

  Task<Result<>> compare_directory(RecordNumber number) {
    SnapshotDirectory before = CO_TRY(co_await old_tree_.read_directory(number));
    SnapshotDirectory after = CO_TRY(co_await new_tree_.read_directory(number));
    std::erase_if(before.buckets, [&](RecordNumber bucket) {
      return !compares_all_ && !records_.contains(bucket) && after.buckets.erase(bucket) > 0;
    });
    const auto old_entries = CO_TRY(co_await old_tree_.read_entries(std::move(before.buckets)));
    const auto new_entries = CO_TRY(co_await new_tree_.read_entries(std::move(after.buckets)));
    NamedEntries removed;
    NamedEntries added;
    for (const BucketEntry& entry : old_entries) {
      removed[{number, entry.name}] = entry;
    }
    for (const BucketEntry& entry : new_entries) {
      if (const auto old = removed.find({number, entry.name});
          old != removed.end() && old->second == entry && !is_damaged(entry.inode.number)) {
        removed.erase(old);
      } else {
        added[{number, entry.name}] = entry;
      }
    }
    if (!removed.empty() || !added.empty() || before.modification_time != after.modification_time) {
      changes_.modified_inodes[number] = S_IFDIR;
    }
    changes_.removed_entries.merge(removed);
    changes_.added_entries.merge(added);
    co_return {};
  }

  static Task<Result<>> add_subtrees(const SnapshotTree& tree, NamedEntries& entries,
                                     std::function<bool(RecordNumber)> is_only_in_tree) {
    std::set<RecordNumber> directories;
    for (const auto& [name, entry] : entries) {
      if (S_ISDIR(entry.file_type) && is_only_in_tree(entry.inode.number)) {
        directories.insert(entry.inode.number);
      }
    }
    co_return co_await tree.walk_directories(std::move(directories),
                                             [&](RecordNumber directory, const BucketEntry& entry) {
                                               entries[{directory, entry.name}] = entry;
                                               return is_only_in_tree(entry.inode.number);
                                             });
  }

  EventLoop& loop_;
  const Superblock& superblock_;
  const SnapshotTree& old_tree_;
  const SnapshotTree& new_tree_;
  bool compares_all_ = false;
  std::set<RecordNumber> records_;
  std::set<RecordNumber> bucket_owners_;
  std::set<RecordNumber> directories_;  // Those with a changed index, bucket or times record.
  std::set<RecordNumber> unlinked_;     // The changed inodes that one of the snapshots lacks.
  SnapshotChanges changes_;
};

Task<Result<>> compare_trees(const CheckContext& context, DiffQuery query,
                             const ChangeVisitor& visitor) {
  SnapshotTree old_tree(context, query.old_snapshot);
  SnapshotTree new_tree(context, query.new_snapshot);
  if (!query.changed_records) {
    old_tree.tolerate_damage();
  }
  ChangeFinder finder(context.loop, context.superblock, old_tree, new_tree);
  SnapshotChanges changes = CO_TRY(co_await finder.run(std::move(query.changed_records)));
  co_return co_await visitor(context, old_tree, new_tree, std::move(changes));
}

Task<Result<>> compare_with_fallback(EventLoop& loop, DiffQuery query, const ChangeVisitor& visitor,
                                     std::optional<Error>& inconsistency, BlockDevice& disk,
                                     const Superblock& superblock, const View& /*view*/) {
  const CheckContext context(loop, disk, superblock, {});
  inconsistency.reset();
  const Result<> result = co_await compare_trees(context, query, visitor);
  if (result || !query.changed_records || !is_snapshot_damage(result.error())) {
    co_return result;
  }
  // A listed record can be unreadable or absent although neither tree needs it.
  query.changed_records.reset();
  inconsistency = result.error();
  co_return co_await compare_trees(context, std::move(query), visitor);
}

}  // namespace

Task<Result<std::optional<Error>>> visit_changes(EventLoop& loop, BlockDevice& disk,
                                                 DiffQuery query, ChangeVisitor visitor) {
  std::optional<Error> inconsistency;
  CO_TRY(co_await read_live_volume(
      loop, disk,
      std::bind_front(compare_with_fallback, std::ref(loop), std::move(query), std::cref(visitor),
                      std::ref(inconsistency))));
  co_return inconsistency;
}

}  // namespace rollfs
