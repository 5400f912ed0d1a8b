#include "fsck/fsck.h"

#include <algorithm>

#include "base/parse.h"
#include "fsck/passes.h"
#include "fsck/superblock_recovery.h"
#include "membership/lost_view.h"
#include "membership/quarantine/redirecting_device.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"

namespace rollfs {

void FsckReport::add_problem(std::string problem) {
  if (++problem_count <= kMaxListedProblemCount) {
    problems.push_back(std::move(problem));
  }
}

std::string FsckReport::to_string() const {
  std::string text;
  for (const std::string& problem : problems) {
    text += fmt::format("problem: {}\n", problem);
  }
  if (problem_count > problems.size()) {
    text += fmt::format("{} more problems are not listed\n", problem_count - problems.size());
  }
  if (!has_backup_superblock) {
    text += "warning: the backup superblock is missing or damaged; --repair writes it\n";
  }
  for (const std::string& name : damaged_snapshots) {
    text += fmt::format("warning: snapshot '{}' has unreadable files\n", name);
  }
  if (!was_shut_down_cleanly) {
    text += fmt::format("not shut down cleanly: checked as after the replay of {} logs\n",
                        unreplayed_log_count);
  }
  text += fmt::format("{} files, {} directories, {} orphans\n", file_count, directory_count,
                      orphan_count);
  text += fmt::format("used: {} blocks ({}), {} records\n", used_block_count,
                      format_size(used_block_count * kBlockSize), used_record_count);
  if (snapshot_count > 0 || retained_block_count > 0) {
    text += fmt::format("{} snapshots retain {} blocks ({})\n", snapshot_count,
                        retained_block_count, format_size(retained_block_count * kBlockSize));
  }
  text += fmt::format("leaked: {} blocks, {} records\n", leaked_block_count, leaked_record_count);
  text += is_clean() ? "the volume is clean\n"
                     : fmt::format("the volume has {} problems\n", problem_count);
  return text;
}

Task<Result<>> scan_volume(CheckContext& context, const View& view) {
  const Superblock& superblock = context.superblock;
  if (std::max(superblock.records_per_group, superblock.blocks_per_group) > UINT32_MAX) {
    co_return make_error(EOVERFLOW, "cannot check groups of {} records and {} blocks",
                         superblock.records_per_group, superblock.blocks_per_group);
  }
  context.report.was_shut_down_cleanly = view.is_clean_shutdown();
  CO_TRY(co_await load_logs(context, view));
  CO_TRY(co_await check_slots(context));
  CO_TRY(co_await scan_inodes(context));
  co_return co_await check_namespace(context);
}

Task<Result<FsckReport>> run_check_passes(EventLoop& loop, BlockDevice& disk,
                                          const Superblock& superblock, const View& view,
                                          ProgressHandler handle_progress, bool verifies_data) {
  CheckContext context(loop, disk, superblock, std::move(handle_progress));
  context.verifies_data = verifies_data;
  CO_TRY(co_await scan_volume(context, view));
  CO_TRY(co_await check_allocation(context));
  co_return std::move(context.report);
}

Task<Result<FsckReport>> check_volume(Environment environment, BlockDevice& disk,
                                      ProgressHandler handle_progress, bool verifies_data) {
  const Superblock superblock = CO_TRY(co_await read_superblock(disk));
  const View view = CO_TRY(co_await read_current_view(disk, superblock));
  const bool is_in_use = CO_TRY(co_await is_volume_in_use(environment, disk, superblock));
  if (is_in_use) {
    co_return make_error(EBUSY, "the volume is in use; unmount it on every node first");
  }

  RedirectingDevice volume_disk(environment.loop, disk, view.quarantine);
  FsckReport report = CO_TRY(co_await run_check_passes(
      environment.loop, volume_disk, superblock, view, std::move(handle_progress), verifies_data));
  const std::vector<Heartbeat> later_heartbeats =
      CO_TRY(co_await read_heartbeats_of_lost_view(disk, superblock, view));
  if (!later_heartbeats.empty()) {
    report.add_problem(fmt::format("the record of view {} is damaged", view.epoch + 1));
  }
  if (const auto damage = CO_TRY(co_await read_intact_superblock(disk)).primary_damage) {
    report.add_problem("only the backup superblock is intact: " + damage->to_string());
  }
  report.has_backup_superblock = (co_await read_backup_superblock(disk, superblock)).has_value();
  const View final_view = CO_TRY(co_await read_current_view(disk, superblock));
  if (final_view.epoch != view.epoch) {
    co_return make_error(EBUSY, "the volume was in use during the check: view {} became view {}",
                         view.epoch, final_view.epoch);
  }
  co_return report;
}

}  // namespace rollfs
