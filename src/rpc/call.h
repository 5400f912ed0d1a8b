// One request and its response on a connection of their own.
#pragma once

#include "rpc/messenger.h"

namespace rollfs {

// The client side of Messenger::call(), without the timeout.
Task<Result<Bytes>> perform_call(Environment environment, Secret secret, Address address,
                                 Bytes request);

// Sends the result of `response` on the authenticated `connection`, and closes it.
Task<> answer_call(EventLoop& loop, std::unique_ptr<Connection> connection,
                   Task<Result<Bytes>> response);

}  // namespace rollfs
