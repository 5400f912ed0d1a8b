// The files whose creation has returned before its commit. See NewFile::may_defer_commit.
#pragma once

#include "base/probe.h"
#include "fs/inode/inode_cache.h"
#include "runtime/continuation.h"

namespace rollfs {

// Other nodes cannot see such a file, since a node commits before it gives up a lock. Local calls
// that read its inode wait in InodeCache, and those that read only its name wait here.
class DeferredCreations {
 public:
  explicit DeferredCreations(WriteAheadLog& log) : log_(log) {}

  // Belongs to the step that creates `inode`.
  void start_commit(Inode& inode) {
    count_probe("fs.creation_commit_deferred");
    inode.record_pending_commit();
    last_mark_ = log_.get_commit_mark();
    log_.start_shared_commit();
  }

  Task<Result<>> wait_for_commits() {
    return log_.is_durable(last_mark_) ? Result<>() : log_.wait_for_commit(last_mark_);
  }

  // Delays the result of `call`, which reads names, until no crash can undo one of them.
  template <typename T>
  Task<Result<T>> delay_result(Task<Result<T>> call) {
    return then(std::move(call), [this](Result<T>&& value) {
      return and_then(wait_for_commits(),
                      [result = std::move(value)]() mutable { return std::move(result); });
    });
  }
  // The same for a change, whose success has committed all earlier ones.
  template <typename T>
  Task<Result<T>> delay_failure(Task<Result<T>> change) {
    return then(std::move(change), [this](Result<T>&& result) -> Task<Result<T>> {
      if (result) {
        return std::move(result);
      }
      return delay_result<T>(std::move(result));
    });
  }

 private:
  WriteAheadLog& log_;
  WriteAheadLog::CommitMark last_mark_;
};

}  // namespace rollfs
