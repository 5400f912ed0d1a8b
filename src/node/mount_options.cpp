#include "node/mount_options.h"

#include <sys/mount.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/discardable_memory.h"
#include "base/parse.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr int kErrorUnknownOption = ENOPROTOOPT;  // parse_mount_options() reports EINVAL.

constexpr std::string_view kAutomaticCacheSize = "auto";
constexpr uint64_t kMinCacheSize = kMiB;
constexpr Duration kMaxNetworkDelay = 1s;
constexpr size_t kMaxLabelLength = 255;

struct GenericFlag {
  std::string_view name;
  uint64_t set_flags = 0;
  uint64_t cleared_flags = 0;
};

constexpr uint64_t kAccessTimeFlags = MS_NOATIME | MS_RELATIME | MS_STRICTATIME;

// The entries without flags are addressed to mount(8) or systemd, which may pass them on.
constexpr auto kGenericFlags = std::to_array<GenericFlag>({
    {"ro", MS_RDONLY},
    {"rw", 0, MS_RDONLY},
    {"nosuid", MS_NOSUID},
    {"suid", 0, MS_NOSUID},
    {"nodev", MS_NODEV},
    {"dev", 0, MS_NODEV},
    {"noexec", MS_NOEXEC},
    {"exec", 0, MS_NOEXEC},
    {"sync", MS_SYNCHRONOUS},
    {"async", 0, MS_SYNCHRONOUS},
    {"noatime", MS_NOATIME, kAccessTimeFlags},
    {"relatime", MS_RELATIME, kAccessTimeFlags},
    {"atime", 0, MS_NOATIME},
    {"nodiratime", MS_NODIRATIME},
    {"diratime", 0, MS_NODIRATIME},
    {"defaults"},
    {"auto"},
    {"noauto"},
    {"nofail"},
    {"_netdev"},
});

Result<MirrorScope> parse_mirror_scope(std::string_view value) {
  if (value == "mastered") {
    return MirrorScope::kMasteredShards;
  }
  if (value == "recent") {
    return MirrorScope::kRecentLocks;
  }
  if (value == "all") {
    return MirrorScope::kAllShards;
  }
  return make_error(EINVAL, "expected mastered, recent or all");
}

Result<> apply_flag(MountOptions& options, std::string_view name) {
  if (name == "writeback" || name == "nowriteback") {
    options.is_writeback = name == "writeback";
  } else if (name == "hard" || name == "soft") {
    options.is_hard = name == "hard";
  } else if (name == "snapshot") {
    options.is_snapshot = true;
  } else if (name == "adopt_device") {
    options.adopts_device = true;
  } else if (name == "end_quarantine") {
    options.ends_quarantine = true;
  } else if (name == "strict_close") {
    // Accepted for existing fstab entries. Every close is strict.
  } else if (name == "export") {
    options.is_exported = true;
  } else if (name == "allow_other") {
    options.allows_other_users = true;
  } else {
    const auto* flag = std::ranges::find(kGenericFlags, name, &GenericFlag::name);
    if (flag == kGenericFlags.end()) {
      return make_error(kErrorUnknownOption, "unknown option, or an option that requires a value");
    }
    options.mount_flags = (options.mount_flags & ~flag->cleared_flags) | flag->set_flags;
  }
  return {};
}

Result<> apply_assignment(MountOptions& options, std::string_view name, std::string_view value) {
  if (name == "listen") {
    options.listen_address = TRY(parse_address(value));
    if (options.listen_address->host == "0.0.0.0" || options.listen_address->host == "::") {
      return make_error(EINVAL, "peers connect to this address, so it cannot be a wildcard");
    }
  } else if (name == "cache_size" && value == kAutomaticCacheSize) {
    options.filesystem.cache_size = FilesystemOptions().cache_size;
    options.filesystem.spare_cache_size = DiscardableMemory::choose_capacity();
  } else if (name == "cache_size") {
    options.filesystem.spare_cache_size = 0;
    options.filesystem.cache_size = TRY(parse_size(value));
    if (options.filesystem.cache_size < kMinCacheSize) {
      return make_error(EINVAL, "the minimum is {}", format_size(kMinCacheSize));
    }
  } else if (name == "durability") {
    const std::optional<DurabilityMode> durability = parse_durability(value);
    if (!durability) {
      return make_error(EINVAL, "expected write or close");
    }
    options.filesystem.durability = *durability;
  } else if (name == "max_protocol") {
    options.max_protocol = TRY(parse_version(value));
  } else if (name == "master") {
    if (value != "prefer" && value != "never") {
      return make_error(EINVAL, "expected prefer or never");
    }
    options.master = value == "prefer" ? MasterPreference::kPrefer : MasterPreference::kNever;
  } else if (name == "mirror") {
    options.mirror = TRY(parse_mirror_scope(value));
  } else if (name == "name" || name == "failure_domain") {
    if (value.empty() || value.size() > kMaxLabelLength) {
      return make_error(EINVAL, "expected 1 to {} bytes", kMaxLabelLength);
    }
    (name == "name" ? options.name : options.failure_domain) = value;
  } else if (name == "network_delay") {
    options.network_delay = TRY(parse_duration(value));
    if (options.network_delay > kMaxNetworkDelay) {
      return make_error(EINVAL, "the maximum is {} ms", kMaxNetworkDelay / 1ms);
    }
  } else {
    return make_error(kErrorUnknownOption, "unknown option, or an option that takes no value");
  }
  return {};
}

