#include <sys/stat.h>

#include <deque>

#include "fsck/directory_contents.h"
#include "fsck/repair_passes.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kDirectoryBatchSize = 4096;
constexpr size_t kMaxConcurrentDirectoryCount = 64;

// Gives each directory one parent, and counts the entries of every inode.
class NamespaceConnector {
 public:
  explicit NamespaceConnector(RepairContext& context) : context_(context) {}

  Task<Result<std::vector<RecordNumber>>> run(bool detects_stale_inodes) {
    if (context_.find_inode(kRootInode.number) == nullptr) {
      context_.add_new_directory(kRootInode, "lost its inode; it now has owner root and mode 0700");
      has_damaged_directory_ = true;
    }
    link_directory(kRootInode, {.parent = kRootInode});
    CO_TRY(co_await walk_pending_directories());
    if (detects_stale_inodes && !has_damaged_directory_) {
      std::vector<RecordNumber> stale_inodes = CO_TRY(co_await list_stale_inodes());
      if (!stale_inodes.empty()) {
        co_return stale_inodes;
      }
    }

    std::set<RecordNumber> detached;
    for (const auto& [number, directory] : context_.directories) {
      if (is_detached_directory(number)) {
        detached.insert(number);
      }
    }
    for (const RecordNumber number : detached) {
      while (is_detached_directory(number)) {
        const InodeId id = get_id(find_top_of_subtree(number));
        context_.unreachable_inodes.push_back(id);
        link_directory(id, {.name = fmt::format("#{}", id.number)});
        CO_TRY(co_await walk_pending_directories());
      }
    }
    CO_TRY(co_await reconcile_link_counts());
    co_return {};
  }

 private:
  struct DeferredEntry {
    InodeId id;
    DirectoryLink link;
  };

  InodeId get_id(RecordNumber number) { return {number, context_.find_inode(number)->generation}; }

  Task<Result<std::vector<RecordNumber>>> list_stale_inodes() {
    std::vector<RecordNumber> numbers;
    for (GroupIndex group = 0; group < context_.superblock.group_count; ++group) {
      const RecordNumber first = context_.superblock.get_first_unit(group, UnitKind::kRecord);
      const std::vector<InodeSummary>& inodes = context_.groups[group].inodes;
      const auto is_unnamed = [](const InodeSummary& inode) {
        return inode.link_count > 0 && inode.entry_count == 0;
      };
      if (std::ranges::none_of(inodes, is_unnamed)) {
        continue;
      }
      const std::optional<Bitmap> bitmap =
          CO_TRY(co_await read_verified_record_bitmap(context_, group));
      for (const InodeSummary& inode : inodes) {
        if (!is_unnamed(inode)) {
          continue;
        }
        if (bitmap && !bitmap->is_set(inode.index)) {
          numbers.push_back(first + inode.index);
        } else if (context_.directories.contains(first + inode.index)) {
          co_return {};  // A live directory is detached, and may name the others.
        }
      }
    }
    co_return numbers;
  }

  bool is_detached_directory(RecordNumber number) {
    return context_.directories.contains(number) && !context_.links.contains(number) &&
           context_.find_inode(number)->link_count > 0;
  }

  RecordNumber find_top_of_subtree(RecordNumber number) {
    for (std::set<RecordNumber> visited{number};;) {
      const RecordNumber parent = context_.directories.at(number).parent.number;
      if (!is_detached_directory(parent) || !visited.insert(parent).second) {
        return number;
      }
      number = parent;
    }
  }

  void link_directory(InodeId id, DirectoryLink link) {
    if (const InodeId recorded = context_.directories.at(id.number).parent;
        recorded.number != 0 && recorded != link.parent) {
      context_.add_correction(id.number, "changed its parent pointer");
    }
    context_.find_inode(id.number)->entry_count = 1;
    context_.links.emplace(id.number, std::move(link));
    pending_.push_back(id);
  }

  // An entry that the parent pointer contradicts counts only if no other one turns up.
  Task<Result<>> walk_pending_directories() {
    while (!pending_.empty() || !deferred_entries_.empty() || !unindexed_buckets_.empty()) {
      if (pending_.empty() && deferred_entries_.empty()) {
        restore_missing_names(unindexed_buckets_.front().first, unindexed_buckets_.front().second);
        unindexed_buckets_.pop_front();
        continue;
      }
      if (pending_.empty()) {
        resolve_deferred_entry(std::move(deferred_entries_.front()));
        deferred_entries_.pop_front();
        continue;
      }
      std::vector<Task<Result<>>> tasks;
      for (; !pending_.empty() && tasks.size() < kDirectoryBatchSize; pending_.pop_front()) {
        tasks.push_back(visit_directory(pending_.front()));
      }
      CO_TRY(co_await run_all(context_.loop, std::move(tasks), kMaxConcurrentDirectoryCount));
      context_.report_progress({"connecting directories", context_.links.size() - pending_.size(),
                                context_.directories.size()});
    }
    co_return {};
  }

