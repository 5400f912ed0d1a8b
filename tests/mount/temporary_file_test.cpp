// O_TMPFILE and linkat(), observed from another node.
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using TemporaryFileTest = ClusterFixture;

int link_descriptor(const FileDescriptor& file, const Path& path) {
  const std::string source = fmt::format("/proc/self/fd/{}", file.get());
  return ::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW);
}

TEST_F(TemporaryFileTest, AppearsWithItsDataWhenLinked) {
  ASSERT_TRUE(start_cluster(2));
  const std::string data = generate_data(1, 2 * kMiB);
  {
    const FileDescriptor file = open_file(get_path(0), O_RDWR | O_TMPFILE, 0640);
    write_at(file, 0, data);
    EXPECT_EQ(get_attributes(file).st_nlink, 0);
    EXPECT_TRUE(list_directory(get_path(1)).empty());
    ASSERT_SYSCALL(link_descriptor(file, get_path(0, "file")));
    EXPECT_EQ(get_attributes(file).st_nlink, 1);
    EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), data));
    write_at(file, data.size(), "tail");

    const FileDescriptor exclusive = open_file(get_path(0), O_RDWR | O_TMPFILE | O_EXCL);
    write_at(exclusive, 0, data);
    EXPECT_ERRNO(ENOENT, link_descriptor(exclusive, get_path(0, "exclusive")));
  }
  EXPECT_TRUE(is_same_data(read_file(get_path(1, "file")), data + "tail"));
  EXPECT_EQ(get_attributes(get_path(1, "file")).st_mode, S_IFREG | 0640);
  const nlohmann::json report = stop_and_check_cluster();
  EXPECT_EQ(report.at("file_count"), 1);
}

}  // namespace
}  // namespace rollfs
