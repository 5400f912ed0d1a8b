// A damaged inode as applications and the operator see it.
#include <fcntl.h>
#include <unistd.h>

#include "disk/open_device.h"
#include "membership/read_superblock.h"
#include "mount/cluster_fixture.h"
#include "runtime/reactor.h"
#include "support/required_value.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

Task<Result<>> erase_inode(Environment environment, std::string url, RecordNumber number) {
  const auto disk = CO_TRY(co_await open_block_device(environment, url, {}));
  const Superblock superblock = CO_TRY(co_await read_superblock(*disk));
  CO_TRY(co_await disk->register_key(1));
  CO_TRY(co_await disk->write(superblock.get_record_offset(number),
                              {Buffer::copy_from({}, superblock.sector_size)},
                              Durability::kDurable));
  co_return co_await disk->unregister_key();
}

class RepairCommandTest : public ClusterFixture {};

TEST_F(RepairCommandTest, DamagedFileGivesIoErrorUntilItIsUnlinkedOrRepaired) {
  ASSERT_TRUE(start_cluster(1, "--size 1G"));
  std::vector<RecordNumber> damaged;
  for (const std::string name : {"unlinked", "repaired"}) {
    write_file(get_path(0, name), "lost");
    damaged.push_back(get_attributes(get_path(0, name)).st_ino);
  }
  write_file(get_path(0, "intact"), "data");
  ASSERT_TRUE(apply_node_action(0, "stop"));
  const std::unique_ptr<Reactor> reactor = require_value(Reactor::create());
  for (const RecordNumber number : damaged) {
    require_value(reactor->run(erase_inode(reactor->get_environment(), get_disk_url(), number)));
  }

  ASSERT_TRUE(apply_node_action(0, "start"));
  struct stat attributes{};
  EXPECT_ERRNO(EIO, ::stat(get_path(0, "unlinked").c_str(), &attributes));
  EXPECT_EQ(get_open_error(get_path(0, "unlinked"), O_RDONLY), EIO);
  EXPECT_EQ(read_file(get_path(0, "intact")), "data");
  EXPECT_THAT(read_file(get_directory() / "logs/node-0.log"),
              HasSubstr(fmt::format("inode {}", damaged[0])));
  ASSERT_SYSCALL(::unlink(get_path(0, "unlinked").c_str()));
  EXPECT_TRUE(has_failed_with(run_rollfs("fsck --repair " + get_disk_url()), "in use"));
  ASSERT_TRUE(apply_node_action(0, "stop"));

  const CommandResult repair = run_rollfs("fsck --repair --json " + get_disk_url());
  ASSERT_TRUE(has_succeeded(repair));
  EXPECT_THAT(repair.error_output, HasSubstr(" of "));
  const auto report = nlohmann::json::parse(repair.output);
  EXPECT_TRUE(report.at("is_clean"));
  EXPECT_THAT(report.at("repairs").get<std::vector<std::string>>(),
              testing::Contains(HasSubstr("/repaired")));
  ASSERT_TRUE(apply_node_action(0, "start"));
  EXPECT_THAT(list_directory(get_path(0)), testing::ElementsAre("intact"));
}

}  // namespace
}  // namespace rollfs
