// Damages the files of each part of the farm workload and expects its verifier to fail.
#include <fcntl.h>
#include <sys/stat.h>

#include "bench/bench_fixture.h"
#include "tools/bench/farm_assets.h"
#include "tools/bench/farm_frames.h"
#include "tools/bench/farm_logs.h"
#include "tools/bench/farm_scratch.h"

namespace rollfs {
namespace {

namespace fs = std::filesystem;

class FarmVerifierTest : public BenchFixture {
 protected:
  void SetUp() override { ASSERT_OK(mounts_.create_tree()); }

  FarmClient make_client(uint64_t seed) {
    return {.mount = mounts_.get_mount(0), .random = BenchRandom(seed), .buffer = buffer_};
  }

  // Returns the first failure of 500 operations with different seeds.
  template <typename Part, typename Operation>
  Result<> repeat_operation(Part& part, Operation operation) {
    for (uint64_t seed = 0; seed < 500; ++seed) {
      FarmClient client = make_client(seed);
      TRY((part.*operation)(client));
    }
    return {};
  }

  // Makes every mount but the first show a separate copy of the tree, and returns its root.
  fs::path split_volume() {
    const fs::path copy = directory_ / "copy";
    fs::copy(volume_, copy, fs::copy_options::recursive);
    for (size_t index = 1; index < kMountCount; ++index) {
      redirect_mount(index, copy);
    }
    return copy / "tree";
  }

  BenchMounts mounts_{mountpoints_, "tree"};
  ExpiringFiles expiring_files_{mounts_.size()};
  fs::path tree_ = volume_ / "tree";
};

TEST_F(FarmVerifierTest, FileMustHaveExactSize) {
  BenchFile file = mounts_.get_mount(0).create_file("file").value();
  const MutableByteSpan small_buffer = MutableByteSpan(buffer_).first(4096);
  ASSERT_OK(file.write_pattern(7, 8192, small_buffer));
  EXPECT_OK(file.verify_file(7, 8192, small_buffer));
  expect_wrong_data(file.verify_file(7, 8191, small_buffer), "returned 4096 bytes, expected 4095");
  expect_wrong_data(file.verify_file(7, 8193, small_buffer), "returned 0 bytes, expected 1");
  expect_wrong_data(file.verify_file(7, 4096, small_buffer), "returned 1 bytes, expected 0");
}

TEST_F(FarmVerifierTest, MappingIsVerifiedAndFailedPageFaultIsAnError) {
  BenchFile file = mounts_.get_mount(0).create_file("file").value();
  const MutableByteSpan tile = MutableByteSpan(buffer_).first(64 * kKiB);
  ASSERT_OK(file.write_pattern(7, 128 * kKiB, buffer_));
  EXPECT_OK(file.verify_mapped_range(7, 64 * kKiB, tile));
  expect_wrong_data(file.verify_mapped_range(8, 64 * kKiB, tile), "byte at offset 65536");
  EXPECT_EQ(get_error_code(file.verify_mapped_range(7, 128 * kKiB, tile)), EFAULT);
}

TEST_F(FarmVerifierTest, SecondNodeDetectsDifferentScratchFile) {
  ScratchFiles files(mounts_, expiring_files_, ScratchForm::kUnlinkFirst, /*syncs_files=*/false);
  ASSERT_OK(files.create_directories());
  ASSERT_OK(repeat_operation(files, &ScratchFiles::run_operation));
  EXPECT_TRUE(fs::is_empty(tree_ / "scratch"));

  const fs::path copy = split_volume();
  for (uint64_t seed = 0; seed < 500; ++seed) {
    BenchRandom random(seed);
    write_file(copy / files.generate_path(random), "stale");
  }
  expect_wrong_data(repeat_operation(files, &ScratchFiles::run_operation), "returned 5 bytes");
}

TEST_F(FarmVerifierTest, LongLivedFilesStayOpenForOverOneMinuteAndAreVerified) {
  ScratchFiles scratch_files(mounts_, expiring_files_, ScratchForm::kUnlinkFirst,
                             /*syncs_files=*/false);
  ASSERT_OK(scratch_files.create_directories());
  LongLivedFiles files(scratch_files, make_client(1), /*scale=*/0.02, /*node_index=*/1);
  const TimePoint start_time = read_bench_clock();
  ASSERT_OK(files.replace_expired_files(start_time));

  size_t damaged_count = 0;
  for (const fs::path& link : fs::directory_iterator("/proc/self/fd")) {
    if (fs::read_symlink(link).string().ends_with(".tmp (deleted)")) {
      fs::resize_file(link, 100);
      ++damaged_count;
    }
  }
  EXPECT_EQ(damaged_count, 2);  // One small and one large file.
  EXPECT_OK(files.replace_expired_files(start_time + 60s));
  expect_wrong_data(files.replace_expired_files(start_time + 100s), "returned 100 bytes");
  expect_wrong_data(files.close_files(), "returned 100 bytes");
}

TEST_F(FarmVerifierTest, FrameIsVerifiedOnAnotherNodeAndDeletedAfter30Seconds) {
  FarmFrames frames(mounts_, expiring_files_, /*scale=*/0.01, /*process_index=*/0);
  ASSERT_OK(frames.create_shared_directories());
  ASSERT_OK(frames.create_work_directories());
  const TimePoint start_time = read_bench_clock();
  FarmClient client = make_client(1);
  ASSERT_OK(frames.publish_frame(client));
  const fs::path frame = *fs::directory_iterator(tree_ / "shot");
  const fs::path copied_frame = split_volume() / "shot" / frame.filename();

  ASSERT_OK(expiring_files_.delete_expired_files(client.mount, start_time + 29s));
  EXPECT_TRUE(fs::exists(frame));
  ASSERT_OK(expiring_files_.delete_expired_files(client.mount, read_bench_clock() + 30s));
  EXPECT_FALSE(fs::exists(frame));

  write_file(copied_frame, std::string(fs::file_size(copied_frame), '\0'));
  FarmClient repeated_client = make_client(1);
  expect_wrong_data(frames.publish_frame(repeated_client), "byte at offset 0");
}

class AssetVerifierTest : public FarmVerifierTest {
 protected:
  void SetUp() override {
    FarmVerifierTest::SetUp();
    ASSERT_OK(assets_.create_files(mounts_, BenchRun(/*tolerates_failed_calls=*/false)));
    for (const auto operation : {&AssetTree::look_up_asset, &AssetTree::read_asset,
                                 &AssetTree::list_directory, &AssetTree::read_link}) {
      ASSERT_OK(repeat_operation(assets_, operation));
    }
  }

