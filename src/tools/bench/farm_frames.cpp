#include "tools/bench/farm_frames.h"

#include <fcntl.h>

namespace rollfs {
namespace {

constexpr uint64_t kMinimumFrameSize = 2 * kMiB;
constexpr uint64_t kMaximumFrameSize = 50 * kMiB;
constexpr uint64_t kFrameWriteSize = 64 * kKiB;
constexpr double kSyncProbability = 0.1;

}  // namespace

FarmFrames::FarmFrames(BenchMounts& mounts, ExpiringFiles& expiring_files, double scale,
                       uint32_t process_index)
    : mounts_(mounts),
      expiring_files_(expiring_files),
      scale_(scale),
      process_index_(process_index) {}

std::string FarmFrames::get_work_directory(const BenchMount& mount) const {
  return fmt::format("work/{}.{}", process_index_, mount.get_index());
}

Result<> FarmFrames::create_shared_directories() {
  TRY(mounts_.get_mount(0).create_directory("shot"));
  return mounts_.get_mount(0).create_directory("work");
}

Result<> FarmFrames::create_work_directories() {
  for (const BenchMount& mount : mounts_) {
    TRY(mounts_.get_mount(0).create_directory(get_work_directory(mount)));
  }
  return {};
}

Result<FarmKind> FarmFrames::publish_frame(FarmClient& client) {
  BenchRandom& random = client.random;
  const uint64_t key = random.generate_key();
  const uint64_t size = apply_scale(
      get_log_uniform_quantile(kMinimumFrameSize, kMaximumFrameSize, random.generate_fraction()),
      scale_);
  const bool is_synced = random.generate_bool(kSyncProbability);
  const std::string work_path =
      fmt::format("{}/{:016x}.exr", get_work_directory(client.mount), key);
  const std::string shot_path = fmt::format("shot/{:016x}.exr", key);

  BenchFile file = TRY(client.mount.create_file(work_path));
  TRY(file.write_pattern(key, size, client.buffer.first(kFrameWriteSize)));
  if (is_synced) {
    TRY(file.sync());
  }
  TRY(file.close());
  TRY(client.mount.rename_file(work_path, shot_path));
  const TimePoint publication_time = read_bench_clock();

  BenchMount& other = mounts_.select_other_mount(client.mount, random.generate_key());
  BenchFile published_file = TRY(other.open_file(shot_path, O_RDONLY));
  TRY(published_file.verify_file(key, size, client.buffer));
  TRY(published_file.close());

  expiring_files_.add_file(client.mount, shot_path, publication_time);
  return is_synced ? FarmKind::kSyncedFrame : FarmKind::kFrame;
}

}  // namespace rollfs
