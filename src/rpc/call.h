// One request and its response on a connection of their own.
#pragma once

#include "rpc/messenger.h"

namespace rollfs {

// Every other call starts with a protocol version, and no version is 0.0.
inline constexpr std::array<std::byte, 4> kInspectionPrefix{};

// Returns the call that passes `request` to the inspection handler of a member.
Bytes make_inspection_call(ByteSpan request);

// The client side of Messenger::call(), without the timeout.
Task<Result<Bytes>> perform_call(Environment environment, PeerCredentials credentials,
                                 Address address, Bytes request);

// Sends the result of `response` on the authenticated `connection`, and closes it.
Task<> answer_call(EventLoop& loop, std::unique_ptr<Connection> connection,
                   Task<Result<Bytes>> response);

}  // namespace rollfs
