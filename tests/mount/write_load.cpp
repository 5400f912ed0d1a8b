#include "mount/write_load.h"

#include "mount/cluster_fixture.h"

namespace rollfs {

WriteLoad::WriteLoad(const Path& directory, uint64_t seed)
    : directory_(open_file(directory, O_RDONLY | O_DIRECTORY)),
      seed_(seed),
      thread_([this](const std::stop_token& stop_token) {
        result_ = write_files(stop_token);
        has_ended_ = true;
      }) {}

testing::AssertionResult WriteLoad::wait_for_progress(uint64_t file_count) const {
  const uint64_t target_count = durable_count_ + file_count;
  if (!wait_until([&] { return has_ended_ || durable_count_ >= target_count; }, kRecoveryTimeout)) {
    return testing::AssertionFailure() << "load " << seed_ << " stalled at file " << durable_count_;
  }
  return has_ended_ ? is_success(result_) : testing::AssertionSuccess();
}

Result<> WriteLoad::stop() {
  thread_ = {};
  directory_ = {};
  return result_;
}

void WriteLoad::verify_durable_files(const Path& directory) const {
  const uint64_t file_count = durable_count_;
  EXPECT_GT(file_count, 0);
  for (uint64_t index = 0; index < file_count; ++index) {
    const Path path = directory / get_file_name(index);
    ASSERT_TRUE(is_same_data(read_file(path), get_file_data(index))) << path;
  }
}

Result<> WriteLoad::write_files(const std::stop_token& stop_token) {
  // Bounds the size of the image and the duration of the verification.
  constexpr Duration kFileInterval = 5ms;
  while (!stop_token.stop_requested()) {
    TRY(write_one_file(durable_count_, /*is_scratch=*/true));
    TRY(write_one_file(durable_count_, /*is_scratch=*/false));
    ++durable_count_;
    std::this_thread::sleep_for(kFileInterval);
  }
  return {};
}

Result<> WriteLoad::write_one_file(uint64_t index, bool is_scratch) {
  const std::string name = get_file_name(index) + (is_scratch ? ".scratch" : "");
  const std::string data = get_file_data(index);
  const FileDescriptor file(
      ::openat(directory_.get(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file.is_valid()) {
    return make_system_error("cannot create {}", name);
  }
  if (is_scratch && ::unlinkat(directory_.get(), name.c_str(), 0) != 0) {
    return make_system_error("cannot unlink {}", name);
  }
  if (::write(file.get(), data.data(), data.size()) != std::ssize(data)) {
    return make_system_error("cannot write {}", name);
  }
  // Every other scratch file also reaches the disk, where it is an orphan with extents.
  if ((!is_scratch || index % 2 == 0) && ::fsync(file.get()) != 0) {
    return make_system_error("cannot fsync {}", name);
  }
  return {};
}

std::string WriteLoad::get_file_name(uint64_t index) const {
  return fmt::format("load-{}-{}", seed_, index);
}

std::string WriteLoad::get_file_data(uint64_t index) const {
  return generate_data((seed_ << 32) + index, 1 + (index * 7919 % (48 * kKiB)));
}

}  // namespace rollfs
