#include "trees/staging_directory.h"

#include <sys/file.h>

#include "base/checksum.h"
#include "trees/file_attributes.h"
#include "trees/tree_removal.h"

namespace rollfs {
namespace {

constexpr const char* kLockName = "lock";
// These markers are symbolic links, which get their content atomically.
constexpr const char* kSourceMarker = "source";        // The copy is a part of that source.
constexpr const char* kPublishedMarker = "published";  // The source, and the inode of its copy.

std::string get_staging_name(const std::string& name) {
  constexpr size_t kMaxPrefixSize = 128;
  return fmt::format(".{}.rollfs-partial-{}-{:08x}", name.size() <= kMaxPrefixSize ? name : "",
                     ::geteuid(), compute_checksum(as_bytes(std::string_view(name))));
}

Result<PinnedFile> open_private_directory(const PinnedFile& parent, const std::string& name) {
  PinnedFile file = TRY(parent.open_child(name));
  const struct stat& status = file.get_status();
  if (!file.is_directory() || status.st_uid != ::geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(EEXIST, "'{}' exists, and is not a private directory of the caller", name);
  }
  return file;
}

bool has_marker(const PinnedFile& directory, const char* name, const std::string& content) {
  const Result<PinnedFile> marker = directory.open_child(name);
  return marker && marker->read_link().value_or("") == content;
}

std::string describe_publication(const std::string& source_id, const PinnedFile& copy) {
  return fmt::format("{} {}", source_id, copy.get_status().st_ino);
}

// Only root can move a directory without write permission for it.
Result<> run_with_write_permission(const PinnedFile& file, const auto& move_file) {
  const struct stat& status = file.get_status();
  const mode_t permissions = status.st_mode & ALLPERMS;
  if (!file.is_directory() || (permissions & S_IWUSR) != 0 || ::geteuid() == 0 ||
      ::geteuid() != status.st_uid) {
    return move_file();
  }
  TRY(check_call(::chmod(file.get_proc_path().c_str(), permissions | S_IWUSR), "set the mode"));
  Result<> result = move_file();
  TRY(check_call(::chmod(file.get_proc_path().c_str(), permissions), "set the mode"));
  return result;
}

}  // namespace

Result<StagingDirectory> StagingDirectory::open(const PinnedFile& parent,
                                                const std::string& parent_path,
                                                const std::string& name,
                                                const std::string& source_id, size_t thread_count) {
  const std::string staging_name = get_staging_name(name);
  StagingDirectory staging;
  staging.parent_ = &parent;
  staging.destination_name_ = name;
  staging.source_id_ = source_id;
  staging.path_ = join_path(parent_path, staging_name);
  staging.thread_count_ = thread_count;
  if (::mkdirat(parent.get_descriptor(), staging_name.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("cannot create '{}'", staging.path_);
  }
  staging.file_ = TRY(open_private_directory(parent, staging_name));
  TRY(prepare_for_changes(staging.file_));
  TRY(remove_default_acl(staging.file_));
  // The lock of a directory would hold only on this machine.
  staging.lock_file_ = FileDescriptor(::openat(staging.file_.get_descriptor(), kLockName,
                                               O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  TRY(check_call(staging.lock_file_.get(), "create the lock file"));
  if (::flock(staging.lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? make_error(EBUSY, "another command is copying to '{}'", name)
                                : make_system_error("cannot lock '{}'", staging.path_);
  }
  return staging;
}

bool StagingDirectory::has_published(const PinnedFile& parent, const std::string& name,
                                     const std::string& source_id) {
  const Result<PinnedFile> staging = open_private_directory(parent, get_staging_name(name));
  const Result<PinnedFile> copy = parent.open_child(name);
  return staging && copy &&
         has_marker(*staging, kPublishedMarker, describe_publication(source_id, *copy));
}

Result<bool> StagingDirectory::prepare(bool resumes) {
  if (resumes && has_marker(file_, kSourceMarker, source_id_)) {
    return true;
  }
  for (const char* name : {kSourceMarker, kPublishedMarker, kCopyName}) {
    TRY(discard_entry(name));
  }
  TRY(create_entry(file_, kSourceMarker, S_IFLNK, 0, source_id_));
  return false;
}

Result<> StagingDirectory::publish(bool replaces) {
  const PinnedFile copy = TRY(file_.open_child(kCopyName));
  // Other filesystems make neither data nor names durable by themselves.
  const FileDescriptor directory = TRY(file_.reopen(O_RDONLY));
  TRY(check_call(::syncfs(directory.get()), "synchronize the copy"));
  TRY(discard_entry(kSourceMarker));  // No attempt may resume in a replaced tree.
  TRY(create_entry(file_, kPublishedMarker, S_IFLNK, 0, describe_publication(source_id_, copy)));
  return run_with_write_permission(copy, [&] { return move_copy(replaces); });
}

Result<> StagingDirectory::move_copy(bool replaces) const {
  const auto rename_copy = [this](unsigned flags) {
    return check_call(::renameat2(file_.get_descriptor(), kCopyName, parent_->get_descriptor(),
                                  destination_name_.c_str(), flags),
                      "give the copy its name");
  };
  Result<> result = rename_copy(RENAME_NOREPLACE);
  if (result || result.error().code != EEXIST || !replaces) {
    return result;
  }
  return run_with_write_permission(TRY(parent_->open_child(destination_name_)),
                                   [&] { return rename_copy(RENAME_EXCHANGE); });
}

Result<> StagingDirectory::remove() {
  for (const char* name : {kSourceMarker, kCopyName, kLockName, kPublishedMarker}) {
    TRY(discard_entry(name));
  }
  const std::string name = get_staging_name(destination_name_);
  return check_call(::unlinkat(parent_->get_descriptor(), name.c_str(), AT_REMOVEDIR),
                    "remove the staging directory");
}

Result<> StagingDirectory::discard_entry(const std::string& name) const {
  return discard_tree(file_, name, join_path(path_, name), thread_count_);
}

}  // namespace rollfs
