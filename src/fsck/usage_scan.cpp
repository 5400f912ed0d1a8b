#include "fsck/usage_scan.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>

#include "fsck/passes.h"
#include "membership/quarantine/redirecting_device.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"

namespace rollfs {
namespace {

constexpr int kMaxWalkCount = 3;

class UsageCollector final : public ScanObserver {
 public:
  explicit UsageCollector(const Superblock& superblock)
      : superblock_(superblock), groups_(superblock.group_count) {}

  void observe_inode(RecordNumber number, const InodeFields& fields) override {
    const uint64_t size = fields.block_count * kBlockSize;
    get_group(number).push_back({number, size, /*awaits_name=*/fields.link_count > 0});
    awaited_name_count_ += fields.link_count > 0 ? 1 : 0;
    for (UsageTotal* total : {&report_.total, &report_.users[fields.user_id], &report_.unnamed}) {
      total->allocated_size += size;
      ++total->inode_count;
    }
    if (number == kRootInode.number) {
      assign_inode(number, report_.directories["."]);
    }
  }

  void observe_entry(RecordNumber directory, const BucketEntry& entry) override {
    if (!get_inode(entry.inode.number).awaits_name) {
      return;
    }
    const bool is_directory = S_ISDIR(entry.file_type);
    UsageTotal* total = directory == kRootInode.number
                            ? &report_.directories[is_directory ? entry.name : "."]
                            : totals_by_directory_[directory];
    if (total == nullptr) {
      return;  // The entry of `directory` has the wrong file type.
    }
    assign_inode(entry.inode.number, *total);
    if (is_directory) {
      totals_by_directory_[entry.inode.number] = total;
    }
  }

  [[nodiscard]] bool awaits_names() const { return awaited_name_count_ > 0; }
  UsageReport take_report() { return std::move(report_); }

 private:
  struct InodeSize {
    RecordNumber number = 0;
    uint64_t size : 63 = 0;
    bool awaits_name : 1 = false;
  };

  std::deque<InodeSize>& get_group(RecordNumber number) {
    return groups_[superblock_.get_group_of(UnitKind::kRecord, number)];
  }

  InodeSize& get_inode(RecordNumber number) {
    return *std::ranges::lower_bound(get_group(number), number, {}, &InodeSize::number);
  }

  void assign_inode(RecordNumber number, UsageTotal& total) {
    InodeSize& inode = get_inode(number);
    inode.awaits_name = false;
    --awaited_name_count_;
    const uint64_t size = inode.size;
    total.allocated_size += size;
    ++total.inode_count;
    report_.unnamed.allocated_size -= size;
    --report_.unnamed.inode_count;
  }

  const Superblock& superblock_;
  UsageReport report_;
  int64_t awaited_name_count_ = 0;
  std::vector<std::deque<InodeSize>> groups_;  // Each is sorted by number.
  boost::unordered_flat_map<RecordNumber, UsageTotal*> totals_by_directory_;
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

}  // namespace

Task<Result<UsageReport>> scan_usage(EventLoop& loop, BlockDevice& disk,
                                     ProgressHandler handle_progress) {
  const Superblock superblock = CO_TRY(co_await read_superblock(disk));
  const View view = CO_TRY(co_await read_current_view(disk, superblock));
  UsageCollector collector(superblock);
  RedirectingDevice volume_disk(loop, disk, view.quarantine);
  CheckContext context(loop, volume_disk, superblock, std::move(handle_progress));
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
  co_return collector.take_report();
}

}  // namespace rollfs
