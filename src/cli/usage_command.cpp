#include "cli/usage_command.h"

#include "base/parse.h"
#include "cli/disk_task.h"
#include "fsck/usage_scan.h"
#include "monitor/text_format.h"
#include "node/control/control_protocol.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

struct UsageArguments {
  std::string volume;
  bool prints_json = false;
};

// Returns the disk of the mount that contains `volume`, or else `volume` itself.
Result<std::string> resolve_disk(const std::string& volume) {
  const dev_t device_number = get_device_number(volume);
  const std::vector<MountEntry> mounts = TRY(list_rollfs_mounts());
  const auto mount = std::ranges::find_if(mounts, [&](const MountEntry& candidate) {
    return device_number != 0 && get_device_number(candidate.mountpoint) == device_number;
  });
  return mount == mounts.end() ? volume : mount->disk_location;
}

Json encode_total(const UsageTotal& total, Json fields = Json::object()) {
  fields.update({{"allocated_bytes", total.allocated_size}, {"inode_count", total.inode_count}});
  return fields;
}

Json encode_report(const UsageReport& report) {
  UserNames user_names;
  std::vector<Json> users;
  std::vector<Json> directories;
  users.reserve(report.users.size());
  directories.reserve(report.directories.size());
  for (const auto& [user_id, total] : report.users) {
    users.push_back(
        encode_total(total, {{"uid", user_id}, {"user", user_names.get_name(user_id)}}));
  }
  for (const auto& [name, total] : report.directories) {
    directories.push_back(encode_total(total, {{"name", replace_invalid_utf8(name)}}));
  }
  for (std::vector<Json>* list : {&users, &directories}) {
    std::ranges::sort(*list, std::greater(), [](const Json& total) {
      return std::pair<uint64_t, uint64_t>(total.at("allocated_bytes"), total.at("inode_count"));
    });
  }
  return encode_total(
      report.total,
      {{"users", users}, {"directories", directories}, {"unnamed", encode_total(report.unnamed)}});
}

TableRow format_total(const Json& total, const std::string& label) {
  return {format_size(total.at("allocated_bytes")), format_cell(total.at("inode_count")), label};
}

std::string format_report(const Json& report) {
  std::vector<TableRow> users = {{"SPACE", "INODES", "USER"}};
  for (const Json& user : report.at("users")) {
    users.push_back(format_total(user, user.at("user")));
  }
  std::vector<TableRow> directories = {{"SPACE", "INODES", "DIRECTORY"}};
  for (const Json& directory : report.at("directories")) {
    directories.push_back(format_total(directory, "/" + directory.at("name").get<std::string>()));
  }
  directories.push_back(format_total(report.at("unnamed"), "unnamed"));
  directories.push_back(format_total(report, "total"));
  return format_table(users) + "\n" + format_table(directories);
}

Task<Result<>> print_usage(bool prints_json, Environment environment, BlockDevice& disk) {
  const UsageReport usage = CO_TRY(
      co_await scan_usage(environment.loop, disk, make_progress_printer(environment.loop, 10s)));
  const Json report = encode_report(usage);
  fmt::print("{}", prints_json ? report.dump(2) + "\n" : format_report(report));
  co_return {};
}

Result<> run_usage(const UsageArguments& arguments) {
  const std::string disk_location = TRY(resolve_disk(arguments.volume));
  return run_disk_task(disk_location, std::bind_front(print_usage, arguments.prints_json));
}

}  // namespace

void add_usage_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<UsageArguments>();
  CLI::App* command =
      app.add_subcommand("usage", "Report space and inodes by user and by top-level directory");
  command->add_option("VOLUME", arguments->volume, "A disk, or any path within a rollfs mount")
      ->required();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer(
      "Reads the disk directly and takes no lock, so the volume may be in use.\n\n"
      "Example:\n  rollfs usage /mnt/farm");
  bind_action(*command, action, run_usage, arguments);
}

}  // namespace rollfs
