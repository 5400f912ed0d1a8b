#include "trees/tree_walker.h"

#include <dirent.h>

#include <condition_variable>
#include <optional>
#include <ranges>

#include "base/parallel.h"
#include "base/resource_limits.h"

namespace rollfs {
namespace {

struct OpenDirectory {
  std::shared_ptr<OpenDirectory> parent;  // Null for the top.
  std::string name;
  std::string path;
  PinnedFile file;
  std::unique_ptr<DirectoryVisitor> visitor;
  std::mutex stream_mutex;
  std::unique_ptr<DIR, decltype(&::closedir)> stream{nullptr, ::closedir};
  std::atomic<bool> has_moved = false;
  // The mutex of the walker guards these.
  size_t worker_count = 0;
  size_t subdirectory_count = 0;  // Those that are open.
  bool is_listed = false;
};

struct ListedEntry {
  std::string name;
  bool may_be_directory = false;
};

class TreeWalker {
 public:
  TreeWalker(const PinnedFile& top_parent, DirectoryVisitor& top_visitor,
             const WalkOptions& options, TreeReport& report)
      : top_parent_(top_parent), top_visitor_(top_visitor), options_(options), report_(report) {}

  void run(const std::string& name) {
    visit_entry(nullptr, name);
    if (!is_finished()) {
      run_on_threads(options_.thread_count, options_.thread_count,
                     [this](size_t /*index*/) { run_worker(); });
    }
  }

 private:
  using DirectoryPointer = std::shared_ptr<OpenDirectory>;

  [[nodiscard]] bool is_finished() const { return unlisted_.empty() && busy_worker_count_ == 0; }
  [[nodiscard]] const PinnedFile& get_file(const DirectoryPointer& directory) const {
    return directory ? directory->file : top_parent_;
  }
  [[nodiscard]] DirectoryVisitor& get_visitor(const DirectoryPointer& directory) const {
    return directory ? *directory->visitor : top_visitor_;
  }

  void run_worker() {
    std::unique_lock lock(mutex_);
    while (true) {
      state_signal_.wait(lock, [this] { return !unlisted_.empty() || is_finished(); });
      if (is_finished()) {
        state_signal_.notify_all();
        return;
      }
      // The newest among those with the fewest workers: depth first, in many directories at once.
      DirectoryPointer directory = *std::ranges::min_element(std::views::reverse(unlisted_), {},
                                                             &OpenDirectory::worker_count);
      ++directory->worker_count;
      ++busy_worker_count_;
      lock.unlock();
      const std::optional<ListedEntry> entry = read_entry(*directory);
      if (entry && (entry->may_be_directory ||
                    !directory->visitor->try_visit_name(directory->file, entry->name))) {
        visit_entry(directory, entry->name);
      }
      lock.lock();
      --directory->worker_count;
      if (!entry && !std::exchange(directory->is_listed, true)) {
        std::erase(unlisted_, directory);
      }
      while (directory && directory->is_listed && directory->worker_count == 0 &&
             directory->subdirectory_count == 0) {
        lock.unlock();
        leave_directory(*directory);
        directory = DirectoryPointer(directory->parent);
        lock.lock();
        if (directory) {
          --directory->subdirectory_count;
        }
      }
      --busy_worker_count_;
    }
  }

  std::optional<ListedEntry> read_entry(OpenDirectory& directory) {
    const std::scoped_lock lock(directory.stream_mutex);
    while (directory.stream && !is_stopped_ && verify_names(directory)) {
      errno = 0;
      const dirent* const entry = ::readdir(directory.stream.get());  // NOLINT(*-mt-unsafe)
      if (entry == nullptr) {
        if (errno != 0) {
          add_failure(*directory.visitor, directory.path, make_system_error("cannot list").value());
        }
        break;
      }
      if (std::string name = static_cast<const char*>(entry->d_name); is_entry_name(name)) {
        return ListedEntry{std::move(name), entry->d_type == DT_DIR || entry->d_type == DT_UNKNOWN};
      }
    }
    directory.stream.reset();
    return std::nullopt;
  }

