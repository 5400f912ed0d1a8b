// Gives up the locks of a file before another node asks for them.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// A lock that its holder gives up unasked reaches the next node in one round trip instead of two.
// Every decision here is only a hint. See journal/lock-prediction.md.
class LockPredictor {
 public:
  LockPredictor(Volume& volume, InodeCache& inodes) : volume_(volume), inodes_(inodes) {}

  // True if the node that asks for a bucket with a scratch name probably opens that file.
  bool predict_scratch_open();
  // Call it when that node has asked again, to add a name of its own.
  void record_bucket_collision();
  // Call it when another node takes the bucket in which inode `number` got a name at `link_time`.
  void handle_bucket_revocation(RecordNumber number, TimePoint link_time);
  // Call it when a lookup in `bucket` has added this node's first reference to inode `number`.
  void handle_first_lookup(RecordNumber number, RecordNumber bucket);
  // Call it before that lookup requests the locks of the inode, if the name is a scratch name.
  void handle_scratch_lookup(RecordNumber number);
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
  int scratch_open_score_ = 0;   // Predictions stop while it is negative.
  Credit remote_open_credit_;    // The node that takes the bucket of a new name opens that file.
  Credit remote_change_credit_;  // An empty file changes before the node that opened it uses it.
  Credit remote_update_credit_;  // The next use after a read-modify-write is that of another node.
};

}  // namespace rollfs
