#include "fs/space/locked_group.h"

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "base/probe.h"
#include "fs/space/sector_replacement.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Fails only with an error of the disk.
Task<Result<>> load_sector(const Volume& volume, uint64_t offset, Result<SectorPtr>& sector) {
  sector = co_await volume.log.load_sector(offset);
  co_return sector || sector.error().code == kErrorCorrupt ? Result<>() : Failure(sector.error());
}

Result<Metadata> get_content(const Result<SectorPtr>& sector) {
  return sector ? Result<Metadata>((*sector)->get_content()) : Failure(sector.error());
}

}  // namespace

uint64_t count_set_bits(const std::vector<SectorPtr>& bitmaps) {
  uint64_t count = 0;
  for (const SectorPtr& sector : bitmaps) {
    for (const std::byte byte : sector->get_content().payload) {
      count += std::popcount(std::to_integer<uint8_t>(byte));
    }
  }
  return count;
}

Task<Result<LockedGroup>> LockedGroup::lock(const Volume& volume, GroupIndex index) {
  LockGuard guard = CO_TRY(co_await volume.lock(LockType::kGroup, index, LockMode::kExclusive));
  LockedGroup group(volume, index, std::move(guard));
  CO_TRY(co_await group.load_header());
  if (!group.header.has_copy && group.header != kUnopenedGroupHeader) {
    CO_TRY(co_await group.add_bitmap_sums());
    CO_TRY(co_await group.try_add_copy());
  }
  co_return group;
}

Task<Result<>> LockedGroup::load_header() {
  const Superblock& superblock = volume_->superblock;
  const uint64_t offset = superblock.get_group_offset(index_);
  const uint64_t copy_offset = get_header_copy_offset(superblock, index_);
  Result<SectorPtr> primary;
  Result<SectorPtr> copy;
  std::vector<Task<Result<>>> loads;
  loads.push_back(load_sector(*volume_, offset, primary));
  loads.push_back(load_sector(*volume_, copy_offset, copy));
  CO_TRY(co_await run_all(volume_->get_loop(), std::move(loads)));
  header = CO_TRY(choose_group_header(get_content(primary), get_content(copy), superblock));
  CO_TRY(co_await add_header_sector(offset, std::move(primary)));
  if (header.has_copy) {
    CO_TRY(co_await add_header_sector(copy_offset, std::move(copy)));
  }
  co_return {};
}

Task<Result<>> LockedGroup::add_header_sector(uint64_t offset, Result<SectorPtr> sector) {
  if (!sector || decode_group_header((*sector)->get_content(), volume_->superblock) != header) {
    count_probe("fs.group_header_restored");
    log_error("restoring the damaged or stale header of group {} at offset {} from its other copy",
              index_, offset);
    sector = CO_TRY(co_await replace_sector(*volume_, offset, MetadataType::kGroupHeader,
                                            encode_group_header(header)));
  }
  header_sectors_.push_back(std::move(*sector));
  co_return {};
}

Task<Result<std::vector<SectorPtr>>> LockedGroup::load_bitmaps(UnitKind kind, uint64_t begin,
                                                               uint64_t end) const {
  const Superblock& superblock = volume_->superblock;
  const uint64_t max_count = BlockDevice::kMaxTransferSize / superblock.sector_size;
  std::vector<SectorPtr> sectors;
  for (uint64_t index = begin; index < end; index += max_count) {
    std::vector<SectorPtr> loaded = CO_TRY(co_await volume_->log.load_sectors(
        superblock.get_bitmap_offset(index_, kind, index), std::min(end - index, max_count)));
    for (SectorPtr& sector : loaded) {
      CO_TRY(check_bitmap(sector->get_content(), superblock));
      sectors.push_back(std::move(sector));
    }
  }
  co_return sectors;
}

Task<Result<std::vector<SectorPtr>>> LockedGroup::load_verified_bitmaps(UnitKind kind,
                                                                        uint64_t first,
                                                                        uint64_t count) const {
  if (!header.has_format_2()) {
    co_return co_await load_bitmaps(kind, first, first + count);
  }
  const Superblock& superblock = volume_->superblock;
  const BitmapSummary& summary = header.bitmaps.at(static_cast<size_t>(kind));
  const uint64_t region_size = get_bitmap_region_size(superblock, kind);
  const uint64_t begin = first / region_size * region_size;
  const uint64_t end =
      std::min<uint64_t>(round_up(first + count, region_size), summary.initialized_sector_count);
  const std::vector<SectorPtr> sectors = CO_TRY(co_await load_bitmaps(kind, begin, end));
  BitmapSums sums{};
  for (uint64_t index = begin; index < end; ++index) {
    update_bitmap_sum(sums, region_size, index, {}, sectors[index - begin]->get_content().payload);
  }
  for (uint64_t index = begin; index < end; index += region_size) {
    if (sums.at(index / region_size) != summary.sums.at(index / region_size)) {
      count_probe("fs.stale_bitmap_detected");
      co_return make_error(
          kErrorCorrupt, "one of the {} bitmap sectors from disk offset {} has lost a write",
          std::min(region_size, end - index), superblock.get_bitmap_offset(index_, kind, index));
    }
  }
  const auto requested = std::span(sectors).subspan(first - begin, count);
  co_return std::vector(requested.begin(), requested.end());
}

