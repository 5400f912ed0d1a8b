#include "trees/tree_copy.h"

#include "trees/file_attributes.h"
#include "trees/file_ranges.h"
#include "trees/hard_link_table.h"
#include "trees/staging_directory.h"

namespace rollfs {
namespace {

struct CopyContext {
  const PinnedFile& staging;
  TreeReport& report;
  bool resumes = false;
  HardLinkTable hard_links;
};

Result<> copy_data(const PinnedFile& source, int input, int output, TreeReport& report) {
  const auto size = static_cast<uint64_t>(source.get_status().st_size);
  uint64_t copied_end = 0;
  for (ByteRange data; data.end < size;) {
    data = find_data(input, {data.end, size});
    for (ByteRange rest = data; rest.get_size() > 0; rest.begin = copied_end) {
      const uint64_t copied_size = TRY(copy_range(input, output, rest));
      report.count_bytes(copied_size);
      copied_end = rest.begin + copied_size;
    }
  }
  return copied_end == size ? Result<>()
                            : check_call(::ftruncate(output, static_cast<off_t>(size)), "resize");
}

Result<PinnedFile> copy_regular_file(const PinnedFile& source, const PinnedFile& directory,
                                     const std::string& name, mode_t mode, TreeReport& report) {
  const FileDescriptor input = TRY(source.reopen(O_RDONLY));
  FileDescriptor output(::openat(directory.get_descriptor(), name.c_str(),
                                 O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode & ACCESSPERMS));
  TRY(check_call(output.get(), "create the copy"));
  PinnedFile copy = TRY(PinnedFile::open_descriptor(output.get()));
  Result<> result = copy_data(source, input.get(), output.get(), report);
  if (result) {
    result = check_call(::close(output.release()), "close the copy");
  }
  if (!result) {  // A part of the data must not pass for the file.
    ::unlinkat(directory.get_descriptor(), name.c_str(), 0);
    return Failure(result.error());
  }
  return copy;
}

Result<PinnedFile> copy_special_file(const PinnedFile& source, const PinnedFile& directory,
                                     const std::string& name) {
  const struct stat& status = source.get_status();
  const std::string link_target = TRY(S_ISLNK(status.st_mode) ? source.read_link() : std::string());
  TRY(create_entry(directory, name, status.st_mode, status.st_rdev, link_target));
  return directory.open_child(name);
}

class CopyVisitor final : public DirectoryVisitor {
 public:
  CopyVisitor(CopyContext& context, PinnedFile target)
      : context_(context), target_(std::move(target)) {}

  Result<> visit_file(const WalkEntry& entry) override {
    const std::string name = get_target_name(entry);
    TRY(context_.hard_links.add_name(
        entry.file.get_status(), join_path(StagingDirectory::kCopyName, entry.path),
        [&] { return copy_file(entry.file, name); },
        [&](const std::string& first_path) -> Result<> {
          TRY(remove_earlier_copy(name));
          return create_hard_link(context_.staging, first_path, target_, name);
        }));
    context_.report.count_entry(/*is_directory=*/false);
    return {};
  }

  Result<std::unique_ptr<DirectoryVisitor>> enter_directory(const WalkEntry& entry) override {
    if (entry.file.is_same_file(context_.staging)) {
      return nullptr;  // The destination is inside the source.
    }
    const std::string name = get_target_name(entry);
    const Result<> creation =
        create_entry(target_, name, entry.file.get_status().st_mode | S_IRWXU, 0, "");
    const bool is_resumed = !creation && creation.error().code == EEXIST && context_.resumes;
    TRY(is_resumed ? Result<>() : creation);
    PinnedFile target = TRY(target_.open_child(name));
    if (is_resumed) {
      TRY(prepare_for_changes(target));
      TRY(remove_default_acl(target));
    }
    return std::make_unique<CopyVisitor>(context_, std::move(target));
  }

  Result<> leave_directory(const WalkEntry& entry) override {
    const FileAttributes attributes = TRY(read_attributes(entry.file));
    const PinnedFile target = TRY(target_.open_descendant(""));  // With its present mode.
    TRY(apply_attributes(target, attributes));
    context_.report.count_entry(/*is_directory=*/true);
    return {};
  }

 private:
  static std::string get_target_name(const WalkEntry& entry) {
    return entry.path.empty() ? StagingDirectory::kCopyName : entry.name;
  }

  [[nodiscard]] Result<> remove_earlier_copy(const std::string& name) const {
    if (context_.resumes && ::unlinkat(target_.get_descriptor(), name.c_str(), 0) != 0 &&
        errno != ENOENT) {
      return make_system_error("cannot remove the incomplete copy");
    }
    return {};
  }

  [[nodiscard]] bool has_complete_copy(const struct stat& source, const std::string& name) const {
    struct stat copy{};
    return context_.resumes &&
           ::fstatat(target_.get_descriptor(), name.c_str(), &copy, AT_SYMLINK_NOFOLLOW) == 0 &&
           copy.st_size == source.st_size && is_same_time(copy.st_mtim, source.st_mtim);
  }

