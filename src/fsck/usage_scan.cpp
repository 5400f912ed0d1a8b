#include "fsck/usage_scan.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "fsck/live_volume.h"
#include "fsck/passes.h"
#include "membership/volume_state.h"

namespace rollfs {
namespace {

constexpr int kMaxWalkCount = 3;

class UsageCollector final : public ScanObserver {
 public:
  UsageCollector(const Superblock& superblock, UsageQuery query)
      : superblock_(superblock), query_(query), groups_(superblock.group_count) {}

  void observe_inode(RecordNumber number, const InodeFields& fields) override {
    const bool awaits_name = fields.link_count > 0 && number != kRootInode.number;
    get_group(number).push_back(
        {get_index(number), fields.user_id, fields.block_count, awaits_name});
    awaited_name_count_ += awaits_name ? 1 : 0;
    if (fields.link_count == 0) {
      orphan_parents_.emplace_back(number, fields.last_parent);
    }
    if (number == query_.top_directory && S_ISDIR(fields.mode)) {
      count_inode(get_group(number).back(), directories_[number].total);
    }
  }

  void observe_entry(RecordNumber directory, const BucketEntry& entry) override {
    InodeUsage& inode = get_inode(entry.inode.number);
    awaited_name_count_ -= inode.awaits_name ? 1 : 0;
    inode.awaits_name = false;
    const auto parent = directories_.find(directory);
    if (inode.is_counted || parent == directories_.end()) {
      return;
    }
    if (S_ISDIR(entry.file_type)) {
      Directory child{directory, entry.name, parent->second.depth + 1};
      count_inode(inode, child.total);
      directories_.emplace(entry.inode.number, std::move(child));
      subdirectories_.push_back(entry.inode.number);
    } else {
      count_inode(inode, parent->second.total);
      consider_large_file(inode, directory, entry.name);
    }
  }

  [[nodiscard]] bool awaits_names() const { return awaited_name_count_ > 0; }

  Result<UsageReport> take_report() {
    if (directories_.empty()) {
      return make_error(ENOENT, "inode {} is not an intact directory", query_.top_directory);
    }
    count_unnamed_inodes();
    if (query_.depth > 0) {
      report_.directories["."] = directories_.at(query_.top_directory).total;
    }
    for (const RecordNumber number : std::views::reverse(subdirectories_)) {
      const Directory& directory = directories_.at(number);
      add_total(directories_.at(directory.parent).total, directory.total);
      if (directory.depth <= query_.depth) {
        report_.directories[make_path(directory.parent, directory.name)] = directory.total;
      }
    }
    for (const auto& [size, file] : largest_files_) {
      report_.largest_files.push_back({size, make_path(file.directory, file.name), file.user_id});
    }
    return std::move(report_);
  }

 private:
  struct InodeUsage {
    uint32_t index = 0;  // Within the group.
    uint32_t user_id = 0;
    uint64_t block_count : 62 = 0;
    bool awaits_name : 1 = false;
    bool is_counted : 1 = false;
  };

  struct Directory {
    RecordNumber parent = 0;
    std::string name;
    size_t depth = 0;
    UsageTotal total;  // Lacks the subdirectories until take_report().
  };

  struct NamedFile {
    RecordNumber directory = 0;
    std::string name;
    uint32_t user_id = 0;
  };

  static void add_total(UsageTotal& sum, UsageTotal part) {
    sum.allocated_size += part.allocated_size;
    sum.inode_count += part.inode_count;
  }

  [[nodiscard]] uint32_t get_index(RecordNumber number) const {
    return static_cast<uint32_t>(number % superblock_.records_per_group);
  }

  std::deque<InodeUsage>& get_group(RecordNumber number) {
    return groups_[superblock_.get_group_of(UnitKind::kRecord, number)];
  }

  InodeUsage& get_inode(RecordNumber number) {
    return *std::ranges::lower_bound(get_group(number), get_index(number), {}, &InodeUsage::index);
  }

