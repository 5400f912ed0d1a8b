#include "replication/tree_sender.h"

#include <ranges>

#include "base/escape.h"
#include "base/parallel.h"
#include "format/superblock.h"
#include "replication/stream_format.h"
#include "trees/file_ranges.h"
#include "trees/hard_link_table.h"

namespace rollfs {
namespace {

using enum OperationKind;

// Any other error ends the transfer.
bool is_unreadable(const Error& error) {
  return error.code == EIO || error.code == kErrorCorrupt || error.code == EACCES;
}

// Several threads may use it. After an error of the sink, or any but that of an unreadable file, it
// sends nothing more.
class FileSender {
 public:
  explicit FileSender(const SendContext& context) : context_(context) {}

  void add_operation(Operation operation) {
    if (get_status()) {
      if (const Result<> result = context_.sink.add_operation(std::move(operation)); !result) {
        abort_transfer(result.error());
      }
    }
  }

  void mark_incomplete(const std::string& path, const Error& error) {
    if (is_unreadable(error)) {
      add_operation({kMarkIncomplete, path, error.to_string()});
    } else {
      abort_transfer(add_context(error, escape_control_characters(get_display_path(path))).value());
    }
  }

  // If `result` is a failure of `path`, reports it and marks `marked_path`.
  void check_result(const Result<>& result, const std::string& path,
                    const std::string& marked_path) {
    if (!result) {
      context_.report.add_failure(get_display_path(path), result.error());
      mark_incomplete(marked_path, result.error());
    }
  }

  // Sends nothing if it fails. Leaves the attributes of a directory to send_attributes().
  Result<> send_new_file(const PinnedFile& file, const std::string& path) {
    const struct stat& status = file.get_status();
    Operation creation{kCreate, path, {}, status.st_rdev, 0, {status.st_mode}};
    if (S_ISLNK(status.st_mode)) {
      creation.argument = TRY(file.read_link());
    }
    add_operation(std::move(creation));
    if (S_ISREG(status.st_mode)) {
      check_result(send_data(file, path, {{0, UINT64_MAX}}, /*is_new=*/true), path, path);
    }
    if (!file.is_directory()) {
      send_attributes(file, path);
    }
    return {};
  }

  void send_changed_file(const PinnedFile& file, const std::string& path,
                         const SnapshotDelta::FileChange& change) {
    if (change.is_resized) {
      add_operation({kResize, path, {}, 0, static_cast<uint64_t>(file.get_status().st_size)});
    }
    if (!change.ranges.empty()) {
      check_result(send_data(file, path, change.ranges, /*is_new=*/false), path, path);
    }
    send_attributes(file, path);
  }

  void send_attributes(const PinnedFile& file, const std::string& path) {
    Result<FileAttributes> attributes = read_attributes(file);
    if (!attributes) {
      const bool has_xattrs = file.is_directory() || S_ISREG(file.get_status().st_mode);
      check_result(Failure(attributes.error()), path,
                   has_xattrs ? path : split_path(path).directory);
      attributes = get_basic_attributes(file);
      attributes->mode &= ~(S_IRWXG | S_IRWXO);  // Its ACL is unknown.
    }
    add_operation({.kind = kSetAttributes, .path = path, .attributes = std::move(*attributes)});
    context_.report.count_entry(file.is_directory());
  }

  [[nodiscard]] Result<> get_status() const {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

 private:
  void abort_transfer(const Error& error) {
    const std::scoped_lock lock(mutex_);
    if (status_) {
      status_ = Failure(error);
    }
  }

  [[nodiscard]] std::string get_display_path(const std::string& path) const {
    return join_path(context_.options.display_path, path);
  }

  // Unreadable data becomes a hole. Returns the first such error, after sending the rest.
  Result<> send_data(const PinnedFile& file, const std::string& path,
                     const SnapshotDelta::Ranges& ranges, bool is_new) {
    const auto size = static_cast<uint64_t>(file.get_status().st_size);
    const FileDescriptor input = TRY(file.reopen(O_RDONLY));
    Result<> result;
    uint64_t written_end = 0;
    for (const auto& [begin, end] : ranges) {
      for (ByteRange rest{begin, std::min(end, size)}; rest.begin < rest.end && get_status();) {
        ByteRange data = find_data(input.get(), rest);
        punch_hole(path, {rest.begin, data.begin}, size, is_new);
        for (rest.begin = data.end; data.begin < data.end && get_status();) {
          const ByteRange chunk{data.begin, std::min(data.end, data.begin + kMaxWriteSize)};
          Result<Bytes> bytes = read_range(input.get(), chunk);
          if (bytes && !bytes->empty()) {
            context_.report.count_bytes(bytes->size());
            written_end = data.begin += bytes->size();
            add_operation({kWrite, path, {}, chunk.begin, 0, {}, std::move(*bytes)});
            continue;
          }
          const Error error = bytes ? Error{EIO, "the data ends early"} : bytes.error();
          if (!is_unreadable(error)) {
            return Failure(error);
          }
          result = result ? add_context(error, fmt::format("offset {}", chunk.begin)) : result;
          punch_hole(path, chunk, size, is_new);
          data.begin = chunk.end;
        }
      }
    }
    if (is_new && written_end < size) {
      add_operation({kResize, path, {}, 0, size});
    }
    return result;
  }

  void punch_hole(const std::string& path, ByteRange range, uint64_t file_size, bool is_new) {
    if (!is_new && range.get_size() > 0) {
      // The last block is freed only by a hole that covers all of it.
      const uint64_t tail_size = range.end == file_size ? -file_size % kBlockSize : 0;
      add_operation({kPunchHole, path, {}, range.begin, range.get_size() + tail_size});
    }
  }

  const SendContext& context_;
  mutable std::mutex mutex_;
  Result<> status_;
};

class SendVisitor final : public DirectoryVisitor {
 public:
  SendVisitor(FileSender& sender, HardLinkTable& hard_links, std::string path)
      : sender_(sender), hard_links_(hard_links), path_(std::move(path)) {}