  [[nodiscard]] fs::path get_path(size_t index) const {
    return tree_ / assets_.get_asset_path(index);
  }

  AssetTree assets_{/*seed=*/1, /*scale=*/0.0005};
};

TEST_F(AssetVerifierTest, DetectsWrongBytesInSmallAndLargeAssets) {
  for (size_t index = 0; index < assets_.get_assets().size(); ++index) {
    const std::string contents = read_file(get_path(index));
    write_file(get_path(index), std::string(contents.size(), 'x'));
    expect_wrong_data(repeat_operation(assets_, &AssetTree::read_asset), "is 0x78");
    write_file(get_path(index), contents);
  }
}

TEST_F(AssetVerifierTest, DetectsWrongSize) {
  fs::resize_file(get_path(0), 1);
  expect_wrong_data(repeat_operation(assets_, &AssetTree::look_up_asset), "st_size is 1");
}

TEST_F(AssetVerifierTest, DetectsNameThatMustNotExist) {
  write_file(get_path(0) += ".missing", "");
  expect_wrong_data(repeat_operation(assets_, &AssetTree::look_up_asset), "expected ENOENT");
  expect_wrong_data(repeat_operation(assets_, &AssetTree::list_directory), "unknown entry");
}

TEST_F(AssetVerifierTest, DetectsMissingAsset) {
  fs::remove(get_path(0));
  EXPECT_EQ(get_error_code(repeat_operation(assets_, &AssetTree::look_up_asset)), ENOENT);
  expect_wrong_data(repeat_operation(assets_, &AssetTree::list_directory), "omitted 1 of 11");
}

TEST_F(AssetVerifierTest, DetectsWrongLinkTarget) {
  const fs::path link = get_path(0).replace_filename("latest");
  fs::remove(link);
  fs::create_symlink("1.tx", link);
  expect_wrong_data(repeat_operation(assets_, &AssetTree::read_link), "is 1.tx, expected 0.tx");
}

TEST_F(FarmVerifierTest, DetectsLostDuplicatedTornAndForeignLogRecords) {
  FarmLogs logs(mounts_, /*seed=*/1, /*process_index=*/0);
  ASSERT_OK(logs.create_shared_files());
  ASSERT_OK(logs.create_task_files());
  ASSERT_OK(repeat_operation(logs, &FarmLogs::append_record));
  ASSERT_OK(logs.verify_files());
  const fs::path path = tree_ / "logs/shared0.log";
  const std::string contents = read_file(path);
  const auto verify_with = [&](const std::string& damaged_contents) {
    write_file(path, damaged_contents);
    return logs.verify_files();
  };
  expect_wrong_data(verify_with(""), "is lost");
  expect_wrong_data(verify_with(contents + contents), "record 0 is duplicated");
  expect_wrong_data(verify_with(contents.substr(0, contents.size() - 1)), "torn or foreign");
  expect_wrong_data(verify_with(std::string(contents).replace(20, 4, "torn")), "offset 0 is torn");
  expect_wrong_data(verify_with(read_file(tree_ / "logs/shared1.log")), "torn or foreign");
}

TEST_F(FarmVerifierTest, RecordOfFailedAppendMayBeAbsent) {
  FarmLogs logs(mounts_, /*seed=*/1, /*process_index=*/0);
  ASSERT_OK(logs.create_shared_files());
  ASSERT_OK(logs.create_task_files());
  const fs::path path = tree_ / "logs/shared0.log";
  fs::rename(path, tree_ / "saved");
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
  const FileDescriptor reader(::open(path.c_str(), O_RDWR));
  EXPECT_EQ(get_error_code(repeat_operation(logs, &FarmLogs::append_record)), ESPIPE);
  fs::rename(tree_ / "saved", path);
  EXPECT_OK(logs.verify_files());
}

}  // namespace
}  // namespace rollfs
