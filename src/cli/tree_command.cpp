#include "cli/tree_command.h"

#include "base/parse.h"
#include "cli/parsed_option.h"
#include "cli/snapshot_paths.h"
#include "fs/snapshot/snapshot_id.h"
#include "trees/tree_copy.h"
#include "trees/tree_removal.h"

namespace rollfs {
namespace {

constexpr size_t kMaxThreadCount = 1024;

struct RemoveArguments {
  std::vector<std::string> paths;
  RemovalOptions options;
  bool prints_json = false;
};

struct CopyArguments {
  std::string source;
  std::string destination;
  std::string mountpoint;     // Only for a restore, whose `source` is relative to the volume.
  std::string snapshot_name;  // Likewise.
  CopyOptions options;
  bool allows_incomplete = false;
  bool prints_json = false;
};

Result<> run_remove(const RemoveArguments& arguments) {
  TreeReport report(
      {arguments.options.is_dry_run ? "would remove" : "removed", arguments.prints_json});
  for (const std::string& path : arguments.paths) {
    remove_tree(path, arguments.options, report);
  }
  return report.finish();
}

bool is_in_snapshot(const EntryLocation& location) {
  const Result<PinnedFile> file =
      PinnedFile::open_entry(location.directory.get_descriptor(), location.name);
  return file && is_snapshot_number(file->get_status().st_ino) &&
         file->get_status().st_ino != kSnapshotListInode.number &&
         find_volume_root(location.directory.get_proc_path());
}

Result<> copy_and_report(const EntryLocation& source, const EntryLocation& destination,
                         CopyArguments arguments, const char* verb) {
  arguments.options.is_source_immutable = is_in_snapshot(source);
  if (arguments.allows_incomplete) {
    arguments.options.tolerated_failures = ToleratedFailures::kAll;
  }
  TreeReport report({verb, arguments.prints_json});
  return report.finish(copy_tree(source, destination, arguments.options, report));
}

Result<> run_copy(CopyArguments arguments) {
  const EntryLocation source = TRY(EntryLocation::open(arguments.source));
  EntryLocation destination = TRY(EntryLocation::open(arguments.destination));
  if (!arguments.options.replaces) {
    arguments.options.tolerated_failures = ToleratedFailures::kPermanent;
    if (Result<PinnedFile> directory = PinnedFile::open_directory(arguments.destination);
        directory && !is_unfinished_copy(source, destination)) {
      destination = {std::move(*directory), arguments.destination, source.name};
    }
  }
  return copy_and_report(source, destination, arguments, "copied");
}

Result<> run_restore(const CopyArguments& arguments) {
  const std::filesystem::path volume_path = TRY(find_volume_root(arguments.mountpoint));
  const std::filesystem::path snapshot_path =
      volume_path / kSnapshotListName / arguments.snapshot_name;
  const std::string path = TRY(normalize_volume_path(arguments.source));
  if (path.empty()) {
    return make_error(EINVAL, "the root cannot be replaced; restore its entries instead");
  }
  TRY(open_in_snapshot(volume_path, arguments.snapshot_name, path));
  const PinnedFile snapshot_root = TRY(open_in_snapshot(volume_path, arguments.snapshot_name, ""));
  const PinnedFile volume_root = TRY(PinnedFile::open_directory(volume_path));
  const PathParts parts = split_path(path);
  EntryLocation source{{}, join_path(snapshot_path.string(), parts.directory), parts.name};
  EntryLocation destination{{}, join_path(volume_path.string(), parts.directory), parts.name};
  source.directory = TRY(snapshot_root.open_descendant(parts.directory));
  destination.directory = TRY(copy_ancestors(snapshot_root, volume_root, parts.directory));
  return copy_and_report(source, destination, arguments, "restored");
}

void add_copy_options(CLI::App& command, CopyArguments& arguments) {
  command.add_flag("--replace", arguments.options.replaces,
                   "Atomically replace the destination if it exists, and then remove its old tree");
  command.add_flag("--allow-incomplete", arguments.allows_incomplete,
                   "Give the copy its name even if some paths have failed");
  add_tree_options(command, arguments.prints_json, arguments.options.thread_count);
}

void add_remove_command(CLI::App& tree_command, CommandAction& action) {
  const auto arguments = std::make_shared<RemoveArguments>();
  CLI::App* command = tree_command.add_subcommand("remove", "Remove trees, or their old files");
  command->add_option("PATH", arguments->paths, "Files or directories")->required();
  add_parsed_option(*command, "--older-than", arguments->options.min_age, parse_duration,
                    "Only what has not been modified for this long. A directory PATH stays")
      ->type_name("DURATION");
  command->add_flag("--dry-run", arguments->options.is_dry_run,
                    "List the paths, and remove nothing");
  add_tree_options(*command, arguments->prints_json, arguments->options.thread_count);
  command->footer(R"(Examples:
  rollfs tree remove /mnt/farm/shows/alpha
  rollfs tree remove /mnt/farm/renders --older-than 90d --dry-run)");
  bind_action(*command, action, run_remove, arguments);
}

void add_copy_command(CLI::App& tree_command, CommandAction& action) {
  const auto arguments = std::make_shared<CopyArguments>();
  CLI::App* command = tree_command.add_subcommand(
      "copy", "Copy a tree with its holes, hard links, attributes and seals");
  command->add_option("SOURCE", arguments->source, "A file or a directory, also in a snapshot")
      ->required();
  command
      ->add_option("DESTINATION", arguments->destination,
                   "The path of the copy. Without --replace, also an existing directory for it")
      ->required();
  add_copy_options(*command, *arguments);
  command->footer("Example:\n  rollfs tree copy /mnt/farm/assets/car/v1 /mnt/farm/assets/car/v2");
  bind_action(*command, action, run_copy, arguments);
}

}  // namespace

void add_tree_options(CLI::App& command, bool& prints_json, size_t& thread_count) {
  command.add_flag("--json", prints_json, "Print JSON");
  command.add_option("--threads", thread_count, "How many calls to make at once")
      ->check(CLI::Range(size_t{1}, kMaxThreadCount))
      ->capture_default_str();
}

void add_tree_command(CLI::App& app, CommandAction& action) {
  CLI::App* command = app.add_subcommand("tree", "Remove or copy whole trees, on many threads");
  command->require_subcommand(1);
  add_remove_command(*command, action);
  add_copy_command(*command, action);
}

void add_snapshot_restore_command(CLI::App& snapshot_command, CommandAction& action) {
  const auto arguments = std::make_shared<CopyArguments>();
  CLI::App* command = snapshot_command.add_subcommand(
      "restore", "Copy a path back from a snapshot; it appears only when it is complete");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_option("NAME", arguments->snapshot_name, "The name of the snapshot")->required();
  command->add_option("PATH", arguments->source, "Relative to the root of the volume")->required();
  add_copy_options(*command, *arguments);
  command->footer("Example:\n  rollfs snapshot restore /mnt/farm yesterday shows/alpha --replace");
  bind_action(*command, action, run_restore, arguments);
}

}  // namespace rollfs
