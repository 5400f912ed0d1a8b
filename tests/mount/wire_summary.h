// What a node has sent to its peers, decoded from the files of the wire recorder.
#pragma once

#include <set>

#include "base/node_id.h"
#include "mount/posix_calls.h"

namespace rollfs {

struct WireSummary {
  std::set<ProtocolVersion> versions;  // Of batches with messages, and of lock messages.
  std::set<uint8_t> channels;
  std::set<uint8_t> lock_types_with_values;  // In a grant, a release or a report.
  std::set<uint8_t> bucket_value_layouts;    // The first byte of each bucket value.
  size_t inode_release_count = 0;            // From EX.
  std::string peer_bytes;  // Also those of encrypted connections, which the other fields omit.
};

WireSummary summarize_wire_records(const Path& directory);

}  // namespace rollfs
