#include "replication/operation_applier.h"

#include <sys/xattr.h>

#include "base/escape.h"
#include "base/scope_exit.h"
#include "base/threads.h"
#include "trees/file_ranges.h"
#include "trees/tree_removal.h"

namespace rollfs {
namespace {

using enum OperationKind;

constexpr size_t kMaxJobCount = 512;
constexpr size_t kMaxDataSize = 128 * kMiB;

bool is_nested(std::string_view left, std::string_view right) {
  if (left.size() > right.size()) {
    std::swap(left, right);
  }
  return left.empty() ||
         ((left.size() == right.size() || right[left.size()] == '/') && right.starts_with(left));
}

bool touches_path(const Operation& operation, std::string_view path) {
  return is_nested(operation.path, path) ||
         (operation.has_second_path() && is_nested(operation.argument, path));
}

bool has_conflict(const Operation& earlier, const Operation& later) {
  if (earlier.kind == kWrite && later.kind == kWrite) {
    return earlier.offset < later.offset + later.data.size() &&
           later.offset < earlier.offset + earlier.data.size() && earlier.path == later.path;
  }
  return touches_path(earlier, later.path) ||
         (later.has_second_path() && touches_path(earlier, later.argument));
}

Result<> set_attributes(const PinnedFile& file, FileAttributes attributes) {
  if (Result<std::string> cause = read_xattr(file, kIncompleteXattr); cause && !cause->empty()) {
    attributes.xattrs[kIncompleteXattr] = std::move(*cause);
  }
  const PinnedFile current = TRY(file.open_descendant(""));  // With its present mode.
  return apply_attributes(current, attributes);
}

Result<> change_data(const PinnedFile& file, const Operation& operation) {
  FileDescriptor output = TRY(file.reopen(O_WRONLY));
  const auto size = static_cast<off_t>(operation.size);
  if (operation.kind == kWrite) {
    TRY(write_range(output.get(), operation.offset, operation.data));
  } else if (operation.kind == kResize) {
    TRY(check_call(::ftruncate(output.get(), size), "resize"));
  } else {
    TRY(check_call(::fallocate(output.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               static_cast<off_t>(operation.offset), size),
                   "punch a hole"));
  }
  return check_call(::close(output.release()), "close");
}

}  // namespace

OperationApplier::OperationApplier(const PinnedFile& root, WalkOptions options, TreeReport& report)
    : root_(root), options_(std::move(options)), report_(report) {
  ::umask(0);
  while (workers_.size() < options_.thread_count) {
    Result<std::jthread> worker = try_start_thread([this] { run_worker(); });
    if (!worker) {
      status_ = workers_.empty() ? Failure(worker.error()) : Result<>();
      break;
    }
    workers_.push_back(std::move(*worker));
  }
}

Result<> OperationApplier::add_operation(Operation operation) {
  std::unique_lock lock(mutex_);
  completion_signal_.wait(
      lock, [this] { return jobs_.size() < kMaxJobCount && data_size_ < kMaxDataSize; });
  TRY(Result<>(status_));
  data_size_ += operation.data.size();
  const auto job = jobs_.insert(jobs_.end(), {std::move(operation)});
  for (auto earlier = jobs_.begin(); earlier != job; ++earlier) {
    if (has_conflict(earlier->operation, job->operation)) {
      earlier->successors.push_back(job);
      ++job->predecessor_count;
    }
  }
  if (job->predecessor_count == 0) {
    ready_jobs_.push_back(job);
    ready_signal_.notify_one();
  }
  return {};
}

Result<> OperationApplier::finish() {
  std::unique_lock lock(mutex_);
  completion_signal_.wait(lock, [this] { return jobs_.empty(); });
  is_finishing_ = true;
  ready_signal_.notify_all();
  lock.unlock();
  workers_.clear();
  return status_;
}

void OperationApplier::run_worker() {
  std::unique_lock lock(mutex_);
  while (true) {
    ready_signal_.wait(lock, [this] { return !ready_jobs_.empty() || is_finishing_; });
    if (ready_jobs_.empty()) {
      return;
    }
    const auto job = ready_jobs_.front();
    ready_jobs_.pop_front();
    if (status_) {
      lock.unlock();
      const Result<> result = apply_operation(job->operation);
      lock.lock();
      if (!result && status_) {
        status_ = add_context(result.error(), escape_control_characters(join_path(
                                                  options_.display_path, job->operation.path)));
      }
    }
    for (const auto successor : job->successors) {
      if (--successor->predecessor_count == 0) {
        ready_jobs_.push_back(successor);
        ready_signal_.notify_one();
      }
    }
    data_size_ -= job->operation.data.size();
    jobs_.erase(job);
    completion_signal_.notify_all();
  }
}

Result<> OperationApplier::apply_operation(const Operation& operation) {
  if (operation.kind == kRemove && operation.path.empty()) {
    TRY(prepare_for_changes(root_));
    for (const std::string& name : TRY(root_.list_names())) {
      TRY(discard_tree(root_, name, join_path(options_.display_path, name), options_.thread_count));
    }
    ::removexattr(root_.get_proc_path().c_str(), kIncompleteXattr);
    return {};
  }
  const bool changes_names =
      operation.kind == kCreate || operation.kind == kRemove || operation.has_second_path();
  return changes_names ? change_names(operation) : change_file(operation);
}

// A later kSetAttributes restores what prepare_for_changes() has changed.
Result<PinnedFile> OperationApplier::open_parent(const PathParts& parts) const {
  PinnedFile directory = TRY(root_.open_descendant(parts.directory));
  if (!directory.is_directory() || !is_entry_name(parts.name)) {
    return make_error(ENOTDIR);
  }
  TRY(prepare_for_changes(directory));
  return directory;
}

Result<> OperationApplier::change_names(const Operation& operation) {
  const PathParts parts = split_path(operation.path);
  const PinnedFile parent = TRY(open_parent(parts));
  if (operation.kind == kCreate) {
    // Private until it has its owner and its ACL.
    const mode_t mode = operation.attributes.mode & S_IFMT;
    return create_entry(parent, parts.name, mode | (S_ISDIR(mode) ? S_IRWXU : S_IRUSR | S_IWUSR),
                        operation.offset, operation.argument);
  }
  if (operation.kind == kRemove) {
    const size_t thread_count = std::max<size_t>(1, options_.thread_count / ++removal_count_);
    const ScopeExit end_removal([this] { --removal_count_; });
    return discard_tree(parent, parts.name, join_path(options_.display_path, operation.path),
                        thread_count);
  }
  if (operation.kind == kLink) {
    report_.count_entry(/*is_directory=*/false);
    return create_hard_link(root_, operation.argument, parent, parts.name);
  }
  const PathParts old_parts = split_path(operation.argument);
  const PinnedFile old_parent = TRY(open_parent(old_parts));
  if (const PinnedFile file = TRY(old_parent.open_child(old_parts.name)); file.is_directory()) {
    TRY(prepare_for_changes(file));
  }
  return check_call(::renameat2(old_parent.get_descriptor(), old_parts.name.c_str(),
                                parent.get_descriptor(), parts.name.c_str(), RENAME_NOREPLACE),
                    "rename");
}

Result<> OperationApplier::change_file(const Operation& operation) {
  const PinnedFile file = TRY(root_.open_descendant(operation.path));
  TRY(prepare_for_changes(file));
  if (operation.kind == kSetAttributes) {
    report_.count_entry(file.is_directory());
    return set_attributes(file, operation.attributes);
  }
  if (operation.kind == kMarkIncomplete) {
    const std::string cause = "the sender could not read all of it: " + operation.argument;
    report_.add_failure(join_path(options_.display_path, operation.path), {EIO, cause});
    return check_call(
        ::setxattr(file.get_proc_path().c_str(), kIncompleteXattr, cause.data(), cause.size(), 0),
        "mark it as incomplete");
  }
  report_.count_bytes(operation.data.size());
  return change_data(file, operation);
}

}  // namespace rollfs
