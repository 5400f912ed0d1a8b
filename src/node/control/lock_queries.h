// The answers of one incarnation to the lock queries of node/control/inspection_protocol.h.
#pragma once

#include <nlohmann/json.hpp>

#include "node/control/inspection_protocol.h"
#include "node/incarnation.h"

namespace rollfs {

// Returns the name of a LockName::type, or its number if it has none.
std::string get_lock_type_name(uint8_t type);

// Returns at most kMaxInspectionItemCount + 1 keys: those that this node waits for, longest wait
// first, and then, if `includes_held`, those that it holds.
std::vector<LockKey> list_lock_keys(Incarnation& incarnation, bool includes_held);

// Returns the state of each of `keys`, in the same order and without paths.
nlohmann::json encode_lock_states(Incarnation& incarnation, const std::vector<LockKey>& keys,
                                  TimePoint now);

}  // namespace rollfs
