// Conversion between Address and the socket API.
#pragma once

#include <netdb.h>

#include <memory>

#include "runtime/network.h"

namespace rollfs {

using AddressInfoList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

// Returns at least one TCP address. Blocks if the host is a name that needs a DNS query.
Result<AddressInfoList> resolve_address(const Address& address);

// Returns the numeric local address of a bound socket.
Address get_socket_address(int descriptor);

}  // namespace rollfs
