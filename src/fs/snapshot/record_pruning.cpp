#include "fs/snapshot/record_pruning.h"

#include "base/log.h"
#include "base/probe.h"
#include "runtime/combinators.h"
#include "wal/record_chain.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentLoadCount = 32;

class CopyChain {
 public:
  CopyChain(Volume& volume, SpaceManager& space) : volume_(volume), space_(space) {}

  Task<Result<>> load_copies(RecordNumber origin) {
    Result<Metadata> result = co_await read_record(origin);
    if (!result && (result.error().code == kErrorCorrupt || result.error().code == kErrorMedium)) {
      log_error("the copies of record {} stay allocated until `rollfs fsck --repair`: {}", origin,
                result.error().to_string());
      co_return {};
    }
    Metadata head = CO_TRY(std::move(result));
    copies_ = CO_TRY(co_await read_record_copies(origin, std::move(head),
                                                 std::bind_front(&CopyChain::read_record, this)));
    co_return {};
  }

  // The origin points to the first copy, which therefore stays while a later one does.
  Task<Result<std::optional<EpochRange>>> free_unneeded_copies(const SnapshotSet& snapshots) {
    const RecordCopy* needed = nullptr;
    for (size_t index = copies_.size(); index-- > 0;) {
      const RecordCopy& copy = copies_[index];
      // A snapshot can have been created since `snapshots` was read.
      if (snapshots.is_needed(copy.epochs) || copy.epochs.end > snapshots.current_epoch) {
        needed = &copy;
      } else if (index > 0 || needed == nullptr) {
        CO_TRY(co_await space_.wait_for_admission(SpacePriority::kSystem));
        free_copy(index, needed != nullptr ? needed->number : 0);
      }
    }
    co_return needed != nullptr ? std::optional(needed->epochs) : std::nullopt;
  }

 private:
  Task<Result<Metadata>> read_record(RecordNumber number) {
    if (!volume_.superblock.is_valid_record(number)) {
      co_return make_error(kErrorCorrupt, "there is no record {}", number);
    }
    const SectorPtr sector = CO_TRY(co_await volume_.load_record(number));
    sectors_[number] = sector;
    co_return sector->get_content();
  }

  // Erases the content, so that a remaining link to the record is stale.
  void free_copy(size_t index, RecordNumber older_copy) {
    count_probe("fs.record_copy_freed");
    if (index > 0) {
      const SectorPtr& newer = sectors_.at(copies_[index - 1].number);
      Metadata content = newer->get_content();
      set_previous_copy(content, older_copy);
      volume_.log.update_sector(newer, content.type, std::move(content.payload));
    }
    const RecordNumber number = copies_[index].number;
    volume_.log.update_sector(sectors_.at(number), MetadataType::kFreeRecord, {});
    space_.get_records().free(number, nullptr);
  }

  Volume& volume_;
  SpaceManager& space_;
  std::map<RecordNumber, SectorPtr> sectors_;
  std::vector<RecordCopy> copies_;
};

}  // namespace

Task<Result<std::map<RecordNumber, EpochRange>>> prune_records(
    Volume& volume, SpaceManager& space, const std::set<RecordNumber>& origins,
    const SnapshotSet& snapshots) {
  std::map<RecordNumber, CopyChain> chains;
  std::vector<Task<Result<>>> loads;
  std::vector<uint64_t> offsets;
  for (const RecordNumber origin : origins) {
    loads.push_back(chains.try_emplace(origin, volume, space).first->second.load_copies(origin));
    offsets.push_back(volume.superblock.get_record_offset(origin));
  }
  CO_TRY(co_await run_all(volume.get_loop(), std::move(loads), kMaxConcurrentLoadCount));
  // No home write of an origin may wait for a record that is freed here.
  CO_TRY(co_await volume.log.flush_sectors(std::move(offsets)));
  std::map<RecordNumber, EpochRange> needed_epochs;
  for (auto& [origin, chain] : chains) {
    const std::optional<EpochRange> epochs = CO_TRY(co_await chain.free_unneeded_copies(snapshots));
    if (epochs) {
      needed_epochs.emplace(origin, *epochs);
    }
  }
  co_return needed_epochs;
}

}  // namespace rollfs
