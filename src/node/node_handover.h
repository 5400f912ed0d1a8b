// How a running node moves into another process, which continues the same incarnation.
#pragma once

#include "base/saved_state.h"
#include "runtime/task.h"

namespace rollfs {

// The other members see only that their connections to the node are reestablished. The methods of
// each side are listed in the order of their calls. docs/handover.md has the whole sequence.
class NodeHandover {
 public:
  virtual ~NodeHandover() = default;

  // The predecessor. Each call fails with EBUSY while the node does not serve or the
  // protocol version changes.

  // Returns the argument of check_handover().
  virtual Task<Result<SavedState>> describe_handover() = 0;
  // Shortens the later suspend() by doing most of its writes while the frontend still serves.
  virtual Task<Result<>> prepare_handover() = 0;
  // Makes every returned call durable and holds back all disk commands. The frontend has no pending
  // call. The node runs on if this fails or is cancelled.
  virtual Task<Result<>> suspend() = 0;
  // Changes nothing. Afterward the event loop must not run while the successor can.
  virtual Result<> save_state(StateWriter& writer) = 0;
  // Undoes suspend().
  virtual void resume() = 0;

  // The successor, which then calls Node::start().

  // Opens the disk and checks the volume and the active protocol version. Only reads.
  virtual Task<Result<>> check_handover(SavedState description) = 0;
  // Writes and sends nothing until the event loop runs. After an error the node is stopped.
  virtual Result<> restore_state(StateReader& reader) = 0;
};

}  // namespace rollfs
