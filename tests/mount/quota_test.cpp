// `rollfs quota`, and what an unprivileged user can do under a limit.
#include <sys/mman.h>
#include <sys/statvfs.h>

#include "mount/cluster_fixture.h"
#include "mount/locking_process.h"
#include "mount/other_user.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using testing::ContainsRegex;

class QuotaCommandTest : public ClusterFixture {
 protected:
  CommandResult run_quota(const std::string& command, const std::string& options = "") {
    return run_rollfs(fmt::format("quota {} {} {}", command, get_path(0).native(), options));
  }
};

int get_write_error(const FileDescriptor& file, off_t offset) {
  return get_errno(::pwrite(file.get(), "x", 1, offset));
}

TEST_F(QuotaCommandTest, FullDirectoryShowsInEveryReport) {
  ASSERT_TRUE(start_cluster(2));
  create_directories(get_path(0, "shows/alpha/shot"));
  write_file(get_path(1, "shows/alpha/shot/frame"), generate_data(1, kMiB));
  ASSERT_TRUE(has_succeeded(run_quota("set", "--path /shows/alpha --capacity 1.5M --inodes 2k")));
  Json status;
  ASSERT_TRUE(wait_until(
      [&] {
        status = get_status(1);
        return status.contains("space") && status.contains("quotas");
      },
      kRecoveryTimeout));
  EXPECT_EQ(status["health"]["verdict"], "ok");
  EXPECT_EQ(get_free_size(get_path(1, "shows/alpha/shot")), 512 * kKiB);

  const FileDescriptor scratch = open_file(get_path(1, "shows/alpha"), O_RDWR | O_TMPFILE);
  write_at(scratch, 0, generate_data(2, 512 * kKiB));
  EXPECT_EQ(get_write_error(scratch, kMiB), EDQUOT);
  const Json quota = Json::parse(run_quota("get", "--json --path shows/alpha/shot").output);
  EXPECT_EQ(quota.at("path"), "/shows/alpha");
  EXPECT_EQ(quota.at("used_bytes"), 1536 * kKiB);
  EXPECT_THAT(run_quota("list").output,
              ContainsRegex("directory +1.5 MiB +1.5 MiB +100% +4 +2000 +0% +/shows/alpha"));
  EXPECT_THAT(run_quota("list", "--all").output, ContainsRegex("user +1.5 MiB +- .* root"));
  // These two commands omit the quotas that a busy daemon cannot read in time.
  const auto wait_for_output = [&](size_t index, const char* command, const char* pattern) {
    return wait_until(
        [&] { return testing::Value(run_on_mount(index, command).output, ContainsRegex(pattern)); },
        kRecoveryTimeout);
  };
  EXPECT_THAT(run_on_mount(0, "status").output,
              ContainsRegex("uses 100% of its quota of space|has not reported the usage"));
  EXPECT_TRUE(wait_for_output(0, "status",
                              "^health: +warning\n.*/shows/alpha uses 100% of its quota of space"));
  EXPECT_TRUE(wait_for_output(1, "metrics", "name=\"/shows/alpha\". 1572864\n"));
  EXPECT_TRUE(wait_for_output(1, "metrics", "rollfs_quota_errors_total[^ ]+ 1\n"));
  EXPECT_TRUE(has_succeeded(run_quota("check")));

  ASSERT_TRUE(has_succeeded(run_quota("set", "--path /shows/alpha --capacity none")));
  EXPECT_EQ(get_write_error(scratch, kMiB), 0);
  ASSERT_TRUE(has_succeeded(run_quota("delete", "--path /shows/alpha")));
  EXPECT_EQ(Json::parse(run_quota("list", "--json").output).at("quotas"), Json::array());
}

