// Gives up the locks of a file before another node asks for them.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// A lock that its holder gives up unasked reaches the next node in one round trip instead of two.
// Every decision here is only a hint. See journal/lock-prediction.md.
class LockPredictor {
 public:
  LockPredictor(Volume& volume, InodeCache& inodes) : volume_(volume), inodes_(inodes) {}

  // Call it when a lookup in `bucket` has added this node's first reference to inode `number`.
  void handle_first_lookup(RecordNumber number, RecordNumber bucket);
  void handle_open(RecordNumber number);
  // Call it, without a guard, after a write to an empty file that another node has open.
  void handle_first_write(Inode& inode);
  // Call it, without a guard, after the first write of a read-modify-write under a grant.
  void handle_update(Inode& inode);
  // Call it before each downconversion of the kInode lock.
  void handle_downconversion(Inode& inode, LockMode target_mode);

 private:
  // Each observation of a pattern permits a few predictions of it. A prediction prevents the
  // callback that would confirm it, so the pattern is observed again when they are used up.
  class Credit {
   public:
    void refill() { count_ = kPredictionsPerObservation; }
    bool try_consume() { return count_ > 0 && count_-- > 0; }

   private:
    static constexpr uint32_t kPredictionsPerObservation = 32;

    uint32_t count_ = 0;
  };

  void set_state(Inode& inode, HandoffState state);

  Volume& volume_;
  InodeCache& inodes_;
  Credit remote_change_credit_;  // An empty file changes before the node that opened it uses it.
  Credit remote_update_credit_;  // The next use after a read-modify-write is that of another node.
};

}  // namespace rollfs
