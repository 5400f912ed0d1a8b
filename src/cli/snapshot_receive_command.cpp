#include "cli/snapshot_receive_command.h"

#include <sys/file.h>

#include <ranges>

#include "base/escape.h"
#include "cli/snapshot_catalog.h"
#include "cli/snapshot_comparison.h"
#include "cli/snapshot_paths.h"
#include "cli/tree_command.h"
#include "fs/snapshot/snapshot_id.h"
#include "node/control/control_protocol.h"
#include "replication/operation_applier.h"
#include "replication/stream_format.h"
#include "replication/tree_sender.h"

namespace rollfs {
namespace {

struct ReceiveArguments {
  std::string directory;
  std::optional<std::string> name;
  bool discards_changes = false;
  bool aborts = false;
  size_t thread_count = kDefaultThreadCount;
  bool prints_json = false;
};

Result<size_t> read_input(MutableByteSpan bytes) {
  const size_t size = bytes.empty() ? 0 : std::fread(bytes.data(), 1, bytes.size(), stdin);
  if (std::ferror(stdin) != 0) {
    return make_system_error("cannot read the stream");
  }
  return size;
}

// Invariant: the directory changes only while its marker exists. That is a snapshot from before the
// first change of an unfinished transfer, so it tells those changes from a user's, and undoes them.
class SnapshotReceiver {
 public:
  SnapshotReceiver(const ReceiveArguments& arguments, std::filesystem::path volume, PinnedFile root,
                   TreeReport& report)
      : arguments_(arguments),
        volume_(std::move(volume)),
        root_(std::move(root)),
        report_(report) {}
  ~SnapshotReceiver() { std::ignore = request_destruction(volume_, comparison_name_); }

  Result<> receive_stream(StreamReader& reader, const StreamHeader& header) {
    const std::string name = arguments_.name.value_or(header.name);
    const std::vector<SnapshotEntry> snapshots = TRY(create_comparison());
    const auto existing = std::ranges::find(snapshots, name, &SnapshotEntry::name);
    if (existing != snapshots.end()) {
      return accept_repetition(reader, header, *existing, snapshots);
    }
    const auto found = std::ranges::find(snapshots, marker_name_, &SnapshotEntry::name);
    const bool may_discard = found != snapshots.end() || arguments_.discards_changes;
    const std::optional<std::string> base_name = TRY(find_base(header, snapshots));
    SnapshotDelta rollback;
    if (base_name) {
      rollback = TRY(compare_with(*base_name));
      TRY(may_discard ? Result<>() : check_unchanged(rollback, *base_name));
    } else if (!may_discard && !TRY(root_.list_names()).empty()) {
      return make_error(ENOTEMPTY, "a full stream needs an empty directory; --force empties '{}'",
                        arguments_.directory);
    }
    TRY(request_destruction(volume_, comparison_name_));
    const SnapshotEntry marker =
        TRY(found != snapshots.end() ? *found : request_creation(volume_, marker_name_));
    Result<> result = base_name ? roll_back(rollback, *base_name) : Result<>();
    if (result) {
      result = apply_stream(reader);
    }
    if (!result) {
      return add_context(result.error(), "the transfer is unfinished; repeat it, or pass --abort");
    }
    TRY(check_snapshot_exists(volume_, marker));
    TRY(request_creation(volume_, name, compute_creation_time(header.state, get_root_record())));
    return request_destruction(volume_, marker_name_);
  }

  Result<> abort_transfer() {
    const std::vector<SnapshotEntry> snapshots = TRY(create_comparison());
    const auto marker = std::ranges::find(snapshots, marker_name_, &SnapshotEntry::name);
    if (marker == snapshots.end()) {
      return {};
    }
    const SnapshotDelta rollback = TRY(compare_with(marker_name_));
    TRY(roll_back(rollback, marker_name_));
    return request_destruction(volume_, marker_name_);
  }

 private:
  [[nodiscard]] RecordNumber get_root_record() const { return root_.get_status().st_ino; }
  [[nodiscard]] bool has_state(const SnapshotEntry& snapshot, StateId state) const {
    return compute_state_id(snapshot.creation_time, get_root_record()) == state;
  }
  [[nodiscard]] WalkOptions get_walk_options() const {
    return {arguments_.directory, arguments_.thread_count};
  }

  // An earlier attempt can have ended between the creation of its snapshot and its exit.
  Result<> accept_repetition(StreamReader& reader, const StreamHeader& header,
                             const SnapshotEntry& existing,
                             const std::vector<SnapshotEntry>& snapshots) const {
    if (!has_state(existing, header.state)) {
      return make_error(EEXIST, "this volume has another snapshot '{}'; choose one with --name",
                        existing.name);
    }
    while (TRY(reader.read_operation())) {
    }
    const auto marker = std::ranges::find(snapshots, marker_name_, &SnapshotEntry::name);
    if (marker != snapshots.end() && marker->epoch < existing.epoch) {
      return request_destruction(volume_, marker_name_);
    }
    return {};
  }

  [[nodiscard]] Result<std::optional<std::string>> find_base(
      const StreamHeader& header, const std::vector<SnapshotEntry>& snapshots) const {
    if (header.base_name.empty()) {
      return std::nullopt;
    }
    for (const SnapshotEntry& snapshot : std::views::reverse(snapshots)) {
      if (has_state(snapshot, header.base_state)) {
        return snapshot.name;
      }
    }
    return make_error(ENOENT,
                      "wrong base: no snapshot of this volume has '{}' as the sender's '{}'",
                      arguments_.directory, escape_control_characters(header.base_name));
  }

