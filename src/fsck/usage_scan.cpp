#include "fsck/usage_scan.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>

#include "fsck/passes.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"

namespace rollfs {
namespace {

class UsageCollector final : public ScanObserver {
 public:
  explicit UsageCollector(const Superblock& superblock)
      : superblock_(superblock), groups_(superblock.group_count) {}

  void observe_inode(RecordNumber number, const InodeFields& fields) override {
    const uint64_t size = fields.block_count * kBlockSize;
    get_group(number).push_back({number, size});
    for (UsageTotal* total : {&report_.total, &report_.users[fields.user_id], &report_.unnamed}) {
      total->allocated_size += size;
      ++total->inode_count;
    }
    if (number == kRootInode.number) {
      assign_inode(number, report_.directories["."]);
    }
  }

  void observe_entry(RecordNumber directory, const BucketEntry& entry) override {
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

  UsageReport take_report() { return std::move(report_); }

 private:
  struct InodeSize {
    RecordNumber number = 0;
    uint64_t size = 0;
  };

  std::deque<InodeSize>& get_group(RecordNumber number) {
    return groups_[superblock_.get_group_of(UnitKind::kRecord, number)];
  }

  void assign_inode(RecordNumber number, UsageTotal& total) {
    const uint64_t size =
        std::ranges::lower_bound(get_group(number), number, {}, &InodeSize::number)->size;
    total.allocated_size += size;
    ++total.inode_count;
    report_.unnamed.allocated_size -= size;
    --report_.unnamed.inode_count;
  }

  const Superblock& superblock_;
  UsageReport report_;
  std::vector<std::deque<InodeSize>> groups_;  // Each is sorted by number.
  boost::unordered_flat_map<RecordNumber, UsageTotal*> totals_by_directory_;
};

}  // namespace

Task<Result<UsageReport>> scan_usage(EventLoop& loop, BlockDevice& disk,
                                     ProgressHandler handle_progress) {
  const Superblock superblock = CO_TRY(co_await read_superblock(disk));
  const View view = CO_TRY(co_await read_current_view(disk, superblock));
  UsageCollector collector(superblock);
  CheckContext context(loop, disk, superblock, std::move(handle_progress));
  context.observer = &collector;
  CO_TRY(co_await scan_volume(context, view));
  co_return collector.take_report();
}

}  // namespace rollfs
