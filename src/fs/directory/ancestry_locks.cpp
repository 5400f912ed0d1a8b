#include "fs/directory/ancestry_locks.h"

#include <map>
#include <set>

#include "base/probe.h"

namespace rollfs {
namespace {

// After this many attempts whose ancestors have moved, a rename excludes all other moves.
constexpr int kMaxAttemptCount = 2;

// The number of the ancestry lock of record 0, among the kRename locks.
constexpr uint64_t kFirstAncestryLock = uint64_t{1} << 63U;

using LockModes = std::map<RecordNumber, LockMode>;

LockName make_ancestry_lock_name(RecordNumber directory) {
  return make_lock_name(LockType::kRename, kFirstAncestryLock + directory);
}

// Adds each directory whose parent it reads to `modes`.
Task<Result<>> check_query(InodeCache& inodes, AncestryQuery query, LockModes& modes) {
  std::set<InodeId> visited;
  InodeId id = query.other_parent;
  while (id != query.directory && id != kRootInode) {
    if (!visited.insert(id).second) {
      co_return make_error(kErrorCorrupt, "directory {} is its own ancestor", id.number);
    }
    modes.try_emplace(id.number, LockMode::kProtectedRead);
    const Result<InodeFields> fields = co_await inodes.read_fields(id);
    if (!fields && fields.error().code != ESTALE) {
      co_return Failure(fields.error());
    }
    if (!fields || fields->link_count == 0) {
      co_return make_error(ENOENT);
    }
    if (!S_ISDIR(fields->mode)) {
      co_return make_error(ENOTDIR);
    }
    id = fields->parent;
  }
  if (id == query.directory) {
    count_probe("fs.rename_into_own_subtree");
    co_return make_error(query.is_removed ? ENOTEMPTY : EINVAL);
  }
  co_return {};
}

// The result is valid only if the locks that this adds to `modes` were held.
Task<Result<>> check_queries(InodeCache& inodes, std::span<const AncestryQuery> queries,
                             LockModes& modes) {
  for (const AncestryQuery& query : queries) {
    if (!query.is_removed) {
      modes[query.directory.number] = LockMode::kExclusive;
    }
  }
  for (const AncestryQuery& query : queries) {
    CO_TRY(co_await check_query(inodes, query, modes));
  }
  co_return {};
}

}  // namespace

Task<Result<LockedAncestry>> lock_ancestry(const Volume& volume, InodeCache& inodes,
                                           std::vector<AncestryQuery> queries) {
  LockModes modes;
  std::ignore = co_await check_queries(inodes, queries, modes);
  for (int attempt_count = 0;; ++attempt_count) {
    const bool is_last_attempt = attempt_count == kMaxAttemptCount;
    std::map<LockName, LockMode> locks{
        {make_lock_name(LockType::kRename),
         is_last_attempt ? LockMode::kExclusive : LockMode::kProtectedRead}};
    for (const auto& [number, mode] : is_last_attempt ? LockModes() : modes) {
      locks[make_ancestry_lock_name(number)] = mode;
      volume.locks.prefetch(make_ancestry_lock_name(number), mode);
    }
    LockedAncestry locked;
    for (const auto& [name, mode] : locks) {
      LockGuard guard = CO_TRY(co_await volume.locks.acquire(name, mode));
      locked.guards.push_back(std::move(guard));
    }
    const size_t locked_count = modes.size();
    locked.result = co_await check_queries(inodes, queries, modes);
    if (is_last_attempt || modes.size() == locked_count) {
      co_return locked;
    }
    count_probe("fs.ancestor_moved_while_locking");
  }
}

}  // namespace rollfs
