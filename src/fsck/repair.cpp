#include "fsck/repair.h"

#include "fsck/exclusive_access.h"
#include "fsck/passes.h"
#include "fsck/repair_passes.h"
#include "fsck/superblock_recovery.h"
#include "membership/write_superblock.h"

namespace rollfs {
namespace {

Task<Result<>> rebuild_metadata(RepairContext& context) {
  CO_TRY(co_await scan_records(context));
  CO_TRY(co_await connect_namespace(context));
  CO_TRY(co_await rewrite_inodes(context));
  CO_TRY(co_await rebuild_groups(context));
  co_return co_await rebuild_slots(context);
}

}  // namespace

void RepairReport::add_action(std::string action) {
  if (++action_count <= kMaxListedActionCount) {
    actions.push_back(std::move(action));
  }
}

std::string RepairReport::to_string() const {
  std::string text;
  for (const std::string& problem : before.problems) {
    text += fmt::format("found: {}\n", problem);
  }
  for (const std::string& action : actions) {
    text += fmt::format("repair: {}\n", action);
  }
  return text + fmt::format("found {} problems and made {} repairs\n{}", before.problem_count,
                            action_count, after.to_string());
}

Task<Result<RepairReport>> repair_volume(Environment environment, BlockDevice& disk,
                                         ProgressHandler handle_progress) {
  RepairReport report;
  Superblock superblock = CO_TRY(co_await recover_superblock(disk, report));
  ExclusiveAccess access(environment, disk, superblock);
  CO_TRY(co_await access.acquire(report));
  {
    RepairContext context(environment, disk, superblock, handle_progress, report);
    CO_TRY(co_await salvage_logs(context));
  }

  // Without members, an orphan is a problem, and so the repair frees it.
  const View empty_view;
  report.before = report.after = CO_TRY(
      co_await run_check_passes(environment.loop, disk, superblock, empty_view, handle_progress));
  if (!report.before.is_clean() || superblock.is_under_repair) {
    superblock.is_under_repair = true;
    superblock.has_unwritten_extents = true;  // Until the second check has counted them.
    CO_TRY(co_await write_superblock(disk, superblock));
    {
      RepairContext context(environment, disk, superblock, handle_progress, report);
      CO_TRY(co_await rebuild_metadata(context));
    }
    report.after = CO_TRY(
        co_await run_check_passes(environment.loop, disk, superblock, empty_view, handle_progress));
  }
  superblock.is_under_repair = false;
  if (report.after.is_clean()) {
    superblock.has_unwritten_extents = report.after.preallocated_file_count > 0;
  }
  CO_TRY(co_await write_superblock(disk, superblock));
  CO_TRY(co_await access.release());
  co_return report;
}

}  // namespace rollfs