  void resolve_deferred_entry(DeferredEntry entry) {
    if (context_.links.contains(entry.id.number)) {
      context_.add_correction(entry.link.parent.number,
                              fmt::format("removed '{}', a second name of {}", entry.link.name,
                                          context_.describe_inode(entry.id.number)));
    } else {
      link_directory(entry.id, std::move(entry.link));
    }
  }

  // The bucket may precede a rename, so an entry counts only if its inode lacks a name.
  void restore_missing_names(InodeId directory, const UnindexedBucket& bucket) {
    bool is_needed = false;
    for (const BucketEntry& entry : bucket.entries) {
      const InodeSummary* inode = context_.find_inode(entry.inode.number);
      if (inode != nullptr && inode->generation == entry.inode.generation &&
          inode->file_type == entry.file_type && inode->entry_count < inode->link_count) {
        context_.rewrites[directory.number].added_entries.push_back(entry);
        add_entry(directory, entry);
        is_needed = true;
      }
    }
    if (!is_needed) {
      return;
    }
    context_.add_correction(
        directory.number,
        fmt::format("rebuilt the directory: its index lacks bucket {}", bucket.record));
    const Owner owner = Owner::from_inode(directory.number);
    context_.claim_units(UnitKind::kRecord, bucket.record, 1, owner);
    if (bucket.block != 0) {
      context_.claim_units(UnitKind::kBlock, bucket.block, 1, owner);
    }
  }

  Task<Result<>> visit_directory(InodeId id) {
    const DirectoryContents contents =
        CO_TRY(co_await salvage_directory_contents(context_, id.number));
    const Owner owner = Owner::from_inode(id.number);
    context_.claim_blocks(contents.blocks, owner);
    for (const RecordNumber record : contents.records) {
      context_.claim_units(UnitKind::kRecord, record, 1, owner);
    }
    has_damaged_directory_ |= contents.damage || !contents.dangling_entries.empty();
    if (contents.damage) {
      context_.add_correction(id.number, "rebuilt the directory: " + contents.damage->to_string());
    }
    for (const BucketEntry& entry : contents.dangling_entries) {
      context_.add_action("{} (inode {}): removed the name, because the file is lost",
                          context_.get_path(id.number, entry.name), entry.inode.number);
    }
    for (const BucketEntry& entry : contents.entries) {
      add_entry(id, entry);
    }
    for (const UnindexedBucket& bucket : contents.unindexed_buckets) {
      unindexed_buckets_.emplace_back(id, bucket);
    }
    co_return {};
  }

  void add_entry(InodeId parent, const BucketEntry& entry) {
    const RecordNumber number = entry.inode.number;
    if (!S_ISDIR(entry.file_type)) {
      ++context_.find_inode(number)->entry_count;
    } else if (context_.directories.at(number).parent == parent &&
               !context_.links.contains(number)) {
      link_directory(entry.inode, {parent, entry.name});
    } else {
      deferred_entries_.push_back({entry.inode, {parent, entry.name}});
    }
  }

  Task<Result<>> reconcile_link_counts() {
    for (GroupIndex group = 0; group < context_.superblock.group_count; ++group) {
      const RecordNumber first = context_.superblock.get_first_unit(group, UnitKind::kRecord);
      for (InodeSummary& inode : context_.groups[group].inodes) {
        const RecordNumber number = first + inode.index;
        if (inode.link_count == 0 && inode.entry_count > 0) {
          const Metadata sector = CO_TRY(co_await context_.reader.read_record(number));
          InodeRecord record = CO_TRY(decode_inode(sector, context_.superblock));
          CO_TRY(co_await inspect_inode(context_, number, std::move(record)));
        }
        reconcile_link_count(number, inode);
      }
    }
    co_return {};
  }

  void reconcile_link_count(RecordNumber number, InodeSummary& inode) {
    if (inode.entry_count == 0 && inode.link_count == 0) {
      context_.discarded_inodes.push_back(number);
      return;
    }
    if (inode.entry_count == 0) {
      context_.unreachable_inodes.push_back({number, inode.generation});
      inode.entry_count = 1;
    }
    context_.claim_units(UnitKind::kRecord, number, 1, Owner::from_inode(number));
    if (inode.entry_count != inode.link_count) {
      context_.add_correction(number, fmt::format("changed the link count from {} to {}",
                                                  inode.link_count, inode.entry_count));
    }
  }

  RepairContext& context_;
  bool has_damaged_directory_ = false;
  std::deque<InodeId> pending_;
  std::deque<DeferredEntry> deferred_entries_;
  std::deque<std::pair<InodeId, UnindexedBucket>> unindexed_buckets_;  // By directory.
};

}  // namespace

Task<Result<std::vector<RecordNumber>>> connect_namespace(RepairContext& context,
                                                          bool detects_stale_inodes) {
  NamespaceConnector connector(context);
  co_return co_await connector.run(detects_stale_inodes);
}

}  // namespace rollfs
