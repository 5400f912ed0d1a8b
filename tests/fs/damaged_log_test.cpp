// Calls that need the locks of a crashed node whose log cannot be replayed.
#include "fs/filesystem_fixture.h"
#include "wal/log_headers.h"

namespace rollfs {
namespace {

constexpr Duration kRequestTimeout = 30s;

class DamagedLogTest : public FilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.frontend = {.request_timeout = kRequestTimeout}});
    ASSERT_OK(get_node(2).write_file("/file", "old"));
    for (const size_t index : {0, 1, 2}) {
      file_ = require_value(get_node(index).open_file("/file"));
    }
    ASSERT_OK(get_node(2).write_data(file_, 0, "new"));
  }

  InodeId file_;
};

// At most one of the two survivors is the replayer.
TEST_F(DamagedLogTest, CallsFailOnEveryNodeUntilTheLogIsReplayed) {
  const SlotIndex slot = get_node(2).get_status().id.value().slot;
  get_node(2).kill();
  cluster_->advance_clock(10ms);
  SimulatedDisk& disk = cluster_->get_disk();
  std::map<uint64_t, Bytes> headers;
  for (const SectorUpdate& copy :
       make_log_header_copies(cluster_->get_superblock(), slot, {.generation = 1})) {
    headers[copy.offset] = disk.read_image(copy.offset, 64);
    disk.write_image(copy.offset, Bytes(64, std::byte{0xAB}));
  }
  for (const size_t index : {0, 1}) {
    PendingCall read(get_node(index), get_node(index).get_mount().read(file_, 0, 3));
    PendingCall write(get_node(index),
                      get_node(index).get_mount().write(file_, 0, as_bytes("bad"), {}));
    cluster_->advance_clock(kRequestTimeout + 2 * Timeouts().lease);
    ASSERT_TRUE(read.is_finished() && write.is_finished());
    EXPECT_EQ(get_error_code(read.wait_for_result()), EIO);
    EXPECT_EQ(get_error_code(write.wait_for_result()), EIO);
  }
  for (const auto& [offset, header] : headers) {
    disk.write_image(offset, header);
  }
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_TRUE(has_content(get_node(0).read_data(file_, 0, 3), "new"));
}

// Slots 0 and 4 have the same home group. Format 2 would also notice the stale bitmap by its
// header.
TEST_F(FilesystemTest, ReplayPutsNoFirstVersionOverAZeroedBitmap) {
  start_cluster({.node_count = 5, .disk = {.size = 64 * kMiB}, .format = 1});
  expects_clean_volume_ = false;
  ASSERT_OK(get_node(0).write_file("/first", "first"));
  ASSERT_OK(get_node(4).write_file("/second", "second"));
  cluster_->kill_all_nodes();
  cluster_->advance_clock(10ms);
  const Superblock& superblock = cluster_->get_superblock();
  const uint64_t offset = superblock.get_bitmap_offset(0, UnitKind::kBlock, 0);
  const Bytes zeros(superblock.sector_size);
  cluster_->get_disk().write_image(offset, zeros);
  ASSERT_OK(get_node(0).start());
  EXPECT_TRUE(cluster_->get_disk().read_image(offset, zeros.size()) == zeros);
  EXPECT_TRUE(has_content(get_node(0).read_file("/second"), "second"));
}

}  // namespace
}  // namespace rollfs
