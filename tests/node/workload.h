// What the clients of one simulation share: the names that they use, their pacing and their record.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "node/history.h"
#include "sim_cluster/simulated_node.h"

namespace rollfs {

// Every partition has names in each of these directories. The first is the root.
inline constexpr std::array kSharedDirectories = {make_token(1, S_IFDIR), make_token(2, S_IFDIR),
                                                  make_token(3, S_IFDIR)};
// Its first kPreallocatedSize bytes keep their blocks, and it is written nowhere else.
inline constexpr FileToken kPreallocatedFile = make_token(15, S_IFREG);
inline constexpr uint64_t kPreallocatedSize = 2 * kMiB;
// The first receives scattered writes, which grow its extent tree.
inline constexpr std::array kSharedFiles = {make_token(4, S_IFREG), make_token(5, S_IFREG),
                                            kPreallocatedFile};
inline constexpr FileToken kPolledFile = make_token(6, S_IFREG);

// A set of names that no rename or link leaves, so that its history is checked by itself.
struct Partition {
  uint32_t name_count = 0;  // In each shared directory.
  size_t name_length = 0;   // Long names fill and split buckets.
};

struct RecordedSnapshot {
  Duration earliest_time{};  // These two bound its instant.
  Duration latest_time = Duration::max();
  bool is_confirmed = false;  // Its creation has returned.
  bool may_be_destroyed = false;
  bool is_destroyed = false;
  std::vector<Operation> reads;  // This and the next: see SnapshotContent.
  std::vector<std::string> description;
};

class Workload {
 public:
  static constexpr uint32_t kSubdirectoryNameCount = 2;
  static constexpr std::string_view kOrphanDirectory = "orphans";

  explicit Workload(const Simulator& owner) : simulator(owner), history(owner) {}

  // Creates the shared directories and files in the root.
  static Result<> create_shared_files(SimulatedNode& node);
  // Follows create_shared_files(). Forbids a rollback of the protocol.
  Result<> enable_preallocation(SimulatedNode& node);
  static std::string get_shared_name(FileToken token) { return fmt::format("shared-{:x}", token); }

  [[nodiscard]] std::string get_entry_name(uint32_t partition, uint32_t name_index) const;
  [[nodiscard]] uint32_t get_name_count(uint32_t partition, FileToken directory) const {
    return is_permanent(directory) ? partitions.at(partition).name_count : kSubdirectoryNameCount;
  }
  FileToken allocate_token(uint32_t file_type) { return make_token(next_serial_++, file_type); }
  // Returns an offset in the data pool that no earlier call has returned.
  size_t allocate_pool_offset() { return next_pool_offset_++; }

  // The clients run `operation_count` operations without a pause, and slow down afterward.
  void start_burst(uint64_t operation_count);
  [[nodiscard]] uint64_t get_remaining_burst() const { return remaining_burst_; }
  // Returns when the next operation of a client is due, or a burst starts.
  Task<> wait_for_turn(Environment environment);

  // The next client then reads the shared files and directories completely, which keeps the
  // checker from accumulating states that no read has decided between.
  void request_full_read() { is_full_read_due_ = true; }
  bool take_full_read_turn() { return std::exchange(is_full_read_due_, false); }

  // The request precedes the start of a burst.
  void request_orphan_batch() { is_orphan_batch_due_ = true; }
  bool take_orphan_batch_turn() { return std::exchange(is_orphan_batch_due_, false); }
  // Yields false if `deadline` expired first.
  Suspension wait_for_burst(TimePoint deadline) { return burst_started_.wait_until(deadline); }

  [[nodiscard]] bool may_lack_space(int error_code) const {
    return (error_code == ENOSPC && may_run_out_of_space) ||
           (error_code == EDQUOT && may_exceed_quota);
  }

  [[nodiscard]] bool may_have_snapshot() const {
    return std::ranges::any_of(snapshots,
                               [](const auto& entry) { return !entry.second.is_destroyed; });
  }

  void report_violation(std::string text);

  const Simulator& simulator;
  OperationHistory history;
  std::vector<Partition> partitions;  // The last has the most names.
  size_t orphan_batch_size = 0;
  bool creates_after_batch = false;  // One more orphan, while the batch is being freed.
  bool may_run_out_of_space = false;
  bool may_exceed_quota = false;
  bool may_preallocate = false;
  bool has_upgrades = false;  // Every node is upgraded live, again and again.
  bool may_have_disk_errors = false;
  bool has_faults = false;
  bool has_snapshots = false;
  Duration snapshot_time_error{};  // Shifts the recorded instants, to test the checker.
  std::map<std::string, RecordedSnapshot> snapshots;  // By name.
  std::vector<std::string> violations;                // Those that need no model to be seen.

 private:
  uint32_t next_serial_ = kFirstClientSerial;
  size_t next_pool_offset_ = 0;
  uint64_t remaining_burst_ = 0;
  bool is_full_read_due_ = false;
  bool is_orphan_batch_due_ = false;
  WaitQueue burst_started_;
};

}  // namespace rollfs
