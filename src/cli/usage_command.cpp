#include "cli/usage_command.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/parse.h"
#include "cli/disk_task.h"
#include "fs/snapshot/snapshot_id.h"
#include "fsck/usage_scan.h"
#include "monitor/text_format.h"
#include "node/control/control_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

struct UsageArguments {
  std::string volume;
  UsageQuery query;
  bool prints_json = false;
};

// Sends no request for the mountpoint itself, which may hang.
Result<RecordNumber> find_directory_number(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) != 0) {
    return make_system_error("cannot inspect {}", path);
  }
  if (!S_ISDIR(status.stx_mode)) {
    return make_error(ENOTDIR, "{} is not a directory", path);
  }
  if (is_snapshot_number(status.stx_ino)) {
    return make_error(EINVAL, "{} is in a snapshot; use `du` or `rollfs snapshot list`", path);
  }
  return std::max<RecordNumber>(status.stx_ino, kRootInode.number);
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
  Json files = Json::array();
  for (const LargeFile& file : report.largest_files) {
    files.push_back({{"allocated_bytes", file.allocated_size},
                     {"path", replace_invalid_utf8(file.path)},
                     {"uid", file.user_id},
                     {"user", user_names.get_name(file.user_id)}});
  }
  return encode_total(report.total, {{"users", users},
                                     {"directories", directories},
                                     {"largest_files", files},
                                     {"unnamed", encode_total(report.unnamed)}});
}

TableRow format_total(const Json& total, const std::string& label) {
  return {format_size(total.at("allocated_bytes")), format_cell(total.at("inode_count")), label};
}

std::string format_report(const Json& report, const std::string& prefix) {
  std::vector<TableRow> users = {{"SPACE", "INODES", "USER"}};
  for (const Json& user : report.at("users")) {
    users.push_back(format_total(user, user.at("user")));
  }
  std::vector<TableRow> directories = {{"SPACE", "INODES", "DIRECTORY"}};
  for (const Json& directory : report.at("directories")) {
    directories.push_back(
        format_total(directory, prefix + directory.at("name").get<std::string>()));
  }
  directories.push_back(format_total(report.at("unnamed"), "unnamed"));
  directories.push_back(format_total(report, "total"));
  std::vector<TableRow> files = {{"SPACE", "USER", "FILE"}};
  for (const Json& file : report.at("largest_files")) {
    files.push_back({format_size(file.at("allocated_bytes")), format_cell(file.at("user")),
                     prefix + format_cell(file.at("path"))});
  }
  return format_table(users) + "\n" + format_table(directories) +
         (files.size() > 1 ? "\n" + format_table(files) : "");
}

Task<Result<>> print_usage(UsageArguments arguments, Environment environment, BlockDevice& disk) {
  const UsageReport usage = CO_TRY(co_await scan_usage(
      environment.loop, disk, arguments.query, make_progress_printer(environment.loop, 10s)));
  const Json report = encode_report(usage);
  const std::string prefix = arguments.query.top_directory == kRootInode.number ? "/" : "";
  fmt::print("{}", arguments.prints_json ? report.dump(2) + "\n" : format_report(report, prefix));
  co_return {};
}

Result<> run_usage(const UsageArguments& arguments) {
  const std::string disk_location = TRY(resolve_disk(arguments.volume));
  UsageArguments resolved = arguments;
  if (disk_location != arguments.volume) {
    resolved.query.top_directory = TRY(find_directory_number(arguments.volume));
  }
  return run_disk_task(disk_location, std::bind_front(print_usage, resolved));
}

}  // namespace

void add_usage_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<UsageArguments>();
  CLI::App* command =
      app.add_subcommand("usage", "Report a tree by user and by directory, with its largest files");
  command->add_option("PATH", arguments->volume, "A directory within a rollfs mount, or a disk")
      ->required();
  command->add_option("--depth", arguments->query.depth, "Levels of subdirectories to list")
      ->check(CLI::Range(0, 4096))
      ->capture_default_str();
  command->add_option("--files", arguments->query.largest_file_count, "Largest files to list")
      ->check(CLI::Range(0, 1'000'000))
      ->capture_default_str();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer(
      "Reads the disk directly and takes no lock, so the volume may be in use.\n\n"
      "Example:\n  rollfs usage /mnt/farm/shows --depth 2");
  bind_action(*command, action, run_usage, arguments);
}

}  // namespace rollfs
