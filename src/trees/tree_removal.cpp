#include "trees/tree_removal.h"

#include "trees/file_attributes.h"

namespace rollfs {
namespace {

struct RemovalContext {
  const RemovalOptions& options;
  const std::string& display_path;
  TreeReport& report;
  WallTime start_time = std::chrono::system_clock::now();
};

class RemovalVisitor final : public DirectoryVisitor {
 public:
  RemovalVisitor(const RemovalContext& context, RemovalVisitor* parent)
      : context_(context), parent_(parent) {}

  // Saves a lookup. After a failure, visit_file() repeats the call and reports the cause.
  bool try_visit_name(const PinnedFile& parent, const std::string& name) override {
    if (context_.options.min_age || context_.options.is_dry_run ||
        ::unlinkat(parent.get_descriptor(), name.c_str(), 0) != 0) {
      return false;
    }
    context_.report.count_entry(/*is_directory=*/false);
    return true;
  }

  Result<> visit_file(const WalkEntry& entry) override {
    if (!is_old(entry.file)) {
      keep_directory();
      return {};
    }
    return remove_entry(entry);
  }

  Result<std::unique_ptr<DirectoryVisitor>> enter_directory(const WalkEntry& entry) override {
    const bool is_kept_top = entry.path.empty() && context_.options.min_age;
    if (!is_kept_top && entry.file.is_mount_point()) {
      return make_error(EBUSY, "it is a mount point");
    }
    if (context_.options.overrides_permissions) {
      TRY(prepare_for_changes(entry.file));
    }
    auto visitor = std::make_unique<RemovalVisitor>(context_, this);
    if (is_kept_top || !is_old(entry.file)) {
      visitor->keep_directory();
    }
    return visitor;
  }

  Result<> leave_directory(const WalkEntry& entry) override {
    if (is_kept_) {
      return {};
    }
    Result<> result = remove_entry(entry);
    if (!result && result.error().code == ENOTEMPTY && context_.options.min_age) {
      keep_directory();  // It has got a new entry.
      return {};
    }
    return result;
  }

  void handle_failure(const Error& /*error*/) override { keep_directory(); }

 private:
  [[nodiscard]] bool is_old(const PinnedFile& file) const {
    const std::optional<Duration>& min_age = context_.options.min_age;
    if (!min_age) {
      return true;
    }
    // A file time can exceed the range of 64-bit nanoseconds.
    const timespec& time = file.get_status().st_mtim;
    return (__int128_t{time.tv_sec} * std::nano::den) + time.tv_nsec + min_age->count() <
           Duration(context_.start_time.time_since_epoch()).count();
  }

  void keep_directory() {
    for (RemovalVisitor* next = this; next != nullptr && !next->is_kept_.exchange(true);) {
      next = next->parent_;
    }
  }

  [[nodiscard]] Result<> remove_entry(const WalkEntry& entry) const {
    const bool is_directory = entry.file.is_directory();
    if (context_.options.is_dry_run) {
      context_.report.list_path(join_path(context_.display_path, entry.path));
    } else if (::unlinkat(entry.parent.get_descriptor(), entry.name.c_str(),
                          is_directory ? AT_REMOVEDIR : 0) != 0) {
      return errno == ENOENT ? Result<>() : make_system_error("cannot remove");
    }
    context_.report.count_entry(is_directory);
    return {};
  }

  const RemovalContext& context_;
  RemovalVisitor* parent_;
  std::atomic<bool> is_kept_ = false;
};

void remove_entry_tree(const PinnedFile& parent, const std::string& name,
                       const RemovalContext& context) {
  RemovalVisitor visitor(context, nullptr);
  walk_tree(parent, name, visitor, {context.display_path, context.options.thread_count},
            context.report);
}

}  // namespace

void remove_tree(const std::string& path, const RemovalOptions& options, TreeReport& report) {
  const PathParts parts = split_path(path);
  const Result<PinnedFile> parent = PinnedFile::open_directory(parts.directory);
  if (parts.name.empty() || (!is_entry_name(parts.name) && !options.min_age)) {
    report.add_failure(path, {EINVAL, "the path must not be empty or '/', or end in '.' or '..'"});
  } else if (!parent) {
    report.add_failure(path, parent.error());
  } else {
    remove_entry_tree(*parent, parts.name, {options, path, report});
  }
}

Result<> discard_tree(const PinnedFile& parent, const std::string& name,
                      const std::string& display_path, size_t thread_count) {
  if (const Result<PinnedFile> file = parent.open_child(name); !file) {
    return file.error().code == ENOENT ? Result<>() : Failure(file.error());
  }
  TreeReport report({.output = nullptr});
  const RemovalOptions options{.overrides_permissions = true, .thread_count = thread_count};
  remove_entry_tree(parent, name, {options, display_path, report});
  return report.has_failures() ? make_error(EIO, "cannot remove all of '{}'", display_path)
                               : Result<>();
}

}  // namespace rollfs
