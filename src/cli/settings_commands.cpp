#include "cli/settings_commands.h"

#include <unistd.h>

#include "base/parse.h"
#include "daemon/daemon.h"
#include "monitor/cluster_query.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

struct SettingsArguments {
  std::string mountpoint;
  std::vector<std::string> option_lists;
};

Result<> run_tune(const SettingsArguments& arguments) {
  const std::string options = fmt::to_string(fmt::join(arguments.option_lists, ","));
  const MountOptions changes = parse_mount_options(options).value_or(MountOptions());
  if (const auto memory_size = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::getpagesize());
      changes.filesystem.cache_size > memory_size) {
    return make_error(EINVAL, "a cache_size of {} exceeds the {} of memory of this machine",
                      format_size(changes.filesystem.cache_size), format_size(memory_size));
  }
  TRY(call_daemon(arguments.mountpoint, {{"command", kTuneCommand}, {"options", options}},
                  kClusterCommandTimeout));
  if (changes.is_writeback) {
    fmt::print(stderr, "rollfs: warning: {}\n", kWritebackWarning);
  }
  return {};
}

// The query also makes each member adopt the stage.
Result<> advance_acls(const std::string& mountpoint, bool is_final) {
  TRY(call_daemon(mountpoint, {{"command", kAdvanceAclsCommand}, {"is_final", is_final}},
                  kClusterCommandTimeout));
  ClusterQuery cluster = TRY(ClusterQuery::create(mountpoint));
  const auto answers = TRY(cluster.query_all_members({{"name", kAclSupportQuery}}));
  if (const std::string names = cluster.format_members_without(answers, "can_enforce_acls");
      !names.empty()) {
    return make_error(EAGAIN,
                      "only a new mount can enforce ACLs. Unmount and mount these nodes in any "
                      "order, and run this again: {}",
                      names);
  }
  return {};
}

Result<> run_enable_acls(const SettingsArguments& arguments) {
  TRY(advance_acls(arguments.mountpoint, /*is_final=*/false));
  TRY(advance_acls(arguments.mountpoint, /*is_final=*/true));
  fmt::print("ACLs are enabled\n");
  return {};
}

}  // namespace

void add_settings_commands(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<SettingsArguments>();
  CLI::App* tune = app.add_subcommand("tune", "Change the options of a mount that is in use");
  tune->add_option("MOUNTPOINT", arguments->mountpoint, "Any path within a rollfs mount")
      ->required();
  tune->add_option("-o,--options", arguments->option_lists,
                   "Comma-separated: cache_size=SIZE|auto, hard, soft, durability=write|close")
      ->allow_extra_args(false)
      ->required();
  tune->footer(
      "The options apply to this node, until it is unmounted. `rollfs status` shows them.\n\n"
      "Example:\n  rollfs tune /mnt/farm -o cache_size=8G,hard");
  bind_action(*tune, action, run_tune, arguments);

  CLI::App* enable_acls =
      app.add_subcommand("enable-acls", "Enable POSIX ACLs on a volume that is in use");
  enable_acls->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")
      ->required();
  enable_acls->footer(
      "The first run lists the nodes to unmount and mount. Run it again after that. It cannot be "
      "undone.\n\n"
      "Example:\n  rollfs enable-acls /mnt/farm");
  bind_action(*enable_acls, action, run_enable_acls, arguments);
}

}  // namespace rollfs
