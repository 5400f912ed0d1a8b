#include "tools/bench/bench_mount.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <random>

#include "base/scope_exit.h"
#include "tools/bench/data_pattern.h"
#include "tools/bench/latency_histogram.h"

namespace rollfs {
namespace {

constexpr Duration kProbeInterval = 100ms;
// Operations of other mounts avoid a mount that has stalled for this long. Otherwise one paused
// node would eventually block every thread, which would look like a stall of the whole cluster.
constexpr Duration kStallThreshold = 500ms;
constexpr size_t kMountsPerUnlinkThread = 16;
constexpr Duration kHangTimeout = 120s;

}  // namespace

BenchMount::BenchMount(size_t index, std::string mountpoint, std::string_view tree_name)
    : index_(index),
      mountpoint_(std::move(mountpoint)),
      root_(fmt::format("{}/{}/", mountpoint_, tree_name)) {}

std::string BenchMount::get_full_path(std::string_view path) const {
  return fmt::format("{}{}", root_, path);
}

TimePoint BenchMount::begin_call() {
  const TimePoint now = read_bench_clock();
  if (active_call_count_ == 0) {
    last_progress_time_ = now;
  }
  ++active_call_count_;
  return now;
}

void BenchMount::end_call(TimePoint start_time, std::string_view name, std::string_view full_path) {
  const TimePoint now = read_bench_clock();
  last_progress_time_ = now;
  --active_call_count_;
  raise_maximum(longest_call_, now - start_time);
  if (now - start_time > kStallLimit) {
    const std::scoped_lock lock(mutex_);
    const WallTime end_time = std::chrono::system_clock::now();
    add_stalled_call(stalls_, end_time - (now - start_time), end_time,
                     fmt::format("{} {}", name, full_path));
  }
}

std::vector<StallInterval> BenchMount::take_stalls() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(stalls_, {});
}

Duration BenchMount::get_current_stall() const {
  return active_call_count_ == 0 ? 0ns : read_bench_clock() - last_progress_time_.load();
}

Failure BenchMount::record_error(std::string_view call_name, std::string_view full_path,
                                 int error_code) {
  const std::scoped_lock lock(mutex_);
  add_call_error(errors_, call_name, error_code, std::chrono::system_clock::now());
  ++error_count_;
  return add_context({.code = error_code}, fmt::format("{} {}", call_name, full_path));
}

std::vector<CallErrorInterval> BenchMount::get_errors() const {
  const std::scoped_lock lock(mutex_);
  return errors_;
}

bool BenchMount::check_availability() {
  const uint64_t error_count = error_count_;
  if (error_count == error_count_at_last_probe_) {
    return true;
  }
  const TimePoint now = read_bench_clock();
  TimePoint probe_time = next_probe_time_;
  if (now < probe_time ||
      !next_probe_time_.compare_exchange_strong(probe_time, now + kProbeInterval)) {
    return false;
  }
  begin_call();
  const bool is_available = FileDescriptor(::open(root_.c_str(), O_RDONLY | O_CLOEXEC)).is_valid();
  end_call(now, "open", root_);
  if (is_available) {
    error_count_at_last_probe_ = error_count;
    next_probe_time_ = TimePoint();
  }
  return is_available;
}

Result<BenchFile> BenchMount::open_file(std::string_view path, int flags, int expected_error) {
  std::string full_path = get_full_path(path);
  const int64_t descriptor = TRY(invoke_call(
      "open", full_path, [&] { return ::open(full_path.c_str(), flags | O_CLOEXEC, 0644); },
      expected_error));
  return BenchFile(*this, std::move(full_path), FileDescriptor(static_cast<int>(descriptor)));
}

Result<BenchFile> BenchMount::create_file(std::string_view path) {
  return open_file(path, O_RDWR | O_CREAT | O_EXCL);
}

Result<> BenchMount::create_directory(std::string_view path) {
  const std::string full_path = get_full_path(path);
  TRY(invoke_call("mkdir", full_path, [&] { return ::mkdir(full_path.c_str(), 0755); }));
  return {};
}

Result<> BenchMount::remove_directory(std::string_view path) {
  const std::string full_path = get_full_path(path);
  TRY(invoke_call("rmdir", full_path, [&] { return ::rmdir(full_path.c_str()); }));
  return {};
}

Result<uint64_t> BenchMount::read_link_count(std::string_view path) {
  const std::string full_path = get_full_path(path);
  struct stat attributes{};
  TRY(invoke_call("stat", full_path, [&] { return ::stat(full_path.c_str(), &attributes); }));
  return attributes.st_nlink;
}

Result<> BenchMount::unlink_file(std::string_view path, int expected_error) {
  const std::string full_path = get_full_path(path);
  TRY(invoke_call(
      "unlink", full_path, [&] { return ::unlink(full_path.c_str()); }, expected_error));
  return {};
}

