// The workloads that create, look up and list many names.
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/parse.h"
#include "tools/bench/data_pattern.h"
#include "tools/bench/file_layout.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

constexpr size_t kSetupThreadCount = 16;
constexpr uint64_t kHotNameCount = 100;
constexpr uint64_t kStatBatchSize = 32;
constexpr int kStatWarmUpFactor = 3;
constexpr uint64_t kSampleCount = 2000;

// Returns the size that lstat() reports, or nothing for ENOENT. Records no call on the mount.
Result<std::optional<uint64_t>> query_size(const std::string& full_path) {
  struct stat attributes{};
  if (::lstat(full_path.c_str(), &attributes) == 0) {
    return static_cast<uint64_t>(attributes.st_size);
  }
  if (errno == ENOENT) {
    return std::nullopt;
  }
  return make_system_error("stat {}", full_path);
}

struct ExpectedFile {
  std::string full_path;
  std::optional<uint64_t> size;  // Absent if the name must not exist.
};

// Calls lstat() on `count` results of `select_file`, as one call for the hang detection of `mount`.
template <typename SelectFile>
Result<> verify_sizes(BenchMount& mount, uint64_t count, SelectFile select_file) {
  const auto describe_size = [](std::optional<uint64_t> size) {
    return size ? fmt::format("size {}", *size) : "ENOENT";
  };
  const auto verify_files = [&]() -> Result<> {
    for (uint64_t index = 0; index < count; ++index) {
      const ExpectedFile& file = select_file();
      if (const std::optional<uint64_t> size = TRY(query_size(file.full_path)); size != file.size) {
        return make_error(kErrorWrongData, "{}: stat returned {}, expected {}", file.full_path,
                          describe_size(size), describe_size(file.size));
      }
    }
    return {};
  };
  Result<> result;
  TRY(mount.invoke_call("stat", "", [&] {
    result = verify_files();
    return 0;
  }));
  return result;
}

ExpectedFile get_expected_file(const FileLayout& files, const BenchMount& mount, uint64_t index) {
  return {.full_path = mount.get_full_path(files.get_path(index)),
          .size = FileLayout::get_file_size(index)};
}

Result<> verify_file_size(const FileLayout& files, BenchMount& mount, uint64_t index) {
  return verify_sizes(mount, 1, [&] { return get_expected_file(files, mount, index); });
}

// Creates the files that share a directory in a tree.
Result<> create_file_batch(const FileLayout& files, PhaseClient& client, uint64_t index) {
  if (files.shape == FileLayout::Shape::kTree) {
    TRY(client.mount.create_directory(files.get_directory(index)));
  }
  return client.repeat_operation(
      [&](uint64_t) -> Result<> {
        BenchFile file = TRY(client.mount.create_file(files.get_path(index)));
        TRY(file.write_pattern(index, FileLayout::get_file_size(index), client.buffer));
        ++index;
        return file.close();
      },
      std::min(FileLayout::kFilesPerDirectory, files.file_count - index));
}

// Runs a phase in which an operation is the creation of one file.
Result<> create_files(WorkloadRun& run, const FileLayout& files, const Phase& phase) {
  BenchMount& mount = run.get_mounts().get_mount(0);
  TRY(mount.create_directory(files.root));
  for (uint64_t index = 0; files.shape == FileLayout::Shape::kTree && index < files.file_count;
       index += FileLayout::kFilesPerParent) {
    TRY(mount.create_directory(
        std::filesystem::path(files.get_directory(index)).parent_path().native()));
  }
  std::atomic<uint64_t> next_index = 0;
  return run.run_phase(phase, [&](PhaseClient& client) -> Result<> {
    for (uint64_t index = 0;
         (index = next_index.fetch_add(FileLayout::kFilesPerDirectory)) < files.file_count;) {
      TRY(run.check_interruption());
      TRY(create_file_batch(files, client, index));
    }
    return {};
  });
}

