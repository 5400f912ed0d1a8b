#include "tools/bench/farm_assets.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "tools/bench/data_pattern.h"

namespace rollfs {
namespace {

constexpr uint64_t kAssetCount = 20'000;
constexpr double kAssetZipfExponent = 0.9;
constexpr uint64_t kSmallAssetLimit = 16 * kKiB;
constexpr uint64_t kMinimumDirectorySize = 100;
constexpr uint64_t kMaximumDirectorySize = 1999;
constexpr uint64_t kTileAlignment = 4 * kKiB;
constexpr uint64_t kMappingAlignment = 64 * kKiB;  // The largest page size of Linux platforms.
constexpr double kMappedReadProbability = 0.05;
constexpr size_t kReaddirBufferSize = 32 * kKiB;  // As in the readdir() of glibc.
constexpr std::string_view kLinkName = "latest";

// The upper limit of the last class makes the 20,000 assets total 15 GB.
uint64_t get_asset_size_quantile(double fraction) {
  if (fraction < 0.70) {
    return get_log_uniform_quantile(256, kSmallAssetLimit, fraction / 0.70);
  }
  if (fraction < 0.99) {
    return get_log_uniform_quantile(kSmallAssetLimit, 10 * kMiB, (fraction - 0.70) / 0.29);
  }
  return get_log_uniform_quantile(10 * kMiB, 56 * kMiB, (fraction - 0.99) / 0.01);
}

std::vector<size_t> generate_permutation(size_t count, BenchRandom& random) {
  std::vector<size_t> permutation(count);
  std::iota(permutation.begin(), permutation.end(), 0);
  for (size_t size = count; size > 1; --size) {
    std::swap(permutation[size - 1], permutation[random.generate_below(size)]);
  }
  return permutation;
}

// Returns the asset count of the next directory. The link is one more entry.
size_t generate_directory_size(size_t remaining_count, BenchRandom& random) {
  if (remaining_count < 2 * kMinimumDirectorySize) {
    return remaining_count;
  }
  return std::min(get_log_uniform_quantile(kMinimumDirectorySize, kMaximumDirectorySize,
                                           random.generate_fraction()),
                  remaining_count - kMinimumDirectorySize);
}

// The depth counts directories from the mountpoint: the root of the tree is 1, "assets" is 2.
std::string generate_directory_path(size_t index, BenchRandom& random) {
  std::string path = fmt::format("assets/set{}", index);
  const uint64_t depth = random.generate_between(6, 10);
  for (uint64_t level = 4; level <= depth; ++level) {
    path += fmt::format("/level{}", level);
  }
  return path;
}

std::string get_asset_name(size_t index) { return fmt::format("{}.tx", index); }

size_t get_setup_thread_count(const BenchMounts& mounts) {
  return std::clamp<size_t>(4 * mounts.size(), 16, 256);
}

Result<> create_asset_directory(BenchMount& mount, const AssetTree::Directory& directory) {
  const std::string_view path = directory.path;
  for (size_t end = path.find('/'); end != std::string_view::npos;) {
    end = path.find('/', end + 1);
    TRY(mount.create_directory(path.substr(0, end)));
  }
  const std::string target = get_asset_name(directory.first_asset_index);
  const std::string link_path = mount.get_full_path(fmt::format("{}/{}", path, kLinkName));
  TRY(mount.invoke_call("symlink", link_path,
                        [&] { return ::symlink(target.c_str(), link_path.c_str()); }));
  return {};
}

// Returns the position of `name` among the expected entries of `directory`, the link being last.
std::optional<size_t> find_entry(const AssetTree::Directory& directory, std::string_view name) {
  if (name == kLinkName) {
    return directory.asset_count;
  }
  size_t index = 0;
  const auto [suffix, error] = std::from_chars(name.begin(), name.end(), index);
  const size_t position = index - directory.first_asset_index;
  if (error != std::errc() || std::string_view(suffix, name.end()) != ".tx" ||
      position >= directory.asset_count) {
    return std::nullopt;
  }
  return position;
}

// Returns the size of the file for kStat, and 0 for kOpen and kAccess.
Result<uint64_t> look_up_path(BenchMount& mount, FarmKind kind, const std::string& path,
                              int expected_error) {
  if (kind == FarmKind::kOpen) {
    BenchFile file = TRY(mount.open_file(path, O_RDONLY, expected_error));
    TRY(file.close());
    return 0;
  }
  const std::string full_path = mount.get_full_path(path);
  struct stat attributes{};
  const auto call = [&] {
    return kind == FarmKind::kStat ? ::stat(full_path.c_str(), &attributes)
                                   : ::access(full_path.c_str(), R_OK);
  };
  TRY(mount.invoke_call(kFarmKinds.at(static_cast<size_t>(kind)).name, full_path, call,
                        expected_error));
  return static_cast<uint64_t>(attributes.st_size);
}

}  // namespace

AssetTree::AssetTree(uint64_t seed, double scale)
    : assets_(apply_scale(kAssetCount, scale)), popularity_(assets_.size(), kAssetZipfExponent) {
  BenchRandom random(seed);
  asset_index_by_rank_ = generate_permutation(assets_.size(), random);
  // Sizes are evenly spaced quantiles, so that their total does not depend on the seed.
  const std::vector<size_t> size_ranks = generate_permutation(assets_.size(), random);
  for (size_t index = 0; index < assets_.size();) {
    const size_t asset_count = generate_directory_size(assets_.size() - index, random);
    directories_.push_back({.path = generate_directory_path(directories_.size(), random),
                            .first_asset_index = index,
                            .asset_count = asset_count});
    for (const size_t end = index + asset_count; index < end; ++index) {
      const double fraction =
          (static_cast<double>(size_ranks[index]) + 0.5) / static_cast<double>(assets_.size());
      assets_[index] = {.directory_index = directories_.size() - 1,
                        .size = get_asset_size_quantile(fraction),
                        .key = random.generate_key()};
    }
  }
}

std::string AssetTree::get_asset_path(size_t index) const {
  return fmt::format("{}/{}", directories_[assets_[index].directory_index].path,
                     get_asset_name(index));
}

uint64_t AssetTree::get_total_size() const {
  uint64_t total_size = 0;
  for (const Asset& asset : assets_) {
    total_size += asset.size;
  }
  return total_size;
}

Result<> AssetTree::create_asset(BenchMount& mount, size_t index, MutableByteSpan buffer) {
  BenchFile file = TRY(mount.create_file(get_asset_path(index)));
  TRY(file.write_pattern(assets_[index].key, assets_[index].size, buffer));
  // Otherwise the write-back of the assets would be part of the measurement.
  TRY(file.sync());
  written_size_ += assets_[index].size;
  return file.close();
}

Result<> AssetTree::create_files(BenchMounts& mounts, const BenchRun& run) {
  const size_t thread_count = get_setup_thread_count(mounts);
  TRY(mounts.get_mount(0).create_directory("assets"));
  TRY(run_parallel_tasks(directories_.size(), thread_count, [&](size_t index, MutableByteSpan) {
    return create_asset_directory(mounts.get_mount(index), directories_[index]);
  }));
  // Rank order is random, so concurrent tasks are spread over the directories. Each mount writes a
  // contiguous range of the assets, so a directory has few writers.
  return run_parallel_tasks(
      assets_.size(), thread_count, [&](size_t rank, MutableByteSpan buffer) -> Result<> {
        TRY(run.get_result());
        const size_t index = asset_index_by_rank_[rank];
        return create_asset(mounts.get_mount(index * mounts.size() / assets_.size()), index,
                            buffer);
      });
}

Result<> AssetTree::remove_files(BenchMounts& mounts) const {
  return run_parallel_tasks(
      directories_.size(), get_setup_thread_count(mounts), [&](size_t index, MutableByteSpan) {
        return mounts.run_on_any_mount(
            index, [&](BenchMount& mount) { return mount.remove_tree(directories_[index].path); });
      });
}

size_t AssetTree::select_asset(BenchRandom& random) const {
  return asset_index_by_rank_[popularity_.generate_rank(random)];
}

const AssetTree::Directory& AssetTree::select_directory(BenchRandom& random) const {
  return directories_[assets_[select_asset(random)].directory_index];
}

Result<FarmKind> AssetTree::look_up_asset(FarmClient& client) const {
  constexpr std::array kKinds = {FarmKind::kStat, FarmKind::kOpen, FarmKind::kAccess};
  const FarmKind kind = kKinds.at(client.random.generate_below(kKinds.size()));
  const size_t index = select_asset(client.random);
  const std::string path = get_asset_path(index);
  if (client.random.generate_below(3) == 0) {
    const Result<uint64_t> result = look_up_path(client.mount, kind, path + ".missing", ENOENT);
    if (result) {
      return make_error(kErrorWrongData, "{}.missing exists, expected ENOENT",
                        client.mount.get_full_path(path));
    }
    if (result.error().code != ENOENT) {
      return Failure(result.error());
    }
    return kind;
  }
  const uint64_t size = TRY(look_up_path(client.mount, kind, path, /*expected_error=*/0));
  if (kind == FarmKind::kStat && size != assets_[index].size) {
    return make_error(kErrorWrongData, "{}: st_size is {}, expected {}",
                      client.mount.get_full_path(path), size, assets_[index].size);
  }
  return kind;
}

Result<FarmKind> AssetTree::read_asset(FarmClient& client) const {
  const size_t index = select_asset(client.random);
  const Asset& asset = assets_[index];
  BenchFile file = TRY(client.mount.open_file(get_asset_path(index), O_RDONLY));
  const bool is_small = asset.size < kSmallAssetLimit;
  const bool is_mapped = !is_small && client.random.generate_bool(kMappedReadProbability);
  if (is_small) {
    TRY(file.verify_file(asset.key, asset.size, client.buffer));
  } else {
    const uint64_t tile_size = std::min(client.random.generate_between(8, 64) * kKiB, asset.size);
    const uint64_t alignment = is_mapped ? kMappingAlignment : kTileAlignment;
    const uint64_t offset =
        client.random.generate_between(0, (asset.size - tile_size) / alignment) * alignment;
    const MutableByteSpan tile = client.buffer.first(tile_size);
    TRY(is_mapped ? file.verify_mapped_range(asset.key, offset, tile)
                  : file.verify_range(asset.key, offset, tile));
  }
  TRY(file.close());
  return is_mapped ? FarmKind::kMappedRead : FarmKind::kRead;
}

Result<FarmKind> AssetTree::list_directory(FarmClient& client) const {
  const Directory& directory = select_directory(client.random);
  BenchFile file = TRY(client.mount.open_file(directory.path, O_RDONLY | O_DIRECTORY));
  std::vector<bool> is_listed(directory.asset_count + 1);
  for (int64_t size = -1; size != 0;) {
    size = TRY(file.invoke_call("readdir", [&](int descriptor) {
      return ::getdents64(descriptor, client.buffer.data(), kReaddirBufferSize);
    }));
    for (size_t offset = 0; std::cmp_less(offset, size);) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&client.buffer[offset]);
      offset += entry->d_reclen;
      const std::string_view name = &entry->d_name[0];
      if (name == "." || name == "..") {
        continue;
      }
      const std::optional<size_t> position = find_entry(directory, name);
      if (!position || is_listed[*position]) {
        return make_error(kErrorWrongData, "{}: readdir returned the {} entry {}",
                          file.get_full_path(), position ? "duplicate" : "unknown", name);
      }
      is_listed[*position] = true;
    }
  }
  if (const auto missing_count = std::count(is_listed.begin(), is_listed.end(), false);
      missing_count != 0) {
    return make_error(kErrorWrongData, "{}: readdir omitted {} of {} entries", file.get_full_path(),
                      missing_count, is_listed.size());
  }
  TRY(file.close());
  return FarmKind::kReaddir;
}

Result<FarmKind> AssetTree::read_link(FarmClient& client) const {
  const Directory& directory = select_directory(client.random);
  const std::string full_path =
      client.mount.get_full_path(fmt::format("{}/{}", directory.path, kLinkName));
  std::array<char, 256> buffer{};
  const int64_t size = TRY(client.mount.invoke_call("readlink", full_path, [&] {
    return ::readlink(full_path.c_str(), buffer.data(), buffer.size());
  }));
  const std::string_view target(buffer.data(), static_cast<size_t>(size));
  if (const std::string expected = get_asset_name(directory.first_asset_index);
      target != expected) {
    return make_error(kErrorWrongData, "{}: the target is {}, expected {}", full_path, target,
                      expected);
  }
  return FarmKind::kReadlink;
}

}  // namespace rollfs
