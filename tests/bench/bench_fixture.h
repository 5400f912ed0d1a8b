// A temporary directory that stands for a shared filesystem, with symbolic links as its mounts.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "bench/bench_run.h"
#include "bench/data_pattern.h"
#include "support/result_matchers.h"

namespace rollfs {

class BenchFixture : public testing::Test {
 protected:
  static constexpr size_t kMountCount = 3;

  BenchFixture() {
    std::string pattern = testing::TempDir() + "rollfs-bench-XXXXXX";
    EXPECT_NE(::mkdtemp(pattern.data()), nullptr);
    directory = pattern;
    volume = directory / "volume";
    bare_mountpoint = directory / "bare";
    std::filesystem::create_directory(volume);
    std::filesystem::create_directory(bare_mountpoint);
    for (size_t index = 0; index < kMountCount; ++index) {
      mountpoints.push_back(directory / std::to_string(index));
      redirect_mount(index, volume);
    }
  }

  ~BenchFixture() override { std::filesystem::remove_all(directory); }

  // Atomically makes mount `index` show `target`.
  void redirect_mount(size_t index, const std::filesystem::path& target) const {
    std::filesystem::create_directory_symlink(target, directory / "new_link");
    std::filesystem::rename(directory / "new_link", mountpoints[index]);
  }

  // Returns the root of the only tree on the volume.
  [[nodiscard]] std::filesystem::path get_tree() const {
    return *std::filesystem::directory_iterator(volume);
  }

  static std::string read_file(const std::filesystem::path& path) {
    std::ifstream stream(path);
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  static void write_file(const std::filesystem::path& path, std::string_view contents) {
    std::ofstream(path) << contents;
  }

  std::filesystem::path directory;
  std::filesystem::path volume;
  std::filesystem::path bare_mountpoint;
  std::vector<std::string> mountpoints;
  Bytes buffer = Bytes(kClientBufferSize);
};

template <typename T>
void expect_wrong_data(const Result<T>& result, const std::string& message_part) {
  ASSERT_EQ(get_error_code(result), kErrorWrongData) << "expected: " << message_part;
  EXPECT_THAT(result.error().message, testing::HasSubstr(message_part));
}

}  // namespace rollfs
