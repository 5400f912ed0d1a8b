#include "tools/bench/farm_scratch.h"

#include <sys/stat.h>

#include <algorithm>

#include "tools/bench/data_pattern.h"

namespace rollfs {
namespace {

constexpr size_t kJobDirectoryCount = 200;
constexpr double kJobZipfExponent = 1.0;
constexpr double kSecondNodeProbability = 0.05;

constexpr uint64_t kLongLivedFileCount = 50;
constexpr size_t kLargeFileNodeCount = 8;
constexpr uint64_t kLargeFileSize = 320 * kMiB;
constexpr Duration kMinimumLifetime = 61s;
constexpr double kLifetimeSpreadSeconds = 30;

// Opens `path`, which `creator_file` has open on another node, on `mount`.
Result<BenchFile> open_on_second_node(BenchMount& mount, const std::string& path,
                                      BenchFile& creator_file) {
  Result<BenchFile> file = mount.open_file(path, O_RDONLY, /*expected_error=*/ENOENT);
  if (file || file.error().code != ENOENT) {
    return file;
  }
  // A failed creator may take an uncommitted name with it, which is no error of the second node.
  TRY(creator_file.sync());
  return mount.record_error("open", mount.get_full_path(path), ENOENT);
}

}  // namespace

uint64_t generate_scratch_size(BenchRandom& random) {
  const auto size = static_cast<uint64_t>(random.generate_lognormal(16 * kKiB, 40 * kKiB));
  return std::clamp(size, 4 * kKiB, kMiB);
}

ScratchFiles::ScratchFiles(BenchMounts& mounts, ExpiringFiles& expiring_files, ScratchForm form,
                           bool syncs_files)
    : mounts_(mounts),
      expiring_files_(expiring_files),
      form_(form),
      syncs_files_(syncs_files),
      job_distribution_(kJobDirectoryCount, kJobZipfExponent) {}

Result<> ScratchFiles::create_directories() {
  BenchMount& mount = mounts_.get_mount(0);
  TRY(mount.create_directory("scratch"));
  TRY(mount.create_directory("jobs"));
  for (size_t index = 0; index < kJobDirectoryCount; ++index) {
    TRY(mount.create_directory(fmt::format("jobs/{}", index)));
  }
  return {};
}

std::string ScratchFiles::generate_path(BenchRandom& random) const {
  const uint64_t name = random.generate_key();
  if (random.generate_bool(0.5)) {
    return fmt::format("scratch/{:016x}.tmp", name);
  }
  return fmt::format("jobs/{}/{:016x}.tmp", job_distribution_.generate_rank(random), name);
}

Result<> ScratchFiles::poll_shared_directory(BenchMount& mount) const {
  if (form_ == ScratchForm::kMixed) {
    TRY(mount.read_link_count("scratch"));
  }
  return {};
}

Result<FarmKind> ScratchFiles::run_operation(FarmClient& client) {
  const ScratchSequence& sequence = select_scratch_sequence(form_, client.random);
  const std::string path = generate_path(client.random);
  if (!sequence.has_own_directory) {
    return use_file(client, sequence, path);
  }
  TRY(client.mount.create_directory(path));
  const FarmKind kind = TRY(use_file(client, sequence, path + "/file"));
  TRY(client.mount.remove_directory(path));
  return kind;
}

Result<FarmKind> ScratchFiles::use_file(FarmClient& client, const ScratchSequence& sequence,
                                        const std::string& path) {
  const uint64_t key = client.random.generate_key();
  const uint64_t size = generate_scratch_size(client.random);

  BenchFile file = TRY(client.mount.open_file(path, sequence.open_flags));
  const auto write_data = [&]() -> Result<> {
    TRY(file.write_pattern(key, size, client.buffer));
    return syncs_files_ ? file.sync() : Result<>();
  };
  if (sequence.changes_mode) {
    TRY(file.invoke_call("fchmod", [](int descriptor) { return ::fchmod(descriptor, 0640); }));
  }
  if (!sequence.unlinks_before_write) {
    TRY(write_data());
  }
  if (sequence.closes_before_reopen) {
    TRY(file.close());
  }
  std::optional<BenchFile> reopened_file;
  if (sequence.reads_after_reopen) {
    reopened_file = TRY(client.mount.open_file(path, O_RDONLY));
  }
  BenchFile& readable_file = reopened_file ? *reopened_file : file;
  std::optional<BenchFile> second_file;
  if (client.random.generate_bool(kSecondNodeProbability)) {
    BenchMount& other = mounts_.select_other_mount(client.mount, client.random.generate_key());
    second_file = TRY(open_on_second_node(other, path, readable_file));
  }
  if (sequence.keeps_name) {
    expiring_files_.add_file(client.mount, path, read_bench_clock());
  } else {
    TRY(client.mount.unlink_file(path));
  }
  if (sequence.unlinks_before_write) {
    TRY(write_data());
  }
  TRY(readable_file.verify_file(key, size, client.buffer));
  TRY(readable_file.close());
  if (reopened_file && !sequence.closes_before_reopen) {
    TRY(file.close());
  }
  if (!second_file) {
    return sequence.kind;
  }
  TRY(second_file->verify_file(key, size, client.buffer));
  TRY(second_file->close());
  return FarmKind::kSecondNodeScratch;
}

LongLivedFiles::LongLivedFiles(const ScratchFiles& scratch_files, const FarmClient& client,
                               double scale, size_t node_index)
    : scratch_files_(scratch_files),
      client_(client),
      large_file_size_(apply_scale(kLargeFileSize, scale)),
      slots_(apply_scale(kLongLivedFileCount, scale)) {
  if (node_index < kLargeFileNodeCount && large_file_size_ > 0) {
    slots_.push_back({.is_large = true});
  }
}

Result<> LongLivedFiles::create_file(Slot& slot, TimePoint now) {
  BenchRandom& random = client_.random;
  const std::string path = scratch_files_.generate_path(random);
  const Duration lifetime = kMinimumLifetime + from_fractional_seconds(random.generate_fraction() *
                                                                       kLifetimeSpreadSeconds);
  slot.key = random.generate_key();
  slot.size = slot.is_large ? large_file_size_ : generate_scratch_size(random);
  slot.expiry_time = slot.is_large ? TimePoint::max() : now + lifetime;
  BenchFile file = TRY(client_.mount.create_file(path));
  TRY(client_.mount.unlink_file(path));
  TRY(file.write_pattern(slot.key, slot.size, client_.buffer));
  slot.file = std::move(file);
  return {};
}

Result<> LongLivedFiles::close_expired_files(TimePoint now) {
  Result<> first_failure;
  for (Slot& slot : slots_) {
    if (!slot.file || slot.expiry_time > now) {
      continue;
    }
    Result<> result = slot.file->verify_file(slot.key, slot.size, client_.buffer);
    if (result) {
      result = slot.file->close();
    }
    slot.file.reset();
    if (!result && (first_failure || result.error().code == kErrorWrongData)) {
      first_failure = result;
    }
  }
  return first_failure;
}

Result<> LongLivedFiles::close_files() { return close_expired_files(TimePoint::max()); }

Result<> LongLivedFiles::replace_expired_files(TimePoint now) {
  const uint64_t error_count = client_.mount.get_error_count();
  const bool has_new_errors = std::exchange(observed_error_count_, error_count) != error_count;
  TRY(has_new_errors ? close_files() : close_expired_files(now));
  for (Slot& slot : slots_) {
    if (!slot.file && client_.mount.check_availability()) {
      TRY(create_file(slot, now));
    }
  }
  return {};
}

}  // namespace rollfs
