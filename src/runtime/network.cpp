#include "runtime/network.h"

#include "base/parse.h"

namespace rollfs {

std::string Address::to_string() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<Address> parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  if (colon_index == std::string_view::npos || host.empty() ||
      host.find_first_of(has_brackets ? "[]" : "[]:") != std::string_view::npos) {
    return make_error(EINVAL, "invalid address '{}': expected HOST:PORT or [IPV6]:PORT", text);
  }
  const std::optional<uint16_t> port = parse_integer<uint16_t>(text.substr(colon_index + 1));
  if (!port) {
    return make_error(EINVAL, "invalid address '{}': expected a port from 0 to 65535", text);
  }
  return Address{.host = std::string(host), .port = *port};
}

Failure make_frame_size_error(size_t frame_size, size_t limit) {
  return make_error(EMSGSIZE, "frame of {} bytes exceeds the limit of {} bytes", frame_size, limit);
}

}  // namespace rollfs
