// P3: an unlinked file is usable until its last close, and its space returns afterward.
#include <sys/mman.h>

#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

constexpr uint64_t kFileSize = 32 * kMiB;
// Metadata that the test allocates besides the file.
constexpr uint64_t kSizeTolerance = 2 * kMiB;
// Longer than an unhindered reclaim plus the lag of statvfs.
constexpr Duration kObservationPeriod = 3s;

class OrphanTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 4;
  static constexpr size_t kCreator = 0;
  static constexpr size_t kUnlinker = 1;
  static constexpr size_t kHolder = 2;
  static constexpr size_t kObserver = 3;

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(start_cluster(kNodeCount));
    initial_free_size_ = get_free_size(get_path(kObserver));
    write_file(get_path(kCreator, "file"), get_data());
    ASSERT_TRUE(wait_until([&] { return is_space_held(); }, kRecoveryTimeout));
  }

  static std::string get_data() { return generate_data(1, kFileSize); }

  [[nodiscard]] int unlink_file() const { return ::unlink(get_path(kUnlinker, "file").c_str()); }

  [[nodiscard]] bool is_space_held() const {
    return get_free_size(get_path(observer_)) <= initial_free_size_ - kFileSize + kSizeTolerance;
  }

  [[nodiscard]] bool is_space_held_throughout() const {
    return !wait_until([&] { return !is_space_held(); }, kObservationPeriod);
  }

  [[nodiscard]] bool wait_for_reclaim() const {
    return wait_until(
        [&] { return get_free_size(get_path(observer_)) >= initial_free_size_ - kSizeTolerance; },
        kRecoveryTimeout);
  }

  void set_observer(size_t node) { observer_ = node; }

 private:
  size_t observer_ = kObserver;  // The node that reports the free space.
  uint64_t initial_free_size_ = 0;
};

TEST_F(OrphanTest, HoldsSpaceUntilThirdNodeCloses) {
  FileDescriptor creator_file = open_file(get_path(kCreator, "file"), O_RDWR);
  FileDescriptor holder_file = open_file(get_path(kHolder, "file"), O_RDWR);
  ASSERT_SYSCALL(unlink_file());
  EXPECT_EQ(get_open_error(get_path(kHolder, "file"), O_RDONLY), ENOENT);
  EXPECT_EQ(get_attributes(holder_file).st_nlink, 0);

  write_at(creator_file, kFileSize, "creator");
  write_at(holder_file, kFileSize + 7, "holder");
  EXPECT_EQ(read_at(creator_file, kFileSize, 100), "creatorholder");
  creator_file = {};
  EXPECT_TRUE(is_space_held_throughout());
  EXPECT_EQ(get_status(kUnlinker).at("orphan_count"), 1);

  // These writes would reuse the blocks if they had been freed.
  for (const size_t node : {kCreator, kUnlinker}) {
    write_file(get_path(node, "other"), generate_data(2, kFileSize));
    ASSERT_SYSCALL(::unlink(get_path(node, "other").c_str()));
  }
  EXPECT_TRUE(is_same_data(read_all(holder_file), get_data() + "creatorholder"));

  holder_file = {};
  EXPECT_TRUE(wait_for_reclaim());
  EXPECT_TRUE(
      wait_until([&] { return get_status(kUnlinker).at("orphan_count") == 0; }, kRecoveryTimeout));
}

TEST_F(OrphanTest, ReclaimsAfterOtherNodesOnlyRanStat) {
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(get_attributes(get_path(node, "file")).st_size, kFileSize);
  }
  ASSERT_SYSCALL(unlink_file());
  EXPECT_TRUE(wait_for_reclaim());
}

TEST_F(OrphanTest, MappingHoldsSpaceAfterClose) {
  void* mapping = ::mmap(nullptr, kFileSize, PROT_READ, MAP_PRIVATE,
                         open_file(get_path(kHolder, "file"), O_RDONLY).get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  ASSERT_SYSCALL(unlink_file());
  EXPECT_TRUE(is_space_held_throughout());
  EXPECT_TRUE(is_same_data({static_cast<const char*>(mapping), kFileSize}, get_data()));
  ASSERT_SYSCALL(::munmap(mapping, kFileSize));
  EXPECT_TRUE(wait_for_reclaim());
}

TEST_F(OrphanTest, ReclaimsAfterLastHolderIsKilled) {
  const FileDescriptor file = open_file(get_path(kHolder, "file"), O_RDONLY);
  ASSERT_SYSCALL(unlink_file());
  ASSERT_TRUE(apply_node_action(kHolder, "kill"));
  EXPECT_TRUE(wait_for_reclaim());
}

TEST_F(OrphanTest, SurvivesLossOfUnlinkerAndCreator) {
  FileDescriptor file = open_file(get_path(kHolder, "file"), O_RDONLY);
  ASSERT_SYSCALL(unlink_file());
  ASSERT_SYSCALL(::fsync(open_file(get_path(kUnlinker), O_RDONLY | O_DIRECTORY).get()));
  ASSERT_TRUE(apply_node_action(kUnlinker, "kill"));
  ASSERT_TRUE(apply_node_action(kCreator, "stop"));
  ASSERT_TRUE(wait_for_members(kObserver, 2));

  EXPECT_TRUE(is_space_held_throughout());
  EXPECT_TRUE(is_same_data(read_all(file), get_data()));
  file = {};
  EXPECT_TRUE(wait_for_reclaim());
}

TEST_F(OrphanTest, ReclaimsAfterLossOfUnlinkerAndEachAdopter) {
  std::array<FileDescriptor, kNodeCount> files;
  for (size_t node = 0; node < kNodeCount; ++node) {
    files.at(node) = open_file(get_path(node, "file"), O_RDONLY);
  }
  ASSERT_SYSCALL(unlink_file());
  ASSERT_SYSCALL(::fsync(open_file(get_path(kUnlinker), O_RDONLY | O_DIRECTORY).get()));
  std::set<size_t> survivors = {kCreator, kUnlinker, kHolder, kObserver};
  const auto has_orphan = [&](size_t node) { return get_status(node).at("orphan_count") == 1; };
  while (survivors.size() > 1) {
    auto victim = survivors.end();
    ASSERT_TRUE(wait_until(
        [&] { return (victim = std::ranges::find_if(survivors, has_orphan)) != survivors.end(); },
        kRecoveryTimeout));
    ASSERT_TRUE(apply_node_action(*victim, "kill"));
    survivors.erase(victim);
  }
  const size_t survivor = *survivors.begin();
  set_observer(survivor);
  ASSERT_TRUE(wait_until([&] { return has_orphan(survivor); }, kRecoveryTimeout));

  EXPECT_TRUE(is_space_held_throughout());
  EXPECT_TRUE(is_same_data(read_all(files.at(survivor)), get_data()));
  files.at(survivor) = {};
  EXPECT_TRUE(wait_for_reclaim());
}

}  // namespace
}  // namespace rollfs
