// One file that every node writes at once, so that the writes are forwarded.
#include <future>

#include "mount/cluster_fixture.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 4;
constexpr size_t kRecordSize = 50;
constexpr size_t kRecordsPerNode = 200;

std::string make_record(size_t node, size_t serial) {
  return fmt::format("{} {:<{}}", node, serial, kRecordSize - 2);
}

class SharedLogTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount));
  }

  std::vector<FileDescriptor> open_on_every_node(int flags) {
    std::vector<FileDescriptor> files;
    files.reserve(kNodeCount);
    for (size_t node = 0; node < kNodeCount; ++node) {
      files.push_back(open_file(get_path(node, "log"), flags | O_CREAT));
    }
    return files;
  }
};

TEST_F(SharedLogTest, ConcurrentAppendsArriveOnceAndInTheOrderOfTheirNode) {
  const std::vector<FileDescriptor> files = open_on_every_node(O_RDWR | O_APPEND);
  std::vector<std::future<void>> writers;
  writers.reserve(kNodeCount);
  for (size_t node = 0; node < kNodeCount; ++node) {
    writers.push_back(std::async(std::launch::async, [&files, node] {
      for (size_t serial = 0; serial < kRecordsPerNode; ++serial) {
        write_at(files[node], 0, make_record(node, serial));
      }
    }));
  }
  std::ranges::for_each(writers, &std::future<void>::get);

  const std::string content = read_at(files.front(), 0, kMiB);
  ASSERT_EQ(content.size(), kNodeCount * kRecordsPerNode * kRecordSize);
  std::array<size_t, kNodeCount> next_serials{};
  for (size_t offset = 0; offset < content.size(); offset += kRecordSize) {
    const size_t node = content[offset] - '0';
    ASSERT_EQ(content.substr(offset, kRecordSize), make_record(node, next_serials.at(node)++));
  }
}

// In the next two tests, one of the observers is the server. It keeps the lock, so no release of
// it invalidates the caches of its kernel.
TEST_F(SharedLogTest, CachedAttributesShowAForwardedWrite) {
  const std::vector<FileDescriptor> files = open_on_every_node(O_WRONLY | O_APPEND);
  size_t record_count = 0;
  for (const FileDescriptor& observer : files) {
    for (size_t round = 0; round < 5 * kNodeCount; ++round) {
      write_at(files[round % kNodeCount], 0, make_record(0, ++record_count));
      struct stat attributes{};
      ASSERT_EQ(::fstat(observer.get(), &attributes), 0);
      ASSERT_EQ(attributes.st_size, record_count * kRecordSize);
    }
  }
}

TEST_F(SharedLogTest, MappingShowsAForwardedWrite) {
  if (!can_map_shared()) {
    GTEST_SKIP() << "shared mappings need Linux 6.6";
  }
  const std::vector<FileDescriptor> files = open_on_every_node(O_RDWR);
  write_at(files.front(), 0, make_record(0, 0));
  for (const FileDescriptor& observer : files) {
    const SharedMapping mapping(observer, kRecordSize);
    for (size_t round = 0; round < 5 * kNodeCount; ++round) {
      const std::string record = make_record(0, round);
      write_at(files[round % kNodeCount], 0, record);
      ASSERT_EQ(mapping.load_text(0, kRecordSize), record);
    }
  }
}

// An overwrite sends no size, so only the loss of the lock drops the page.
TEST_F(SharedLogTest, PageFaultTakesTheLockAlthoughReadsAreForwarded) {
  const std::vector<FileDescriptor> logs = open_on_every_node(O_WRONLY | O_APPEND);
  const std::vector<FileDescriptor> files = open_on_every_node(O_WRONLY);
  const std::vector<FileDescriptor> readers = open_on_every_node(O_RDONLY);
  for (size_t node = 0; node < kNodeCount; ++node) {
    for (size_t round = 0; round < 5 * kNodeCount; ++round) {
      write_at(logs[round % kNodeCount], 0, make_record(0, round));
    }
    void* const address = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, readers[node].get(), 0);
    ASSERT_NE(address, MAP_FAILED);
    const volatile char& first_byte = *static_cast<char*>(address);
    const auto next_value = static_cast<char>(first_byte + 1);
    write_at(files[(node + 1) % kNodeCount], 0, {&next_value, 1});
    EXPECT_EQ(char{first_byte}, next_value);
    ::munmap(address, 1);
  }
}

}  // namespace
}  // namespace rollfs
