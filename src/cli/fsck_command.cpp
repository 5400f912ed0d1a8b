#include "cli/fsck_command.h"

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "cli/disk_task.h"
#include "fsck/fsck.h"

namespace rollfs {
namespace {

struct FsckArguments {
  std::string disk_url;
  bool prints_json = false;
};

std::string format_json(const FsckReport& report) {
  const nlohmann::ordered_json object{{"is_clean", report.is_clean()},
                                      {"problem_count", report.problem_count},
                                      {"problems", report.problems},
                                      {"was_shut_down_cleanly", report.was_shut_down_cleanly},
                                      {"unreplayed_log_count", report.unreplayed_log_count},
                                      {"file_count", report.file_count},
                                      {"directory_count", report.directory_count},
                                      {"orphan_count", report.orphan_count},
                                      {"used_block_count", report.used_block_count},
                                      {"used_record_count", report.used_record_count},
                                      {"leaked_block_count", report.leaked_block_count},
                                      {"leaked_record_count", report.leaked_record_count}};
  // A problem may quote a file name that is not UTF-8.
  return object.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

Task<Result<>> print_report(Environment environment, BlockDevice& disk, bool prints_json) {
  const FsckReport report = CO_TRY(co_await check_volume(environment, disk));
  fmt::print("{}\n", prints_json ? format_json(report) : boost::trim_copy(report.to_string()));
  if (!report.is_clean()) {
    co_return make_error(kErrorCorrupt, "fsck found {} problems; the first is: {}",
                         report.problem_count, report.problems.front());
  }
  co_return {};
}

}  // namespace

Result<> run_fsck(const std::string& disk_url, bool prints_json) {
  return run_disk_task(disk_url, [&](Environment environment, BlockDevice& disk) {
    return print_report(environment, disk, prints_json);
  });
}

void add_fsck_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<FsckArguments>();
  CLI::App* command = app.add_subcommand(
      "fsck", "Check an unmounted volume for inconsistencies and leaked space; never writes");
  command->add_option("DISK", arguments->disk_url, kDiskArgumentDescription)->required();
  command->add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command->footer("Example:\n  rollfs fsck tcp://127.0.0.1:7600");
  command->callback([arguments, &action] {
    action = [arguments] { return run_fsck(arguments->disk_url, arguments->prints_json); };
  });
}

}  // namespace rollfs
