// The workloads that write and read the data of one file.
#include <fcntl.h>

#include "tools/bench/data_pattern.h"
#include "tools/bench/record_log.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

constexpr std::string_view kDataPath = "data";
constexpr Duration kFollowInterval = 10ms;

Result<> run_append(WorkloadRun& run, bool has_followers) {
  RecordLog log(std::string(kDataPath), run.get_seed());
  TRY(log.create_file(run.get_mounts().get_mount(0)));
  const Phase phase{.name = "append",
                    .client_count = run.get_total_thread_count(),
                    .duration = run.get_parameters().duration};
  const auto append_records = [&](PhaseClient& client) -> Result<> {
    BenchFile file = TRY(log.open_for_append(client.mount));
    TRY(client.repeat_operation([&](uint64_t) { return log.append_record(file, client.buffer); }));
    return file.close();
  };
  const auto follow_records = [&](PhaseClient& client) -> Result<> {
    BenchFile file = TRY(client.mount.open_file(kDataPath, O_RDONLY));
    RecordLog::Cursor cursor;
    TRY(client.repeat_operation([&](uint64_t) {
      std::this_thread::sleep_for(kFollowInterval);
      client.restart_timer();
      return log.verify_new_records(file, cursor, client.buffer);
    }));
    return file.close();
  };
  TRY(has_followers
          ? run.run_phase_with_background(
                phase, append_records, {.name = "follow", .client_count = run.get_mounts().size()},
                follow_records)
          : run.run_phase(phase, append_records));
  Bytes buffer(kClientBufferSize);
  return log.verify_file(run.get_mounts().get_mount(run.get_last_mount_index()), buffer);
}

// A file that one thread writes in blocks on the first mount, and reads on the last.
class BlockFile {
 public:
  BlockFile(WorkloadRun& run, uint64_t block_size) : run_(run), block_size_(block_size) {}

  // Writes consecutive blocks, up to the size parameter and the duration parameter.
  Result<> write_new_blocks() {
    const uint64_t size = *run_.get_parameters().size;
    if (size < block_size_) {
      return make_error(EINVAL, "the size {} is less than one block of {}", size, block_size_);
    }
    return write_blocks({.name = "write", .operation_count = size / block_size_}, O_CREAT | O_EXCL,
                        [&](BenchRandom&) {
                          keys_.emplace_back();
                          return keys_.size() - 1;
                        });
  }

  Result<> overwrite_random_blocks() {
    return write_blocks({.name = "overwrite", .operation_count = keys_.size()}, 0,
                        [&](BenchRandom& random) { return random.generate_below(keys_.size()); });
  }

  Result<> read_blocks() {
    return run_.run_phase({.name = "read",
                           .first_mount_index = run_.get_last_mount_index(),
                           .operation_count = keys_.size(),
                           .operation_size = block_size_},
                          [&](PhaseClient& client) -> Result<> {
                            BenchFile file = TRY(client.mount.open_file(kDataPath, O_RDONLY));
                            TRY(client.repeat_operation([&](uint64_t index) {
                              return file.verify_range(keys_[index], index * block_size_,
                                                       client.buffer.first(block_size_));
                            }));
                            return file.close();
                          });
  }

 private:
  Result<> write_blocks(Phase phase, int open_flags,
                        const std::function<uint64_t(BenchRandom&)>& select_block) {
    phase.duration = run_.get_parameters().duration;
    phase.operation_size = block_size_;
    return run_.run_phase(phase, [&](PhaseClient& client) -> Result<> {
      BenchFile file = TRY(client.mount.open_file(kDataPath, O_WRONLY | open_flags));
      const MutableByteSpan block = client.buffer.first(block_size_);
      TRY(client.repeat_operation([&](uint64_t) {
        const uint64_t index = select_block(client.random);
        keys_[index] = client.random.generate_key();
        generate_pattern(keys_[index], index * block_size_, block);
        return file.write_at(index * block_size_, block);
      }));
      TRY(file.sync());
      return file.close();
    });
  }

  WorkloadRun& run_;
  uint64_t block_size_;
  std::vector<uint64_t> keys_;  // Of the pattern in each block.
};

Result<> run_sequential(WorkloadRun& run) {
  BlockFile file(run, kMiB);
  TRY(file.write_new_blocks());
  return file.read_blocks();
}

