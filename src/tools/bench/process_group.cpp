#include "tools/bench/process_group.h"

#include <fcntl.h>

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 100ms;

std::string get_marker_name(std::string_view step, uint32_t process_index) {
  return fmt::format("{}-{}", step, process_index);
}

Result<bool> has_marker(BenchMount& mount, const std::string& marker_name) {
  const Result<BenchFile> marker = mount.open_file(marker_name, O_RDONLY, ENOENT);
  if (!marker && marker.error().code != ENOENT) {
    return Failure(marker.error());
  }
  return marker.has_value();
}

}  // namespace

Result<> ProcessGroup::validate() const {
  if (index >= size || size > kMaxSize) {
    return make_error(EINVAL, "process index {} does not fit a process count of {} (at most {})",
                      index, size, kMaxSize);
  }
  if ((size > 1 && name.empty()) || name.find('/') != std::string::npos) {
    return make_error(EINVAL, "a run of {} processes needs a name without a slash", size);
  }
  return {};
}

Result<> ProcessGroup::announce_step(BenchMount& mount, std::string_view step) const {
  if (size == 1) {
    return {};
  }
  BenchFile marker = TRY(mount.create_file(get_marker_name(step, index)));
  return marker.close();
}

Result<> ProcessGroup::wait_for_step(BenchMount& mount, const BenchRun& run, std::string_view step,
                                     uint32_t process_count, Duration timeout) const {
  const TimePoint deadline = read_bench_clock() + timeout;
  for (uint32_t process_index = 0; size > 1 && process_index < process_count;) {
    const std::string marker_name = get_marker_name(step, process_index);
    // The markers are read in the reverse order of their creation.
    const bool has_ended = TRY(has_marker(mount, get_marker_name(kFinalStep, process_index)));
    if (TRY(has_marker(mount, marker_name))) {
      ++process_index;
    } else if (has_ended) {
      return make_error(ECANCELED, "process {} ended without creating {}", process_index,
                        mount.get_full_path(marker_name));
    } else if (read_bench_clock() > deadline) {
      return make_error(ETIMEDOUT, "process {} did not create {} within {} s", process_index,
                        mount.get_full_path(marker_name), timeout / 1s);
    } else if (!run.sleep_until(read_bench_clock() + kPollInterval)) {
      return run.get_result();
    }
  }
  return {};
}

}  // namespace rollfs
