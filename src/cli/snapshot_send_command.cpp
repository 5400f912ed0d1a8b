#include "cli/snapshot_send_command.h"

#include <csignal>

#include "cli/snapshot_catalog.h"
#include "cli/snapshot_comparison.h"
#include "cli/snapshot_paths.h"
#include "cli/tree_command.h"
#include "fs/snapshot/snapshot_id.h"
#include "replication/stream_format.h"
#include "replication/tree_sender.h"

namespace rollfs {
namespace {

struct SendArguments {
  std::string mountpoint;
  std::string name;
  std::optional<std::string> base_name;
  std::string path;
  std::vector<std::string> resent_paths;
  size_t thread_count = kDefaultThreadCount;
  bool prints_json = false;
};

Result<> write_output(ByteSpan bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size()) {
    return make_system_error("cannot write the stream");
  }
  return {};
}

RecordNumber get_record(const PinnedFile& file) {
  return get_snapshot_record(file.get_status().st_ino);
}

class SnapshotSender {
 public:
  SnapshotSender(const SendArguments& arguments, std::filesystem::path volume, std::string path)
      : arguments_(arguments), volume_(std::move(volume)), path_(std::move(path)) {}

  Result<> run(TreeReport& report) {
    const SnapshotEntry snapshot = TRY(keep_snapshot(arguments_.name));
    const PinnedFile root = TRY(open_in_snapshot(volume_, snapshot.name, path_, S_IFDIR));
    StreamHeader header{snapshot.name, compute_state_id(snapshot.creation_time, get_record(root))};
    std::optional<SnapshotDelta> delta;
    if (arguments_.base_name) {
      const SnapshotEntry base = TRY(keep_snapshot(*arguments_.base_name));
      // If the base lacks the path, the directory may have been renamed.
      const Result<PinnedFile> old_root = open_in_snapshot(volume_, base.name, path_, S_IFDIR);
      const RecordNumber base_root = get_record(old_root ? *old_root : root);
      header.base_name = base.name;
      header.base_state = compute_state_id(base.creation_time, base_root);
      if (base_root == get_record(root)) {
        delta = TRY(compute_delta(base.name, base_root));
        TRY(check_snapshot_exists(volume_, base));
      }
    }
    StreamWriter writer(write_output);
    TRY(writer.write_header(header));
    const std::string display_path = (volume_ / kSnapshotListName / snapshot.name / path_).string();
    const SendContext context{root, {display_path, arguments_.thread_count}, writer, report};
    const Result<> result = delta ? send_delta(context, *delta) : send_tree(context);
    TRY(check_snapshot_exists(volume_, snapshot));  // A destruction also voids a success.
    TRY(Result<>(result));
    TRY(writer.write_end());
    return check_call(std::fflush(stdout), "write the stream");
  }

 private:
  // The next increment needs it as its base.
  [[nodiscard]] Result<SnapshotEntry> keep_snapshot(const std::string& name) const {
    SnapshotEntry snapshot = TRY(request_snapshot(volume_, name));
    if (snapshot.is_scheduled) {
      TRY(request_retention(volume_, name));
    }
    return snapshot;
  }

  [[nodiscard]] Result<SnapshotDelta> compute_delta(const std::string& base_name,
                                                    RecordNumber root) const {
    DeltaQuery query{root};
    for (const std::string& argument : arguments_.resent_paths) {
      const std::string path = TRY(normalize_volume_path(argument));
      const PinnedFile file = TRY(open_in_snapshot(volume_, arguments_.name, path, S_IFREG));
      query.resent_files.insert(get_record(file));
    }
    Result<SnapshotDelta> delta = request_delta({volume_, base_name, arguments_.name}, query);
    if (!delta && delta.error().code == ENOENT) {
      return add_context(delta.error(),
                         fmt::format("'{}' cannot be the base of '{}'", base_name, path_));
    }
    return delta;
  }

  const SendArguments& arguments_;
  std::filesystem::path volume_;
  std::string path_;
};

Result<> run_send(const SendArguments& arguments) {
  if (::isatty(STDOUT_FILENO) == 1) {
    return make_error(EINVAL, "the stream is binary; redirect standard output to a pipe or a file");
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, static_cast<int>(kMaxWriteSize));
  std::filesystem::path volume = TRY(find_volume_root(arguments.mountpoint));
  std::string path = TRY(normalize_volume_path(arguments.path));
  TreeReport report({"sent", arguments.prints_json, stderr});
  return report.finish(SnapshotSender(arguments, std::move(volume), std::move(path)).run(report));
}

}  // namespace

void add_snapshot_send_command(CLI::App& snapshot_command, CommandAction& action) {
  const auto arguments = std::make_shared<SendArguments>();
  CLI::App* command = snapshot_command.add_subcommand(
      "send", "Write a snapshot, or its changes, to standard output; the report goes to stderr");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_option("NAME", arguments->name, "The snapshot, which no schedule destroys afterward")
      ->required();
  CLI::Option* base =
      command->add_option("--from", arguments->base_name, "Only the changes since this snapshot")
          ->type_name("OLD");
  command
      ->add_option("--path", arguments->path, "Only this directory, relative to the volume's root")
      ->type_name("PATH");
  command
      ->add_option("--resend", arguments->resent_paths,
                   "Send all of this file, such as one that was unreadable. May be repeated")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->needs(base);
  add_tree_options(*command, arguments->prints_json, arguments->thread_count);
  command->footer(
      "Example:\n"
      "  rollfs snapshot send /mnt/farm tuesday --from monday --path shows |\n"
      "      ssh standby rollfs snapshot receive /mnt/farm/shows");
  bind_action(*command, action, run_send, arguments);
}

}  // namespace rollfs
