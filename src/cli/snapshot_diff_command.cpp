#include "cli/snapshot_diff_command.h"

#include <sys/stat.h>

#include <fstream>

#include "base/escape.h"
#include "cli/disk_task.h"
#include "fs/damage_report.h"
#include "fsck/snapshot_diff.h"
#include "node/control/control_client.h"
#include "node/control/control_protocol.h"
#include "node/control/snapshot_commands.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

struct DiffArguments {
  std::string mountpoint;
  std::string old_name;
  std::string new_name;
  std::string format = "text";
  std::string obsolete_list_path;
  bool prints_json = false;
};

// Both are indexed by ChangeKind.
constexpr std::string_view kChangeSymbols = "-R+M";
constexpr auto kChangeNames =
    std::to_array<std::string_view>({"removed", "renamed", "added", "modified"});

Result<Json> request_records(const DiffArguments& arguments, RecordNumber first_record) {
  return call_daemon(arguments.mountpoint,
                     {{"command", kSnapshotChangesCommand},
                      {"old_name", arguments.old_name},
                      {"new_name", arguments.new_name},
                      {"first_record", first_record}},
                     kNoControlTimeout);
}

Result<> check_epochs(const Json& response, const DiffQuery& query) {
  if (response.at("old_epoch") != query.old_snapshot ||
      response.at("new_epoch") != query.new_snapshot) {
    return make_error(ESTALE, "one of the snapshots was replaced during the comparison");
  }
  return {};
}

Result<DiffQuery> request_query(const DiffArguments& arguments) {
  Json response = TRY(request_records(arguments, 0));
  DiffQuery query{response.at("old_epoch"), response.at("new_epoch"), std::nullopt};
  if (arguments.format != "text") {
    query.backup_tool = arguments.format == "rsync" ? BackupTool::kRsync : BackupTool::kRestic;
  }
  std::vector<RecordNumber> records;
  while (!response.at("records").is_null()) {
    std::ranges::copy(response.at("records").get<std::vector<RecordNumber>>(),
                      std::back_inserter(records));
    if (response.at("is_complete")) {
      query.changed_records = std::move(records);
      return query;
    }
    response = TRY(request_records(arguments, records.back() + 1));
    TRY(check_epochs(response, query));
  }
  fmt::print(stderr, "the list of changes since '{}' is incomplete; comparing all files\n",
             arguments.old_name);
  return query;
}

std::string format_path(const std::string& path, uint32_t file_type) {
  return escape_control_characters(path) + (S_ISDIR(file_type) ? "/" : "");
}

std::string format_text(const std::vector<PathChange>& changes) {
  std::string text;
  for (const PathChange& change : changes) {
    text += fmt::format(
        "{}\t{}{}\n", kChangeSymbols.at(static_cast<size_t>(change.kind)),
        change.old_path.empty() ? "" : format_path(change.old_path, change.file_type) + "\t",
        format_path(change.path, change.file_type));
  }
  return text;
}

std::string format_json(const std::vector<PathChange>& changes) {
  Json list = Json::array();
  for (const PathChange& change : changes) {
    list.push_back({{"change", kChangeNames.at(static_cast<size_t>(change.kind))},
                    {"path", replace_invalid_utf8(change.path)},
                    {"is_directory", S_ISDIR(change.file_type)}});
    if (!change.old_path.empty()) {
      list.back()["old_path"] = replace_invalid_utf8(change.old_path);
    }
  }
  return Json{{"changes", std::move(list)}}.dump(2) + "\n";
}

std::string join_paths(const std::set<std::string>& paths) {
  std::string text;
  for (const std::string& path : paths) {
    // rsync takes a leading '#' or ';' for a comment, even with --from0.
    text += fmt::format("{}{}{}", path == "." ? "" : "./", path, '\0');
  }
  return text;
}

// A parent precedes its entries, so no removal passes through a symbolic link of the copy.
Result<> write_obsolete_list(const BackupPlan& plan, const std::string& list_path) {
  std::set<std::string> paths = plan.replaced_paths;
  paths.insert(plan.replaced_special_paths.begin(), plan.replaced_special_paths.end());
  std::ofstream list(list_path, std::ios::binary);
  list << join_paths(paths);
  list.close();
  return list ? Result<>() : make_system_error("cannot write '{}'", list_path);
}

