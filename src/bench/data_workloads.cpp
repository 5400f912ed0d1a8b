// The workloads that write and read the data of one file.
#include <fcntl.h>

#include "bench/data_pattern.h"
#include "bench/record_log.h"
#include "bench/workloads.h"

namespace rollfs {
namespace {

constexpr std::string_view kDataPath = "data";

Result<> run_append(WorkloadRun& run) {
  RecordLog log(std::string(kDataPath), run.get_seed());
  TRY(log.create_file(run.get_mounts().get_mount(0)));
  TRY(run.run_phase({.name = "append",
                     .client_count = run.get_total_thread_count(),
                     .duration = run.get_parameters().duration},
                    [&](PhaseClient& client) -> Result<> {
                      BenchFile file = TRY(log.open_for_append(client.mount));
                      TRY(client.repeat_operation(
                          [&](uint64_t) { return log.append_record(file, client.buffer); }));
                      return file.close();
                    }));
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
           .run_phases = run_append},
          {.name = "sequential",
           .description = "Write a file in 1 MiB calls on the first mount and read it on the last",
           .defaults = {.size = 2 * kGiB},
           .run_phases = run_sequential},
          {.name = "small-write",
           .description = "Extend and overwrite a file in 4 KiB calls from one thread",
           .defaults = {.duration = 10s, .size = kGiB},
           .run_phases = run_small_write}};
}

}  // namespace rollfs