Result<> BenchMount::rename_file(std::string_view old_path, std::string_view new_path) {
  const std::string old_full_path = get_full_path(old_path);
  const std::string new_full_path = get_full_path(new_path);
  TRY(invoke_call("rename", old_full_path,
                  [&] { return ::rename(old_full_path.c_str(), new_full_path.c_str()); }));
  return {};
}

void BenchMount::visit_entries(const std::filesystem::path& directory, const EntryVisitor& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (!entry->is_symlink(error) && entry->is_directory(error)) {
      visit_entries(entry->path(), visit);
    }
    visit(*entry);
    // Each entry counts as progress, so that a large tree does not look like a hung call.
    last_progress_time_ = read_bench_clock();
  }
}

Result<std::vector<std::string>> BenchMount::list_files(std::string_view path) {
  const size_t root_size = get_full_path("").size();
  std::vector<std::string> paths;
  TRY(invoke_call("readdir", get_full_path(path), [&] {
    visit_entries(get_full_path(path), [&](const std::filesystem::directory_entry& entry) {
      if (std::error_code error; entry.is_regular_file(error)) {
        paths.push_back(entry.path().string().substr(root_size));
      }
    });
    return 0;
  }));
  return paths;
}

Result<> BenchMount::remove_tree(std::string_view path) {
  // On a vanished mount, removing nothing must not count as success.
  TRY(open_file("", O_RDONLY));
  const std::string full_path = get_full_path(path);
  TRY(invoke_call("remove", full_path, [&] {
    std::error_code error;
    visit_entries(full_path, [&](const auto& entry) { std::filesystem::remove(entry, error); });
    std::filesystem::remove_all(full_path, error);
    errno = error.value();
    return error ? -1 : 0;
  }));
  return {};
}

Result<uint64_t> BenchMount::measure_used_size() {
  const std::string root = get_full_path("");
  struct statvfs usage{};
  TRY(invoke_call("statvfs", root, [&] { return ::statvfs(root.c_str(), &usage); }));
  return (usage.f_blocks - usage.f_bfree) * usage.f_frsize;
}

Result<ByteSpan> BenchFile::read_at(uint64_t offset, MutableByteSpan buffer) {
  const int64_t size = TRY(invoke_call("read", [&](int descriptor) {
    return ::pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(offset));
  }));
  return buffer.first(static_cast<size_t>(size));
}

Result<> BenchFile::write_at(uint64_t offset, ByteSpan data) {
  const int64_t size = TRY(invoke_call("write", [&](int descriptor) {
    return ::pwrite(descriptor, data.data(), data.size(), static_cast<off_t>(offset));
  }));
  if (std::cmp_not_equal(size, data.size())) {
    return mount_->record_error("short write", full_path_, EIO);
  }
  return {};
}

Result<uint64_t> BenchFile::get_size() {
  struct stat attributes{};
  TRY(invoke_call("fstat", [&](int descriptor) { return ::fstat(descriptor, &attributes); }));
  return static_cast<uint64_t>(attributes.st_size);
}

Result<> BenchFile::sync() {
  TRY(invoke_call("fsync", ::fsync));
  return {};
}

Result<> BenchFile::close() {
  TRY(mount_->invoke_call("close", full_path_, [&] { return ::close(descriptor_.release()); }));
  return {};
}

Result<> BenchFile::write_pattern(uint64_t key, uint64_t size, MutableByteSpan buffer) {
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    const MutableByteSpan data = buffer.first(std::min(buffer.size(), size - offset));
    generate_pattern(key, offset, data);
    TRY(write_at(offset, data));
  }
  return {};
}

Result<> BenchFile::verify_file(uint64_t key, uint64_t size, MutableByteSpan buffer) {
  for (uint64_t offset = 0; offset <= size; offset += buffer.size()) {
    // The last read asks for one byte beyond the expected end.
    const ByteSpan data =
        TRY(read_at(offset, buffer.first(std::min(buffer.size(), size - offset + 1))));
    TRY(verify_data(key, offset, std::min(buffer.size(), size - offset), data));
  }
  return {};
}

Result<> BenchFile::verify_range(uint64_t key, uint64_t offset, MutableByteSpan buffer) {
  const ByteSpan data = TRY(read_at(offset, buffer));
  return verify_data(key, offset, buffer.size(), data);
}

Result<> BenchFile::verify_mapped_range(uint64_t key, uint64_t offset, MutableByteSpan buffer) {
  void* mapping = nullptr;
  TRY(invoke_call("mmap", [&](int descriptor) {
    mapping = ::mmap(nullptr, buffer.size(), PROT_READ, MAP_PRIVATE, descriptor,
                     static_cast<off_t>(offset));
    return mapping == MAP_FAILED ? -1 : 0;
  }));
  const ScopeExit unmap([&] { ::munmap(mapping, buffer.size()); });
  // The kernel does the copy, so that a failed page fault is an error instead of SIGBUS.
  TRY(mount_->invoke_call("page fault", full_path_, [&] {
    const iovec source{.iov_base = mapping, .iov_len = buffer.size()};
    const iovec destination{.iov_base = buffer.data(), .iov_len = buffer.size()};
    errno = EFAULT;  // The cause of a short copy.
    const ssize_t size = ::process_vm_readv(::getpid(), &destination, 1, &source, 1, 0);
    return std::cmp_equal(size, buffer.size()) ? 0 : -1;
  }));
  return verify_data(key, offset, buffer.size(), buffer);
}

