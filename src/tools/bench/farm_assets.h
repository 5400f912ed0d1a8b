// The read-only asset tree of the farm workload, and the background calls on it.
#pragma once

#include "tools/bench/farm_operation.h"

namespace rollfs {

class AssetTree {
 public:
  struct Asset {
    size_t directory_index = 0;
    uint64_t size = 0;
    uint64_t key = 0;
  };

  // Holds a range of the assets and one symbolic link, which names the first of them.
  struct Directory {
    std::string path;
    size_t first_asset_index = 0;
    size_t asset_count = 0;
  };

  // Plans a tree of 20,000 * `scale` files without creating it.
  AssetTree(uint64_t seed, double scale);

  [[nodiscard]] const std::vector<Asset>& get_assets() const { return assets_; }
  [[nodiscard]] const std::vector<Directory>& get_directories() const { return directories_; }
  [[nodiscard]] std::string get_asset_path(size_t index) const;
  [[nodiscard]] uint64_t get_total_size() const;
  [[nodiscard]] uint64_t get_written_size() const { return written_size_; }

  // Both work in parallel on all mounts.
  Result<> create_files(BenchMounts& mounts, const BenchRun& run);
  Result<> remove_files(BenchMounts& mounts) const;

  // Each selects an asset by popularity and verifies the answer of the filesystem.
  // Calls stat, open or access; a third of the time on a name that does not exist.
  Result<FarmKind> look_up_asset(FarmClient& client) const;
  // Reads a small asset whole, or one tile of a large asset.
  Result<FarmKind> read_asset(FarmClient& client) const;
  Result<FarmKind> list_directory(FarmClient& client) const;
  Result<FarmKind> read_link(FarmClient& client) const;

 private:
  size_t select_asset(BenchRandom& random) const;
  const Directory& select_directory(BenchRandom& random) const;
  Result<> create_asset(BenchMount& mount, size_t index, MutableByteSpan buffer);

  std::vector<Asset> assets_;
  std::vector<Directory> directories_;
  std::vector<size_t> asset_index_by_rank_;
  ZipfDistribution popularity_;
  std::atomic<uint64_t> written_size_ = 0;
};

}  // namespace rollfs
