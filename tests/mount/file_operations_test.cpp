// Operations on file data and attributes, each observed from another node.
#include <sys/mman.h>
#include <sys/statvfs.h>

#include "base/scope_exit.h"
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class FileOperationsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(2));
  }
};

TEST_F(FileOperationsTest, ReadsFilesOfEverySizeClass) {
  for (const size_t size : {0UL, 1UL, 4095UL, 4096UL, 4097UL, kMiB, kMiB + 1, (9 * kMiB) + 123}) {
    const std::string name = std::to_string(size);
    const std::string data = generate_data(size, size);
    write_file(get_path(0, name), data);
    EXPECT_EQ(get_attributes(get_path(1, name)).st_size, size);
    EXPECT_TRUE(is_same_data(read_file(get_path(1, name)), data));
  }
}

TEST_F(FileOperationsTest, AppliesUnalignedOverwritesFromBothNodes) {
  std::string expected = generate_data(0, kMiB);
  write_file(get_path(0, "file"), expected);
  const std::array files{open_file(get_path(0, "file"), O_RDWR),
                         open_file(get_path(1, "file"), O_RDWR)};
  for (uint64_t step = 1; step <= 200; ++step) {
    const std::string data = generate_data(step, 1 + (step * 613 % 9000));
    const uint64_t offset = step * 104729 % (expected.size() - data.size());
    write_at(files.at(step % 2), offset, data);
    expected.replace(offset, data.size(), data);
  }
  EXPECT_TRUE(is_same_data(read_all(files[0]), expected));
  EXPECT_TRUE(is_same_data(read_all(files[1]), expected));
}

// The daemon caches the buffer of a large aligned request instead of a copy, so later requests must
// not overwrite it.
TEST_F(FileOperationsTest, KeepsTheDataOfConsecutiveLargeWrites) {
  constexpr size_t kWriteSize = kMiB - (4 * kKiB);  // One request at any buffer alignment.
  const FileDescriptor file = open_file(get_path(0, "file"), O_RDWR | O_CREAT);
  std::string expected;
  for (const size_t size : {kWriteSize, kWriteSize, kWriteSize - 1, kWriteSize, 64 * kKiB}) {
    const std::string data = generate_data(expected.size(), size);
    write_at(file, expected.size(), data);
    expected += data;
  }
  EXPECT_TRUE(is_same_data(read_all(file), expected));
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), expected));
}

TEST_F(FileOperationsTest, ReadsHolesAsZeros) {
  constexpr uint64_t kOffset = (5 * kGiB) + 7;
  write_at(open_file(get_path(0, "sparse"), O_WRONLY | O_CREAT), kOffset, "end");

  const FileDescriptor file = open_file(get_path(1, "sparse"), O_RDONLY);
  EXPECT_EQ(get_attributes(file).st_size, kOffset + 3);
  EXPECT_LT(get_attributes(file).st_blocks * 512, kMiB);
  EXPECT_EQ(read_at(file, kGiB, 100), std::string(100, '\0'));
  EXPECT_EQ(read_at(file, kOffset - 5000, 9000), std::string(5000, '\0') + "end");
}

TEST_F(FileOperationsTest, TruncateDiscardsDataAndExtendsWithZeros) {
  const std::string data = generate_data(1, 20000);
  write_file(get_path(0, "file"), data);

  ASSERT_SYSCALL(::truncate(get_path(1, "file").c_str(), 5001));
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "file")), data.substr(0, 5001)));

  ASSERT_SYSCALL(::ftruncate(open_file(get_path(0, "file"), O_WRONLY).get(), 20000));
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")),
                           data.substr(0, 5001) + std::string(14999, '\0')));

  open_file(get_path(1, "file"), O_WRONLY | O_TRUNC);
  EXPECT_EQ(get_attributes(get_path(0, "file")).st_size, 0);
}

TEST_F(FileOperationsTest, SyncsFilesAndDirectories) {
  const FileDescriptor file = open_file(get_path(0, "file"), O_WRONLY | O_CREAT);
  write_at(file, 0, "durable");
  EXPECT_ERRNO(0, ::fsync(file.get()));
  EXPECT_ERRNO(0, ::fdatasync(file.get()));
  EXPECT_ERRNO(0, ::fsync(open_file(get_path(0), O_RDONLY | O_DIRECTORY).get()));
  ASSERT_TRUE(has_succeeded(run_cluster_command("power-cycle-disk")));
  EXPECT_EQ(read_file(get_path(1, "file")), "durable");
}

TEST_F(FileOperationsTest, KeepsEveryConcurrentAppendInOrder) {
  constexpr size_t kRecordCount = 200;
  const auto format_record = [](size_t node, size_t index) {
    return fmt::format("{} {:<60}\n", node, index);
  };
  const auto append_records = [&](size_t node) {
    const FileDescriptor file = open_file(get_path(node, "log"), O_WRONLY | O_CREAT | O_APPEND);
    for (size_t index = 0; index < kRecordCount; ++index) {
      const std::string record = format_record(node, index);
      ASSERT_EQ(::write(file.get(), record.data(), record.size()), record.size());
    }
  };
  {
    const std::jthread other_node(append_records, 1);
    append_records(0);
  }

  std::istringstream log(read_file(get_path(0, "log")));
  std::array<size_t, 2> record_counts{};
  for (std::string line; std::getline(log, line);) {
    const size_t node = line.starts_with('1') ? 1 : 0;
    ASSERT_EQ(line + "\n", format_record(node, record_counts.at(node)++));
  }
  EXPECT_THAT(record_counts, testing::Each(kRecordCount));
}

