#include "cli/disk_check_command.h"

#include <nlohmann/json.hpp>

#include "base/parse.h"
#include "cli/disk_task.h"
#include "disk/content_signature.h"
#include "node/admin/disk_check.h"

namespace rollfs {
namespace {

struct CheckArguments {
  std::string disk_location;
  bool prints_json = false;
};

std::string format_key(ReservationKey key) { return fmt::format("{:#x}", key); }

void print_json(const BlockDevice& disk, const DiskCheckReport& report) {
  nlohmann::ordered_json object{{"size", disk.get_size()},
                                {"sector_size", disk.get_sector_size()},
                                {"previous_holder", nullptr},
                                {"holder", format_key(report.holder)},
                                {"has_tested_other_host", report.has_tested_other_host}};
  if (report.previous_holder) {
    object["previous_holder"] = format_key(*report.previous_holder);
  }
  fmt::print("{}\n", object.dump(2));
}

void print_text(const BlockDevice& disk, const DiskCheckReport& report) {
  fmt::print("{}, sectors of {} bytes\n", format_size(disk.get_size()), disk.get_sector_size());
  fmt::print("reservation found: {}\n",
             report.previous_holder ? format_key(*report.previous_holder) : "none");
  fmt::print("passed: registration, with persistence through power loss reported as active\n");
  fmt::print("passed: reservation, and a write as its holder\n");
  for (const char* test : {"rejection of an unregistered write", "preempt-and-abort of a holder"}) {
    fmt::print("{}: {}\n", report.has_tested_other_host ? "passed" : "NOT TESTED", test);
  }
  fmt::print("reservation left: {}\n", format_key(report.holder));
  if (!report.has_tested_other_host) {
    fmt::print("Run the command on another host now, to complete the check.\n");
  }
}

Task<Result<>> check_and_print(Environment environment, BlockDevice& disk, bool prints_json) {
  const DiskCheckReport report = CO_TRY(co_await check_disk(environment, disk));
  (prints_json ? print_json : print_text)(disk, report);
  co_return {};
}

Result<> run_check(const CheckArguments& arguments) {
  TRY(check_no_foreign_signature(arguments.disk_location));
  return run_disk_task(arguments.disk_location, [&](Environment environment, BlockDevice& disk) {
    return check_and_print(environment, disk, arguments.prints_json);
  });
}

}  // namespace

void add_disk_check_command(CLI::App& disk, CommandAction& action) {
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App* command =
      disk.add_subcommand("check", "Test that an unused disk can fence a node; changes no data");
  command->add_option("DISK", arguments->disk_location, kDiskArgumentDescription)->required();
  command->add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command->footer(
      "Run it on one host, then on another. To test persistence, restart the array in between: "
      "the\n"
      "second run must find the reservation that the first one left.\n\n"
      "Example:\n  rollfs disk check /dev/mapper/farm");
  bind_action(*command, action, run_check, arguments);
}

}  // namespace rollfs
