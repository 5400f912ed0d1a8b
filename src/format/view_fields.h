// Encodings that views, heartbeats and membership messages share.
#pragma once

#include "base/bytes.h"
#include "base/node_id.h"

namespace rollfs {

struct PackedNodeId {
  Le16 slot;
  Le64 incarnation;

  static PackedNodeId pack(NodeId id) { return {id.slot, id.incarnation}; }
  [[nodiscard]] NodeId unpack() const { return {slot, incarnation}; }
};
static_assert(sizeof(PackedNodeId) == 10);

struct PackedVersion {
  Le16 major;
  Le16 minor;

  static PackedVersion pack(ProtocolVersion version) { return {version.major, version.minor}; }
  [[nodiscard]] ProtocolVersion unpack() const { return {major, minor}; }
};
static_assert(sizeof(PackedVersion) == 4);

}  // namespace rollfs
