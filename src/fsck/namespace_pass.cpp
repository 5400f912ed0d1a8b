#include <sys/stat.h>

#include <deque>

#include "format/directory.h"
#include "fsck/bucket_reader.h"
#include "fsck/extent_walk.h"
#include "fsck/passes.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kDirectoryBatchSize = 4096;
constexpr size_t kMaxConcurrentDirectoryCount = 64;
constexpr size_t kMaxConcurrentBucketCount = 32;  // Per directory.

class NamespaceWalk {
 public:
  explicit NamespaceWalk(CheckContext& context)
      : context_(context), superblock_(context.superblock) {}

  Task<Result<>> run() {
    if (!context_.report.problems.empty()) {
      for (const auto& [number, type] : context_.origins) {
        context_.suspect_origins.insert(number);
      }
    }
    add_root();
    for (const ListedOrphan& orphan : context_.slots.orphans) {
      add_orphan(orphan);
    }
    FsckProgress progress{.phase = "checking directories",
                          .total_count = context_.directories.size()};
    while (!pending_.empty()) {
      std::vector<Task<Result<>>> tasks;
      for (; !pending_.empty() && tasks.size() < kDirectoryBatchSize; pending_.pop_front()) {
        const Directory& directory = pending_.front();
        tasks.push_back(
            context_.report_damage("directory", directory.id.number, check_directory(directory)));
      }
      progress.completed_count += tasks.size();
      CO_TRY(co_await run_all(context_.loop, std::move(tasks), kMaxConcurrentDirectoryCount));
      context_.report_progress(progress);
    }
    for (GroupIndex group = 0; group < superblock_.group_count; ++group) {
      const RecordNumber first_record = superblock_.get_first_unit(group, UnitKind::kRecord);
      for (const InodeSummary& inode : context_.groups[group].inodes) {
        check_link_count(first_record + inode.index, inode);
      }
    }
    co_return {};
  }

 private:
  struct Directory {
    InodeId id;
    bool is_orphan = false;
    uint64_t subdirectory_count = 0;  // Found so far.

    [[nodiscard]] Owner get_owner() const { return Owner::from_inode(id.number); }
  };

  void add_root() {
    InodeSummary* root = context_.find_inode(kRootInode.number);
    if (root == nullptr || !S_ISDIR(root->file_type) || root->generation != kRootInode.generation) {
      context_.add_problem("record {} is not the root directory", kRootInode.number);
      return;
    }
    root->entry_count = 1;
    add_directory(kRootInode, kRootInode);
  }

  void add_directory(InodeId id, InodeId parent) {
    const InodeId recorded_parent = context_.directories.at(id.number).parent;
    if (recorded_parent != parent) {
      context_.add_problem(
          "directory {}: its parent pointer is {} (generation {}), but it is in directory {} "
          "(generation {})",
          id.number, recorded_parent.number, recorded_parent.generation, parent.number,
          parent.generation);
    }
    pending_.push_back({.id = id});
  }

  void add_orphan(const ListedOrphan& orphan) {
    const RecordNumber number = orphan.id.number;
    InodeSummary* inode = context_.find_inode(number);
    if (inode == nullptr || inode->generation != orphan.id.generation ||
        (inode->link_count != 0 && !inode->is_temporary)) {
      context_.add_problem("slot {}: orphan {} (generation {}) is not an unlinked inode",
                           orphan.slot, number, orphan.id.generation);
      return;
    }
    if (inode->link_count != 0) {
      return;
    }
    if (std::exchange(inode->is_listed_orphan, true)) {
      context_.add_problem("slot {}: orphan {} is listed twice", orphan.slot, number);
      return;
    }
    ++context_.report.orphan_count;
    if (context_.report.was_shut_down_cleanly) {
      context_.add_problem("slot {}: orphan {} remains after a clean shutdown", orphan.slot,
                           number);
    }
    if (S_ISDIR(inode->file_type)) {
      pending_.push_back({.id = orphan.id, .is_orphan = true});
    }
  }

