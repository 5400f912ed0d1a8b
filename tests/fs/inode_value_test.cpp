// The value of an inode lock: its bytes, its limits, and the disk reads that it saves.
#include "fs/inode/inode_value.h"

#include <fmt/format.h>

#include "fs/filesystem_fixture.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

InodeRecord make_record() {
  return {.fields = {.generation = 0x11,
                     .mode = S_IFREG | 0644,
                     .link_count = 2,
                     .user_id = 0x12,
                     .group_id = 0x13,
                     .size = 0x2001,
                     .block_count = 3,
                     .access_time = {-1, 999'999'999},
                     .modification_time = {0, 0x14},
                     .change_time = {1, 0}},
          .root = {.extents = {{0, 3, 0x0102030405}}}};
}

Superblock make_layout() { return plan_layout(kGiB, 4096).value(); }

std::optional<InodeValue> decode_value(const LockValue& value) {
  return decode_inode_value(value, make_layout());
}

TEST(InodeValueFormatTest, HasTheRecordOfFormat2AndItsRootIfThatFits) {
  const BlockNumber block = make_layout().get_first_unit(0, UnitKind::kBlock);
  InodeRecord record{{.mode = S_IFREG, .has_format_2 = true, .write_intent = 1, .data_version = 2}};
  for (uint64_t key = 0; key < 30; ++key) {
    record.root.extents.push_back({key, 1, block});
    const Bytes payload = encode_inode(record.fields, record.root);
    const LockValue value =
        encode_inode_value({MetadataType::kInode, 0x15, payload}, make_layout());
    if (payload.size() > 502) {
      EXPECT_EQ(decode_value(value), (InodeValue{{record.fields}, 0x15, false}));
      continue;
    }
    EXPECT_EQ(fmt::format("{:02x}", fmt::join(value, "")),
              fmt::format("02011500000000000000{:02x}", fmt::join(payload, "")));
    EXPECT_EQ(decode_value(value), (InodeValue{record, 0x15, true}));
  }
}

TEST(InodeValueFormatTest, MatchesGoldenBytes) {
  const LockValue encoded = encode_short_inode_value(make_record(), 0x15);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encoded, "")),
            "0101a4810200110000001200000013000000"
            "ffffffffffffffff140000000000000000ca9a3b00000000"
            "01200000000003000000000504030201150000000000");
  EXPECT_EQ(decode_value(encoded), (InodeValue{make_record(), 0x15, true}));
  EXPECT_EQ(decode_value(LockValue{}), std::nullopt);
  EXPECT_EQ(decode_value(LockValue{std::byte{2}}), std::nullopt);

  const InodeRecord device{.fields = {.mode = S_IFCHR, .device_number = UINT32_MAX}};
  EXPECT_EQ(decode_value(encode_short_inode_value(device, 1)), (InodeValue{device, 1, true}));
}

using RecordChange = void (*)(InodeRecord&);

TEST(InodeValueFormatTest, HasOnlyStatFieldsIfTheRestDoesNotFit) {
  for (const RecordChange change : std::initializer_list<RecordChange>{
           [](InodeRecord& record) { record.root.extents[0].key = 1; },
           [](InodeRecord& record) { record.root.extents = {{0, 1, 9}, {1, 2, 20}}; },
           [](InodeRecord& record) { record.root.level = 1; },
           [](InodeRecord& record) { record.fields.xattr_block = 9; },
           [](InodeRecord& record) { record.fields.has_extents_past_end = true; },
           [](InodeRecord& record) { record.fields.hole_end = 1; }}) {
    InodeRecord record = make_record();
    change(record);
    EXPECT_EQ(decode_value(encode_short_inode_value(record, 1)),
              (InodeValue{{.fields = make_record().fields}, 1, false}));
  }
}

