// Access to the body of a reply, whatever its type.
#pragma once

#include "fuse/request.h"

namespace rollfs {

// Returns null if `reply` has no directory entry.
inline fuse_entry_out* find_entry(Reply& reply) {
  auto* created = std::get_if<CreateReply>(&reply.body);
  return created != nullptr ? &created->entry : std::get_if<fuse_entry_out>(&reply.body);
}

inline ByteSpan encode_body(const Reply& reply) {
  return std::holds_alternative<std::monostate>(reply.body)
             ? ByteSpan()
             : std::visit([](const auto& body) { return as_message(body); }, reply.body);
}

}  // namespace rollfs
