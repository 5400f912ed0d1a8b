#include "cli/mkfs_command.h"

#include <unistd.h>

#include "base/parse.h"
#include "cli/disk_task.h"
#include "cli/parsed_option.h"
#include "disk/content_signature.h"
#include "node/admin/format_volume.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

struct MkfsArguments {
  std::string disk_url;
  FormatOptions options{.root_user_id = ::geteuid(), .root_group_id = ::getegid()};
};

Task<Result<>> create_volume(Environment environment, BlockDevice& disk, FormatOptions options) {
  const Superblock superblock = CO_TRY(co_await format_volume(environment, disk, options));
  fmt::print("created volume {:016x}: {}, {} node slots, {} allocation groups\n",
             superblock.volume_id, format_size(superblock.volume_size), superblock.slot_count,
             superblock.group_count);
  co_return {};
}

Result<> run_mkfs(const MkfsArguments& arguments) {
  TRY(check_no_foreign_signature(arguments.disk_url));
  return run_disk_task(arguments.disk_url, [&](Environment environment, BlockDevice& disk) {
    return create_volume(environment, disk, arguments.options);
  });
}

}  // namespace

void add_mkfs_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<MkfsArguments>();
  CLI::App* command = app.add_subcommand("mkfs", "Create a volume on a disk");
  command->add_option("DISK", arguments->disk_url, kDiskArgumentDescription)->required();
  command->add_flag("--force", arguments->options.is_forced,
                    "Destroy an existing volume, provided that no node uses it");
  command->add_flag("--acl", arguments->options.has_acls, "Store and enforce POSIX ACLs");
  add_parsed_option(*command, "--max-protocol", arguments->options.max_protocol, parse_version,
                    "Start at an older protocol version, so that older nodes can join")
      ->type_name("MAJOR.MINOR");
  command->add_option("--format", arguments->options.format, "Disk format")
      ->check(CLI::IsMember({kNewestFormat}));
  command->footer("Example:\n  rollfs mkfs tcp://127.0.0.1:7600");
  bind_action(*command, action, run_mkfs, arguments);
}

}  // namespace rollfs