TEST_F(FileOperationsTest, ChangesModeOwnerAndTimes) {
  write_file(get_path(0, "file"), "data");
  const struct stat created = get_attributes(get_path(1, "file"));
  EXPECT_EQ(created.st_mode, S_IFREG | 0644);
  EXPECT_EQ(created.st_uid, ::geteuid());
  EXPECT_EQ(created.st_nlink, 1);

  ASSERT_SYSCALL(::chmod(get_path(0, "file").c_str(), 0751));
  EXPECT_EQ(get_attributes(get_path(1, "file")).st_mode, S_IFREG | 0751);

  const std::array<timespec, 2> times{{{1'000'000'000, 111}, {1'500'000'000, 999'999'999}}};
  ASSERT_SYSCALL(::utimensat(AT_FDCWD, get_path(0, "file").c_str(), times.data(), 0));
  const struct stat touched = get_attributes(get_path(1, "file"));
  EXPECT_EQ(touched.st_atim.tv_sec, times[0].tv_sec);
  EXPECT_EQ(touched.st_atim.tv_nsec, times[0].tv_nsec);
  EXPECT_EQ(touched.st_mtim.tv_sec, times[1].tv_sec);
  EXPECT_EQ(touched.st_mtim.tv_nsec, times[1].tv_nsec);

  write_at(open_file(get_path(0, "file"), O_WRONLY), 0, "D");
  EXPECT_GE(get_attributes(get_path(1, "file")).st_mtim.tv_sec, created.st_mtim.tv_sec);

  if (::geteuid() == 0) {
    ASSERT_SYSCALL(::chown(get_path(0, "file").c_str(), 1234, 5678));
    EXPECT_EQ(get_attributes(get_path(1, "file")).st_uid, 1234);
    EXPECT_EQ(get_attributes(get_path(1, "file")).st_gid, 5678);
  }
}

// The change time is read under the inode's lock. An earlier one could undo a concurrent change's.
TEST_F(FileOperationsTest, TouchSetsAllTimesToTheChangeTime) {
  write_file(get_path(0, "file"), "data");
  ASSERT_SYSCALL(::utimensat(AT_FDCWD, get_path(1, "file").c_str(), nullptr, 0));
  const struct stat touched = get_attributes(get_path(0, "file"));
  for (const timespec& time : {touched.st_atim, touched.st_mtim}) {
    EXPECT_EQ(time.tv_sec, touched.st_ctim.tv_sec);
    EXPECT_EQ(time.tv_nsec, touched.st_ctim.tv_nsec);
  }
}

TEST_F(FileOperationsTest, ReportsCapacityAndUsage) {
  struct statvfs statistics{};
  ASSERT_SYSCALL(::statvfs(get_path(1).c_str(), &statistics));
  EXPECT_GT(statistics.f_blocks * statistics.f_frsize, 48 * kGiB);
  EXPECT_LE(statistics.f_blocks * statistics.f_frsize, 64 * kGiB);
  EXPECT_GT(statistics.f_ffree, 0);
  EXPECT_EQ(statistics.f_namemax, 255);

  const uint64_t initial_free_size = get_free_size(get_path(1));
  write_file(get_path(0, "file"), generate_data(1, 16 * kMiB));
  EXPECT_TRUE(
      wait_until([&] { return get_free_size(get_path(1)) <= initial_free_size - 15 * kMiB; },
                 kRecoveryTimeout));
}

TEST_F(FileOperationsTest, PrivateMappingShowsRemoteWritesAndHidesItsOwn) {
  constexpr size_t kSize = 256 * kKiB;
  std::string expected = generate_data(1, kSize);
  write_file(get_path(0, "file"), expected);
  const FileDescriptor file = open_file(get_path(1, "file"), O_RDONLY);
  auto* mapping = static_cast<char*>(
      ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0));
  ASSERT_NE(mapping, MAP_FAILED);
  const ScopeExit unmap([&] { ::munmap(mapping, kSize); });
  EXPECT_TRUE(is_same_data({mapping, kSize}, expected));

  expected = generate_data(2, kSize);
  write_at(open_file(get_path(0, "file"), O_WRONLY), 0, expected);
  EXPECT_TRUE(is_same_data({mapping, kSize}, expected));

  mapping[100] = static_cast<char>(~expected[100]);
  EXPECT_TRUE(is_same_data(read_file(get_path(0, "file")), expected));
  EXPECT_TRUE(is_same_data(read_all(file), expected));
}

TEST_F(FileOperationsTest, ExecutesProgramThatAnotherNodeCopied) {
  std::filesystem::copy_file("/bin/sh", get_path(0, "sh"));
  const int status =
      std::system(fmt::format("'{}' -c 'exit 7'", get_path(1, "sh").string()).c_str());
  EXPECT_EQ(WEXITSTATUS(status), 7);
}

}  // namespace
}  // namespace rollfs