TEST(InodeValueFormatTest, IsUnsetIfAStatFieldDoesNotFit) {
  for (const RecordChange change : std::initializer_list<RecordChange>{
           [](InodeRecord& record) { record.fields.mode = S_IFDIR; },
           [](InodeRecord& record) { record.fields.is_being_freed = true; },
           [](InodeRecord& record) { record.fields.link_count = 1 << 16; },
           [](InodeRecord& record) { record.fields.size = uint64_t{1} << 48; },
           [](InodeRecord& record) { record.fields.block_count = uint64_t{1} << 40; },
           [](InodeRecord& record) { record.fields.access_time.seconds = INT64_MIN; },
           [](InodeRecord& record) { record.fields.change_time.seconds = int64_t{1} << 34; }}) {
    InodeRecord record = make_record();
    change(record);
    EXPECT_EQ(encode_short_inode_value(record, 1), LockValue{});
  }
  EXPECT_EQ(encode_short_inode_value(make_record(), uint64_t{1} << 48), LockValue{});
}

class InodeValueTest : public FilesystemTest {
 protected:
  // Creates the file on node 0, and opens it on node 1.
  void open_shared_file() {
    start_cluster();
    file_ = require_value(get_node(0).create_file("/file"));
    ASSERT_EQ(require_value(get_node(1).open_file("/file")), file_);
  }

  // Returns true if `call` succeeds on node 1 although every disk command of that node stalls.
  template <typename Call>
  bool succeeds_without_disk(Call call) {
    constexpr Duration kPause = 300ms;
    const Duration start_time = cluster_->get_simulator().get_elapsed_time();
    cluster_->get_disk().pause_commands(kPause, get_node(1).get_host());
    EXPECT_OK(call());
    const Duration duration = cluster_->get_simulator().get_elapsed_time() - start_time;
    cluster_->advance_clock(kPause);
    return duration < kPause;
  }

  // Also compares the result with that of node 0.
  bool is_stat_without_disk() {
    const Attributes expected = require_value(get_node(0).get_attributes(file_));
    Attributes actual;
    const bool result = succeeds_without_disk([&] {
      Result<Attributes> attributes = get_node(1).get_attributes(file_);
      actual = attributes.value_or(Attributes{});
      return attributes;
    });
    const auto get_fields = [](const Attributes& value) {
      return std::tie(value.id, value.mode, value.link_count, value.user_id, value.group_id,
                      value.size, value.allocated_size, value.access_time, value.modification_time,
                      value.change_time);
    };
    EXPECT_EQ(get_fields(actual), get_fields(expected));
    return result;
  }

  InodeId file_;
};

TEST_F(InodeValueTest, StatNeedsNoDiskUnderEveryProtocol) {
  open_shared_file();
  for (const ProtocolVersion version : kSupportedVersions) {
    ASSERT_OK(get_node(0).change_version(version));
    ASSERT_OK(get_node(0).append_data(file_, "data"));
    EXPECT_TRUE(is_stat_without_disk());
  }
}

TEST_F(InodeValueTest, HoleOfASparseFileNeedsNoDisk) {
  open_shared_file();
  ASSERT_OK(get_node(0).write_data(file_, kMiB, "data"));
  EXPECT_TRUE(is_stat_without_disk());
  EXPECT_TRUE(succeeds_without_disk([&] { return get_node(1).read_data(file_, 0, 10); }));
  EXPECT_EQ(get_node(1).read_data(file_, kMiB, 10), "data");
}

TEST_F(InodeValueTest, ChangeOfARestoredInodeSurvivesACrash) {
  open_shared_file();
  ASSERT_OK(get_node(0).write_data(file_, 0, "first"));
  ASSERT_TRUE(is_stat_without_disk());
  ASSERT_OK(get_node(1).append_data(file_, " second"));
  kill_node(1);  // Replay applies the change only if its version is above that at home.
  EXPECT_EQ(get_node(2).read_file("/file"), "first second");
}

TEST_F(InodeValueTest, FreedInodeIsNotRestored) {
  start_cluster();
  const InodeId file = require_value(get_node(0).create_file("/file"));
  get_node(0).close_file(file);
  ASSERT_OK(get_node(1).unlink_file("/file"));
  cluster_->advance_clock(5s);
  for (const size_t index : {1, 2, 0}) {
    EXPECT_EQ(
        get_error_code(get_node(index).run_task(get_node(index).get_mount().add_reference(file))),
        ESTALE);
  }
}

}  // namespace
}  // namespace rollfs