  [[nodiscard]] Result<> copy_file(const PinnedFile& source, const std::string& name) const {
    const struct stat& status = source.get_status();
    if (has_complete_copy(status, name)) {
      return {};
    }
    TRY(remove_earlier_copy(name));
    const FileAttributes attributes = TRY(read_attributes(source));
    // Each later change of the mode costs a commit.
    const mode_t mode = status.st_mode | (attributes.xattrs.empty() ? 0 : S_IWUSR);
    const PinnedFile copy =
        TRY(S_ISREG(mode) ? copy_regular_file(source, target_, name, mode, context_.report)
                          : copy_special_file(source, target_, name));
    return apply_attributes(copy, attributes, /*may_have_xattrs=*/false);
  }

  CopyContext& context_;
  PinnedFile target_;
};

// The device number differs between nodes. The inode numbers of snapshots never repeat.
Result<std::string> identify_source(const EntryLocation& source) {
  const Result<PinnedFile> file =
      PinnedFile::open_entry(source.directory.get_descriptor(), source.name);
  if (!file) {
    return add_context(file.error(), source.get_path());
  }
  const struct stat& status = file->get_status();
  return fmt::format("{} {}.{}", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

bool may_publish(const CopyOptions& options, const TreeReport& report) {
  return !report.has_failures() || options.tolerated_failures == ToleratedFailures::kAll ||
         (options.tolerated_failures == ToleratedFailures::kPermanent &&
          !report.has_transient_failures());
}

}  // namespace

Result<EntryLocation> EntryLocation::open(const std::string& path) {
  PathParts parts = split_path(path);
  if (parts.name.empty()) {
    return make_error(EINVAL, "the path '{}' has no last component", path);
  }
  Result<PinnedFile> directory = PinnedFile::open_directory(parts.directory);
  if (!directory) {
    return add_context(directory.error(), parts.directory);
  }
  return EntryLocation{std::move(*directory), std::move(parts.directory), std::move(parts.name)};
}

Result<PinnedFile> copy_ancestors(const PinnedFile& source_root, const PinnedFile& target_root,
                                  const std::string& path) {
  Result<PinnedFile> target = target_root.open_descendant(path);
  if (!target && target.error().code == ENOENT && !path.empty()) {
    const PathParts parts = split_path(path);
    const PinnedFile parent = TRY(copy_ancestors(source_root, target_root, parts.directory));
    const PinnedFile source = TRY(source_root.open_descendant(path));
    const FileAttributes attributes = TRY(read_attributes(source));
    TRY(create_entry(parent, parts.name, S_IFDIR | S_IRWXU, 0, ""));
    target = TRY(parent.open_child(parts.name));
    if (target->is_directory()) {
      TRY(apply_attributes(*target, attributes));
    }
  }
  if (!target) {
    return add_context(target.error(), path);
  }
  if (!target->is_directory()) {
    return make_error(ENOTDIR, "'{}' is not a directory, and no symbolic link is followed", path);
  }
  return target;
}

bool is_unfinished_copy(const EntryLocation& source, const EntryLocation& destination) {
  const Result<std::string> source_id = identify_source(source);
  return source_id &&
         StagingDirectory::has_published(destination.directory, destination.name, *source_id);
}

Result<> copy_tree(const EntryLocation& source, const EntryLocation& destination,
                   const CopyOptions& options, TreeReport& report) {
  const std::string source_id = TRY(identify_source(source));
  const bool is_published = is_unfinished_copy(source, destination);
  const Result<PinnedFile> existing = destination.directory.open_child(destination.name);
  if (!existing && existing.error().code != ENOENT) {
    return add_context(existing.error(), destination.get_path());
  }
  if (existing && !options.replaces && !is_published) {
    return make_error(EEXIST, "'{}' exists; pass --replace to replace it", destination.get_path());
  }
  if (existing && existing->is_directory() &&
      !TRY(PinnedFile::open_entry(source.directory.get_descriptor(), source.name)).is_directory()) {
    return make_error(EISDIR, "'{}' is not a directory, so it cannot replace the directory '{}'",
                      source.get_path(), destination.get_path());
  }
  ::umask(0);
  StagingDirectory staging =
      TRY(StagingDirectory::open(destination.directory, destination.directory_path,
                                 destination.name, source_id, options.thread_count));
  if (is_published && !options.replaces) {
    return staging.remove();
  }
  const bool resumes = TRY(staging.prepare(options.is_source_immutable));
  CopyContext context{staging.get_file(), report, resumes};
  PinnedFile target = TRY(staging.get_file().open_descendant(""));
  CopyVisitor visitor(context, std::move(target));
  walk_tree(source.directory, source.name, visitor, {source.get_path(), options.thread_count},
            report);
  const Result<PinnedFile> copy = staging.get_file().open_child(StagingDirectory::kCopyName);
  if (!copy && copy.error().code == ENOENT) {
    return staging.remove();  // The report has the failure of the top entry.
  }
  if (!may_publish(options, report)) {
    return make_error(ECANCELED,
                      "the copy is incomplete, and stays in '{}'. Repeat the command, with "
                      "--allow-incomplete to accept the failures, or remove that directory",
                      staging.get_path());
  }
  TRY(staging.publish(options.replaces));
  return staging.remove();
}

}  // namespace rollfs
