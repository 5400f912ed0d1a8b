#include "cli/fsck_command.h"

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "cli/disk_task.h"
#include "fsck/repair.h"

namespace rollfs {
namespace {

struct FsckArguments {
  std::string disk_url;
  bool prints_json = false;
  bool repairs_volume = false;
  bool verifies_data = false;
};

nlohmann::ordered_json to_json(const FsckReport& report) {
  return {{"is_clean", report.is_clean()},
          {"problem_count", report.problem_count},
          {"problems", report.problems},
          {"has_backup_superblock", report.has_backup_superblock},
          {"was_shut_down_cleanly", report.was_shut_down_cleanly},
          {"unreplayed_log_count", report.unreplayed_log_count},
          {"file_count", report.file_count},
          {"directory_count", report.directory_count},
          {"orphan_count", report.orphan_count},
          {"used_block_count", report.used_block_count},
          {"used_record_count", report.used_record_count},
          {"leaked_block_count", report.leaked_block_count},
          {"leaked_record_count", report.leaked_record_count}};
}

nlohmann::ordered_json to_json(const RepairReport& report) {
  nlohmann::ordered_json object = to_json(report.after);
  object["found_problem_count"] = report.before.problem_count;
  object["found_problems"] = report.before.problems;
  object["repair_count"] = report.actions.size();
  object["repairs"] = report.actions;
  return object;
}

template <typename Report>
void print_report(const Report& report, const std::string& text, bool prints_json) {
  // A problem may quote a file name that is not UTF-8.
  fmt::print("{}\n", prints_json ? to_json(report).dump(2, ' ', /*ensure_ascii=*/false,
                                                        nlohmann::json::error_handler_t::replace)
                                 : boost::trim_copy(text));
}

Task<Result<>> run_check(Environment environment, BlockDevice& disk, bool prints_json,
                         bool verifies_data) {
  const FsckReport report = CO_TRY(co_await check_volume(
      environment, disk, make_progress_printer(environment.loop, 10s), verifies_data));
  print_report(report, report.to_string(), prints_json);
  if (!report.is_clean()) {
    co_return make_error(kErrorCorrupt,
                         "fsck found {} problems, which --repair corrects unless they are in file "
                         "data; the first is: {}",
                         report.problem_count, report.problems.front());
  }
  co_return {};
}

Result<> write_line(std::FILE* stream, std::string_view line) {
  if (std::fwrite(line.data(), line.size(), 1, stream) != 1 || std::fflush(stream) != 0) {
    return make_error(errno, "cannot print the report of the repair; run it again");
  }
  return {};
}

Task<Result<>> run_repair(Environment environment, BlockDevice& disk, bool prints_json) {
  const RepairReport report =
      CO_TRY(co_await repair_volume(environment, disk, make_progress_printer(environment.loop, 0s),
                                    std::bind_front(write_line, prints_json ? stderr : stdout)));
  print_report(report, report.format_summary(), prints_json);
  if (!report.after.is_clean()) {
    co_return make_error(kErrorCorrupt,
                         "{} problems remain; mount the volume, remove some files that the report "
                         "does not name, and repair it again",
                         report.after.problem_count);
  }
  co_return {};
}

}  // namespace

Result<> run_fsck(const std::string& disk_url, bool prints_json, bool repairs_volume,
                  bool verifies_data) {
  return run_disk_task(disk_url, [&](Environment environment, BlockDevice& disk) {
    return repairs_volume ? run_repair(environment, disk, prints_json)
                          : run_check(environment, disk, prints_json, verifies_data);
  });
}

void add_fsck_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<FsckArguments>();
  CLI::App* command = app.add_subcommand(
      "fsck", "Check an unmounted volume for inconsistencies and leaked space, or repair it");
  command->add_option("DISK", arguments->disk_url, kDiskArgumentDescription)->required();
  command->add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command->add_flag("--repair", arguments->repairs_volume,
                    "Replay the logs and correct every problem; without it, fsck never writes");
  command
      ->add_flag("--verify-data", arguments->verifies_data,
                 "Also read all file data and verify its checksums")
      ->excludes("--repair");
  command->footer(
      "Examples:\n  rollfs fsck tcp://127.0.0.1:7600\n  rollfs fsck tcp://127.0.0.1:7600 --repair");
  command->callback([arguments, &action] {
    action = [arguments] {
      return run_fsck(arguments->disk_url, arguments->prints_json, arguments->repairs_volume,
                      arguments->verifies_data);
    };
  });
}

}  // namespace rollfs