  // The kernel answers from its cache of names.
  bool verify_names(OpenDirectory& directory) {
    for (OpenDirectory* next = &directory; next != nullptr; next = next->parent.get()) {
      struct statx status{};
      const int result = ::statx(get_file(next->parent).get_descriptor(), next->name.c_str(),
                                 AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_INO, &status);
      if ((result != 0 || status.stx_ino != next->file.get_status().st_ino) &&
          !next->has_moved.exchange(true)) {
        add_failure(get_visitor(next->parent), next->path,
                    result != 0 && errno != ENOENT
                        ? make_system_error("cannot look it up again").value()
                        : Error{ESTALE, "another program has moved or removed the directory"});
      }
      if (next->has_moved) {
        return false;
      }
    }
    return true;
  }

  void visit_entry(const DirectoryPointer& parent, const std::string& name) {
    const std::string path = parent ? join_path(parent->path, name) : "";
    Result<PinnedFile> file = PinnedFile::open_entry(get_file(parent).get_descriptor(), name);
    Result<> result;
    if (!file) {
      result = parent && file.error().code == ENOENT ? Result<>() : Failure(file.error());
    } else if (file->is_directory()) {
      result = enter_directory(parent, name, path, std::move(*file));
    } else {
      result = get_visitor(parent).visit_file({get_file(parent), name, path, *file});
    }
    if (!result) {
      add_failure(get_visitor(parent), path, result.error());
    }
  }

  Result<> enter_directory(const DirectoryPointer& parent, const std::string& name,
                           const std::string& path, PinnedFile file) {
    const auto directory = std::make_shared<OpenDirectory>();
    directory->visitor =
        TRY(get_visitor(parent).enter_directory({get_file(parent), name, path, file}));
    if (!directory->visitor) {
      return {};
    }
    if (Result<FileDescriptor> descriptor = file.reopen(O_RDONLY)) {
      directory->stream.reset(::fdopendir(descriptor->get()));
      TRY(check_call(directory->stream ? descriptor->release() : -1, "list"));
    } else {
      add_failure(*directory->visitor, path, descriptor.error());
    }
    directory->parent = parent;
    directory->name = name;
    directory->path = path;
    directory->file = std::move(file);
    const std::scoped_lock lock(mutex_);
    if (parent) {
      ++parent->subdirectory_count;
    }
    unlisted_.push_back(directory);
    state_signal_.notify_all();
    return {};
  }

  void leave_directory(OpenDirectory& directory) {
    if (is_stopped_ || !verify_names(directory)) {
      return;
    }
    if (const Result<> result = directory.visitor->leave_directory(
            {get_file(directory.parent), directory.name, directory.path, directory.file});
        !result) {
      add_failure(get_visitor(directory.parent), directory.path, result.error());
    }
  }

  void add_failure(DirectoryVisitor& visitor, const std::string& path, const Error& error) {
    visitor.handle_failure(error);
    report_.add_failure(join_path(options_.display_path, path), error);
    if (std::ranges::count(kFatalErrors, error.code) > 0 && !is_stopped_.exchange(true)) {
      report_.add_failure(options_.display_path, {ECANCELED, "skipped the remaining entries"});
    }
  }

  static constexpr std::array kFatalErrors{ENOTCONN, ECONNABORTED, ENOSPC, EDQUOT, EROFS, EPIPE};

  const PinnedFile& top_parent_;
  DirectoryVisitor& top_visitor_;
  const WalkOptions& options_;
  TreeReport& report_;
  std::atomic<bool> is_stopped_ = false;
  std::mutex mutex_;  // Guards the following members.
  std::condition_variable state_signal_;
  std::vector<DirectoryPointer> unlisted_;  // The directories with unread entries, oldest first.
  size_t busy_worker_count_ = 0;
};

}  // namespace

void walk_tree(const PinnedFile& parent, const std::string& name, DirectoryVisitor& visitor,
               const WalkOptions& options, TreeReport& report) {
  raise_soft_limit(RLIMIT_NOFILE);
  TreeWalker(parent, visitor, options, report).run(name);
}

}  // namespace rollfs