Task<Result<>> LockedGroup::verify_free_count(UnitKind kind) {
  const auto sectors =
      co_await load_bitmaps(kind, 0, header.get_summary(kind).initialized_sector_count);
  if (!sectors) {  // A claim notices a damaged sector when it needs it.
    co_return sectors.error().code == kErrorCorrupt ? Result<>() : Failure(sectors.error());
  }
  co_return check_free_count(kind, *sectors);
}

Result<> LockedGroup::check_free_count(UnitKind kind, const std::vector<SectorPtr>& bitmaps) {
  const uint64_t free_count =
      volume_->superblock.get_units_per_group(kind) - count_set_bits(bitmaps);
  if (header != kUnopenedGroupHeader && free_count != header.get_summary(kind).free_count) {
    count_probe("fs.stale_bitmap_detected");
    return make_error(kErrorCorrupt,
                      "a write is lost: the bitmap has {} free units, but the header counts {}",
                      free_count, header.get_summary(kind).free_count);
  }
  return {};
}

Task<Result<>> LockedGroup::add_bitmap_sums() {
  if (header.has_format_2()) {
    co_return {};
  }
  for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
    BitmapSummary& summary = header.get_summary(kind);
    const auto sectors = CO_TRY(co_await load_bitmaps(kind, 0, summary.initialized_sector_count));
    CO_TRY(check_free_count(kind, sectors));
    for (size_t index = 0; index < sectors.size(); ++index) {
      update_bitmap_sum(summary.sums, get_bitmap_region_size(volume_->superblock, kind), index, {},
                        sectors[index]->get_content().payload);
    }
  }
  header.change_count = 1;
  is_converted_ = true;
  co_return {};
}

Task<Result<>> LockedGroup::try_add_copy() {
  const Superblock& superblock = volume_->superblock;
  const uint64_t bits_per_sector = superblock.get_bits_per_bitmap_sector();
  const uint64_t bit = superblock.records_per_group - 1;
  if (bit / bits_per_sector < header.get_summary(UnitKind::kRecord).initialized_sector_count) {
    const auto sectors =
        CO_TRY(co_await load_verified_bitmaps(UnitKind::kRecord, bit / bits_per_sector, 1));
    if (test_bit(sectors.front()->get_content().payload, bit % bits_per_sector)) {
      co_return {};
    }
  }
  const uint64_t offset = get_header_copy_offset(superblock, index_);
  Result<SectorPtr> sector;
  CO_TRY(co_await load_sector(*volume_, offset, sector));
  if (!sector) {
    sector = CO_TRY(co_await replace_sector(*volume_, offset, MetadataType::kFreeRecord, {}));
  }
  header_sectors_.push_back(std::move(*sector));
  header.has_copy = is_converted_ = true;
  co_return {};
}

Task<Result<std::vector<SectorPtr>>> LockedGroup::fill_region(UnitKind kind, uint64_t first,
                                                              uint64_t count) {
  const Superblock& superblock = volume_->superblock;
  const uint64_t bits_per_sector = superblock.get_bits_per_bitmap_sector();
  const uint64_t region_size = get_bitmap_region_size(superblock, kind);
  const uint64_t unit_count =
      superblock.get_units_per_group(kind) - (kind == UnitKind::kRecord && header.has_copy ? 1 : 0);
  BitmapSums& sums = header.get_summary(kind).sums;
  sums.at(first / region_size) = 0;
  std::vector<SectorPtr> sectors;
  for (uint64_t index = first; index < first + count; ++index) {
    Bytes bitmap(superblock.get_payload_capacity());
    for (uint64_t bit = 0; bit < std::min(bits_per_sector, unit_count - (index * bits_per_sector));
         ++bit) {
      flip_bit(bitmap, bit);
    }
    update_bitmap_sum(sums, region_size, index, {}, bitmap);
    const uint64_t offset = superblock.get_bitmap_offset(index_, kind, index);
    CO_TRY(co_await volume_->log.flush_sector(offset));
    sectors.push_back(CO_TRY(
        co_await replace_sector(*volume_, offset, MetadataType::kBitmap, std::move(bitmap))));
  }
  co_return sectors;
}

void LockedGroup::store_bitmap(UnitKind kind, const SectorPtr& sector, Bytes bitmap) {
  const Superblock& superblock = volume_->superblock;
  if (header.has_format_2()) {
    const uint64_t position = sector->get_offset() - superblock.get_bitmap_offset(index_, kind, 0);
    update_bitmap_sum(header.get_summary(kind).sums, get_bitmap_region_size(superblock, kind),
                      position / superblock.sector_size, sector->get_content().payload, bitmap);
  }
  volume_->log.update_sector(sector, MetadataType::kBitmap, std::move(bitmap));
}

std::vector<uint64_t> LockedGroup::store_header() {
  header.change_count += header.has_format_2() ? 1 : 0;
  std::vector<uint64_t> offsets;
  for (const SectorPtr& sector : header_sectors_) {
    volume_->log.update_sector(sector, MetadataType::kGroupHeader, encode_group_header(header));
    offsets.push_back(sector->get_offset());
  }
  return offsets;
}

}  // namespace rollfs