TEST_F(QuotaCommandTest, UserCannotEscapeALimit) {
  ASSERT_TRUE(start_cluster(2));
  create_directory(get_path(0, "show"));
  ASSERT_SYSCALL(::chmod(get_path(0).c_str(), 0777));
  ASSERT_SYSCALL(::chmod(get_path(0, "show").c_str(), 0777));
  ASSERT_TRUE(has_succeeded(run_quota("set", "--path show --capacity 8K")));
  ASSERT_TRUE(has_succeeded(run_quota("set", fmt::format("--user {} --capacity 24K", kUser))));
  const Path inside = get_path(1, "show/inside");
  const Path outside = get_path(1, "outside");
  run_as_user([&] {
    write_file(outside, generate_data(1, 12 * kKiB));
    EXPECT_ERRNO(EDQUOT, ::rename(outside.c_str(), inside.c_str()));
    EXPECT_ERRNO(EXDEV, ::link(outside.c_str(), inside.c_str()));
    const FileDescriptor file = open_file(inside, O_RDWR | O_CREAT);
    EXPECT_ERRNO(EDQUOT, ::fallocate(file.get(), 0, 0, 12 * kKiB));
    ASSERT_SYSCALL(::ftruncate(file.get(), kMiB));
    auto* pages = static_cast<char*>(
        ::mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
    ASSERT_NE(pages, MAP_FAILED);
    for (size_t index = 0; index < 2; ++index) {
      ASSERT_SYSCALL(::madvise(pages + (index * 256 * kKiB), 1, MADV_POPULATE_WRITE));
      pages[index * 256 * kKiB] = 'x';
    }
    EXPECT_ERRNO(EFAULT, ::madvise(pages + (512 * kKiB), 1, MADV_POPULATE_WRITE));
    ASSERT_SYSCALL(::munmap(pages, kMiB));
    ASSERT_SYSCALL(::fsync(file.get()));
    const FileDescriptor scratch = open_file(get_path(0), O_RDWR | O_TMPFILE);
    EXPECT_EQ(get_write_error(scratch, 0), 0);
    EXPECT_EQ(get_write_error(scratch, 4 * kKiB), EDQUOT);
  });
  EXPECT_EQ(get_attributes(inside).st_blocks * 512, 8 * kKiB);
}

TEST_F(QuotaCommandTest, UserCanOnlyReadItsOwnQuota) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(has_succeeded(run_quota("set", fmt::format("--user {} --inodes 5", kUser))));
  const auto call_as_user = [&](const char* command, const char* type, uint32_t id) {
    const LockingProcess caller([&] {
      const Json request{{"command", command}, {"type", type}, {"id", id}, {"inode_count", 9}};
      return ::setuid(kUser) != 0 ? errno : get_error_code(call_daemon(get_path(0), request));
    });
    return caller.wait_for_result();
  };
  EXPECT_EQ(call_as_user("quota_get", "user", kUser), 0);
  EXPECT_EQ(call_as_user("quota_get", "user", 0), EACCES);
  EXPECT_EQ(call_as_user("quota_get", "group", kUser), EACCES);
  for (const char* command : {"quota_set", "quota_delete", "quota_list", "quota_check"}) {
    EXPECT_EQ(call_as_user(command, "user", kUser), EACCES) << command;
  }
  EXPECT_EQ(Json::parse(run_quota("list", "--json").output)["quotas"][0]["max_inodes"], 5);
}

TEST_F(QuotaCommandTest, NamesTheCauseOfInvalidInput) {
  ASSERT_TRUE(start_cluster(1));
  write_file(get_path(0, "file"), "");
  for (const auto& [options, cause] : {std::pair("--capacity 1G", "one of --user"),
                                       {"--user root", "--capacity or --inodes"},
                                       {"--user 0 --group 0 --inodes 1", "excludes"},
                                       {"--user no-such-user --inodes 1", "unknown user"},
                                       {"--group 0 --capacity 0", "'none' removes a limit"},
                                       {"--path file --inodes 1", "not a directory"},
                                       {"--path /proc --inodes 1", "has no directory"}}) {
    EXPECT_TRUE(has_failed_with(run_quota("set", options), cause));
  }
  EXPECT_TRUE(has_failed_with(run_quota("delete", "--group 5"), "group 5 has no quota"));
  EXPECT_TRUE(has_failed_with(run_quota("get", "--path /"), "has a quota"));
}

}  // namespace
}  // namespace rollfs
