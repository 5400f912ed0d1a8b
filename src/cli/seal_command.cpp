#include "cli/seal_command.h"

#include <fts.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/seal_xattr.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

// Concurrent seals share a commit.
constexpr size_t kThreadCount = 16;

struct SealArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
  bool marks_directories = false;
  bool unmarks_directories = false;
  bool prints_json = false;
};

std::string describe_refusal(int error_code) {
  switch (error_code) {
    case ETXTBSY:
      return "it is open for writing on some node";
    case EPERM:
      return "only its owner and root may do that";
    case EOPNOTSUPP:
      return "it is not on a rollfs volume of disk format 2; see `rollfs upgrade finalize --help`";
    case EIO:
      return "it may have lost data; after a check of its content, `sync FILE` accepts that";
    default:
      return std::generic_category().message(error_code);
  }
}

class TreeSealer {
 public:
  TreeSealer(const SealArguments& arguments, FTS* walk) : arguments_(arguments), walk_(walk) {}

  // Several threads may call it.
  void seal_entries() {
    std::unique_lock lock(mutex_);
    while (const FTSENT* const entry = find_next_entry()) {
      const std::string path = entry->fts_path;
      const bool is_directory = entry->fts_info == FTS_D;
      const bool follows_link = entry->fts_level == FTS_ROOTLEVEL;
      lock.unlock();
      const int error_code = change_seal(path, is_directory, follows_link);
      lock.lock();
      if (error_code != 0) {
        add_failure(path, describe_refusal(error_code));
      } else {
        ++(is_directory ? directory_count_ : file_count_);
      }
    }
  }

  Result<> print_result() const {
    if (arguments_.prints_json) {
      const Json result{{"file_count", file_count_},
                        {"directory_count", directory_count_},
                        {"failures", failures_}};
      fmt::print("{}\n", result.dump(2, ' ', false, Json::error_handler_t::replace));
    } else if (changes_directories()) {
      fmt::print("sealed files: {}; {} directories: {}\n", file_count_,
                 arguments_.marks_directories ? "marked" : "unmarked", directory_count_);
    } else {
      fmt::print("sealed files: {}\n", file_count_);
    }
    if (!failures_.empty()) {
      return make_error(ECANCELED, "failed paths: {}", failures_.size());
    }
    return {};
  }

 private:
  [[nodiscard]] bool changes_directories() const {
    return arguments_.marks_directories || arguments_.unmarks_directories;
  }

  // Returns the cause of a refusal, or null.
  [[nodiscard]] const char* check_argument(const FTSENT& entry) const {
    if (entry.fts_info == FTS_D && !arguments_.is_recursive && !changes_directories()) {
      return "it is a directory; use --recursive or --on-close";
    }
    if (entry.fts_info == FTS_D || entry.fts_info == FTS_DP) {
      return nullptr;
    }
    if (changes_directories()) {
      return "--on-close and --no-on-close need a directory";
    }
    return entry.fts_info == FTS_F ? nullptr : "it is not a regular file";
  }

  const FTSENT* find_next_entry() {
    while (FTSENT* const entry = ::fts_read(walk_)) {
      const bool is_directory = entry->fts_info == FTS_D;
      const bool is_argument = entry->fts_level == FTS_ROOTLEVEL;
      if (is_directory && !arguments_.is_recursive) {
        ::fts_set(walk_, entry, FTS_SKIP);
      }
      if (entry->fts_info == FTS_DNR || entry->fts_info == FTS_ERR || entry->fts_info == FTS_NS) {
        add_failure(entry->fts_path, std::generic_category().message(entry->fts_errno));
      } else if (const char* const cause = is_argument ? check_argument(*entry) : nullptr) {
        add_failure(entry->fts_path, cause);
      } else if (is_directory ? changes_directories()
                              : entry->fts_info == FTS_F && !arguments_.unmarks_directories) {
        return entry;
      }
    }
    return nullptr;
  }

  // Returns 0 or an errno.
  [[nodiscard]] int change_seal(const std::string& path, bool is_directory,
                                bool follows_link) const {
    const std::string_view value = is_directory ? kSealOnCloseValue : kSealedValue;
    const int result =
        arguments_.unmarks_directories
            ? (follows_link ? ::removexattr : ::lremovexattr)(path.c_str(), kSealXattr)
            : (follows_link ? ::setxattr : ::lsetxattr)(path.c_str(), kSealXattr, value.data(),
                                                        value.size(), 0);
    return result == 0 ? 0 : errno;
  }

  void add_failure(const std::string& path, const std::string& cause) {
    fmt::print(stderr, "rollfs: cannot seal {}: {}\n", path, cause);
    failures_.push_back({{"path", path}, {"error", cause}});
  }

  const SealArguments& arguments_;
  std::mutex mutex_;  // Guards the following members.
  FTS* walk_;
  uint64_t file_count_ = 0;
  uint64_t directory_count_ = 0;
  Json failures_ = Json::array();
};

Result<> run_seal(SealArguments arguments) {
  std::vector<char*> paths(arguments.paths.size() + 1);
  std::ranges::transform(arguments.paths, paths.begin(), [](auto& path) { return path.data(); });
  const std::unique_ptr<FTS, decltype(&::fts_close)> walk(
      ::fts_open(paths.data(), FTS_PHYSICAL | FTS_COMFOLLOW | FTS_NOCHDIR | FTS_XDEV, nullptr),
      ::fts_close);
  if (!walk) {
    return make_system_error("cannot open the paths");
  }
  TreeSealer sealer(arguments, walk.get());
  std::vector<std::jthread> threads(
      arguments.is_recursive ? kThreadCount : std::min(kThreadCount, arguments.paths.size()));
  std::ranges::generate(threads, [&] { return std::jthread(&TreeSealer::seal_entries, &sealer); });
  threads.clear();
  return sealer.print_result();
}

}  // namespace

void add_seal_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<SealArguments>();
  CLI::App* command =
      app.add_subcommand("seal", "Make files immutable, so that the kernel can cache their data");
  command->add_option("PATH", arguments->paths, "Files or directories on a mount")->required();
  command->add_flag("-r,--recursive", arguments->is_recursive,
                    "Include everything below each directory, without following symbolic links");
  CLI::Option* on_close = command->add_flag(
      "--on-close", arguments->marks_directories,
      "Mark directories, whose new files are sealed at their last writable close");
  command
      ->add_flag("--no-on-close", arguments->unmarks_directories,
                 "Remove that mark, and seal nothing")
      ->excludes(on_close);
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer(R"(A seal is permanent. A sealed file can still be renamed, replaced and removed.

Examples:
  rollfs seal --recursive /mnt/farm/software/blender-4.2
  rollfs seal --on-close /mnt/farm/shows/alpha/published)");
  bind_action(*command, action, run_seal, arguments);
}

}  // namespace rollfs