// Calls lstat() on each of `file_count` results of `get_file` once, then on random ones in a phase.
Result<> run_stat_phase(WorkloadRun& run, std::string name, Duration duration, uint64_t file_count,
                        const std::function<ExpectedFile(BenchMount&, uint64_t)>& get_file) {
  // The paths are formatted in advance, because that takes as long as a cached lstat().
  std::vector<std::vector<ExpectedFile>> files_by_mount;
  for (BenchMount& mount : run.get_mounts()) {
    std::vector<ExpectedFile>& files = files_by_mount.emplace_back();
    for (uint64_t index = 0; index < file_count; ++index) {
      files.push_back(get_file(mount, index));
    }
  }
  TRY(run_parallel_tasks(file_count * files_by_mount.size(), kSetupThreadCount,
                         [&](size_t index, MutableByteSpan) -> Result<> {
                           TRY(run.check_interruption());
                           BenchMount& mount = run.get_mounts().get_mount(index / file_count);
                           return verify_sizes(mount, 1, [&] {
                             return files_by_mount[mount.get_index()][index % file_count];
                           });
                         }));
  return run.run_operations({.name = std::move(name),
                             .client_count = run.get_total_thread_count(),
                             .duration = duration,
                             .batch_size = kStatBatchSize},
                            [&](PhaseClient& client, uint64_t) {
                              const auto& files = files_by_mount[client.mount.get_index()];
                              return verify_sizes(
                                  client.mount, kStatBatchSize, [&]() -> const ExpectedFile& {
                                    return files[client.random.generate_below(file_count)];
                                  });
                            });
}

Result<> run_stat(WorkloadRun& run) {
  // With the root of the run and the two levels of the tree, a file is below 8 directories.
  std::string deep_root = "deep";
  for (size_t level = 0; level < 4; ++level) {
    if (!run.reuses_tree()) {
      TRY(run.get_mounts().get_mount(0).create_directory(deep_root));
    }
    deep_root += fmt::format("/level{}", level);
  }
  const FileLayout hot_files{"hot", kHotNameCount, FileLayout::Shape::kFlat};
  const FileLayout deep_files{deep_root, *run.get_parameters().file_count,
                              FileLayout::Shape::kTree};
  if (!run.reuses_tree()) {
    TRY(create_files(run, hot_files, {.name = "create_hot"}));
    TRY(create_files(run, deep_files, {.name = "create_deep", .client_count = kSetupThreadCount}));
  }
  const Duration duration = *run.get_parameters().duration;
  const auto get_hot_file = std::bind_front(get_expected_file, hot_files);
  // A filesystem may cache names only in a directory that has been unchanged for some time.
  TRY(run_stat_phase(run, "warm_up", kStatWarmUpFactor * duration, kHotNameCount, get_hot_file));
  TRY(run_stat_phase(run, "hot", duration, kHotNameCount, get_hot_file));
  TRY(run_stat_phase(
      run, "negative", duration, kHotNameCount, [&](BenchMount& mount, uint64_t index) {
        return ExpectedFile{.full_path =
                                mount.get_full_path(hot_files.get_path(kHotNameCount + index))};
      }));
  return run_stat_phase(run, "deep", duration, deep_files.file_count,
                        std::bind_front(get_expected_file, deep_files));
}

// Reads the next entry of a directory and verifies its size, as `ls -l` does.
class Listing {
 public:
  Listing(BenchMount& mount, const FileLayout& files)
      : mount_(mount),
        files_(files),
        full_path_(mount.get_full_path(files.get_directory(0))),
        is_listed_(files.file_count) {}

  Result<> verify_next_entry() {
    const std::optional<std::string> name = TRY(read_name());
    const std::optional<uint64_t> index = parse_integer<uint64_t>(name.value_or(""));
    if (!index || *index >= is_listed_.size() || is_listed_[*index]) {
      return make_wrong_entry_error(name);
    }
    is_listed_[*index] = true;
    return verify_file_size(files_, mount_, *index);
  }

  Result<> verify_end() {
    const std::optional<std::string> name = TRY(read_name());
    return name ? make_wrong_entry_error(name) : Result<>();
  }

 private:
  Result<std::optional<std::string>> read_name() {
    TRY(mount_.invoke_call("readdir", full_path_, [&] {
      std::error_code error;
      if (entry_) {
        entry_->increment(error);
      } else {
        entry_.emplace(full_path_, error);
      }
      errno = error.value();
      return error ? -1 : 0;
    }));
    if (*entry_ == std::filesystem::directory_iterator()) {
      return std::nullopt;
    }
    return (*entry_)->path().filename().string();
  }

