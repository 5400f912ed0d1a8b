// Which changes by another node invalidate the pages of an open file.
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class PageRetentionTest : public SeededFilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 4, .seed = GetParam()});
    ASSERT_OK(get_node(0).write_file("/file", "data"));
    for (size_t index = 0; index < 4; ++index) {
      file_ = require_value(get_node(index).open_file("/file"));
    }
    ASSERT_OK(get_node(0).run_task(get_mount(0).open_descriptor(file_, DescriptorMode::kRead)));
  }

  SimulatedMount& get_mount(size_t index) { return get_node(index).get_mount(); }
  bool has_pages() { return get_mount(0).has_pages(file_); }

  // Returns true if node 0 has kept its pages without the inode lock.
  bool retain_pages() {
    require_value(get_node(0).run_task(get_mount(0).get_filesystem().watch_size(file_)));
    require_value(get_node(0).read_data(file_, 0, 1));
    get_mount(0).record_page_read(file_);
    require_value(get_node(1).run_task(get_mount(1).set_attributes(file_, {.permissions = 0640})));
    return has_pages();
  }

  InodeId file_;
};

INSTANTIATE_TEST_SUITE_P(Seed, PageRetentionTest, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

TEST_P(PageRetentionTest, ChangesOfMetadataKeepThePages) {
  ASSERT_TRUE(retain_pages());
  ASSERT_OK(get_node(2).rename_file("/file", "/renamed"));
  ASSERT_OK(get_node(0).get_attributes(file_));
  ASSERT_OK(get_node(1).link_file("/renamed", "/link"));
  ASSERT_OK(get_node(2).unlink_file("/link"));
  ASSERT_OK(get_node(1).run_task(get_mount(1).change_xattr(file_, {"user.name", "value"})));
  EXPECT_TRUE(has_pages());
}

TEST_P(PageRetentionTest, EachChangeOfTheDataInvalidatesThem) {
  const std::vector<std::function<Result<>()>> changes = {
      [&] { return get_node(1).write_data(file_, 0, "x"); },
      [&] { return get_node(2).append_data(file_, "x"); },
      [&] { return get_node(1).truncate_file(file_, 3); },
      [&] {
        return get_node(1).run_task(
            get_mount(1).change_range(file_, {.size = 1, .zeroes_data = true}));
      },
      [&] { return get_node(1).run_task(get_mount(1).get_filesystem().pin_file(file_)); }};
  for (const auto& change_data : changes) {
    ASSERT_TRUE(retain_pages());
    ASSERT_OK(change_data());
    EXPECT_FALSE(has_pages()) << "change " << &change_data - changes.data();
  }
  get_mount(1).get_filesystem().unpin_file(file_);
}

TEST_P(PageRetentionTest, ForwardedWriteInvalidatesThem) {
  for (size_t count = 0; count < 40; ++count) {
    ASSERT_TRUE(count % 10 != 9 || retain_pages());
    ASSERT_OK(get_node(1 + (count % 3)).write_data(file_, 0, "x"));
    EXPECT_FALSE(has_pages());
  }
  EXPECT_GT(probes_.get_count("fs.forwarded_batch"), 0);
}

TEST_P(PageRetentionTest, LastCloseInvalidatesThem) {
  ASSERT_TRUE(retain_pages());
  get_mount(0).close_descriptors(file_);
  EXPECT_FALSE(has_pages());
}

TEST_P(PageRetentionTest, SuccessorInvalidatesThem) {
  ASSERT_TRUE(retain_pages());
  ASSERT_OK(get_node(0).upgrade());
  ASSERT_OK(get_node(1).upgrade());
  EXPECT_TRUE(has_pages());
  ASSERT_OK(get_node(1).write_data(file_, 0, "x"));
  EXPECT_FALSE(has_pages());
}

}  // namespace
}  // namespace rollfs
