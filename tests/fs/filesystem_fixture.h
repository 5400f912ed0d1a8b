// The fixture of the filesystem tests: a simulated cluster that must end with a clean fsck.
#pragma once

#include <sys/stat.h>

#include <deque>

#include "format/directory.h"
#include "format/inode.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/probe_counter.h"
#include "support/required_value.h"
#include "support/result_matchers.h"

namespace rollfs {

// Returns `size` bytes that depend on `seed`. None of them is zero.
std::string generate_data(size_t size, uint64_t seed);

// Compares file contents, and reports the first difference instead of both strings.
testing::AssertionResult has_content(const Result<std::string>& actual, std::string_view expected);

// A call that runs on `node` whenever the simulator does. Destroy it before killing the node.
template <typename T>
class PendingCall {
 public:
  PendingCall(SimulatedNode& node, Task<Result<T>> task, Duration delay = {})
      : node_(node), scope_(node.get_loop()) {
    scope_.spawn(run_call(std::move(task), delay));
  }

  [[nodiscard]] bool is_finished() const { return result_.has_value(); }
  Result<T> wait_for_result() { return node_.run_task(take_result()); }

 private:
  Task<> run_call(Task<Result<T>> task, Duration delay) {
    co_await sleep_for(node_.get_loop(), delay);
    co_await store_result(std::move(task), result_, finished_);
  }

  Task<Result<T>> take_result() {
    while (!result_) {
      co_await finished_.wait();
    }
    co_return std::move(*result_);
  }

  SimulatedNode& node_;
  std::optional<Result<T>> result_;
  WaitQueue finished_;
  TaskScope scope_;
};

// The free space that statfs reports.
struct FreeSpace {
  uint64_t block_count = 0;
  uint64_t record_count = 0;

  bool operator==(const FreeSpace&) const = default;
  friend void PrintTo(const FreeSpace& space, std::ostream* output) {
    *output << space.block_count << " blocks and " << space.record_count << " records";
  }
};

class FilesystemTest : public testing::Test {
 protected:
  // The time within which the space of a file without links and references must be free.
  static constexpr Duration kReclaimTimeout = 60s;

  void start_cluster(const SimulatedClusterOptions& options = {});
  void TearDown() override;

  SimulatedNode& get_node(size_t index) { return cluster_->get_node(index); }
  // Kills a node and waits until the others have recovered from it.
  void kill_node(size_t index);
  // Cuts the power of every node and of the disk, then starts the nodes.
  void crash_and_restart_cluster();

  FreeSpace get_free_space(size_t node_index);
  testing::AssertionResult wait_for_free_space(size_t node_index, FreeSpace expected);
  uint64_t get_written_size() { return cluster_->get_disk().get_statistics().written_bytes; }
  uint64_t count_lock_messages();

  // These wait for a checkpoint, then decode the record at its home location.
  Metadata read_record(RecordNumber number);
  InodeRecord read_inode_record(InodeId id);
  DirectoryIndexRecord read_directory_index(InodeId id);
  // These return the extents of all leaves.
  std::vector<Extent> read_file_extents(InodeId id) {
    return read_leaf_extents(read_inode_record(id).root, TreeKind::kFile);
  }
  std::vector<Extent> read_leaf_extents(const ExtentNode& node, TreeKind kind);

  // Makes all nodes write to the directory `path` in turn until it is shared. Leaves no name.
  void share_directory(const std::string& path);

  std::optional<SimulatedCluster> cluster_;
  ProbeCounter probes_;
  bool expects_clean_volume_ = true;

 private:
  uint64_t seed_ = 0;
};

// For tests whose outcome depends on the interleaving. The parameter is the seed.
class SeededFilesystemTest : public FilesystemTest, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t generate_below(uint64_t limit) {
    return cluster_->get_simulator().get_random().generate_below(limit);
  }
  Duration generate_delay(Duration limit) { return Duration(generate_below(limit.count())); }
};

}  // namespace rollfs
