// Bounds the registrations of absent nodes, which short-lived machines would add forever.
#pragma once

#include "format/view.h"

namespace rollfs {

// Has room for 1,500 names of 30 bytes.
inline constexpr size_t kMaxAbsentRegistrationSize = 128 * kKiB;

// Notes that the member `node_name` is absent from `next` on. This and expire_registrations() do
// nothing without kRegistrationExpiryFeature.
void record_departure(View& next, const std::string& node_name);
// Forgets the nodes that have been absent longest, until the others fit in
// kMaxAbsentRegistrationSize. A node without a Departure counts as the oldest.
void expire_registrations(View& next);

void erase_departure(View& next, const std::string& node_name);
void erase_eviction(View& next, const std::string& node_name);
// Also erases the departure and the eviction of the node.
void erase_registration(View& next, const std::string& node_name);

}  // namespace rollfs
