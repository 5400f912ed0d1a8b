#include "node/random_client.h"

#include <algorithm>

namespace rollfs {
namespace {

constexpr size_t kMaxHandleCount = 6;
constexpr size_t kSharedHandleCount = kSharedDirectories.size() + kSharedFiles.size();
constexpr uint64_t kScatteredRange = 8 * kMiB;
constexpr uint64_t kDenseRange = 32 * kKiB;
constexpr uint64_t kTailSize = 128 * kKiB;

bool is_directory(const Handle& handle) { return S_ISDIR(get_file_type(handle.token)); }

}  // namespace

RandomClient::RandomClient(Workload& workload, SimulatedNode& node,
                           IncarnationIndex first_incarnation)
    : workload_(workload),
      mount_(node.get_mount()),
      environment_(node.get_process().get_environment()),
      calls_(workload, mount_, first_incarnation) {}

Task<> RandomClient::run_operations(const bool& should_stop) {
  while (!should_stop) {
    co_await workload_.wait_for_turn(environment_);
    co_await mount_.wait_until_attached();
    calls_.start_calls();
    close_invalid_handles();
    if (shared_handles_.size() < kSharedHandleCount) {
      co_await open_shared_files();
    } else if (workload_.take_full_read_turn()) {
      co_await read_shared_files();
    } else if (const uint64_t choice = generate_below(100); choice < 50) {
      co_await run_namespace_operation();
    } else if (choice < 95) {
      co_await run_file_operation();
    } else {
      co_await use_scratch_file();
    }
  }
  close_all_handles();
}

Task<> RandomClient::open_shared_files() {
  for (size_t index = shared_handles_.size(); index < kSharedHandleCount; ++index) {
    const std::optional<Handle> handle = co_await calls_.open_shared_file(
        index < kSharedDirectories.size() ? kSharedDirectories.at(index)
                                          : kSharedFiles.at(index - kSharedDirectories.size()));
    if (!handle) {
      co_return;
    }
    shared_handles_.push_back(*handle);
  }
}

void RandomClient::close_invalid_handles() {
  const auto is_valid = [this](const Handle& handle) { return calls_.check_handle(handle); };
  if (!std::ranges::all_of(shared_handles_, is_valid)) {
    close_all_handles();
  }
  std::vector<Handle> valid_handles;
  for (const Handle& handle : handles_) {
    if (is_valid(handle)) {
      valid_handles.push_back(handle);
    } else {
      calls_.close_handle(handle);
    }
  }
  handles_ = std::move(valid_handles);
}

void RandomClient::close_all_handles() {
  for (std::vector<Handle>* handles : {&shared_handles_, &handles_}) {
    for (const Handle& handle : std::exchange(*handles, {})) {
      calls_.close_handle(handle);
    }
  }
}

void RandomClient::keep_handle(std::optional<Handle> handle) {
  if (!handle) {
    return;
  }
  if (handles_.size() < kMaxHandleCount) {
    handles_.push_back(*handle);
  } else {
    calls_.close_handle(std::exchange(handles_[generate_below(handles_.size())], *handle));
  }
}

uint32_t RandomClient::choose_partition() {
  return static_cast<uint32_t>(generate_below(workload_.partitions.size()));
}

EntryName RandomClient::choose_name(uint32_t partition) {
  // One shared directory receives most of the traffic.
  const size_t shared_index =
      generate_below(2) == 0 ? 1 : generate_below(kSharedDirectories.size());
  std::vector<Handle> directories = {shared_handles_[shared_index]};
  std::ranges::copy_if(handles_, std::back_inserter(directories), [&](const Handle& handle) {
    return is_directory(handle) && handle.partition == partition;
  });
  const Handle directory = directories[generate_below(directories.size())];
  const uint64_t name_index = generate_below(workload_.get_name_count(partition, directory.token));
  return {partition, directory, static_cast<uint32_t>(name_index)};
}

size_t RandomClient::choose_size() {
  const uint64_t choice = generate_below(100);
  if (choice < 20) {
    return kBlockSize * (1 + generate_below(3));
  }
  return 1 + generate_below(choice < 55   ? 200
                            : choice < 95 ? 3 * kBlockSize
                            : choice < 99 ? 128 * kKiB
                                          : Filesystem::kMaxTransferSize);
}

uint64_t RandomClient::choose_offset(const Handle& file) {
  const uint64_t offset = generate_below(file.token == kSharedFiles.front() ? kScatteredRange
                                         : file.token == kPreallocatedFile
                                             ? kPreallocatedSize - Filesystem::kMaxTransferSize
                                             : kDenseRange);
  return generate_below(3) == 0 ? offset / kBlockSize * kBlockSize : offset;
}

Task<> RandomClient::run_namespace_operation() {
  const uint32_t partition = choose_partition();
  const EntryName name = choose_name(partition);
  const uint64_t choice = generate_below(100);
  if (choice < 20) {
    keep_handle(co_await calls_.lookup_entry(name));
  } else if (choice < 40) {
    keep_handle(co_await calls_.create_entry(name, S_IFREG, /*is_exclusive=*/choice < 32));
  } else if (choice < 54) {
    const uint32_t file_type = choice < 50 ? S_IFDIR : choice < 53 ? S_IFLNK : S_IFIFO;
    keep_handle(co_await calls_.create_entry(name, file_type, /*is_exclusive=*/true));
  } else if (choice < 77) {
    co_await calls_.remove_entry(name, /*is_directory=*/choice >= 69);
  } else if (choice < 96) {
    const RenameMode mode = choice < 89   ? RenameMode::kReplace
                            : choice < 92 ? RenameMode::kNoReplace
                                          : RenameMode::kExchange;
    co_await calls_.rename_entry(name, choose_name(partition), mode);
  } else {
    co_await calls_.list_directory(name.directory, partition, 3 + generate_below(100));
  }
}

Task<> RandomClient::run_file_operation() {
  const bool uses_shared_file = handles_.empty() || generate_below(3) == 0;
  const Handle file = uses_shared_file ? shared_handles_[generate_below(kSharedHandleCount)]
                                       : handles_[generate_below(handles_.size())];
  const uint32_t file_type = get_file_type(file.token);
  const uint64_t choice = generate_below(100);
  if (choice < 12) {
    co_await calls_.read_attributes(file);
  } else if (choice < 15) {
    co_await calls_.change_permissions(file, generate_below(01000));
  } else if (choice < 18) {
    co_await calls_.synchronize_file(file);
  } else if (choice < 19) {
    co_await calls_.read_space_usage();
  } else if (choice < 28 && !uses_shared_file && !S_ISDIR(file_type)) {
    keep_handle(co_await calls_.link_entry(choose_name(file.partition), file));
  } else if (S_ISLNK(file_type)) {
    co_await calls_.read_symlink(file);
  } else {
    co_await run_data_operation(S_ISREG(file_type) ? file
                                                   : shared_handles_[kSharedDirectories.size()]);
  }
}

Task<> RandomClient::run_data_operation(Handle file) {
  const uint64_t choice = generate_below(100);
  const uint64_t offset = choose_offset(file);
  const size_t size = choose_size();
  const size_t pool_offset = generate_below(get_data_pool().size() - size);
  // The scattered file is rarely truncated, so that its tree grows.
  const uint64_t truncation_percentage = file.token == kSharedFiles.front() ? 1 : 10;
  const bool is_preallocated = file.token == kPreallocatedFile;
  if (choice >= 10 && choice < 16) {
    const bool allocates_space =
        workload_.may_preallocate && (is_preallocated || generate_below(3) > 0);
    co_await calls_.change_range(file, {.offset = offset,
                                        .size = size,
                                        .allocates_space = allocates_space,
                                        .zeroes_data = !allocates_space || generate_below(2) == 0,
                                        .extends_file = generate_below(2) == 0});
  } else if (choice < truncation_percentage && !is_preallocated) {
    co_await calls_.truncate_file(file, generate_below(4) == 0 ? 0 : offset);
  } else if (choice < (is_preallocated ? 65 : 55)) {
    co_await calls_.write_data(file, offset, size, pool_offset);
  } else if (choice < 65) {
    co_await calls_.write_data(file, std::nullopt, size, pool_offset);
    // No other read is likely to reach the end of the file, and show the order of the appends.
    const uint64_t end = co_await calls_.read_attributes(file);
    co_await calls_.read_data(file, end - std::min(end, kTailSize), kTailSize);
  } else {
    co_await calls_.read_data(file, offset, choice < 80 ? size : 64 * kKiB);
  }
}

// The pattern of a render job: create, unlink, then use the file through its descriptor.
Task<> RandomClient::use_scratch_file() {
  const EntryName name = choose_name(choose_partition());
  const std::optional<Handle> file =
      co_await calls_.create_entry(name, S_IFREG, /*is_exclusive=*/true);
  if (!file) {
    co_return;
  }
  co_await calls_.remove_entry(name, /*is_directory=*/false);
  for (int count = 0; count < 3; ++count) {
    co_await run_data_operation(*file);
  }
  keep_handle(file);
}

Task<> RandomClient::read_everything() {
  calls_.start_calls();
  co_await open_shared_files();
  if (shared_handles_.size() < kSharedHandleCount) {
    co_return;  // The failed lookup is a recorded violation.
  }
  co_await read_shared_files();
  for (const Handle& handle : std::span(shared_handles_).first(kSharedDirectories.size())) {
    for (uint32_t partition = 0; partition < workload_.partitions.size(); ++partition) {
      co_await read_tree(handle, partition);
    }
  }
  close_all_handles();
}

Task<> RandomClient::read_shared_files() {
  for (const Handle& file : std::span(shared_handles_).subspan(kSharedDirectories.size())) {
    co_await read_whole_file(file);
  }
  for (const Handle& directory : std::span(shared_handles_).first(kSharedDirectories.size())) {
    co_await calls_.list_directory(directory,
                                   static_cast<uint32_t>(workload_.partitions.size() - 1), 100);
  }
}

Task<> RandomClient::read_tree(Handle directory, uint32_t partition) {
  co_await calls_.list_directory(directory, partition, 100);
  for (uint32_t index = 0; index < workload_.get_name_count(partition, directory.token); ++index) {
    const std::optional<Handle> file = co_await calls_.lookup_entry({partition, directory, index});
    if (!file) {
      continue;
    }
    if (is_directory(*file)) {
      co_await read_tree(*file, partition);
    } else if (S_ISREG(get_file_type(file->token))) {
      co_await read_whole_file(*file);
    } else if (S_ISLNK(get_file_type(file->token))) {
      co_await calls_.read_symlink(*file);
    }
    calls_.close_handle(*file);
  }
}

Task<> RandomClient::read_whole_file(Handle file) {
  constexpr size_t kChunkSize = Filesystem::kMaxTransferSize;
  for (uint64_t offset = 0; co_await calls_.read_data(file, offset, kChunkSize) == kChunkSize;) {
    offset += kChunkSize;
  }
}

}  // namespace rollfs
