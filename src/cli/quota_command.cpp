#include "cli/quota_command.h"

#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>

#include "base/parse.h"
#include "cli/parsed_option.h"
#include "format/quota.h"
#include "monitor/quota_listing.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/quota_commands.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kNoLimit = "none";

struct QuotaArguments {
  std::string mountpoint;
  std::optional<std::string> user;
  std::optional<std::string> group;
  std::optional<std::string> path;
  std::optional<uint32_t> project_id;
  std::optional<uint64_t> block_count;
  std::optional<uint64_t> inode_count;
  bool includes_unlimited = false;
  bool repairs = false;
  bool prints_json = false;

  [[nodiscard]] bool has_target() const { return user || group || path; }
};

// Other tools take 0 for no limit, so it is refused rather than guessed.
Result<uint64_t> parse_limit(std::string_view text, Result<uint64_t> (*parse)(std::string_view),
                             uint64_t unit) {
  if (text == kNoLimit) {
    return kUnlimited;
  }
  const uint64_t value = TRY(parse(text));
  if (value < unit) {
    return make_error(EINVAL, "'{}' is below the smallest limit, {}; '{}' removes a limit", text,
                      unit, kNoLimit);
  }
  return value / unit;
}

Result<uint64_t> parse_block_limit(std::string_view text) {
  return parse_limit(text, parse_size, kBlockSize);
}

Result<uint64_t> parse_inode_limit(std::string_view text) {
  return parse_limit(text, parse_count, 1);
}

// NOLINTBEGIN(concurrency-mt-unsafe): the command has one thread.
Result<uint64_t> resolve_owner(const std::string& name, QuotaType type) {
  if (const std::optional<uint32_t> id = parse_integer<uint32_t>(name)) {
    return *id;
  }
  if (type == QuotaType::kUser) {
    const passwd* user = ::getpwnam(name.c_str());
    return user != nullptr ? Result<uint64_t>(user->pw_uid)
                           : make_error(ENOENT, "unknown user '{}'", name);
  }
  const group* found = ::getgrnam(name.c_str());
  return found != nullptr ? Result<uint64_t>(found->gr_gid)
                          : make_error(ENOENT, "unknown group '{}'", name);
}
// NOLINTEND(concurrency-mt-unsafe)

// `path` is a path on this machine, or else one from `mountpoint`.
Result<uint64_t> resolve_directory(const std::filesystem::path& mountpoint,
                                   const std::filesystem::path& path) {
  for (const std::filesystem::path& candidate : {path, mountpoint / path.relative_path()}) {
    struct stat status{};
    if (::stat(candidate.c_str(), &status) == 0 && status.st_dev == get_device_number(mountpoint)) {
      return S_ISDIR(status.st_mode) && !path.empty()
                 ? Result<uint64_t>(status.st_ino)
                 : make_error(ENOTDIR, "'{}' is not a directory", path.native());
    }
  }
  return make_error(ENOENT, "the mount at {} has no directory '{}'", mountpoint.native(),
                    path.native());
}

Result<Json> make_request(const QuotaArguments& arguments, std::string_view command) {
  QuotaType type = QuotaType::kProject;
  Result<uint64_t> id = make_error(EINVAL, "one of --user, --group and --path is required");
  if (arguments.path) {
    id = resolve_directory(arguments.mountpoint, *arguments.path);
  } else if (arguments.has_target()) {
    type = arguments.user ? QuotaType::kUser : QuotaType::kGroup;
    id = resolve_owner(arguments.user.value_or(arguments.group.value_or("")), type);
  }
  const uint64_t number = TRY(id);
  return Json{{"command", command},
              {"type", kQuotaTypeNames.at(static_cast<size_t>(type))},
              {"id", number}};
}

Result<Json> request_quota(const QuotaArguments& arguments) {
  const Json request = TRY(make_request(arguments, kQuotaGetCommand));
  return call_daemon(arguments.mountpoint, request, kClusterCommandTimeout);
}

void print_quota(const QuotaArguments& arguments, Json quota) {
  add_quota_name(quota);
  fmt::print("{}", arguments.prints_json
                       ? quota.dump(2) + "\n"
                       : format_quota_listing(Json::array({quota}), quota.at("is_exact")));
}

Result<> run_set(const QuotaArguments& arguments) {
  if (!arguments.block_count && !arguments.inode_count) {
    return make_error(EINVAL, "--capacity or --inodes is required");
  }
  Json request = TRY(make_request(arguments, kQuotaSetCommand));
  if (arguments.block_count) {
    request["block_count"] = *arguments.block_count;
  }
  if (arguments.inode_count) {
    request["inode_count"] = *arguments.inode_count;
  }
  print_quota(arguments, TRY(call_daemon(arguments.mountpoint, request, kNoControlTimeout)));
  return {};
}

