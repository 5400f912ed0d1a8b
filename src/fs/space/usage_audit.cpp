#include "fs/space/usage_audit.h"

#include "disk/zero_filling_read.h"
#include "format/group.h"
#include "format/heartbeat.h"
#include "fs/space/slot_repair.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr GroupIndex kGroupBatchSize = 128;
constexpr Duration kRetryInterval = 250ms;

struct UnitCounts {
  int64_t block_count = 0;
  int64_t record_count = 0;

  bool operator==(const UnitCounts&) const = default;

  [[nodiscard]] bool covers(const UnitCounts& other) const {
    return block_count >= other.block_count && record_count >= other.record_count;
  }
};

// Returns zeros if a header is damaged, since the usage is then unknown.
Task<Result<UnitCounts>> read_used_counts(const Volume& volume, const SlotTable& table) {
  const std::vector<Result<SlotHeader>> headers =
      CO_TRY(co_await read_slot_headers(volume, 0, volume.view->used_slot_count));
  UnitCounts used;
  for (size_t slot = 0; slot < headers.size(); ++slot) {
    const Result<SlotHeader> header = slot == volume.slot ? table.get_header() : headers[slot];
    if (!header) {
      co_return UnitCounts{};
    }
    used.block_count += header->used_block_count;
    used.record_count += header->used_record_count;
  }
  co_return used;
}

// A damaged group counts as full.
Task<Result<>> add_allocated_counts(const Volume& volume, GroupIndex index, UnitCounts& allocated) {
  const Superblock& superblock = volume.superblock;
  const Result<SectorPtr> sector =
      co_await volume.log.load_sector(superblock.get_group_offset(index));
  if (!sector && sector.error().code != kErrorCorrupt) {
    co_return Failure(sector.error());
  }
  GroupHeader header =
      decode_group_header(sector ? (*sector)->get_content() : Metadata{}, superblock)
          .value_or(GroupHeader{});
  const auto count_allocated = [&](UnitKind kind) {
    return static_cast<int64_t>(superblock.get_units_per_group(kind) -
                                header.get_summary(kind).free_count);
  };
  allocated.block_count += count_allocated(UnitKind::kBlock);
  allocated.record_count += count_allocated(UnitKind::kRecord);
  co_return {};
}

// Stops once the result covers `used`.
Task<Result<UnitCounts>> read_allocated_counts(const Volume& volume, UnitCounts used) {
  UnitCounts allocated;
  for (GroupIndex index = 0; index < volume.superblock.group_count && !allocated.covers(used);) {
    std::vector<Task<Result<>>> reads;
    for (; index < volume.superblock.group_count && reads.size() < kGroupBatchSize; ++index) {
      reads.push_back(add_allocated_counts(volume, index, allocated));
    }
    CO_TRY(co_await run_all(volume.get_loop(), std::move(reads)));
  }
  co_return allocated;
}

// The heartbeat sequences that each member has been seen with.
using ObservedHeartbeats = std::map<NodeId, std::set<uint64_t>>;

// True once every other member has kept writing heartbeats for as long as an eviction takes. The
// clock would not prove that, since no member is evicted during a pause of the disk.
Task<Result<bool>> observe_members(const Volume& volume, const View& view,
                                   ObservedHeartbeats& observed) {
  const Superblock& superblock = volume.superblock;
  const Timeouts& timeouts = view.timeouts;
  const int64_t required_count = (timeouts.partial_failure + timeouts.silence) /
                                 std::max(timeouts.heartbeat_interval, kRetryInterval);
  bool is_complete = true;
  for (const NodeId id : view.get_member_ids()) {
    const Buffer sector = CO_TRY(co_await read_or_zero_fill(
        volume.disk, superblock.get_heartbeat_offset(id.slot), superblock.sector_size));
    const Result<Heartbeat> heartbeat = decode_heartbeat(sector.get_span(), superblock, id.slot);
    if (heartbeat && heartbeat->id == id) {
      observed[id].insert(heartbeat->sequence);
    }
    is_complete &= id.slot == volume.slot || std::ssize(observed[id]) > required_count;
  }
  co_return is_complete;
}

}  // namespace

Task<Result<>> audit_group_usage(const Volume& volume, const SlotTable& table) {
  EventLoop& loop = volume.get_loop();
  ObservedHeartbeats observed;
  for (std::optional<UnitCounts> previous;;) {
    const std::shared_ptr<const View> view = volume.view;
    bool is_exact = view->members.size() == 1;
    if (!is_exact && previous) {
      is_exact = CO_TRY(co_await observe_members(volume, *view, observed));
    }
    UnitCounts used = CO_TRY(co_await read_used_counts(volume, table));
    const UnitCounts allocated = CO_TRY(co_await read_allocated_counts(volume, used));
    // If the groups change, other nodes allocate from them whatever the result.
    if (allocated.covers(used) || previous.value_or(allocated) != allocated) {
      co_return {};
    }
    used = CO_TRY(co_await read_used_counts(volume, table));
    if (!allocated.covers(used) && is_exact && view->recoveries.empty() && view == volume.view) {
      co_return make_error(kErrorCorrupt,
                           "the groups have {} allocated blocks and {} records, but {} and {} are "
                           "in use; nothing is allocated until `rollfs fsck --repair`",
                           allocated.block_count, allocated.record_count, used.block_count,
                           used.record_count);
    }
    previous = allocated;
    co_await sleep_for(loop, kRetryInterval);
  }
}

}  // namespace rollfs
