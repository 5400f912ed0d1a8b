// The address under which other machines most probably reach this one.
#pragma once

#include <istream>
#include <span>
#include <string>

namespace rollfs {

struct InterfaceAddress {
  std::string interface_name;
  std::string host;  // Numeric.
  bool is_ipv6 = false;
};

// Returns the interface of the IPv4 default route with the lowest metric, or "" if there is none.
// `route_table` has the format of /proc/net/route.
std::string find_default_interface(std::istream& route_table);

// Prefers an address of `default_interface`, then IPv4, then the first. Returns 127.0.0.1 if
// `addresses` is empty.
std::string select_host_address(std::span<const InterfaceAddress> addresses,
                                const std::string& default_interface);

// Selects among the addresses of the running interfaces, except loopback and IPv6 link-local ones.
// Sends no packet.
std::string find_host_address();

}  // namespace rollfs