Result<> run_delete(const QuotaArguments& arguments) {
  const Json request = arguments.project_id ? Json{{"command", kQuotaDeleteCommand},
                                                   {"project_id", *arguments.project_id}}
                                            : TRY(make_request(arguments, kQuotaDeleteCommand));
  const Json answer = TRY(call_daemon(arguments.mountpoint, request, kNoControlTimeout));
  fmt::print("{}\n", arguments.prints_json ? answer.dump() : "deleted the quota");
  return {};
}

Result<> run_list(const QuotaArguments& arguments) {
  Json listing;
  if (arguments.has_target()) {
    const Json quota = TRY(request_quota(arguments));
    listing = {{"quotas", Json::array({quota})}, {"is_exact", quota.at("is_exact")}};
  } else {
    listing = TRY(call_daemon(
        arguments.mountpoint,
        {{"command", kQuotaListCommand}, {"includes_unlimited", arguments.includes_unlimited}},
        kClusterCommandTimeout));
  }
  std::ranges::for_each(listing.at("quotas"), add_quota_name);
  fmt::print("{}", arguments.prints_json
                       ? listing.dump(2) + "\n"
                       : format_quota_listing(listing.at("quotas"), listing.at("is_exact")));
  return {};
}

Result<> run_get(const QuotaArguments& arguments) {
  if (!arguments.has_target()) {
    return run_list(arguments);
  }
  print_quota(arguments, TRY(request_quota(arguments)));
  return {};
}

Result<> run_check(const QuotaArguments& arguments) {
  const Json target = arguments.has_target() ? TRY(request_quota(arguments)) : Json();
  Json result = TRY(call_daemon(arguments.mountpoint,
                                {{"command", kQuotaCheckCommand}, {"repairs", arguments.repairs}},
                                kNoControlTimeout));
  if (arguments.has_target()) {
    result["account_count"] = 1;
    for (const char* list : {"busy_accounts", "wrong_accounts"}) {
      std::erase_if(result.at(list).get_ref<Json::array_t&>(), [&](const Json& account) {
        return account.at("type") != target.at("type") || account.at("id") != target.at("id");
      });
    }
  }
  fmt::print("{}", arguments.prints_json ? result.dump(2) + "\n"
                                         : format_quota_check(result, arguments.repairs));
  if (const size_t count = result.at("wrong_accounts").size(); count > 0 && !arguments.repairs) {
    return make_error(kErrorCorrupt, "{} quota accounts are wrong; --repair corrects them", count);
  }
  return {};
}

}  // namespace

void add_quota_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<QuotaArguments>();
  CLI::App* quota =
      app.add_subcommand("quota", "Limit the space and inodes of directories, users and groups");
  quota->require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* description,
                                  Result<> (*run_command)(const QuotaArguments&),
                                  const char* example_options) {
    CLI::App* command = quota->add_subcommand(name, description);
    command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
    CLI::Option* user = command->add_option("--user", arguments->user, "A user name or ID");
    CLI::Option* group =
        command->add_option("--group", arguments->group, "A group name or ID")->excludes(user);
    command
        ->add_option("--path", arguments->path,
                     "A directory, by its path on this machine or from MOUNTPOINT")
        ->excludes(user, group);
    command->add_flag("--json", arguments->prints_json, "Print JSON");
    command->footer(fmt::format("Example:\n  rollfs quota {} /mnt/farm{}", name, example_options));
    bind_action(*command, action, run_command, arguments);
    return command;
  };
  CLI::App* set =
      add_subcommand("set", "Set limits, and wait until every node enforces them", run_set,
                     " --path /mnt/farm/shows/alpha --capacity 10T --inodes 5M");
  add_parsed_option(*set, "--capacity", arguments->block_count, parse_block_limit,
                    "The limit of the allocated bytes, or `none`")
      ->type_name("SIZE");
  add_parsed_option(*set, "--inodes", arguments->inode_count, parse_inode_limit,
                    "The limit of the files and directories, or `none`. K is 1,000")
      ->type_name("COUNT");
  add_subcommand("get", "Show the usage and the limits of one directory, user or group", run_get,
                 " --user alice");
  add_subcommand("list", "Show all limits and their usage", run_list, " --all")
      ->add_flag("--all", arguments->includes_unlimited,
                 "Include users and groups without a limit");
  add_subcommand("delete", "Remove the limits of one directory, user or group", run_delete,
                 " --group lighting")
      ->add_option("--project", arguments->project_id,
                   "The ID that `quota list` shows for a tree whose top directory is gone")
      ->excludes("--user", "--group", "--path");
  add_subcommand("check", "Compare the usage counters with the inodes", run_check, "")
      ->add_flag("--repair", arguments->repairs, "Correct all counters that are wrong");
}

}  // namespace rollfs
