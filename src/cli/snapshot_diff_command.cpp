#include "cli/snapshot_diff_command.h"

#include <sys/stat.h>

#include <fstream>

#include "base/escape.h"
#include "cli/snapshot_comparison.h"
#include "node/control/control_protocol.h"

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

Task<Result<>> compute_diff(const std::string& format, SnapshotDiff& diff, EventLoop& loop,
                            BlockDevice& disk, DiffQuery query) {
  if (format != "text") {
    query.backup_tool = format == "rsync" ? BackupTool::kRsync : BackupTool::kRestic;
  }
  diff = CO_TRY(co_await compare_snapshots(loop, disk, std::move(query)));
  co_return {};
}

Result<> run_diff(const DiffArguments& arguments) {
  if (!arguments.obsolete_list_path.empty() && arguments.format != "rsync") {
    return make_error(EINVAL, "--obsolete-list needs --format rsync");
  }
  SnapshotDiff diff;
  TRY(run_comparison({arguments.mountpoint, arguments.old_name, arguments.new_name},
                     std::bind_front(compute_diff, std::cref(arguments.format), std::ref(diff))));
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
  const std::string text = arguments.format != "text"
                               ? format_path_list(diff.backup, arguments.format)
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