Result<> apply_option(MountOptions& options, std::string_view item) {
  const size_t separator = item.find('=');
  return separator == std::string_view::npos
             ? apply_flag(options, item)
             : apply_assignment(options, item.substr(0, separator), item.substr(separator + 1));
}

std::vector<std::string> split_options(std::string_view text) {
  std::vector<std::string> items;
  boost::split(items, text, [](char character) { return character == ','; });
  std::erase(items, "");
  return items;
}

std::string format_cache_size(const MountOptions& options) {
  return options.filesystem.spare_cache_size > 0 ? std::string(kAutomaticCacheSize)
                                                 : std::to_string(options.filesystem.cache_size);
}

bool is_changeable_option(std::string_view item) {
  return item.starts_with("cache_size=") || item.starts_with("durability=") || item == "hard" ||
         item == "soft" || item == "writeback" || item == "nowriteback";
}

}  // namespace

Result<MountOptions> parse_mount_options(std::string_view text) {
  MountOptions options{.filesystem = {.spare_cache_size = DiscardableMemory::choose_capacity()}};
  for (const std::string_view item : split_options(text)) {
    if (Result<> result = apply_option(options, item); !result) {
      if (result.error().code == kErrorUnknownOption) {
        result.error().code = EINVAL;
      }
      return add_context(result.error(), fmt::format("invalid mount option '{}'", item));
    }
  }
  // mount(8) passes `rw` unless it is given `ro`.
  options.mount_flags |= options.is_snapshot ? MS_RDONLY : 0;
  // Both options promise durable replies.
  options.filesystem.allows_deferral =
      !options.is_exported && (options.mount_flags & MS_SYNCHRONOUS) == 0;
  options.is_writeback &= options.filesystem.allows_deferral;
  return options;
}

std::string remove_unknown_options(std::string_view text) {
  std::vector<std::string> items = split_options(text);
  std::erase_if(items, [](const std::string& item) {
    MountOptions options;
    const Result<> result = apply_option(options, item);
    return !result && result.error().code == kErrorUnknownOption;
  });
  return boost::join(items, ",");
}

Result<std::string> change_mount_options(std::string_view text, std::string_view changes) {
  for (const std::string& item : split_options(changes)) {
    if (!is_changeable_option(item)) {
      return make_error(
          EINVAL,
          "cannot apply '{}' to a live mount; expected cache_size=SIZE|auto, hard, soft "
          "or durability=write|close",
          item);
    }
  }
  const MountOptions options = TRY(parse_mount_options(fmt::format("{},{}", text, changes)));
  std::vector<std::string> items = split_options(text);
  std::erase_if(items, is_changeable_option);
  if (const std::string size = format_cache_size(options); size != kAutomaticCacheSize) {
    items.push_back("cache_size=" + size);
  }
  if (options.is_hard) {
    items.emplace_back("hard");
  }
  if (options.filesystem.durability == DurabilityMode::kClose) {
    items.emplace_back("durability=close");
  }
  if (options.is_writeback) {
    items.emplace_back("writeback");
  }
  return fmt::to_string(fmt::join(items, ","));
}

Result<std::optional<std::string>> find_option_changes(std::string_view current,
                                                       std::string_view expected) {
  const MountOptions options = TRY(parse_mount_options(expected));
  // The daemon can be of release 1.3.1, which rejects kAutomaticCacheSize.
  const std::string size = format_cache_size(options);
  const bool keeps_size = size == format_cache_size(TRY(parse_mount_options(current)));
  const std::string changes =
      fmt::format("{}{},durability={}", keeps_size ? "" : fmt::format("cache_size={},", size),
                  options.is_hard ? "hard" : "soft",
                  options.filesystem.durability == DurabilityMode::kClose ? "close" : "write");
  return TRY(change_mount_options(current, changes)) == TRY(change_mount_options(expected, ""))
             ? std::optional(changes)
             : std::nullopt;
}

std::string get_host_name() {
  utsname system{};
  CHECK(::uname(&system) == 0);
  return system.nodename;
}

std::string make_default_node_name(const std::string& mountpoint) {
  return fmt::format("{}:{}", get_host_name(), mountpoint).substr(0, kMaxLabelLength);
}

}  // namespace rollfs