// Each thread of one mount writes or reads its own file, and one more times scratch files there.
class StreamFiles {
 public:
  explicit StreamFiles(WorkloadRun& run)
      : run_(run),
        file_count_(*run.get_parameters().thread_count),
        block_count_(*run.get_parameters().size / kMiB) {}

  Result<> measure_idle_scratch_files() {
    return run_.run_operations({.name = "scratch_idle", .operation_count = kIdleScratchFileCount},
                               use_scratch_file);
  }

  Result<> transfer_files(const std::string& phase_name, size_t mount_index, bool is_write) {
    std::atomic<uint64_t> next_file_index = 0;
    const Phase phase{.name = phase_name,
                      .first_mount_index = mount_index,
                      .client_count = file_count_,
                      .operation_size = kMiB,
                      .mount_step = 0};
    const auto transfer_file = [&](PhaseClient& client) -> Result<> {
      const uint64_t file_index = next_file_index++;
      const uint64_t key = derive_key(run_.get_seed(), file_index);
      BenchFile file = TRY(client.mount.open_file(fmt::format("{}{}", kDataPath, file_index),
                                                  is_write ? O_WRONLY | O_CREAT : O_RDONLY));
      uint64_t block_index = 0;
      TRY(client.repeat_operation(
          [&](uint64_t) {
            const uint64_t offset = block_index++ * kMiB;
            if (!is_write) {
              return file.verify_range(key, offset, client.buffer);
            }
            generate_pattern(key, offset, client.buffer);
            return file.write_at(offset, client.buffer);
          },
          block_count_));
      TRY(is_write ? file.sync() : Result<>());
      return file.close();
    };
    return run_.run_phase_with_background(
        phase, transfer_file, {.name = "scratch_" + phase_name, .first_mount_index = mount_index},
        [](PhaseClient& client) {
          return client.repeat_operation(std::bind_front(use_scratch_file, std::ref(client)));
        });
  }

 private:
  static constexpr uint64_t kIdleScratchFileCount = 100;
  static constexpr Duration kScratchInterval = 5ms;

  static Result<> use_scratch_file(PhaseClient& client, uint64_t index) {
    std::this_thread::sleep_for(kScratchInterval);
    client.restart_timer();
    BenchFile file = TRY(client.mount.create_file("scratch"));
    TRY(client.mount.unlink_file("scratch"));
    TRY(file.write_pattern(index, 16 * kKiB, client.buffer));
    TRY(file.verify_range(index, 0, client.buffer.first(16 * kKiB)));
    return file.close();
  }

  WorkloadRun& run_;
  size_t file_count_;
  uint64_t block_count_;
};

Result<> run_streams(WorkloadRun& run) {
  if (const uint64_t size = *run.get_parameters().size; size < kMiB) {
    return make_error(EINVAL, "the size {} is less than one block of {}", size, kMiB);
  }
  StreamFiles files(run);
  TRY(files.measure_idle_scratch_files());
  TRY(files.transfer_files("write", 0, /*is_write=*/true));
  return files.transfer_files("read", run.get_last_mount_index(), /*is_write=*/false);
}

Result<> run_small_write(WorkloadRun& run) {
  BlockFile file(run, 4 * kKiB);
  TRY(file.write_new_blocks());
  TRY(file.overwrite_random_blocks());
  return file.read_blocks();
}

}  // namespace

std::vector<Workload> get_data_workloads() {
  return {{.name = "append",
           .description = "Append records to one file from all mounts",
           .defaults = {.duration = 10s, .thread_count = 1},
           .run_phases = [](WorkloadRun& run) { return run_append(run, /*has_followers=*/false); }},
          {.name = "append-follow",
           .description = "As append, while every mount follows the file like tail -f",
           .defaults = {.duration = 10s, .thread_count = 1},
           .run_phases = [](WorkloadRun& run) { return run_append(run, /*has_followers=*/true); }},
          {.name = "sequential",
           .description = "Write a file in 1 MiB calls on the first mount and read it on the last",
           .defaults = {.size = 2 * kGiB},
           .run_phases = run_sequential},
          {.name = "streams",
           .description = "As sequential, with a file per thread and scratch files beside them",
           .defaults = {.thread_count = 8, .size = 512 * kMiB},
           .run_phases = run_streams},
          {.name = "small-write",
           .description = "Extend and overwrite a file in 4 KiB calls from one thread",
           .defaults = {.duration = 10s, .size = kGiB},
           .run_phases = run_small_write}};
}

}  // namespace rollfs
