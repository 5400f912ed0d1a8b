#include "cli/disk_task.h"

#include "disk/open_device.h"
#include "node/mount_table.h"
#include "runtime/reactor.h"

namespace rollfs {
namespace {

Task<Result<>> open_and_run(Environment environment, std::string disk_url, DiskTask task) {
  const std::unique_ptr<BlockDevice> disk =
      CO_TRY(co_await open_block_device(environment, disk_url, {.waits_for_repair = false}));
  const Result<> result = co_await task(environment, *disk);
  co_return result ? result : add_context(result.error(), disk_url);
}

}  // namespace

Result<std::string> resolve_disk(const std::string& volume) {
  const dev_t device_number = get_device_number(volume);
  const std::vector<MountEntry> mounts = TRY(list_rollfs_mounts());
  const auto mount = std::ranges::find_if(mounts, [&](const MountEntry& candidate) {
    return device_number != 0 && get_device_number(candidate.mountpoint) == device_number;
  });
  return mount == mounts.end() ? volume : mount->disk_location;
}

Result<> run_disk_task(const std::string& disk_url, const DiskTask& task) {
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  return reactor->run(open_and_run(reactor->get_environment(), disk_url, task));
}

ProgressHandler make_progress_printer(EventLoop& loop, Duration initial_delay) {
  return [&loop, next_time = std::make_shared<TimePoint>(loop.get_time() + initial_delay)](
             const FsckProgress& progress) {
    if (loop.get_time() >= *next_time) {
      *next_time = loop.get_time() + 2s;
      fmt::print(stderr, "{}: {} of {}\n", progress.phase, progress.completed_count,
                 progress.total_count);
    }
  };
}

}  // namespace rollfs
