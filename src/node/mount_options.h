// The options of one mount, as given to `rollfs mount -o`.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/node_id.h"
#include "dlm/lock_manager.h"
#include "format/view.h"
#include "fs/cluster_filesystem.h"
#include "runtime/network.h"

namespace rollfs {

inline constexpr std::string_view kWritebackWarning =
    "the mount option `writeback` has had no effect since release 1.2.1; use `durability=close`";

struct MountOptions {
  // listen=HOST:PORT. The default is the local address of the disk connection, or
  // find_host_address() for a block device, with a port that the kernel assigns.
  std::optional<Address> listen_address;
  FilesystemOptions filesystem;                 // cache_size=SIZE|auto, durability=write|close
  std::optional<ProtocolVersion> max_protocol;  // max_protocol=MAJOR.MINOR
  MasterPreference master = MasterPreference::kDefault;  // master=prefer|never
  MirrorScope mirror = MirrorScope::kRecentLocks;        // mirror=mastered|recent|all
  // name=LABEL. Identifies the node across restarts, so no two nodes should share it.
  std::string name;
  std::string failure_domain;  // failure_domain=NAME. The daemon's default is get_host_name().
  Duration network_delay{};    // network_delay=DURATION, half of the added round trip
  bool is_hard = false;        // hard: calls wait for a rejoin instead of failing with EIO
  // writeback. It has no effect, and stays for a live return to an earlier release.
  bool is_writeback = false;
  bool allows_other_users = false;  // allow_other
  bool is_exported = false;         // export
  bool is_snapshot = false;         // snapshot: see make_snapshot_opener()
  bool adopts_device = false;       // adopt_device: skips refuse_copy()
  bool ends_quarantine = false;     // end_quarantine
  // MS_* flags of mount(2), from ro, nosuid, nodev, noexec, sync, noatime and their opposites.
  uint64_t mount_flags = 0;
};

// Parses a comma-separated list, in which a later option overrides an earlier one. The error of an
// unknown option or an invalid value names the option.
Result<MountOptions> parse_mount_options(std::string_view text);
// Keeps a known option with an invalid value.
std::string remove_unknown_options(std::string_view text);

// Returns the list `text` after `changes`, a list of the options that a live mount can change. The
// result has no `soft`, `nowriteback` or `durability=write`, which earlier releases lack.
Result<std::string> change_mount_options(std::string_view text, std::string_view changes);

// Returns the `changes` that turn the list `current` into the list `expected`, or nothing if those
// differ in an option that a live mount cannot change.
Result<std::optional<std::string>> find_option_changes(std::string_view current,
                                                       std::string_view expected);

std::string get_host_name();
// Returns "HOSTNAME:MOUNTPOINT", shortened to the limit of `name`.
std::string make_default_node_name(const std::string& mountpoint);

}  // namespace rollfs