Result<> BenchFile::verify_data(uint64_t key, uint64_t offset, uint64_t expected_size,
                                ByteSpan data) const {
  if (data.size() != expected_size) {
    return make_error(kErrorWrongData, "{}: read at offset {} returned {} bytes, expected {}",
                      full_path_, offset, data.size(), expected_size);
  }
  const Result<> result = verify_pattern(key, offset, data);
  return result ? result : add_context(result.error(), full_path_);
}

Result<> check_mountpoints(const std::vector<std::string>& mountpoints) {
  if (mountpoints.empty()) {
    return make_error(EINVAL, "the list of mounts is empty");
  }
  for (const std::string& mountpoint : mountpoints) {
    const FileDescriptor directory(::open(mountpoint.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!directory.is_valid()) {
      return make_system_error("the mount \"{}\" is not a directory", mountpoint);
    }
  }
  return {};
}

BenchMounts::BenchMounts(const std::vector<std::string>& mountpoints, std::string_view tree_name) {
  for (const std::string& mountpoint : mountpoints) {
    mounts_.emplace_back(mounts_.size(), mountpoint, tree_name);
  }
}

Result<> BenchMounts::create_tree() {
  if (mounts_.empty()) {
    return make_error(EINVAL, "the list of mounts is empty");
  }
  BenchMount& first_mount = mounts_.front();
  TRY(first_mount.create_directory(""));
  for (BenchMount& mount : mounts_) {
    if (const Result<BenchFile> root = mount.open_file("", O_RDONLY); !root) {
      TRY(first_mount.remove_tree(""));
      return add_context(root.error(),
                         fmt::format("{} and {} are not the same directory of one filesystem",
                                     first_mount.get_mountpoint(), mount.get_mountpoint()));
    }
  }
  return {};
}

Result<> BenchMounts::remove_tree() {
  return run_on_any_mount(0, [](BenchMount& mount) { return mount.remove_tree(""); });
}

void BenchMounts::unlink_files_in_parallel(std::string_view path) {
  const size_t thread_count = size() / kMountsPerUnlinkThread;
  if (thread_count < 2) {
    return;
  }
  std::ignore = run_on_any_mount(0, [&](BenchMount& listing_mount) -> Result<> {
    const std::vector<std::string> paths = TRY(listing_mount.list_files(path));
    return run_parallel_tasks(
        paths.size(), thread_count, [&](size_t index, MutableByteSpan) -> Result<> {
          if (BenchMount& mount = get_mount(index % thread_count); mount.check_availability()) {
            std::ignore = mount.unlink_file(paths[index], /*expected_error=*/ENOENT);
          }
          return {};
        });
  });
}

uint64_t BenchMounts::get_error_count() const {
  uint64_t error_count = 0;
  for (const BenchMount& mount : mounts_) {
    error_count += mount.get_error_count();
  }
  return error_count;
}

BenchMount& BenchMounts::select_other_mount(BenchMount& mount, uint64_t key) {
  const size_t other_count = size() - 1;
  for (size_t attempt = 0; attempt < other_count; ++attempt) {
    BenchMount& other = get_mount(mount.get_index() + 1 + ((key + attempt) % other_count));
    if (other.get_current_stall() < kStallThreshold && other.check_availability()) {
      return other;
    }
  }
  return mount;
}

Result<> BenchMounts::run_on_any_mount(size_t first_index,
                                       const std::function<Result<>(BenchMount&)>& function) {
  Result<> result = make_error(ENOTCONN, "none of the {} mounts is available", size());
  for (size_t index = first_index; index < first_index + size(); ++index) {
    if (BenchMount& mount = get_mount(index); mount.check_availability()) {
      result = function(mount);
      if (result || result.error().code == kErrorWrongData) {
        break;
      }
    }
  }
  return result;
}

void BenchMounts::terminate_if_hung() const {
  for (const BenchMount& mount : mounts_) {
    if (mount.get_current_stall() > kHangTimeout) {
      terminate_bench(fmt::format("no call on {} has returned for {} s; {} is not removed",
                                  mount.get_mountpoint(), kHangTimeout / 1s,
                                  mount.get_full_path("")));
    }
  }
}

std::string generate_tree_name(std::string_view prefix) {
  return fmt::format("{}-{:08x}", prefix, std::random_device()());
}

}  // namespace rollfs
