#include "runtime/host_address.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/scope_exit.h"

namespace rollfs {
namespace {

bool is_reachable_from_peers(const ifaddrs& entry) {
  if (entry.ifa_addr == nullptr ||
      (entry.ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) != IFF_RUNNING) {
    return false;
  }
  if (entry.ifa_addr->sa_family == AF_INET6) {
    return !IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<sockaddr_in6*>(entry.ifa_addr)->sin6_addr);
  }
  return entry.ifa_addr->sa_family == AF_INET;
}

std::vector<InterfaceAddress> list_interface_addresses() {
  ifaddrs* entries = nullptr;
  if (::getifaddrs(&entries) != 0) {
    return {};
  }
  const ScopeExit free_entries([entries] { ::freeifaddrs(entries); });
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (!is_reachable_from_peers(*entry)) {
      continue;
    }
    const bool is_ipv6 = entry->ifa_addr->sa_family == AF_INET6;
    std::array<char, NI_MAXHOST> host{};
    if (::getnameinfo(entry->ifa_addr, is_ipv6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in),
                      host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
      addresses.push_back({entry->ifa_name, host.data(), is_ipv6});
    }
  }
  return addresses;
}

}  // namespace

std::string find_default_interface(std::istream& route_table) {
  std::string default_interface;
  uint64_t lowest_metric = UINT64_MAX;
  for (std::string line; std::getline(route_table, line);) {
    std::istringstream fields(line);
    std::string name;
    std::string unused;  // Destination, gateway, flags, reference count and use count.
    uint64_t metric = 0;
    std::string mask;
    fields >> name >> unused >> unused >> unused >> unused >> unused >> metric >> mask;
    if (mask == "00000000" && metric < lowest_metric) {
      default_interface = name;
      lowest_metric = metric;
    }
  }
  return default_interface;
}

std::string select_host_address(std::span<const InterfaceAddress> addresses,
                                const std::string& default_interface) {
  const auto best = std::ranges::min_element(addresses, {}, [&](const InterfaceAddress& address) {
    return std::pair(address.interface_name != default_interface, address.is_ipv6);
  });
  return best == addresses.end() ? "127.0.0.1" : best->host;
}

std::string find_host_address() {
  std::ifstream route_table("/proc/net/route");
  return select_host_address(list_interface_addresses(), find_default_interface(route_table));
}

}  // namespace rollfs
