// The requests that loading, keeping and writing back the pages of a mapping take.
#include "mount/cluster_fixture.h"
#include "support/shared_mapping.h"

namespace rollfs {
namespace {

constexpr size_t kFileSize = 16 * kMiB;
constexpr size_t kPageSize = 4096;
// Reading the file takes 128.
constexpr uint64_t kMaxRequestCount = 64;

class MappingCostTest : public ClusterFixture {
 protected:
  void SetUp() override {
    if (!can_map_shared()) {
      GTEST_SKIP() << "MAP_SHARED requires Linux 6.6";
    }
    ClusterFixture::SetUp();
    if (!IsSkipped()) {
      ASSERT_TRUE(start_cluster(2));
      write_file(get_path(0, "file"), std::string(kFileSize, 'a'));
    }
  }

  uint64_t count_requests(const std::function<void()>& function) {
    const uint64_t initial_count = get_status(0).at("counters").at("fuse_requests");
    function();
    return get_status(0).at("counters").at("fuse_requests").get<uint64_t>() - initial_count;
  }

  std::shared_ptr<void> map_read_only(const std::string& name) {
    return {::mmap(nullptr, kFileSize, PROT_READ, MAP_SHARED,
                   open_file(get_path(0, name), O_RDONLY).get(), 0),
            [](void* address) { ::munmap(address, kFileSize); }};
  }

  uint64_t count_requests_of_scan(const void* address, char expected) {
    return count_requests([&] {
      EXPECT_EQ(std::string_view(static_cast<const char*>(address), kFileSize)
                    .find_first_not_of(expected),
                std::string_view::npos);
    });
  }

  void change_metadata(size_t node_index) {
    ASSERT_SYSCALL(::chmod(get_path(node_index, "file").c_str(), 0600));
    std::filesystem::create_hard_link(get_path(node_index, "file"), get_path(node_index, "link"));
    std::filesystem::rename(get_path(node_index, "link"), get_path(node_index, "renamed"));
  }
};

TEST_F(MappingCostTest, RemoteChangeOfMetadataKeepsThePages) {
  const std::shared_ptr<void> mapping = map_read_only("file");
  ASSERT_GT(count_requests_of_scan(mapping.get(), 'a'), kMaxRequestCount);
  change_metadata(1);
  EXPECT_LT(count_requests_of_scan(mapping.get(), 'a'), kMaxRequestCount);
  write_at(open_file(get_path(1, "file"), O_WRONLY), 0, "b");
  EXPECT_EQ(*static_cast<const char*>(mapping.get()), 'b');
}

TEST_F(MappingCostTest, MappingsOfASealedFileShareTheirPages) {
  ASSERT_TRUE(has_succeeded(run_rollfs(fmt::format("seal '{}'", get_path(1, "file").string()))));
  ASSERT_GT(count_requests_of_scan(map_read_only("file").get(), 'a'), kMaxRequestCount);
  change_metadata(1);
  EXPECT_LT(count_requests_of_scan(map_read_only("file").get(), 'a'), kMaxRequestCount);
}

TEST_F(MappingCostTest, LocalChangeOfMetadataKeepsTheWritablePages) {
  const SharedMapping mapping(open_file(get_path(0, "file"), O_RDWR), kFileSize);
  mapping.store_text(0, std::string(kFileSize, 'b'));
  change_metadata(0);
  EXPECT_LT(count_requests_of_scan(mapping.get_address(), 'b'), kMaxRequestCount);
}

TEST_F(MappingCostTest, RemoteStatWritesBackManyPagesPerRequest) {
  const SharedMapping mapping(open_file(get_path(0, "file"), O_RDWR), kFileSize);
  const std::string data = generate_data(1, kFileSize);
  mapping.store_text(0, data);
  EXPECT_LT(count_requests([&] { get_attributes(get_path(1, "file")); }),
            kFileSize / kPageSize / 8);
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), data));
}

}  // namespace
}  // namespace rollfs
