// File calls on one simulated mount, each recorded in the history.
#pragma once

#include <optional>

#include "node/workload.h"

namespace rollfs {

// A reference to a file.
struct Handle {
  InodeId id;
  FileToken token = kNoFile;
  uint32_t partition = 0;  // Unused for a shared file or directory.
};

struct EntryName {
  uint32_t partition = 0;
  Handle directory;
  uint32_t name_index = 0;

  [[nodiscard]] EntryKey get_key() const { return {directory.token, name_index}; }
};

// One call at a time. A cancelled call has an unknown outcome.
class RecordingClient {
 public:
  // The incarnations of `mount` are numbered from `first_incarnation`.
  RecordingClient(Workload& workload, SimulatedMount& mount, IncarnationIndex first_incarnation)
      : workload_(workload), mount_(mount), first_incarnation_(first_incarnation) {}

  // Precedes each group of calls. After a rejoin, the rest of the group fails without being sent.
  void start_calls() { incarnation_of_handles_ = get_incarnation(); }

  // These return a new reference on success.
  Task<std::optional<Handle>> open_shared_file(FileToken token);
  Task<std::optional<Handle>> lookup_entry(EntryName name);
  Task<std::optional<Handle>> create_entry(EntryName name, uint32_t file_type, bool is_exclusive);
  Task<std::optional<Handle>> link_entry(EntryName name, Handle file);

  Task<> remove_entry(EntryName name, bool is_directory);
  Task<> rename_entry(EntryName source, EntryName target, RenameMode mode);
  // Lists the whole directory, and records the presence of the names of `partition`.
  Task<> list_directory(Handle directory, uint32_t partition, size_t batch_size);

  // Appends if there is no `offset`.
  Task<> write_data(Handle file, std::optional<uint64_t> offset, size_t size, size_t pool_offset);
  Task<> truncate_file(Handle file, uint64_t size);
  Task<> change_range(Handle file, RangeChange change);
  // Returns the number of bytes read.
  Task<size_t> read_data(Handle file, uint64_t offset, size_t size);
  Task<> read_symlink(Handle file);
  // Returns the size, or 0 after an error.
  Task<uint64_t> read_attributes(Handle file);
  Task<> change_permissions(Handle file, uint32_t permissions);
  Task<> synchronize_file(Handle file);
  Task<> read_space_usage();

  // Returns false if a rejoin invalidated the reference, which only an unlinked file excuses.
  bool check_handle(const Handle& handle);
  void close_handle(const Handle& handle) { mount_.drop_references(handle.id, 1); }

 private:
  [[nodiscard]] IncarnationIndex get_incarnation() const {
    return first_incarnation_ + static_cast<IncarnationIndex>(mount_.get_detach_count());
  }

  Operation& record_invocation(Operation operation);
  template <typename T>
  Task<Result<T>> record_call(Operation& operation, Task<Result<T>> call);
  void record_error(Operation& operation, const Error& error, bool may_overlap_snapshot);
  Task<std::optional<Handle>> record_entry_call(Operation operation, Task<Result<Entry>> call);
  void check_identity(const Operation& operation, const Handle& file, const Attributes& attributes);
  [[nodiscard]] std::string get_text(const EntryName& name) const {
    return workload_.get_entry_name(name.partition, name.name_index);
  }

  Workload& workload_;
  SimulatedMount& mount_;
  IncarnationIndex first_incarnation_;
  IncarnationIndex incarnation_of_handles_ = 0;
};

}  // namespace rollfs