Result<> report_damaged_paths(const SnapshotDiff& diff, const DiffArguments& arguments) {
  for (const std::string& path : diff.damaged_paths) {
    fmt::print(stderr, "{} is damaged in '{}', so it counts as replaced\n",
               escape_control_characters(path), arguments.old_name);
  }
  if (!diff.damaged_paths.empty() && arguments.format == "rsync" &&
      arguments.obsolete_list_path.empty()) {
    return make_error(EIO, "rsync would keep its removed files; pass --obsolete-list FILE");
  }
  return {};
}

std::string format_path_list(const BackupPlan& plan, std::string_view format) {
  std::set<std::string> paths = format == "restic" ? plan.leaf_paths : plan.removed_paths;
  if (format == "rsync") {
    for (const auto& [path, file_type] : plan.copied_paths) {
      paths.insert(path);
    }
  } else if (format == "obsolete") {
    paths.insert(plan.leaf_paths.begin(), plan.leaf_paths.end());
    paths.insert(plan.replaced_paths.begin(), plan.replaced_paths.end());
  }
  if (format != "rsync") {  // restic refuses to back up an empty top directory.
    paths.erase(".");
  }
  return join_paths(paths);
}

Task<Result<>> compute_diff(const DiffQuery& query, SnapshotDiff& diff, Environment environment,
                            BlockDevice& disk) {
  diff = CO_TRY(co_await compare_snapshots(environment.loop, disk, query));
  co_return {};
}

Result<> run_diff(const DiffArguments& arguments) {
  if (!arguments.obsolete_list_path.empty() && arguments.format != "rsync") {
    return make_error(EINVAL, "--obsolete-list needs --format rsync");
  }
  const DiffQuery query = TRY(request_query(arguments));
  const std::string disk_location = TRY(resolve_disk(arguments.mountpoint));
  SnapshotDiff diff;
  const Result<> result =
      run_disk_task(disk_location, std::bind_front(compute_diff, std::cref(query), std::ref(diff)));
  // A destruction explains any failure, and voids a success.
  const Json response = TRY(request_records(arguments, UINT64_MAX));
  TRY(check_epochs(response, query));
  if (!result && (is_damage(result.error()) || result.error().code == ESTALE)) {
    return add_context(result.error(), "a snapshot is damaged, so make a full backup");
  }
  TRY(result);
  if (diff.inconsistency) {
    fmt::print(stderr,
               "compared all files, since the list of changes since '{}' is inconsistent: {}\n",
               arguments.old_name, diff.inconsistency->to_string());
  }
  TRY(report_damaged_paths(diff, arguments));
  if (!arguments.obsolete_list_path.empty()) {
    TRY(write_obsolete_list(diff.backup, arguments.obsolete_list_path));
  }

  const auto format_changes = arguments.prints_json ? format_json : format_text;
  const std::string text = query.backup_tool ? format_path_list(diff.backup, arguments.format)
                                             : format_changes(diff.changes);
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size()) {
    return make_system_error("cannot write to standard output");
  }
  return {};
}

}  // namespace

void add_snapshot_diff_command(CLI::App& snapshot_command, CommandAction& action) {
  const auto arguments = std::make_shared<DiffArguments>();
  CLI::App* command =
      snapshot_command.add_subcommand("diff", "List the paths that differ between two snapshots");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "A rollfs mount")->required();
  command->add_option("OLD", arguments->old_name, "The earlier snapshot")->required();
  command->add_option("NEW", arguments->new_name, "The later snapshot")->required();
  CLI::Option* format =
      command
          ->add_option("--format", arguments->format,
                       "text: lines with +, -, M or R. The others are null-terminated paths, for "
                       "rsync --files-from, for restic backup --files-from-raw, and for removal "
                       "before that backup is restored")
          ->check(CLI::IsMember({"text", "rsync", "restic", "obsolete"}))
          ->capture_default_str();
  command
      ->add_option(
          "--obsolete-list", arguments->obsolete_list_path,
          "With --format rsync: writes the paths to remove from the copy before rsync runs")
      ->type_name("FILE");
  command->add_flag("--json", arguments->prints_json, "Print JSON")->excludes(format);
  command->footer(
      "Example:\n"
      "  rollfs snapshot diff /mnt/farm monday tuesday --format rsync --obsolete-list old > "
      "changes\n"
      "  (cd /backup/farm && xargs -0r rm -rf) < old\n"
      "  rsync -aHAXI -@-1 --from0 --files-from=changes --delete-missing-args --force \\\n"
      "      /mnt/farm/.snapshots/tuesday/ /backup/farm/");
  bind_action(*command, action, run_diff, arguments);
}

}  // namespace rollfs
