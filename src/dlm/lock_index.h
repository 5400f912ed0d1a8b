// A hash table of the locks of all shards.
#pragma once

#include <array>
#include <vector>

#include "dlm/lock_table.h"

namespace rollfs {

// Owns entries at stable addresses, and chains them through Entry::next_in_bucket_. A lookup in
// cold CPU caches misses twice, for the bucket and the entry, where a LockTable per shard misses
// five times. Buckets are in the order of shards, so those of one shard are adjacent.
template <typename Entry>
class LockIndex {
 public:
  [[nodiscard]] size_t size() const { return size_; }

  [[nodiscard]] Entry* find_entry(LockName name) const {
    const Segment& segment = segments_[get_segment_index(name)];
    Entry* entry = segment.buckets[segment.get_bucket_index(name)].get();
    while (entry != nullptr && entry->get_name() != name) {
      entry = entry->next_in_bucket_.get();
    }
    return entry;
  }

  // The name of `entry` is not in the index.
  Entry& insert_entry(std::unique_ptr<Entry> entry) {
    Segment& segment = segments_[get_segment_index(entry->get_name())];
    ++size_;
    if (++segment.size > segment.buckets.size()) {
      segment.rehash(2 * segment.buckets.size());
    }
    return segment.link_entry(std::move(entry));
  }

  // `name` is in the index.
  void erase_entry(LockName name) {
    Segment& segment = segments_[get_segment_index(name)];
    Link* link = &segment.buckets[segment.get_bucket_index(name)];
    while ((*link)->get_name() != name) {
      link = &(*link)->next_in_bucket_;
    }
    *link = std::move((*link)->next_in_bucket_);
    --size_;
    if (--segment.size < segment.buckets.size() / 8 && segment.buckets.size() > kShardsPerSegment) {
      segment.rehash(segment.buckets.size() / 2);
    }
  }

  [[nodiscard]] std::vector<Entry*> list_entries(ShardIndex shard_index) const {
    const std::vector<Link>& buckets = segments_[shard_index / kShardsPerSegment].buckets;
    const size_t bucket_count = buckets.size() / kShardsPerSegment;
    const auto heads =
        std::span(buckets).subspan(shard_index % kShardsPerSegment * bucket_count, bucket_count);
    // Breadth first, so that the cache misses of the chains overlap.
    std::vector<Entry*> entries;
    const auto add_entry = [&](const Link& link) {
      if (link) {
        prefetch_entry(*entries.emplace_back(link.get()));
      }
    };
    std::ranges::for_each(heads, add_entry);
    for (size_t index = 0; index < entries.size(); ++index) {  // NOLINT(modernize-loop-convert)
      add_entry(entries[index]->next_in_bucket_);
    }
    return entries;
  }

 private:
  using Link = std::unique_ptr<Entry>;

  // A rehash moves the entries of one segment, which bounds its time.
  static constexpr size_t kShardsPerSegment = 64;

  struct Segment {
    std::vector<Link> buckets = std::vector<Link>(kShardsPerSegment);  // A power of two.
    size_t size = 0;

    [[nodiscard]] size_t get_bucket_index(LockName name) const {
      const size_t bucket_count = buckets.size() / kShardsPerSegment;
      return (get_shard_index(name) % kShardsPerSegment * bucket_count) +
             ((hash_lock_name(name) >> 32) & (bucket_count - 1));
    }

    // Appends, so that restoring a saved index preserves its order.
    Entry& link_entry(Link entry) {
      Link* link = &buckets[get_bucket_index(entry->get_name())];
      while (*link) {
        link = &(*link)->next_in_bucket_;
      }
      *link = std::move(entry);
      return **link;
    }

    void rehash(size_t bucket_count) {
      for (Link& head : std::exchange(buckets, std::vector<Link>(bucket_count))) {
        while (head) {
          link_entry(std::exchange(head, std::move(head->next_in_bucket_)));
        }
      }
    }
  };

  static size_t get_segment_index(LockName name) {
    return get_shard_index(name) / kShardsPerSegment;
  }

  std::array<Segment, kShardCount / kShardsPerSegment> segments_;
  size_t size_ = 0;
};

}  // namespace rollfs
