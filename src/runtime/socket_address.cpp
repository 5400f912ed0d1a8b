#include "runtime/socket_address.h"

#include <array>

#include "base/parse.h"

namespace rollfs {
namespace {

Address format_socket_address(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  CHECK(::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                      NI_NUMERICHOST | NI_NUMERICSERV) == 0);
  return {.host = host.data(), .port = parse_integer<uint16_t>(port.data()).value()};
}

}  // namespace

Result<AddressInfoList> resolve_address(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (status != 0) {
    return make_error(EHOSTUNREACH, "resolve host '{}': {}", address.host, ::gai_strerror(status));
  }
  return AddressInfoList(list, ::freeaddrinfo);
}

Result<std::vector<std::string>> lookup_numeric_hosts(const std::string& name) {
  const AddressInfoList resolved = TRY(resolve_address({.host = name}));
  std::vector<std::string> hosts;
  for (const addrinfo* entry = resolved.get(); entry != nullptr; entry = entry->ai_next) {
    hosts.push_back(format_socket_address(entry->ai_addr, entry->ai_addrlen).host);
  }
  return hosts;
}

bool is_numeric_host(const std::string& host) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status = ::getaddrinfo(host.c_str(), nullptr, &hints, &list);
  const AddressInfoList owner(list, ::freeaddrinfo);
  return status == 0;
}

Address get_socket_address(int descriptor) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  CHECK(::getsockname(descriptor, address, &size) == 0);
  return format_socket_address(address, size);
}

}  // namespace rollfs
