#include "runtime/socket_address.h"

#include <array>

#include "base/parse.h"

namespace rollfs {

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

Address get_socket_address(int descriptor) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  CHECK(::getsockname(descriptor, address, &size) == 0);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  CHECK(::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                      NI_NUMERICHOST | NI_NUMERICSERV) == 0);
  return {.host = host.data(), .port = parse_integer<uint16_t>(port.data()).value()};
}

}  // namespace rollfs
