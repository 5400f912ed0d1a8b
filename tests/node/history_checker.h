// Decides whether a history is linearizable, allowing for what a crash may lose.
#pragma once

#include "node/history.h"

namespace rollfs {

// Checks each partition of the namespace against NamespaceModel and each file against FileModel.
// A crash loses no change that has returned or has been observed. An operation with an unknown
// outcome may have had no effect.
//
// An object whose search has too many states is checked only up to that point, and is counted
// by the probe "history.object_undecided".
//
// The error shows the first operation that no order explains, and the operations before it.
Result<> check_history(const OperationHistory& history);

}  // namespace rollfs
