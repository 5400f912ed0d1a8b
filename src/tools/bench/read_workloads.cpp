// The workloads in which many threads of one node read the same files.
#include <fcntl.h>

#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

constexpr std::string_view kDataPath = "data";
constexpr uint64_t kTileSize = 16 * kKiB;
constexpr uint64_t kChunkSize = 128 * kKiB;

Result<> run_cached_reads(WorkloadRun& run) {
  const uint64_t size = *run.get_parameters().size;
  if (size < kChunkSize) {
    return make_error(EINVAL, "the size {} is less than one read of {}", size, kChunkSize);
  }
  const uint64_t key = run.get_seed();
  BenchMount& mount = run.get_mounts().get_mount(0);
  Bytes buffer(kClientBufferSize);
  BenchFile written_file = TRY(mount.create_file(kDataPath));
  TRY(written_file.write_pattern(key, size, buffer));
  TRY(written_file.verify_file(key, size, buffer));
  TRY(written_file.close());

  const auto make_phase = [&](std::string name, uint64_t read_size) {
    return Phase{.name = std::move(name),
                 .client_count = *run.get_parameters().thread_count,
                 .duration = run.get_parameters().duration,
                 .operation_size = read_size,
                 .mount_step = 0};
  };
  const auto read_random_range = [&](PhaseClient& client, BenchFile& file, uint64_t read_size) {
    return file.verify_range(key, client.random.generate_below(size / read_size) * read_size,
                             client.buffer.first(read_size));
  };
  for (const auto& [name, read_size] : {std::pair{"tile", kTileSize}, {"chunk", kChunkSize}}) {
    TRY(run.run_phase(make_phase(name, read_size), [&](PhaseClient& client) -> Result<> {
      BenchFile file = TRY(mount.open_file(kDataPath, O_RDONLY));
      TRY(client.repeat_operation(
          [&](uint64_t) { return read_random_range(client, file, read_size); }));
      return file.close();
    }));
  }
  return run.run_operations(make_phase("open", kTileSize),
                            [&](PhaseClient& client, uint64_t) -> Result<> {
                              BenchFile file = TRY(mount.open_file(kDataPath, O_RDONLY));
                              TRY(read_random_range(client, file, kTileSize));
                              return file.close();
                            });
}

}  // namespace

std::vector<Workload> get_read_workloads() {
  return {{.name = "cached-read",
           .description = "Read random ranges of one cached file from many threads of one mount",
           .defaults = {.duration = 5s, .thread_count = 8, .size = 64 * kMiB},
           .run_phases = run_cached_reads}};
}

}  // namespace rollfs
