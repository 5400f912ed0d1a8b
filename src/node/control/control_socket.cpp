#include "node/control/control_socket.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "base/log.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

constexpr size_t kSuffixByteCount = 16;

std::string get_default_name(std::string_view path) {
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(path.data()), path.size());
  return fmt::format("rollfs/{:02x}", fmt::join(hash, ""));
}

std::string get_device_name(dev_t device_number) {
  return fmt::format("rollfs/device-{}", device_number);
}

std::string append_random_suffix(std::string_view name) {
  std::array<unsigned char, kSuffixByteCount> suffix{};
  randombytes_buf(suffix.data(), suffix.size());
  return fmt::format("{}/{:02x}", name, fmt::join(suffix, ""));
}

std::set<std::string> list_suffixed_names(const std::string& name) {
  const std::string prefix = fmt::format(" @{}/", name);
  std::set<std::string> names;
  std::ifstream table("/proc/net/unix");
  for (std::string line; std::getline(table, line);) {
    if (const size_t index = line.find(prefix); index != std::string::npos) {
      names.insert(name + '/' + line.substr(index + prefix.size(), 2 * kSuffixByteCount));
    }
  }
  return names;
}

// `attach` is bind(2) or connect(2).
Result<FileDescriptor> open_socket(std::string_view name, decltype(&::connect) attach) {
  // The leading zero byte selects the abstract namespace.
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid() ||
      attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("cannot open control socket @{}", name);
  }
  return socket;
}

Result<bool> may_serve_mountpoint(uid_t user_id, const std::string& path) {
  if (user_id == 0 || user_id == ::geteuid()) {
    return true;
  }
  const std::vector<MountEntry> mounts = TRY(list_rollfs_mounts());
  return std::ranges::any_of(mounts, [&](const MountEntry& mount) {
    return mount.mountpoint == path && mount.owner == user_id;
  });
}

Result<FileDescriptor> connect_if_trusted(const std::string& name, const std::string& path) {
  FileDescriptor socket = TRY(open_socket(name, &::connect));
  const uid_t user_id = TRY(get_peer_user_id(socket.get()));
  if (!TRY(may_serve_mountpoint(user_id, path))) {
    return make_error(ECONNREFUSED, "control socket @{} belongs to user {}", name, user_id);
  }
  return socket;
}

Result<FileDescriptor> connect_by_name(const std::string& default_name, const std::string& path) {
  Result<FileDescriptor> outcome = connect_if_trusted(default_name, path);
  if (outcome) {
    return outcome;
  }
  for (const std::string& name : list_suffixed_names(default_name)) {
    Result<FileDescriptor> socket = connect_if_trusted(name, path);
    if (socket) {
      return socket;
    }
    if (socket.error().code != ECONNREFUSED) {
      outcome = std::move(socket);
    }
  }
  if (outcome.error().code == ECONNREFUSED) {
    return make_error(ECONNREFUSED,
                      "no rollfs daemon serves this path: it is not within a rollfs mount, the "
                      "daemon is in another network namespace, or it has died");
  }
  return outcome;
}

}  // namespace

Result<FileDescriptor> open_control_listener(const std::filesystem::path& mountpoint) {
  if (connect_to_control_listener(mountpoint)) {
    return make_error(EADDRINUSE, "another rollfs daemon serves {}", mountpoint.string());
  }
  const std::string name = get_default_name(TRY(resolve_mountpoint(mountpoint)));
  Result<FileDescriptor> listener = open_socket(name, &::bind);
  if (!listener && listener.error().code == EADDRINUSE) {
    log_warning("a process that is not the daemon of {} holds @{}; appending a random suffix",
                mountpoint.string(), name);
    listener = open_socket(append_random_suffix(name), &::bind);
  }
  if (listener && ::listen(listener->get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on the control socket of {}", mountpoint.string());
  }
  return listener;
}

Result<FileDescriptor> connect_to_control_listener(const std::filesystem::path& mountpoint) {
  const std::string path = TRY(resolve_mountpoint(mountpoint));
  return connect_by_name(get_default_name(path), path);
}

Result<FileDescriptor> open_device_listener(dev_t device_number) {
  FileDescriptor listener =
      TRY(open_socket(append_random_suffix(get_device_name(device_number)), &::bind));
  if (::listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on the control socket of device {}", device_number);
  }
  return listener;
}

Result<FileDescriptor> connect_to_device_listener(const std::filesystem::path& path) {
  return connect_by_name(get_device_name(get_device_number(path)), TRY(resolve_mountpoint(path)));
}

Result<uid_t> get_peer_user_id(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    return make_system_error("cannot read the credentials of the control connection");
  }
  return credentials.uid;
}

}  // namespace rollfs
