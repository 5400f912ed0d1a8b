// The mapping of lock names to shards, and the hash table of one shard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>

#include "base/hash.h"
#include "dlm/lock_types.h"
#include "format/view.h"

namespace rollfs {

using ShardIndex = uint16_t;

inline constexpr uint64_t kLockTypeHashFactor = 0x9e3779b97f4a7c15;

// Part of the protocol: every member must compute the same value. This is SplitMix64.
constexpr uint64_t hash_lock_name(LockName name) {
  return mix_bits(name.number + ((uint64_t{name.type} + 1) * kLockTypeHashFactor));
}

// Uses middle bits of the hash, since a LockTable uses the lowest and the highest ones.
constexpr ShardIndex get_shard_index(LockName name) {
  return static_cast<ShardIndex>((hash_lock_name(name) >> 16) % kShardCount);
}

namespace detail {

inline LockName get_table_key(LockName name) { return name; }

template <typename Entry>
LockName get_table_key(const std::unique_ptr<Entry>& entry) {
  return entry->get_name();
}

// NOLINTBEGIN(readability-identifier-naming): Boost defines the names of these traits.
struct LockTableHash {
  using is_transparent = void;
  using is_avalanching = void;

  size_t operator()(const auto& key) const { return hash_lock_name(get_table_key(key)); }
};

struct LockTableEqual {
  using is_transparent = void;

  bool operator()(const auto& left, const auto& right) const {
    return get_table_key(left) == get_table_key(right);
  }
};
// NOLINTEND(readability-identifier-naming)

}  // namespace detail

// Owns entries at stable addresses and finds them by Entry::get_name().
template <typename Entry>
using LockTable = boost::unordered_flat_set<std::unique_ptr<Entry>, detail::LockTableHash,
                                            detail::LockTableEqual>;

// Starts to load `entry` into the processor's cache.
template <typename Entry>
void prefetch_entry(const Entry& entry) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < sizeof(Entry); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(&entry) + offset);
  }
}

// A scan of all tables that calls this for each one overlaps the cache misses that otherwise
// dominate it.
template <typename Entry>
void prefetch_entries(const LockTable<Entry>& table) {
  for (const std::unique_ptr<Entry>& entry : table) {
    prefetch_entry(*entry);
  }
}

template <typename Value>
using LockMap = boost::unordered_flat_map<LockName, Value, detail::LockTableHash>;

}  // namespace rollfs
