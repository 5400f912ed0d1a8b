// A client that makes random calls on the shared files of a workload.
#pragma once

#include "node/recording_client.h"

namespace rollfs {

class RandomClient {
 public:
  RandomClient(Workload& workload, SimulatedNode& node, IncarnationIndex first_incarnation);

  // Runs operations until `should_stop` is set, then drops its references.
  Task<> run_operations(const bool& should_stop);
  // Reads every name and every byte of the workload.
  Task<> read_everything();

 private:
  Task<> open_shared_files();
  void close_invalid_handles();
  void close_all_handles();
  void keep_handle(std::optional<Handle> handle);

  Task<> run_namespace_operation();
  Task<> run_file_operation();
  Task<> run_data_operation(Handle file);
  Task<> use_scratch_file();
  Task<> read_shared_files();
  Task<> read_tree(Handle directory, uint32_t partition);
  Task<> read_whole_file(Handle file);

  uint64_t generate_below(uint64_t limit) { return environment_.random.generate_below(limit); }
  uint32_t choose_partition();
  EntryName choose_name(uint32_t partition);
  size_t choose_size();
  uint64_t choose_offset(const Handle& file);

  Workload& workload_;
  SimulatedMount& mount_;
  Environment environment_;
  RecordingClient calls_;
  std::vector<Handle> shared_handles_;  // The directories, then the files.
  std::vector<Handle> handles_;
};

}  // namespace rollfs
