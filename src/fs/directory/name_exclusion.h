// Proves for one operation that the names which its buckets lack are not pending on any node.
#pragma once

#include <boost/container/small_vector.hpp>

#include "fs/directory/pending_names.h"

namespace rollfs {

// As the mode of a name: EX, but PR suffices if that lets another node stay its owner.
inline constexpr LockMode kProbablyExclusive = LockMode::kProtectedWrite;

// The locks for that precede the index lock, but only the index and the bucket show whether they
// are needed. So each check uses cached locks. If it fails, the operation releases its index locks,
// calls acquire_locks() and starts again. A successful check stays true while the operation holds
// the bucket in EX, since a creator of a pending name holds it in PR.
class NameExclusion {
 public:
  explicit NameExclusion(PendingNames& names) : names_(&names) {}

  // `mode` is that in which to request the kName lock, and can be kProbablyExclusive.
  bool check_name(Directory& directory, uint64_t hash, LockMode mode = LockMode::kExclusive);
  // The same, for an operation that then adds the name to its bucket.
  bool check_new_name(Directory& directory, uint64_t hash);
  // The same, for one that adds it as a pending name. Keeps the guards for that.
  bool check_pending_name(const Directory& directory, uint64_t hash);
  // True if `directory` has no pending name.
  bool check_directory(const Directory& directory);
  // True if a lookup in `directory` probably precedes the creation of a pending name.
  bool predict_creation(const Directory& directory);

  // Also moves the pending names of this node that made a check fail to their buckets.
  Task<Result<>> acquire_locks();
  void release_locks();
  // Returns what the kName lock from acquire_locks() tells about a name.
  [[nodiscard]] std::optional<NameValue> find_value(InodeId parent, std::string_view name) const;

 private:
  struct RequiredLock {
    LockName name;
    LockMode mode = LockMode::kNull;
    LockGuard guard;
  };

  static bool may_have_pending_names(const Directory& directory);
  RequiredLock& require_lock(LockName name, LockMode mode);
  // True if this node holds `name` in PR, and no other node is its owner.
  [[nodiscard]] bool excludes_other_nodes(LockName name) const;
  bool keep_guard(LockName name, LockMode mode);
  void record_name_lock(Directory& directory);

  PendingNames* names_;
  boost::container::small_vector<RequiredLock, 2> locks_;  // In lock order.
};

}  // namespace rollfs
