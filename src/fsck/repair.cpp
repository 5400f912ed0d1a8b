#include "fsck/repair.h"

#include <cctype>

#include "fsck/exclusive_access.h"
#include "fsck/passes.h"
#include "fsck/repair_logs.h"
#include "fsck/repair_passes.h"
#include "fsck/superblock_recovery.h"
#include "membership/write_superblock.h"

namespace rollfs {
namespace {

// Returns false if it has only erased stale inodes, whose claims are still in `context`.
Task<Result<bool>> rebuild_metadata(RepairContext& context, bool erases_stale_inodes) {
  CO_TRY(co_await read_unused_units(context));
  CO_TRY(co_await scan_records(context));
  const std::vector<RecordNumber> stale_inodes =
      CO_TRY(co_await connect_namespace(context, erases_stale_inodes));
  if (!stale_inodes.empty()) {
    for (const RecordNumber number : stale_inodes) {
      context.add_action("inode {}: erased it, because it has no name and its record is free",
                         number);
    }
    CO_TRY(co_await context.erase_records(stale_inodes));
    co_return false;
  }
  CO_TRY(co_await find_owners_of_unused_blocks(context));
  CO_TRY(co_await protect_snapshots(context));
  CO_TRY(co_await rewrite_inodes(context));
  CO_TRY(co_await rebuild_dead_lists(context));
  CO_TRY(co_await rebuild_quota_table(context));
  CO_TRY(co_await rebuild_groups(context));
  CO_TRY(co_await rebuild_slots(context));
  co_return true;
}

// A file name can contain a line feed.
std::string format_line(std::string_view prefix, std::string_view text) {
  std::string line = fmt::format("{}: ", prefix);
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    line += std::iscntrl(code) != 0 || character == '\\' ? fmt::format("\\x{:02x}", code)
                                                         : std::string(1, character);
  }
  return line + '\n';
}

}  // namespace

void RepairReport::print_line(std::string_view prefix, std::string_view text) {
  if (handle_line && output_status) {
    output_status = handle_line(format_line(prefix, text));
  }
}

void RepairReport::add_action(std::string action) {
  print_line("repair", action);
  actions.push_back(std::move(action));
}

std::string RepairReport::format_summary() const {
  return fmt::format("found {} problems and made {} repairs\n{}", before.problem_count,
                     actions.size(), after.to_string());
}

std::string RepairReport::to_string() const {
  std::string text;
  for (const std::string& problem : before.problems) {
    text += format_line("found", problem);
  }
  for (const std::string& action : actions) {
    text += format_line("repair", action);
  }
  return text + format_summary();
}

Task<Result<RepairReport>> repair_volume(Environment environment, BlockDevice& disk,
                                         ProgressHandler handle_progress,
                                         ReportLineHandler handle_line) {
  RepairReport report{.handle_line = std::move(handle_line)};
  Superblock superblock = CO_TRY(co_await recover_superblock(disk, report));
  const bool was_interrupted = std::exchange(superblock.is_under_repair, true);
  ExclusiveAccess access(environment, disk, superblock);
  CO_TRY(co_await access.acquire(report));
  BlockDevice& volume_disk = access.get_volume_disk();
  bool has_damaged_log = false;
  DamageList damage_list;
  {
    RepairContext context(environment, volume_disk, superblock, handle_progress, report);
    has_damaged_log = CO_TRY(co_await salvage_logs(context, access));
    damage_list = CO_TRY(co_await read_file_damage(context));
  }
  CO_TRY(co_await access.quarantine_ranges({}, report));

  // Without members, an orphan is a problem, and so the repair frees it.
  const View empty_view;
  report.before = report.after = CO_TRY(co_await run_check_passes(
      environment.loop, volume_disk, superblock, empty_view, handle_progress));
  for (const std::string& problem : report.before.problems) {
    report.print_line("found", problem);
  }
  if (!report.before.is_clean() || was_interrupted || has_damaged_log) {
    // An interrupted repair or a lost log entry can leave a live inode without its name and bit.
    bool erases_stale_inodes = !was_interrupted && !has_damaged_log;
    for (bool is_rebuilt = false; !is_rebuilt; erases_stale_inodes = false) {
      RepairContext context(environment, volume_disk, superblock, handle_progress, report);
      context.withheld_ranges = access.get_view().quarantine.withheld_ranges;
      context.damage_list = damage_list;
      is_rebuilt = CO_TRY(co_await rebuild_metadata(context, erases_stale_inodes));
      CO_TRY(co_await access.quarantine_ranges({}, report));
    }
    Superblock provisional = superblock;
    provisional.has_unwritten_extents = true;  // This check counts them.
    report.after = CO_TRY(co_await run_check_passes(environment.loop, volume_disk, provisional,
                                                    empty_view, handle_progress));
  }
  superblock.has_shared_blocks = report.after.has_shared_blocks;
  if (superblock.has_shared_blocks) {
    report.add_action(
        "blocks still have two owners, so the space of removed files stays allocated until the "
        "next repair");
  }
  CO_TRY(report.output_status);
  superblock.is_under_repair = false;
  superblock.has_unwritten_extents = report.after.preallocated_file_count > 0 ||
                                     (superblock.has_unwritten_extents && !report.after.is_clean());
  CO_TRY(co_await write_superblock(disk, superblock));
  CO_TRY(co_await access.release());
  co_return report;
}

}  // namespace rollfs
