#include "sim_cluster/kernel_cache_model.h"

#include <sys/stat.h>

#include "base/probe.h"

namespace rollfs {

std::optional<Attributes> KernelCacheModel::find_attributes(InodeId id) const {
  const auto found = attributes_.find(id);
  if (found == attributes_.end() || !is_usable(found->second.lifetime)) {
    return std::nullopt;
  }
  count_probe("kernel_model.attribute_hit");
  return found->second.attributes;
}

std::optional<Result<Entry>> KernelCacheModel::find_name(const Name& name) const {
  const auto found = names_.find(name);
  if (found == names_.end() || !is_usable(found->second.lifetime)) {
    return std::nullopt;
  }
  const std::optional<Entry>& entry = found->second.entry;
  count_probe(entry ? "kernel_model.name_hit" : "kernel_model.negative_name_hit");
  return entry ? Result<Entry>(*entry) : make_error(ENOENT);
}

void KernelCacheModel::store_attributes(const Attributes& attributes, Lifetime lifetime) {
  if (!changing_inodes_.contains(attributes.id)) {
    const TimePoint now = loop_.get_time();
    lifetime.expiry = now + std::min(lifetime.expiry - now, attributes.max_cache_duration);
    attributes_[attributes.id] = {attributes, lifetime};
  }
}

void KernelCacheModel::store_name(const Name& name, const Result<Entry>& entry, Lifetime lifetime,
                                  std::optional<CacheCallback> backing_callback,
                                  bool is_result_of_change) {
  erase_name(name);
  if (changing_names_.count(name) > (is_result_of_change ? 1 : 0)) {
    return;
  }
  CachedName& cached = names_[name];
  cached = {.lifetime = backing_callback ? lifetime : Lifetime(),
            .backing_callback = backing_callback};
  if (entry) {
    cached.entry = Entry{.attributes = entry->attributes};
    names_by_inode_.emplace(entry->attributes.id, name);
    options_.add_reference(entry->attributes.id);
  }
}

void KernelCacheModel::erase_name(const Name& name) {
  const auto node = names_.extract(name);
  if (!node) {
    return;
  }
  if (const std::optional<Entry>& entry = node.mapped().entry) {
    const InodeId id = entry->attributes.id;
    const auto [first, last] = names_by_inode_.equal_range(id);
    names_by_inode_.erase(
        std::find_if(first, last, [&](const auto& other) { return other.second == node.key(); }));
    options_.drop_reference(id);
  }
}

void KernelCacheModel::begin_change(const Change& change) {
  for (const InodeId id : change.inodes) {
    changing_inodes_.insert(id);
    attributes_.erase(id);
  }
  for (const Name& name : change.names) {
    changing_names_.insert(name);
    changing_inodes_.insert(name.first);
    attributes_.erase(name.first);
    erase_name(name);
  }
}

void KernelCacheModel::end_change(const Change& change) {
  for (const InodeId id : change.inodes) {
    changing_inodes_.erase(changing_inodes_.find(id));
  }
  for (const Name& name : change.names) {
    changing_names_.erase(changing_names_.find(name));
    changing_inodes_.erase(changing_inodes_.find(name.first));
  }
}

void KernelCacheModel::erase_inode(InodeId id) {
  attributes_.erase(id);
  for (auto child = names_.lower_bound({id, ""}); child != names_.end() && child->first.first == id;
       child = names_.lower_bound({id, ""})) {
    erase_name(child->first);
  }
}

void KernelCacheModel::restrict_caching() {
  for (auto& [name, cached] : names_) {
    if (cached.backing_callback != CacheCallback::kRevokeName ||
        (cached.entry && !S_ISDIR(cached.entry->attributes.mode))) {
      cached.lifetime = {};
    }
  }
}

void KernelCacheModel::clear() {
  attributes_.clear();
  while (!names_.empty()) {
    erase_name(names_.begin()->first);
  }
}

void KernelCacheModel::invalidate_attributes(InodeId id) {
  if (const auto found = attributes_.find(id);
      found != attributes_.end() && found->second.lifetime.wake_time <= loop_.get_time()) {
    attributes_.erase(found);
  }
}

// A revocation waits for the callers of earlier replies. It does not affect a later reply.
Task<> KernelCacheModel::revoke_attributes(InodeId id) {
  if (options_.ignored_callback != CacheCallback::kRevokeAttributes) {
    if (const auto node = attributes_.extract(id)) {
      co_await sleep_until(node.mapped().lifetime.wake_time);
    }
  }
}

Task<> KernelCacheModel::revoke_name(InodeId id) {
  TimePoint wake_time;
  const auto [first, last] = names_by_inode_.equal_range(id);
  for (const auto& [inode, name] : std::ranges::subrange(first, last)) {
    if (CachedName& cached = names_.at(name);
        cached.backing_callback == CacheCallback::kRevokeName &&
        cached.backing_callback != options_.ignored_callback) {
      wake_time = std::max(wake_time, std::exchange(cached.lifetime, {}).wake_time);
    }
  }
  if (wake_time > loop_.get_time()) {
    co_await sleep_until(wake_time);
  }
}

Task<> KernelCacheModel::revoke_entries(InodeId directory) {
  TimePoint wake_time;
  for (auto next = names_.lower_bound({directory, ""});
       next != names_.end() && next->first.first == directory; ++next) {
    if (CachedName& cached = next->second;
        cached.backing_callback == CacheCallback::kRevokeEntries &&
        cached.backing_callback != options_.ignored_callback) {
      wake_time = std::max(wake_time, std::exchange(cached.lifetime, {}).wake_time);
    }
  }
  if (wake_time > loop_.get_time()) {
    co_await sleep_until(wake_time);
  }
}

void KernelCacheModel::drop_idle_references(InodeId id) {
  if (options_.ignored_callback == CacheCallback::kDropIdleReferences) {
    return;
  }
  for (auto found = names_by_inode_.find(id); found != names_by_inode_.end();
       found = names_by_inode_.find(id)) {
    erase_name(found->second);
  }
}

}  // namespace rollfs