  Result<> visit_file(const WalkEntry& entry) override {
    TRY(check_status());
    return hard_links_.add_name(
        entry.file.get_status(), entry.path,
        [&] { return sender_.send_new_file(entry.file, entry.path); },
        [&](const std::string& first_path) {
          sender_.add_operation({kLink, entry.path, first_path});
          return Result<>();
        });
  }

  Result<std::unique_ptr<DirectoryVisitor>> enter_directory(const WalkEntry& entry) override {
    TRY(check_status());
    if (!entry.path.empty()) {
      TRY(sender_.send_new_file(entry.file, entry.path));
    }
    return std::make_unique<SendVisitor>(sender_, hard_links_, entry.path);
  }

  Result<> leave_directory(const WalkEntry& entry) override {
    sender_.send_attributes(entry.file, entry.path);
    return {};
  }

  void handle_failure(const Error& error) override { sender_.mark_incomplete(path_, error); }

 private:
  // This error ends the walk.
  [[nodiscard]] Result<> check_status() const {
    return sender_.get_status() ? Result<>() : make_error(ECONNABORTED, "the transfer has failed");
  }

  FileSender& sender_;
  HardLinkTable& hard_links_;
  std::string path_;
};

class DeltaSender {
 public:
  DeltaSender(const SendContext& context, const SnapshotDelta& delta)
      : context_(context), delta_(delta), sender_(context) {}

  Result<> run() {
    // Renames can form cycles, and a new name can be taken until a later step frees it.
    if (!delta_.attached_paths.empty()) {
      sender_.add_operation({.kind = kCreate, .path = holding_path_, .attributes = {S_IFDIR}});
    }
    for (const auto& [path, move_index] : std::views::reverse(delta_.detached_paths)) {
      sender_.add_operation(move_index ? Operation{kRename, get_held_path(*move_index), path}
                                       : Operation{kRemove, path});
    }
    for (const auto& [path, move_index] : delta_.attached_paths) {
      if (move_index) {
        sender_.add_operation({kRename, path, get_held_path(*move_index)});
      } else {
        sender_.add_operation({.kind = kCreate, .path = path, .attributes = {S_IFDIR}});
      }
    }
    if (!delta_.attached_paths.empty()) {
      sender_.add_operation({kRemove, holding_path_});
    }
    run_on_threads(delta_.files.size(), context_.options.thread_count,
                   [this](size_t index) { send_file(delta_.files[index]); });
    for (const std::string& path : std::views::reverse(delta_.changed_directories)) {
      if (const Result<PinnedFile> directory = open_file(path)) {
        sender_.send_attributes(*directory, path);
      }
    }
    return sender_.get_status();
  }

 private:
  [[nodiscard]] std::string get_held_path(size_t move_index) const {
    return fmt::format("{}/{}", holding_path_, move_index);
  }

  Result<PinnedFile> open_file(const std::string& path) {
    TRY(sender_.get_status());
    Result<PinnedFile> file = context_.root.open_descendant(path);
    sender_.check_result(file ? Result<>() : Failure(file.error()), path,
                         split_path(path).directory);
    return file;
  }

  void send_file(const SnapshotDelta::File& file) {
    if (file.is_new || file.change) {
      const Result<PinnedFile> source = open_file(file.path);
      if (!source) {
        return;
      }
      if (!file.is_new) {
        sender_.send_changed_file(*source, file.path, *file.change);
      } else if (const Result<> result = sender_.send_new_file(*source, file.path); !result) {
        sender_.check_result(result, file.path, split_path(file.path).directory);
        return;
      }
    }
    for (const std::string& path : file.new_links) {
      sender_.add_operation({kLink, path, file.path});
    }
  }

  const SendContext& context_;
  const SnapshotDelta& delta_;
  FileSender sender_;
  // No user can know it when the snapshots are created.
  const std::string holding_path_ = fmt::format(
      ".rollfs-moved-{:x}", std::chrono::system_clock::now().time_since_epoch().count());
};

}  // namespace

Result<> send_tree(const SendContext& context) {
  FileSender sender(context);
  sender.add_operation({kRemove, ""});
  HardLinkTable hard_links;
  SendVisitor visitor(sender, hard_links, "");
  walk_tree(context.root, ".", visitor, context.options, context.report);
  return sender.get_status();
}

Result<> send_delta(const SendContext& context, const SnapshotDelta& delta) {
  return DeltaSender(context, delta).run();
}

}  // namespace rollfs