  [[nodiscard]] Failure make_wrong_entry_error(const std::optional<std::string>& name) const {
    return name ? make_error(kErrorWrongData, "{}: the entry \"{}\" is foreign or duplicated",
                             full_path_, *name)
                : make_error(kErrorWrongData, "{}: the listing has fewer than {} entries",
                             full_path_, is_listed_.size());
  }

  BenchMount& mount_;
  const FileLayout& files_;
  std::string full_path_;
  std::optional<std::filesystem::directory_iterator> entry_;
  std::vector<bool> is_listed_;
};

Result<> run_listing(WorkloadRun& run) {
  const FileLayout files{"large", *run.get_parameters().file_count, FileLayout::Shape::kFlat};
  if (!run.reuses_tree()) {
    TRY(create_files(run, files, {.name = "create"}));
  }
  return run.run_phase(
      {.name = "list",
       .first_mount_index = run.get_last_mount_index(),
       .operation_count = files.file_count},
      [&](PhaseClient& client) -> Result<> {
        Listing listing(client.mount, files);
        TRY(client.repeat_operation([&](uint64_t) { return listing.verify_next_entry(); }));
        TRY(run.check_interruption());
        return listing.verify_end();
      });
}

// Times lookups of random files, and creations beside random files, on the last mount.
Result<> sample_latencies(WorkloadRun& run, std::string_view name, const FileLayout& files) {
  Phase phase{.name = fmt::format("lookup_{}", name),
              .first_mount_index = run.get_last_mount_index(),
              .operation_count = std::min(kSampleCount, files.file_count)};
  TRY(run.run_operations(phase, [&](PhaseClient& client, uint64_t) {
    return verify_file_size(files, client.mount, client.random.generate_below(files.file_count));
  }));

  std::vector<std::string> paths;
  phase.name = fmt::format("create_{}", name);
  TRY(run.run_operations(phase, [&](PhaseClient& client, uint64_t) -> Result<> {
    const uint64_t key = client.random.generate_key();
    paths.push_back(
        fmt::format("{}/new-{:016x}", files.get_directory(key % files.file_count), key));
    BenchFile file = TRY(client.mount.create_file(paths.back()));
    return file.close();
  }));
  phase.name = fmt::format("unlink_{}", name);
  return run.run_operations(phase, [&](PhaseClient& client, uint64_t index) {
    return client.mount.unlink_file(paths[index]);
  });
}

Result<> run_populate(WorkloadRun& run) {
  const uint64_t file_count = *run.get_parameters().file_count;
  const uint64_t large_count = *run.get_parameters().large_directory_file_count;
  if (large_count >= file_count) {
    return make_error(EINVAL, "the large directory has {} files, so the total must exceed {}",
                      large_count, large_count);
  }
  const auto [large_files, tree_files] = PopulatedLayouts(file_count, large_count);
  if (!run.reuses_tree()) {
    TRY(create_files(run, large_files, {.name = "fill_large"}));
    TRY(create_files(run, tree_files,
                     {.name = "fill_tree", .client_count = run.get_total_thread_count()}));
  }
  TRY(sample_latencies(run, "large", large_files));
  return sample_latencies(run, "tree", tree_files);
}

}  // namespace

std::vector<Workload> get_name_workloads() {
  return {{.name = "stat",
           .description = "Call stat on hot names, on absent names, and on many names at depth 8",
           .defaults = {.duration = 5s, .thread_count = 1, .file_count = 100'000, .tree_name = ""},
           .run_phases = run_stat},
          {.name = "listing",
           .description = "Fill a directory on the first mount and list it like ls -l on the last",
           .defaults = {.file_count = 100'000, .tree_name = ""},
           .run_phases = run_listing},
          {.name = "populate",
           .description = "Create many mostly empty files, then time lookups and creations",
           .defaults = {.thread_count = 2,
                        .file_count = 400'000,
                        .large_directory_file_count = 10'000,
                        .tree_name = ""},
           .run_phases = run_populate}};
}

}  // namespace rollfs