  static Result<> check_back_pointer(std::string_view subject, RecordNumber record,
                                     RecordNumber recorded_directory, const Directory& directory) {
    if (recorded_directory != directory.id.number) {
      return make_error(kErrorCorrupt, "{} record {} belongs to directory {}", subject, record,
                        recorded_directory);
    }
    return {};
  }

  Task<Result<Metadata>> claim_record(RecordNumber record, const Directory& directory) {
    context_.claim_units(UnitKind::kRecord, record, 1, directory.get_owner());
    return context_.reader.read_record(record);
  }

  Task<Result<>> check_directory(Directory directory) {
    const RecordNumber number = directory.id.number;
    const RecordNumber index_record = context_.directories.at(number).index_record;
    const Metadata sector = CO_TRY(co_await claim_record(index_record, directory));
    DirectoryIndexRecord index = CO_TRY(decode_directory_index(sector, superblock_));
    CO_TRY(check_back_pointer("index", index_record, index.fields.directory, directory));
    if (index.fields.is_removed != directory.is_orphan) {
      context_.add_problem("directory {}: it is {}, but its index says otherwise", number,
                           directory.is_orphan ? "removed" : "linked");
    }
    const std::vector<Extent> buckets = CO_TRY(co_await read_leaf_extents(
        context_, std::move(index.root), TreeKind::kDirectory, directory.get_owner()));
    if (!directory.is_orphan && !partitions_hash_keys(buckets)) {
      context_.add_problem("directory {}: its {} buckets do not partition the {} hash keys", number,
                           buckets.size(), kHashKeyCount);
    }

    std::vector<Task<Result<>>> tasks;
    tasks.reserve(buckets.size() + 1);
    for (const Extent& bucket : buckets) {
      tasks.push_back(context_.report_damage("directory", number, check_bucket(directory, bucket)));
    }
    if (index.fields.times_record != 0) {
      tasks.push_back(context_.report_damage("directory", number,
                                             check_times(directory, index.fields.times_record)));
    }
    CO_TRY(co_await run_all(context_.loop, std::move(tasks), kMaxConcurrentBucketCount));
    add_pending_names(directory);
    if (index.fields.has_term()) {
      const auto found = context_.slots.term_summaries.find({directory.id, index.fields.term});
      if (found == context_.slots.term_summaries.end()) {
        co_return make_error(kErrorCorrupt, "no slot has a tally of its term {:#x}",
                             index.fields.term);
      }
      apply_term_summary(index.fields, found->second);
    }
    if (directory.subdirectory_count != index.fields.subdirectory_count) {
      context_.add_problem("directory {}: it has {} subdirectories, but its index counts {}",
                           number, directory.subdirectory_count, index.fields.subdirectory_count);
    }
    co_return {};
  }

  Task<Result<>> check_times(const Directory& directory, RecordNumber record) {
    const Metadata sector = CO_TRY(co_await claim_record(record, directory));
    const DirectoryTimesRecord times = CO_TRY(decode_directory_times(sector));
    co_return check_back_pointer("times", record, times.directory, directory);
  }

  // The decoder rejects a duplicate within a bucket, and a name belongs to only one bucket.
  Task<Result<>> check_bucket(Directory& directory, Extent keys) {
    const Metadata sector = CO_TRY(co_await claim_record(keys.value, directory));
    BucketRecord bucket = CO_TRY(decode_bucket(sector, superblock_));
    CO_TRY(check_back_pointer("bucket", keys.value, bucket.directory, directory));
    if (bucket.block != 0) {
      context_.claim_units(UnitKind::kBlock, bucket.block, 1, directory.get_owner());
    }
    const Epoch bucket_epoch = bucket.history.epoch;
    const auto entries = CO_TRY(co_await read_bucket_entries(context_, std::move(bucket)));
    if (directory.is_orphan && !entries.empty()) {
      co_return make_error(kErrorCorrupt, "it is removed, but bucket record {} has {} entries",
                           keys.value, entries.size());
    }
    for (const BucketEntry& entry : entries) {
      const uint64_t key = get_hash_key(entry.hash);
      if (key < keys.key || key >= keys.get_end()) {
        context_.add_problem("directory {}: entry '{}' with hash key {} is in the wrong bucket",
                             directory.id.number, entry.name, key);
      }
      if (count_pending_names(directory, entry.name) > 0) {
        context_.add_problem("directory {}: entry '{}' is also a pending name", directory.id.number,
                             entry.name);
      }
      if (context_.is_suspect_inode(entry.inode)) {
        context_.suspect_entries.push_back({keys.value, bucket_epoch, entry.inode});
      }
      check_entry(directory, entry);
    }
    co_return {};
  }

