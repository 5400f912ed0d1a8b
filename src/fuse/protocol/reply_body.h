// Access to the body of a reply, whatever its type.
#pragma once

#include "fuse/protocol/request.h"

namespace rollfs {

// Returns null if `reply` has no directory entry.
auto* find_entry(std::convertible_to<Reply> auto& reply) {
  auto* created = std::get_if<CreateReply>(&reply.body);
  return created != nullptr ? &created->entry : std::get_if<fuse_entry_out>(&reply.body);
}

inline ByteSpan encode_body(const Reply& reply) {
  return std::holds_alternative<std::monostate>(reply.body)
             ? ByteSpan()
             : std::visit([](const auto& body) { return as_message(body); }, reply.body);
}

// Returns null if `reply` carries no attributes.
auto* find_attributes(std::convertible_to<Reply> auto& reply) {
  if (auto* body = std::get_if<fuse_attr_out>(&reply.body)) {
    return &body->attr;
  }
  auto* entry = find_entry(reply);
  return entry != nullptr && entry->nodeid != 0 ? &entry->attr : nullptr;
}

}  // namespace rollfs
