// Access to the body of a reply, whatever its type.
#pragma once

#include "fuse/request.h"

namespace rollfs {

// Returns null if `reply` has no directory entry.
auto* find_entry(std::convertible_to<Reply> auto& reply) {
  auto* created = std::get_if<CreateReply>(&reply.body);
  return created != nullptr ? &created->entry : std::get_if<fuse_entry_out>(&reply.body);
}

// Stores the timeouts in `reply`, which has an entry or attributes. Returns the bytes of the body
// that hold them.
inline MutableByteSpan set_timeouts(Reply& reply, Duration name_timeout,
                                    Duration attribute_timeout) {
  const auto set_attribute_timeout = [&](auto& body, uint64_t& first_timeout) {
    body.attr_valid = attribute_timeout / 1s;
    body.attr_valid_nsec = (attribute_timeout % 1s).count();
    return MutableByteSpan(reinterpret_cast<std::byte*>(&first_timeout),
                           reinterpret_cast<std::byte*>(&body.attr));
  };
  if (fuse_entry_out* entry = find_entry(reply)) {
    entry->entry_valid = name_timeout / 1s;
    entry->entry_valid_nsec = (name_timeout % 1s).count();
    return set_attribute_timeout(*entry, entry->entry_valid);
  }
  auto& attributes = std::get<fuse_attr_out>(reply.body);
  return set_attribute_timeout(attributes, attributes.attr_valid);
}

inline ByteSpan encode_body(const Reply& reply) {
  return std::holds_alternative<std::monostate>(reply.body)
             ? ByteSpan()
             : std::visit([](const auto& body) { return as_message(body); }, reply.body);
}

// Returns null if `reply` carries no attributes.
inline const fuse_attr* find_attributes(const Reply& reply) {
  if (const auto* body = std::get_if<fuse_attr_out>(&reply.body)) {
    return &body->attr;
  }
  const fuse_entry_out* entry = find_entry(reply);
  return entry != nullptr && entry->nodeid != 0 ? &entry->attr : nullptr;
}

}  // namespace rollfs
