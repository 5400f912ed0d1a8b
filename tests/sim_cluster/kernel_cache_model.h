// The names and attributes that a kernel caches above a simulated node.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "fs/filesystem.h"
#include "runtime/event_loop.h"

namespace rollfs {

enum class CacheCallback : uint8_t {
  kRevokeAttributes,
  kRevokeName,
  kRevokeEntries,
  kDropIdleReferences,
};

// Caches all that the contract of Filesystem permits, until the end of the lease, and drops no more
// than that of KernelCache demands. So a missing callback gives a stale result. A reply becomes
// usable at its `wake_time`, when its caller processes it. A name keeps a reference even after it
// has expired, as a dentry does.
class KernelCacheModel final : public KernelCache {
 public:
  struct Options {
    std::function<void(InodeId)> add_reference;
    std::function<void(InodeId)> drop_reference;
    std::optional<CacheCallback> ignored_callback;  // A planted bug.
  };

  struct Lifetime {
    TimePoint wake_time;
    TimePoint expiry;
  };

  using Name = std::pair<InodeId, std::string>;

  // What a call of this node modifies, which the kernel drops without a callback.
  struct Change {
    std::vector<InodeId> inodes;
    std::vector<Name> names;
  };

  KernelCacheModel(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  [[nodiscard]] std::optional<Attributes> find_attributes(InodeId id) const;
  // The result has no reference of its own, and is ENOENT for a negative entry.
  [[nodiscard]] std::optional<Result<Entry>> find_name(const Name& name) const;

  void store_attributes(const Attributes& attributes, Lifetime lifetime);
  // `backing_callback` ends the validity of the name. Without one, the name is not usable.
  void store_name(const Name& name, const Result<Entry>& entry, Lifetime lifetime,
                  std::optional<CacheCallback> backing_callback, bool is_result_of_change);

  // Nothing that `change` lists is cached between these calls.
  void begin_change(const Change& change);
  void end_change(const Change& change);

  // The kernel forgets a directory only after the names in it.
  void erase_inode(InodeId id);
  // Expires the names that a live upgrade does not describe to the successor.
  void restrict_caching();
  void clear();

  void invalidate_attributes(InodeId id) override;
  Task<> revoke_attributes(InodeId id) override;
  Task<> invalidate_pages(InodeId /*id*/) override { co_return; }
  Task<> revoke_name(InodeId id) override;
  Task<> revoke_entries(InodeId directory) override;
  void drop_idle_references(InodeId id) override;

 private:
  struct CachedAttributes {
    Attributes attributes;
    Lifetime lifetime;
  };

  struct CachedName {
    std::optional<Entry> entry;
    Lifetime lifetime;
    std::optional<CacheCallback> backing_callback;
  };

  [[nodiscard]] bool is_usable(Lifetime lifetime) const {
    return lifetime.wake_time <= loop_.get_time() && loop_.get_time() < lifetime.expiry;
  }
  void erase_name(const Name& name);

  EventLoop& loop_;
  Options options_;
  std::map<InodeId, CachedAttributes> attributes_;
  std::map<Name, CachedName> names_;
  std::multimap<InodeId, Name> names_by_inode_;
  std::multiset<InodeId> changing_inodes_;
  std::multiset<Name> changing_names_;
};

}  // namespace rollfs
