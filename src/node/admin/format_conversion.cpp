#include "node/admin/format_conversion.h"

#include "membership/read_superblock.h"
#include "membership/view_transition.h"
#include "membership/volume_state.h"
#include "node/admin/disk_copy.h"
#include "node/incarnation.h"

namespace rollfs {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr Duration kRetryInterval = 100ms;

class EmptyKernelCache final : public KernelCache {
 public:
  void invalidate_attributes(InodeId /*id*/) override {}
  Task<> revoke_attributes(InodeId /*id*/) override { return {}; }
  Task<> invalidate_pages(InodeId /*id*/) override { return {}; }
  Task<> revoke_name(InodeId /*id*/) override { return {}; }
  Task<> revoke_entries(InodeId /*directory*/) override { return {}; }
  void drop_idle_references(InodeId /*id*/) override {}
};

Task<> report_progress(EventLoop& loop, ClusterFilesystem& filesystem,
                       std::function<void(uint32_t)> report_percent) {
  while (report_percent) {
    co_await sleep_for(loop, kProgressInterval);
    if (const Result<uint32_t> percent = co_await filesystem.read_conversion_percent()) {
      report_percent(*percent);
    }
  }
}

Task<Result<>> run_conversion(EventLoop& loop, Incarnation& incarnation,
                              std::function<void(uint32_t)> report_percent) {
  CO_TRY(co_await incarnation.join());
  TaskScope scope(loop);
  scope.spawn(report_progress(loop, incarnation.get_filesystem(), std::move(report_percent)));
  Result<> result = co_await incarnation.get_filesystem().convert_records();
  // The adoption of a crashed node's slot holds its lock briefly.
  while (!result && result.error().code == EAGAIN) {
    co_await sleep_for(loop, kRetryInterval);
    result = co_await incarnation.get_filesystem().convert_records();
  }
  scope.cancel_all();
  if (result) {
    result = co_await incarnation.get_disk_features().change_superblock(
        [](Superblock& superblock) { superblock.is_converting = false; });
  }
  const Result<> departure = co_await incarnation.leave();
  co_return result ? departure : result;
}

}  // namespace

Result<> check_disk_format(const Superblock& superblock, std::string_view remedy) {
  if (superblock.has_format_2 && !superblock.is_converting) {
    return {};
  }
  return make_error(
      EMEDIUMTYPE, "the volume has {}, which rollfs {} does not serve; {}",
      superblock.has_format_2 ? "an unfinished conversion to disk format 2" : "disk format 1",
      ROLLFS_VERSION, remedy);
}

Task<Result<ConversionOutcome>> convert_volume(Environment environment, NodeOptions options,
                                               std::function<void(uint32_t)> report_percent) {
  if (options.mount.is_snapshot) {
    co_return make_error(EINVAL, "a mount with the option `snapshot` needs no conversion");
  }
  DiskSession disk = CO_TRY(co_await options.open_disk());
  const Superblock superblock = CO_TRY(co_await read_superblock(*disk.device));
  if (check_disk_format(superblock, {})) {
    co_return ConversionOutcome::kAlreadyConverted;
  }
  if (CO_TRY(co_await is_volume_in_use(environment, *disk.device, superblock))) {
    co_return make_error(EBUSY,
                         "volume {:x} is in use; unmount it on every node, or convert it live with "
                         "`rollfs upgrade finalize MOUNTPOINT --format 2` under release 1.3.1",
                         superblock.volume_id);
  }
  if (!options.mount.adopts_device) {
    CO_TRY(co_await refuse_copy(environment, *disk.device, superblock));
  }
  options.mount.name = kUnregisteredNodeName;
  EmptyKernelCache kernel_cache;
  const Messenger::CallHandler inspection_handler;
  Incarnation incarnation({.environment = environment,
                           .options = options,
                           .kernel_cache = kernel_cache,
                           .inspection_handler = inspection_handler,
                           .disk = std::move(disk),
                           .superblock = superblock});
  CO_TRY(co_await incarnation.run_until_failure(
      run_conversion(environment.loop, incarnation, std::move(report_percent))));
  co_return ConversionOutcome::kConverted;
}

}  // namespace rollfs
