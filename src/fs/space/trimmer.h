// Discards the free blocks of the allocation groups, for a thin-provisioned disk.
#pragma once

#include "fs/space/block_pool.h"
#include "fs/space/discard_limit.h"
#include "fs/space/locked_group.h"
#include "fs/space/trim_progress.h"

namespace rollfs {

// Holds the lock of a group for one batch, so no node allocates its blocks meanwhile. The slot
// table lists the batch, so the replay after a failure withholds it from a late discard.
class Trimmer {
 public:
  Trimmer(const Volume& volume, SlotTable& table)
      : volume_(volume), table_(table), tasks_(volume.get_loop()) {}

  // Continues from `position` for about a second. A cancellation does not end that work, since a
  // discard must not outlast the lock.
  Task<Result<TrimProgress>> trim_from(uint64_t position);
  // Returns once no discard is running. Later calls fail.
  Task<> stop();

 private:
  Task<> store_step(uint64_t position,
                    std::shared_ptr<Completion<Result<TrimProgress>>> completion);
  Task<Result<TrimProgress>> run_step(uint64_t position);
  Task<Result<>> trim_batch(TrimProgress& progress);
  // Advances `position` past the result.
  Task<Result<std::vector<BlockRange>>> find_batch(LockedGroup& group, uint64_t& position) const;

  const Volume& volume_;
  SlotTable& table_;
  DiscardLimit limit_;
  bool is_stopped_ = false;
  Mutex mutex_;
  TaskScope tasks_;
};

}  // namespace rollfs
