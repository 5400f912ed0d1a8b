#include "fs/open_files/watch_set.h"

#include "base/probe.h"
#include "dlm/lock_watch.h"

namespace rollfs {
namespace {

std::array<LockName, 2> list_watch_names(RecordNumber number) {
  return {make_watch_name(make_lock_name(LockType::kInode, number)),
          make_watch_name(make_lock_name(LockType::kExecution, number))};
}

}  // namespace

Task<Result<>> WatchSet::watch_lock(LockType type, InodeId id) {
  const LockName name = make_watch_name(make_lock_name(type, id.number));
  if (guards_.contains(name)) {
    co_return {};
  }
  count_probe("fs.open_file_watched");
  LockGuard guard = CO_TRY(co_await volume_.locks.acquire(name, kWatchMode));
  if (!is_stopped_ && volume_.kernel_cache.get_open_counts(id).total > 0) {
    guards_[name] = std::move(guard);
  } else {
    volume_.locks.release_when_idle(name);
  }
  co_return {};
}

void WatchSet::restore_guards(RecordNumber number) {
  for (const LockName name : list_watch_names(number)) {
    if (LockGuard guard = volume_.locks.acquire_if_cached(name, kWatchMode)) {
      guards_[name] = std::move(guard);
    }
  }
}

void WatchSet::release_locks(RecordNumber number) {
  for (const LockName name : list_watch_names(number)) {
    guards_.erase(name);
    volume_.locks.release_when_idle(name);
  }
}

bool WatchSet::is_watching(RecordNumber number) const {
  return std::ranges::any_of(list_watch_names(number),
                             [this](LockName name) { return guards_.contains(name); });
}

bool WatchSet::is_watching(LockType type, RecordNumber number) const {
  return guards_.contains(make_watch_name(make_lock_name(type, number)));
}

void WatchSet::release_all() {
  for (const auto& [name, guard] : std::exchange(guards_, {})) {
    volume_.locks.release_when_idle(name);
  }
}

}  // namespace rollfs
