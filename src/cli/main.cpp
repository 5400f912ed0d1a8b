// The rollfs executable: parses the command line and runs one subcommand.
#include <fmt/core.h>

#include <cstdio>

#include "base/parse.h"
#include "cli/bench_command.h"
#include "cli/cluster_command.h"
#include "cli/command.h"
#include "cli/decimal_options.h"
#include "cli/disk_command.h"
#include "cli/freeze_command.h"
#include "cli/fsck_command.h"
#include "cli/generate_command.h"
#include "cli/grow_command.h"
#include "cli/mkfs_command.h"
#include "cli/monitor_commands.h"
#include "cli/mount_command.h"
#include "cli/node_command.h"
#include "cli/quota_command.h"
#include "cli/scrub_command.h"
#include "cli/seal_command.h"
#include "cli/secret_command.h"
#include "cli/settings_commands.h"
#include "cli/snapshot_command.h"
#include "cli/status_command.h"
#include "cli/tree_command.h"
#include "cli/trim_command.h"
#include "cli/upgrade_command.h"
#include "cli/upgrade_node_command.h"
#include "cli/usage_command.h"
#include "fuse/host/worker_main.h"

namespace rollfs {
namespace {

// std::filesystem and the JSON library report failures as exceptions.
Result<> run_action(const CommandAction& action) {
  try {
    return action();
  } catch (const std::exception& exception) {
    return make_error(EIO, "{}", exception.what());
  }
}

int run_command_line(int argument_count, char** arguments) {
  // Each mount has a worker, which is spared the memory of the parser.
  if (argument_count == 5 && arguments[1] == kWorkerSubcommand) {
    run_worker(parse_integer<dev_t>(arguments[2]).value_or(0), arguments[3],
               parse_integer<int>(arguments[4]).value_or(-1));
  }

  CLI::App app("A shared-disk cluster filesystem", "rollfs");
  app.set_version_flag("--version", "rollfs " ROLLFS_VERSION);
  // With a minimum of 1, the error for an unknown subcommand would not name it.
  app.require_subcommand(0, 1);

  CommandAction action;
  add_mkfs_command(app, action);
  add_mount_command(app, action);
  add_status_command(app, action);
  add_monitor_commands(app, action);
  add_usage_command(app, action);
  add_quota_command(app, action);
  add_seal_command(app, action);
  add_settings_commands(app, action);
  add_freeze_commands(app, action);
  add_upgrade_command(app, action);
  add_handover_command(app, action);
  add_node_command(app, action);
  add_grow_command(app, action);
  add_fsck_command(app, action);
  add_scrub_command(app, action);
  add_snapshot_command(app, action);
  add_tree_command(app, action);
  add_trim_command(app, action);
  add_secret_command(app, action);
  add_disk_command(app, action);
  add_cluster_command(app, action);
  add_bench_command(app, action);
  add_generate_command(app, action);
  require_decimal_options(app);

  // Set last, because a subcommand inherits the footer that exists when it is added.
  app.footer(R"(Examples:
  rollfs disk serve /srv/image --size 200T --listen 127.0.0.1:7600
  rollfs mkfs tcp://127.0.0.1:7600
  rollfs mount tcp://127.0.0.1:7600 /mnt/farm
  rollfs status /mnt/farm
  rollfs cluster up /tmp/farm --nodes 8

`rollfs SUBCOMMAND --help` describes each subcommand.)");

  CLI11_PARSE(app, argument_count, arguments);
  if (!action) {
    fmt::print(stderr, "rollfs: a subcommand is required\n\n{}", app.help());
    return 1;
  }
  if (const Result<> result = run_action(action); !result) {
    fmt::print(stderr, "rollfs: {}\n", result.error().to_string());
    return 1;
  }
  return 0;
}

}  // namespace
}  // namespace rollfs

int main(int argument_count, char** arguments) {
  const int exit_status = rollfs::run_command_line(argument_count, arguments);
  if (exit_status == 0 && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    std::fputs("rollfs: cannot write to standard output\n", stderr);
    return 1;
  }
  return exit_status;
}
