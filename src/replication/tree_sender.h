// Reads a tree of a snapshot through the mount, and describes it as operations.
#pragma once

#include "fsck/snapshot_delta.h"
#include "replication/operation.h"
#include "trees/tree_walker.h"

namespace rollfs {

struct SendContext {
  const PinnedFile& root;
  WalkOptions options;
  OperationSink& sink;
  TreeReport& report;  // Gets each unreadable path, which is also marked for the receiver.
};

// The operations replace all that the receiver's directory has.
Result<> send_tree(const SendContext& context);
// `context.root` is the target of `delta`.
Result<> send_delta(const SendContext& context, const SnapshotDelta& delta);

}  // namespace rollfs
