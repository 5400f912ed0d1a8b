// Conversion between Address and the socket API.
#pragma once

#include <netdb.h>

#include <memory>
#include <vector>

#include "runtime/network.h"

namespace rollfs {

using AddressInfoList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

// Returns at least one TCP address. Blocks if the host is a name that needs a DNS query.
Result<AddressInfoList> resolve_address(const Address& address);

// Returns the numeric addresses of `name`, and blocks as resolve_address() does.
Result<std::vector<std::string>> lookup_numeric_hosts(const std::string& name);
// True if resolving `host` needs no query.
bool is_numeric_host(const std::string& host);

// Returns the numeric local address of a bound socket.
Address get_socket_address(int descriptor);

}  // namespace rollfs