  [[nodiscard]] size_t count_pending_names(const Directory& directory,
                                           std::string_view name) const {
    const auto [begin, end] = context_.pending_names.equal_range(directory.id);
    return std::count_if(begin, end, [name](const auto& item) { return item.second.name == name; });
  }

  void add_pending_names(Directory& directory) {
    for (auto [item, end] = context_.pending_names.equal_range(directory.id); item != end; ++item) {
      if (directory.is_orphan || count_pending_names(directory, item->second.name) > 1) {
        context_.add_problem("directory {}: it is removed, or has the pending name '{}' twice",
                             directory.id.number, item->second.name);
      }
      check_entry(directory, item->second);
    }
  }

  void check_entry(Directory& directory, const BucketEntry& entry) {
    if (const Result<> result = add_entry(directory, entry); !result) {
      context_.add_problem("directory {}: entry '{}' of inode {}: {}", directory.id.number,
                           entry.name, entry.inode.number, result.error().to_string());
    }
  }

  Result<> add_entry(Directory& directory, const BucketEntry& entry) {
    InodeSummary* inode = context_.find_inode(entry.inode.number);
    if (inode == nullptr) {
      return make_error(kErrorCorrupt, "the record is not an allocated, intact inode");
    }
    if (inode->generation != entry.inode.generation) {
      return make_error(kErrorCorrupt, "the entry has generation {}, but the inode has {}",
                        entry.inode.generation, inode->generation);
    }
    ++inode->entry_count;
    if (context_.observer != nullptr) {
      context_.observer->observe_entry(directory.id.number, entry);
    }
    if (S_ISDIR(inode->file_type)) {
      ++directory.subdirectory_count;
      // Descending only once also ends a cycle.
      if (inode->entry_count > 1 || inode->is_listed_orphan) {
        return make_error(kErrorCorrupt, "the directory has another entry or is an orphan");
      }
      add_directory(entry.inode, directory.id);
    }
    if (inode->file_type != entry.file_type) {
      return make_error(kErrorCorrupt, "the entry has file type {:#o}, but the inode has {:#o}",
                        entry.file_type, inode->file_type);
    }
    return {};
  }

  // An inode that nothing refers to is not claimed, so it also counts as leaked.
  void check_link_count(RecordNumber number, const InodeSummary& inode) {
    if (inode.entry_count == 0 && !inode.is_listed_orphan) {
      context_.add_problem("inode {} with link count {} is unreachable and not a listed orphan",
                           number, inode.link_count);
      return;
    }
    context_.claim_units(UnitKind::kRecord, number, 1, Owner::from_inode(number));
    if (inode.entry_count != inode.link_count) {
      context_.add_problem("inode {}: it has {} directory entries, but its link count is {}",
                           number, inode.entry_count, inode.link_count);
    }
    if (inode.entry_count > 0) {
      ++(S_ISDIR(inode.file_type) ? context_.report.directory_count : context_.report.file_count);
    }
  }

  CheckContext& context_;
  const Superblock& superblock_;
  std::deque<Directory> pending_;
};

}  // namespace

Task<Result<>> check_namespace(CheckContext& context) {
  NamespaceWalk walk(context);
  co_return co_await walk.run();
}

}  // namespace rollfs
