// In a large cluster, relays pass on the times of scratch files.
#include <fmt/ranges.h>

#include "fs/directory/scratch_time_exchange.h"
#include "fs/filesystem_fixture.h"

namespace rollfs {
namespace {

class ScratchTimeRelayTest : public FilesystemTest {
 protected:
  static constexpr size_t kNodeCount = 144;

  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .disk = {.size = 256 * kGiB}});
    ASSERT_OK(get_node(0).create_directory("/shared"));
    share_directory("/shared");
    for (size_t index = 0; index < kNodeCount; ++index) {
      directory_ = require_value(get_node(index).open_file("/shared"));
    }
  }

  Timestamp get_time(size_t node_index) {
    return require_value(get_node(node_index).get_attributes(directory_)).modification_time;
  }

  // Returns the new time of the directory.
  Timestamp use_scratch_file(size_t node_index) {
    SimulatedNode& node = get_node(node_index);
    get_time(node_index);  // As the permission check of the kernel does.
    const NewFile file{.mode = S_IFREG, .is_opened_for_update = true};
    const InodeId id =
        require_value(node.run_task(node.get_mount().create(directory_, "scratch", file)))
            .attributes.id;
    require_value(node.run_task(node.get_mount().unlink(directory_, "scratch")));
    node.close_file(id);
    return get_time(node_index);
  }

  InodeId directory_;
};

TEST_F(ScratchTimeRelayTest, ReachesEveryMemberWithFewMessagesOfTheCoordinator) {
  constexpr size_t kWriter = 5;
  constexpr size_t kPausedRelay = 12;
  use_scratch_file(kWriter);
  use_scratch_file(kWriter);
  cluster_->advance_clock(1s);
  for (size_t index = 0; index < kNodeCount; ++index) {
    get_time(index);
  }
  const ProbeCounter probes;
  const Timestamp time = use_scratch_file(kWriter);
  ASSERT_LT(get_time(kNodeCount - 1), time);
  get_node(kPausedRelay).set_paused(true);
  cluster_->advance_clock(2 * ScratchTimeExchange::kBatchDelay + 50ms);
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (index != kPausedRelay) {
      ASSERT_EQ(get_time(index), time) << index;
    }
  }
  get_node(kPausedRelay).set_paused(false);
  EXPECT_EQ(probes.get_count("fs.scratch_times_sent"), 1 + (2 * 12));
}

TEST(ScratchTimeRelayFormatTest, HasTheSlotsAfterTheKind) {
  const ScratchTimesMessage message{kProtocol14, ScratchTimesKind::kRelay, {}, {0x11, 0x22}};
  Bytes bytes = encode_scratch_times(message.version, message.kind, {}, message.relay_slots);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(bytes, "")), "010004000311002200");
  EXPECT_EQ(require_value(decode_scratch_times(bytes)), message);
  bytes.pop_back();
  EXPECT_EQ(get_error_code(decode_scratch_times(bytes)), EPROTO);
}

}  // namespace
}  // namespace rollfs
