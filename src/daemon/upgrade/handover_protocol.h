// The command line and the messages of a live upgrade (docs/handover.md).
#pragma once

#include <filesystem>

#include "daemon/upgrade/handover_channel.h"
#include "fuse/protocol/handshake.h"
#include "node/handover_format.h"

namespace rollfs {

// Each new process runs as `BINARY handover ROLE SOCKET MOUNTPOINT`.
inline constexpr std::string_view kHandoverSubcommand = "handover";
inline constexpr std::string_view kDaemonRole = "daemon";
inline constexpr std::string_view kSupervisorRole = "supervisor";

struct HandoverCommandLine {
  HandoverCommandLine(const std::string& binary, std::string_view role, int socket,
                      const std::filesystem::path& mountpoint);
  // Returns the `argv` of execve(), which points into `arguments`.
  std::vector<char*> list_pointers();

  std::vector<std::string> arguments;
};

struct HandoverHello {
  pid_t process_id = 0;
  std::string software_version;
  std::vector<uint32_t> formats;

  static constexpr auto get_state_fields() {
    return std::tuple(&HandoverHello::process_id, &HandoverHello::software_version,
                      &HandoverHello::formats);
  }
};

// What `rollfs mount` was given. Each binary parses the options itself.
struct DaemonConfiguration {
  std::string disk_location;
  std::string mount_options;  // Comma-separated, with the defaults.
  std::string node_name;

  static constexpr auto get_state_fields() {
    return std::tuple(&DaemonConfiguration::disk_location, &DaemonConfiguration::mount_options,
                      &DaemonConfiguration::node_name);
  }
};

// The content of kMountDescription. Its descriptors are /dev/fuse and the SharedState.
struct MountDescription {
  uint32_t format = 0;
  std::string software_version;
  std::string mountpoint;
  DaemonConfiguration configuration;
  KernelProtocol protocol;
  pid_t supervisor_id = 0;
  bool is_logging_to_syslog = false;
  // The expected size of the state, for which the successor prepares its memory.
  uint64_t inode_count = 0;
  uint64_t lock_count = 0;

  static constexpr auto get_state_fields() {
    return std::tuple(&MountDescription::format, &MountDescription::software_version,
                      &MountDescription::mountpoint, &MountDescription::configuration,
                      &MountDescription::protocol, &MountDescription::supervisor_id,
                      &MountDescription::is_logging_to_syslog, &MountDescription::inode_count,
                      &MountDescription::lock_count);
  }
};

// Follows the FuseSession in kMountState, and precedes the control listener and the connection of
// the client.
struct HandoverPause {
  TimePoint start_time;
  uint32_t attempt_count = 0;

  static constexpr auto get_state_fields() {
    return std::tuple(&HandoverPause::start_time, &HandoverPause::attempt_count);
  }
};

// The start of kSupervisorState. The SharedState and the KernelMount follow.
struct SupervisorHeader {
  uint32_t format = 0;
  uint32_t handover_count = 0;  // That of the daemon whose binary is executed.
  bool is_logging_to_syslog = false;

  static constexpr auto get_state_fields() {
    return std::tuple(&SupervisorHeader::format, &SupervisorHeader::handover_count,
                      &SupervisorHeader::is_logging_to_syslog);
  }
};

// Returns the highest of `offered_formats` that this binary supports. The error names both lists.
Result<uint32_t> choose_handover_format(std::span<const uint32_t> offered_formats);
// Returns the format with which `content` begins, if this binary supports it.
Result<uint32_t> read_leading_format(const SavedState& content);

SavedState encode_refusal(const Error& error);
// Returns the content of the next message, which must have `type`. A kRefusal fails with
// ECONNREFUSED and the cause that it carries.
Result<SavedState> receive_content(HandoverChannel& channel, HandoverMessageType type,
                                   Duration timeout);

}  // namespace rollfs
