// A temporary directory that stands for a shared filesystem, with symbolic links as its mounts.
#pragma once

#include <filesystem>
#include <fstream>

#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "tools/bench/bench_run.h"
#include "tools/bench/data_pattern.h"

namespace rollfs {

class BenchFixture : public testing::Test {
 protected:
  static constexpr size_t kMountCount = 3;

  BenchFixture() {
    std::filesystem::create_directory(volume_);
    std::filesystem::create_directory(bare_mountpoint_);
    for (size_t index = 0; index < kMountCount; ++index) {
      mountpoints_.push_back(directory_ / std::to_string(index));
      redirect_mount(index, volume_);
    }
  }

  // Atomically makes mount `index` show `target`.
  void redirect_mount(size_t index, const std::filesystem::path& target) const {
    std::filesystem::create_directory_symlink(target, directory_ / "new_link");
    std::filesystem::rename(directory_ / "new_link", mountpoints_[index]);
  }

  // Returns the root of the only tree on the volume.
  [[nodiscard]] std::filesystem::path get_tree() const {
    return *std::filesystem::directory_iterator(volume_);
  }

  static std::string read_file(const std::filesystem::path& path) {
    std::ifstream stream(path);
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  static void write_file(const std::filesystem::path& path, std::string_view contents) {
    std::ofstream(path) << contents;
  }

  TemporaryDirectory temporary_directory_;
  std::filesystem::path directory_ = temporary_directory_.get_path();
  std::filesystem::path volume_ = directory_ / "volume";
  std::filesystem::path bare_mountpoint_ = directory_ / "bare";
  std::vector<std::string> mountpoints_;
  Bytes buffer_ = Bytes(kClientBufferSize);
};

template <typename T>
void expect_wrong_data(const Result<T>& result, const std::string& message_part) {
  ASSERT_EQ(get_error_code(result), kErrorWrongData) << "expected: " << message_part;
  EXPECT_THAT(result.error().message, testing::HasSubstr(message_part));
}

}  // namespace rollfs