  void count_inode(InodeUsage& inode, UsageTotal& total) {
    if (!inode.is_counted) {
      inode.is_counted = true;
      for (UsageTotal* sum : {&report_.total, &report_.users[inode.user_id], &total}) {
        add_total(*sum, {inode.block_count * kBlockSize, 1});
      }
    }
  }

  void count_unnamed_inodes() {
    for (const auto& [number, parent] : orphan_parents_) {
      if (directories_.contains(parent)) {
        count_inode(get_inode(number), report_.unnamed);
      }
    }
    if (query_.top_directory == kRootInode.number) {
      for (InodeUsage& inode : std::views::join(groups_)) {
        count_inode(inode, report_.unnamed);
      }
    }
  }

  void consider_large_file(const InodeUsage& inode, RecordNumber directory,
                           const std::string& name) {
    const uint64_t size = inode.block_count * kBlockSize;
    if (size > min_large_size_) {
      largest_files_.emplace(size, NamedFile{directory, name, inode.user_id});
    }
    if (largest_files_.size() > query_.largest_file_count) {
      min_large_size_ = largest_files_.extract(std::prev(largest_files_.end())).key();
    }
  }

  [[nodiscard]] std::string make_path(RecordNumber directory, std::string name) const {
    for (; directory != query_.top_directory; directory = directories_.at(directory).parent) {
      name.insert(0, directories_.at(directory).name + "/");
    }
    return name;
  }

  const Superblock& superblock_;
  UsageQuery query_;
  UsageReport report_;
  int64_t awaited_name_count_ = 0;
  std::vector<std::deque<InodeUsage>> groups_;  // Each is sorted by index.
  std::vector<std::pair<RecordNumber, RecordNumber>> orphan_parents_;
  boost::unordered_flat_map<RecordNumber, Directory> directories_;  // Those of the tree.
  std::vector<RecordNumber> subdirectories_;                        // Each follows its parent.
  std::multimap<uint64_t, NamedFile, std::greater<>> largest_files_;
  uint64_t min_large_size_ = 0;
};

// A walk misses the entries that a split moves between its reads of an index and of a bucket.
// A scan misses a group whose header reaches home before a new sector of its bitmap.
Task<Result<>> repeat_walk(CheckContext& context) {
  for (GroupState& group : context.groups) {
    for (InodeSummary& inode : group.inodes) {
      inode.entry_count = 0;
    }
  }
  const View view = CO_TRY(co_await read_current_view(context.disk, context.superblock));
  CO_TRY(co_await load_logs(context, view));
  CO_TRY(co_await scan_inodes(context));
  co_return co_await check_namespace(context);
}

Task<Result<>> store_usage(EventLoop& loop, const UsageQuery& query,
                           ProgressHandler handle_progress, UsageReport& report, BlockDevice& disk,
                           const Superblock& superblock, const View& view) {
  UsageCollector collector(superblock, query);
  CheckContext context(loop, disk, superblock, std::move(handle_progress));
  context.observer = &collector;
  CO_TRY(co_await scan_volume(context, view));
  const auto find_unscanned_group = [&] {
    return std::ranges::find(context.groups, false, &GroupState::is_scanned);
  };
  for (int count = 1; count < kMaxWalkCount &&
                      (collector.awaits_names() || find_unscanned_group() != context.groups.end());
       ++count) {
    CO_TRY(co_await repeat_walk(context));
  }
  if (const auto group = find_unscanned_group(); group != context.groups.end()) {
    co_return make_error(
        kErrorCorrupt, "the header or the record bitmap of group {} is damaged; run `rollfs fsck`",
        group - context.groups.begin());
  }
  report = CO_TRY(collector.take_report());
  co_return {};
}

}  // namespace

Task<Result<UsageReport>> scan_usage(EventLoop& loop, BlockDevice& disk, UsageQuery query,
                                     ProgressHandler handle_progress) {
  UsageReport report;
  CO_TRY(co_await read_live_volume(loop, disk,
                                   std::bind_front(store_usage, std::ref(loop), std::cref(query),
                                                   std::move(handle_progress), std::ref(report))));
  co_return report;
}

}  // namespace rollfs