  // Returns all snapshots. The daemon finishes the creation that a killed receiver has requested,
  // and runs one at a time, so none of those can include a change that follows this call.
  [[nodiscard]] Result<std::vector<SnapshotEntry>> create_comparison() const {
    TRY(request_destruction(volume_, comparison_name_));
    Result<SnapshotEntry> comparison = request_creation(volume_, comparison_name_);
    if (!comparison && comparison.error().code == EEXIST) {
      TRY(request_destruction(volume_, comparison_name_));
      comparison = request_creation(volume_, comparison_name_);
    }
    TRY(std::move(comparison));
    return request_snapshots(volume_);
  }

  // Returns what turns the directory, as of create_comparison(), into its state in snapshot `name`.
  [[nodiscard]] Result<SnapshotDelta> compare_with(const std::string& name) const {
    return request_delta({volume_, name, comparison_name_},
                         {.root = get_root_record(), .is_reversed = true});
  }

  [[nodiscard]] Result<> check_unchanged(const SnapshotDelta& rollback,
                                         const std::string& base_name) const {
    if (rollback.is_empty()) {
      return {};
    }
    std::string path = *rollback.changed_directories.rbegin();
    if (!rollback.files.empty()) {
      path = rollback.files.front().path;
    } else if (!rollback.detached_paths.empty()) {
      path = rollback.detached_paths.begin()->first;
    }
    return make_error(EBUSY,
                      "the replica has changed since snapshot '{}', for example at '{}'; --force "
                      "discards all changes",
                      base_name, escape_control_characters(join_path(arguments_.directory, path)));
  }

  Result<> roll_back(const SnapshotDelta& rollback, const std::string& name) {
    if (rollback.is_empty()) {
      return {};
    }
    const std::string path = TRY(normalize_volume_path(rollback.root_path));
    const PinnedFile source = TRY(open_in_snapshot(volume_, name, path, S_IFDIR));
    TreeReport source_report({.output = nullptr});
    OperationApplier applier(root_, get_walk_options(), report_);
    TRY(send_delta({source, get_walk_options(), applier, source_report}, rollback));
    return applier.finish();
  }

  Result<> apply_stream(StreamReader& reader) {
    OperationApplier applier(root_, get_walk_options(), report_);
    while (std::optional<Operation> operation = TRY(reader.read_operation())) {
      TRY(applier.add_operation(std::move(*operation)));
    }
    return applier.finish();
  }

  const ReceiveArguments& arguments_;
  const std::filesystem::path volume_;
  const PinnedFile root_;
  TreeReport& report_;
  // No record is reused while a snapshot has it, so these names never pass to another directory.
  const std::string marker_name_ = fmt::format("rollfs-receiving-{}", get_root_record());
  const std::string comparison_name_ = fmt::format("rollfs-comparing-{}", get_root_record());
};

Result<> receive_snapshot(const ReceiveArguments& arguments, TreeReport& report) {
  StreamReader reader(read_input);
  StreamHeader header;
  if (!arguments.aborts) {
    header = TRY(reader.read_header());
    const std::string name = arguments.name.value_or(header.name);
    TRY(check_snapshot_name(name));
    if (replace_invalid_utf8(name) != name) {
      return make_error(EINVAL, "a snapshot name must be valid UTF-8");
    }
    if (const std::string parent = split_path(arguments.directory).directory;
        header.base_name.empty() && find_volume_root(parent.empty() ? "." : parent) &&
        ::mkdir(arguments.directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return make_system_error("cannot create '{}'", arguments.directory);
    }
  }
  std::filesystem::path volume = TRY(find_volume_root(arguments.directory));
  PinnedFile root = TRY(PinnedFile::open_directory(arguments.directory));
  if (is_snapshot_number(root.get_status().st_ino)) {
    return make_error(EROFS, "'{}' is in a snapshot", arguments.directory);
  }
  const FileDescriptor lock = TRY(root.reopen(O_RDONLY));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("another command is receiving into '{}'", arguments.directory);
  }
  SnapshotReceiver receiver(arguments, std::move(volume), std::move(root), report);
  return arguments.aborts ? receiver.abort_transfer() : receiver.receive_stream(reader, header);
}

Result<> run_receive(const ReceiveArguments& arguments) {
  if (!arguments.aborts && ::isatty(STDIN_FILENO) == 1) {
    return make_error(EINVAL, "standard input must be the output of `rollfs snapshot send`");
  }
  ::fcntl(STDIN_FILENO, F_SETPIPE_SZ, static_cast<int>(kMaxWriteSize));
  TreeReport report({arguments.aborts ? "restored" : "received", arguments.prints_json});
  return report.finish(receive_snapshot(arguments, report));
}

}  // namespace

void add_snapshot_receive_command(CLI::App& snapshot_command, CommandAction& action) {
  const auto arguments = std::make_shared<ReceiveArguments>();
  CLI::App* command = snapshot_command.add_subcommand(
      "receive", "Apply the stream on standard input to a directory, and create its snapshot");
  command->add_option("DIRECTORY", arguments->directory, "The replica, on a mount")->required();
  CLI::Option* name = command->add_option("--name", arguments->name,
                                          "The name of the new snapshot, instead of the sender's");
  CLI::Option* force = command->add_flag(
      "--force", arguments->discards_changes,
      "Discard what has changed since the base; for a full stream, all that the directory has");
  command
      ->add_flag("--abort", arguments->aborts,
                 "Read no stream, and undo the unfinished transfer if there is one")
      ->excludes(name, force);
  add_tree_options(*command, arguments->prints_json, arguments->thread_count);
  command->footer(
      "Example:\n"
      "  ssh primary rollfs snapshot send /mnt/farm monday --path shows |\n"
      "      rollfs snapshot receive /mnt/farm/shows");
  bind_action(*command, action, run_receive, arguments);
}

}  // namespace rollfs
