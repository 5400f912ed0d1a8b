#include "fs/policy/walk_prefetcher.h"

#include <algorithm>

#include "base/probe.h"
#include "fs/policy/hint.h"
#include "fs/snapshot/snapshot_cache.h"

namespace rollfs {
namespace {

constexpr size_t kMaxListingCount = 32;
constexpr size_t kMaxEntryCount = 131'072;  // In all listings.
// How far the loads run ahead in a listed directory, as the sum of the weights of its entries. This
// bounds the wasted work if the program stops early.
constexpr int64_t kMinWindow = 512;
constexpr int64_t kMaxWindow = 2048;
constexpr int64_t kDirectoryWeight = 48;
// The window within a subdirectory that the program has not reached is smaller by this factor.
constexpr int64_t kWindowDivisor = 4;
constexpr size_t kMaxLoadCount = 2048;
constexpr uint64_t kMaxDataSize = 64 * kKiB;  // ReadAhead loads the rest of a larger file.
// A range that is not granted within this time has a writer, and its locks are taken one by one.
constexpr Duration kRangeTimeout = 50ms;

int64_t get_weight(ListedInode entry) { return entry.is_directory ? kDirectoryWeight : 1; }

// Grows with the walk, unless the data of that many files would crowd the cache.
int64_t choose_window(const WalkDetector& walk, WalkKind kind) {
  return kind == WalkKind::kData ? kMinWindow
                                 : std::clamp(8 * walk.get_file_count(), kMinWindow, kMaxWindow);
}

}  // namespace

WalkPrefetcher::Listing* WalkPrefetcher::use_listing(RecordNumber directory) {
  const auto found = listings_by_directory_.find(directory);
  if (found == listings_by_directory_.end()) {
    return nullptr;
  }
  listings_.splice(listings_.begin(), listings_, found->second);
  return &listings_.front();
}

void WalkPrefetcher::erase_listings(const std::function<bool(const Listing&)>& is_erased) {
  for (auto listing = listings_.begin(); listing != listings_.end();) {
    if (is_erased(*listing)) {
      listings_by_directory_.erase(listing->directory);
      listing = listings_.erase(listing);
    } else {
      ++listing;
    }
  }
}

void WalkPrefetcher::record_listing(RecordNumber directory, bool is_first_part,
                                    const std::vector<ListedInode>& entries,
                                    RecordNumber parent_number) {
  if (is_first_part) {
    // No lookup precedes the listing if the kernel has cached the name of `directory`.
    const auto parent = std::ranges::find_if(listings_, [&](const Listing& listing) {
      return listing.last_id.number == directory ||
             (listing.directory == parent_number && listing.walk == listings_.front().walk);
    });
    Listing started{.directory = directory};
    if (parent == listings_.end()) {
      started.walk = std::make_shared<WalkDetector>();
    } else {
      started.walk = parent->walk;
      started.walk->record_descent();
      started.depth = parent->depth + 1;
    }
    // The ancestors of a walk must outlast the directories that it has finished.
    erase_listings([&](const Listing& listing) {
      return listing.directory == directory ||
             (listing.walk == started.walk && listing.depth >= started.depth);
    });
    listings_.push_front(std::move(started));
    listings_by_directory_[directory] = listings_.begin();
  }
  if (Listing* listing = use_listing(directory);
      listing != nullptr && listing->entries.size() < kMaxEntryCount && !entries.empty()) {
    // The kernel asks again for the entries that did not fit its buffer.
    const uint64_t last_cookie =
        std::exchange(listing->last_cookie, std::max(listing->last_cookie, entries.back().cookie));
    listing->entries.insert(
        listing->entries.end(),
        std::ranges::upper_bound(entries, last_cookie, {}, &ListedInode::cookie), entries.end());
    request_entries(*listing);
  }
  evict_listings();
}

size_t WalkPrefetcher::get_lookahead_count(RecordNumber directory) {
  const Listing* listing = use_listing(directory);
  return listing != nullptr && listing->walk->get_kind() == WalkKind::kAttributes ? kMaxWindow / 2
                                                                                  : 0;
}

Task<bool> WalkPrefetcher::load_listed_files(RecordNumber directory, uint64_t last_cookie) {
  Listing* listing = use_listing(directory);
  if (listing == nullptr ||
      !apply_hint(volume_, listing->walk->get_kind() == WalkKind::kAttributes)) {
    co_return false;
  }
  // A lost node that holds the lock of one file must not stall the listing.
  const TimePoint deadline = volume_.get_loop().get_time() + (2 * kRangeTimeout);
  for (const RecordNumber number : supply_files(*listing, last_cookie)) {
    while (loading_files_.contains(number) && co_await file_loaded_.wait_until(deadline)) {
    }
  }
  co_return true;
}

std::vector<RecordNumber> WalkPrefetcher::supply_files(Listing& listing, uint64_t last_cookie) {
  std::vector<RecordNumber> loading_files;
  const uint64_t first_cookie = std::exchange(listing.last_supplied_cookie, last_cookie);
  auto entry = std::ranges::upper_bound(listing.entries, first_cookie, {}, &ListedInode::cookie);
  for (; entry != listing.entries.end() && entry->cookie <= last_cookie; ++entry) {
    if (!entry->is_directory) {
      start_load(*entry, WalkKind::kAttributes, /*window=*/0);
      loading_files.push_back(entry->id.number);
      listing.supplied_files.insert(entry->id.number);
    }
  }
  for (auto count = entry - listing.entries.begin(); count > 2 * kMaxWindow; --count) {
    listing.supplied_files.erase(listing.entries.front().id.number);
    listing.entries.pop_front();
    listing.requested_count -= std::min<size_t>(listing.requested_count, 1);
  }
  listing.walk->record_supplied_files(std::ssize(loading_files));
  listing.credit = std::min(listing.credit + std::ssize(loading_files), listing.window);
  request_entries(listing);
  return loading_files;
}

void WalkPrefetcher::evict_listings() {
  size_t entry_count = 0;
  size_t listing_count = 0;
  erase_listings([&](const Listing& listing) {
    entry_count += listing.entries.size();
    return ++listing_count > 1 &&
           (entry_count > kMaxEntryCount || listing_count > kMaxListingCount);
  });
}

void WalkPrefetcher::record_lookup(RecordNumber directory, ListedInode entry) {
  Listing* listing = use_listing(directory);
  if (listing == nullptr || std::exchange(listing->last_id, entry.id) == entry.id) {
    return;
  }
  const bool is_next_entry = !listing->entries.empty() && listing->entries.front().id == entry.id;
  // In any other order, the entries that were requested long ago count as visited.
  if (is_next_entry || std::cmp_greater(listing->requested_count, 2 * listing->window)) {
    listing->entries.pop_front();
    listing->requested_count -= std::min<size_t>(listing->requested_count, 1);
  }
  if (!entry.is_directory) {
    listing->walk->record_file_lookup(is_next_entry, volume_.get_loop().get_time());
  }
  listing->credit = std::min(listing->credit + get_weight(entry), listing->window);
  request_entries(*listing);
}

void WalkPrefetcher::record_read(InodeId id) {
  if (!listings_.empty() && listings_.front().supplied_files.erase(id.number) > 0) {
    record_lookup(listings_.front().directory, {id});
  }
  if (!listings_.empty() && listings_.front().last_id == id) {
    listings_.front().walk->record_read();
  }
}

void WalkPrefetcher::record_unlink(RecordNumber directory) {
  if (!listings_.empty() && listings_.front().directory == directory) {
    Listing& listing = listings_.front();
    if (!listing.entries.empty() &&
        listing.supplied_files.erase(listing.entries.front().id.number) > 0) {
      record_lookup(directory, listing.entries.front());
    }
    listing.walk->record_unlink();
  }
}

void WalkPrefetcher::request_entries(Listing& listing) {
  WalkKind kind = listing.walk->get_kind();
  if (!apply_hint(volume_, kind != WalkKind::kNone)) {
    return;
  }
  if (kind == WalkKind::kNone) {
    kind = apply_hint(volume_, /*decision=*/true) ? WalkKind::kData : WalkKind::kRemoval;
  }
  const int64_t window = choose_window(*listing.walk, kind);
  listing.credit += window - std::exchange(listing.window, window);
  // A late start must not lock the files that `rm -r` has already removed.
  if (kind > listing.requested_kind) {
    listing.requested_kind = kind;
    listing.requested_count = 0;
    listing.credit = window;
  }
  while (listing.credit > 0 && listing.requested_count < listing.entries.size() &&
         tasks_.get_task_count() < kMaxLoadCount) {
    const ListedInode entry = listing.entries[listing.requested_count++];
    if (entry.is_directory || kind != WalkKind::kDirectories) {
      listing.credit -= get_weight(entry);
      start_load(entry, kind, window / kWindowDivisor);
    }
  }
}

void WalkPrefetcher::start_load(ListedInode entry, WalkKind kind, int64_t window) {
  if (entry.is_directory || kind > WalkKind::kAttributes ||
      (kind == WalkKind::kAttributes && !inodes_.contains(entry.id.number) &&
       loading_files_.insert(entry.id.number).second)) {
    tasks_.spawn(load_entry(entry, kind, window));
  }
}

Task<> WalkPrefetcher::load_entry(ListedInode entry, WalkKind kind, int64_t window) {
  const RecordNumber number = entry.id.number;
  if (!is_snapshot_number(number) && !inodes_.contains(number)) {
    count_probe("fs.entry_prefetched");
    LockRanges& ranges = volume_.locks.get_ranges();
    ranges.request_range(number);
    co_await ranges.wait_for_request(number, kRangeTimeout);
    volume_.locks.prefetch(make_lock_name(LockType::kOpen, number), LockMode::kProtectedRead);
  }
  // The entry may have been removed. Any other failure recurs in the call, which reports it.
  if (is_snapshot_number(number)) {
    std::ignore = co_await load_snapshot_inode(entry.id, kind, window);
  } else {
    std::ignore = co_await (entry.is_directory ? load_directory(entry.id, kind, window)
                                               : load_file(entry.id, kind));
  }
  if (loading_files_.erase(number) > 0) {
    file_loaded_.notify_all();
  }
}

Task<Result<>> WalkPrefetcher::load_file(InodeId id, WalkKind kind) {
  if (kind == WalkKind::kData) {
    co_return co_await files_.prefetch_data(id, kMaxDataSize);
  }
  CO_TRY(co_await inodes_.read_stat_fields(id));
  if (kind == WalkKind::kRemoval) {
    // The open lock is left to the reclaimer, whose request does not exclude other nodes' opens.
    volume_.locks.prefetch(make_lock_name(LockType::kInode, id.number), LockMode::kExclusive);
  }
  co_return {};
}

Task<Result<>> WalkPrefetcher::load_directory(InodeId id, WalkKind kind, int64_t window) {
  volume_.locks.prefetch(make_lock_name(LockType::kDirectoryName, id.number),
                         LockMode::kProtectedRead);
  const LockedDirectory directory =
      CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
  // Listing a shared directory takes every bucket from its writers.
  if (directory->get_fields().is_shared) {
    co_return {};
  }
  const std::function<bool(const Bucket&)> load_entries =
      [load = make_entry_loader(kind, window)](const Bucket& bucket) {
        return load(bucket.get_entries());
      };
  CO_TRY(co_await directories_.visit_buckets(directory, 0, load_entries));
  if (kind == WalkKind::kRemoval) {
    for (const LockType type : {LockType::kDirectoryIndex, LockType::kInode}) {
      volume_.locks.prefetch(make_lock_name(type, id.number), LockMode::kExclusive);
    }
  }
  co_return {};
}

Task<Result<>> WalkPrefetcher::load_snapshot_inode(InodeId id, WalkKind kind, int64_t window) {
  const LockedSnapshotInode file = CO_TRY(co_await snapshots_.lock_inode(id));
  if (file->is_directory()) {
    co_return co_await snapshots_.visit_buckets(file, 0, make_entry_loader(kind, window));
  }
  if (kind == WalkKind::kData) {
    CO_TRY(co_await files_.read_locked({{}, file.inode}, 0, kMaxDataSize));
  }
  co_return {};
}

std::function<bool(const std::vector<BucketEntry>&)> WalkPrefetcher::make_entry_loader(
    WalkKind kind, int64_t window) {
  return [this, kind, window, credit = window](const std::vector<BucketEntry>& entries) mutable {
    for (const BucketEntry& entry : entries) {
      const ListedInode listed{entry.inode, S_ISDIR(entry.file_type)};
      if (listed.is_directory || kind != WalkKind::kDirectories) {
        credit -= get_weight(listed);
        if (credit < 0 || tasks_.get_task_count() >= kMaxLoadCount) {
          return false;
        }
        start_load(listed, kind, window / kWindowDivisor);
      }
    }
    return true;
  };
}

}  // namespace rollfs
