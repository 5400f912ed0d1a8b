// The bytes of the SCSI and NVMe reservation commands, against scripted replies.
#include <boost/algorithm/hex.hpp>
#include <deque>

#include "disk/nvme_reservations.h"
#include "disk/scsi_reservations.h"
#include "support/hex.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string encode_hex(ByteSpan bytes) {
  return boost::algorithm::hex_lower(std::string(as_text(bytes)));
}

void copy_truncated(ByteSpan input, MutableByteSpan output) {
  std::ranges::copy(input.first(std::min(input.size(), output.size())), output.begin());
}

class ScsiPortTest : public testing::Test {
 protected:
  void add_sense(const std::string& sense) { replies_.push_back({0x02, parse_hex(sense)}); }

  std::deque<ScsiReply> replies_;  // GOOD once it is empty.
  std::string initiator_name_;
  Bytes data_;
  std::vector<std::string> commands_;
  std::unique_ptr<ReservationPort> port_ = create_scsi_port(
      [this](ByteSpan command, MutableByteSpan data, bool is_write) {
        commands_.push_back(encode_hex(command) + (is_write ? " " + encode_hex(data) : ""));
        if (!is_write) {
          copy_truncated(data_, data);
        }
        ScsiReply reply;
        if (!replies_.empty()) {
          reply = replies_.front();
          replies_.pop_front();
        }
        return reply;
      },
      [this] { return initiator_name_; });
};

TEST_F(ScsiPortTest, ReadsWhetherTheWriteCacheIsEnabled) {
  data_ = parse_hex("001a 0010 0000 0000 88 12 04");
  EXPECT_EQ(port_->has_volatile_cache(), true);
  EXPECT_THAT(commands_, ElementsAre("5a080800000000001c00"));
  data_ = parse_hex("001a 0010 0000 0000 88 12 01");
  EXPECT_EQ(port_->has_volatile_cache(), false);
}

TEST_F(ScsiPortTest, FindsTheKeyOfItsPath) {
  EXPECT_THAT(port_->select_host_keys({1, 2, 3}).value(), ElementsAre());
  EXPECT_EQ(commands_.size(), 1);
  replies_ = {{.status = 0x18}, {.status = 0x18}};  // For the keys 0 and 1.
  EXPECT_THAT(port_->select_host_keys({1, 2, 3}).value(), ElementsAre(2));
}

TEST_F(ScsiPortTest, FindsTheKeysOfOtherSessionsOfItsInitiator) {
  initiator_name_ = "iqn.a";
  std::string list;
  ReservationKey key = 0;
  for (std::string name : {"iqn.ab,i,0x01", "IQN.A,i,0x02", "iqn.a", "iqn.a"}) {
    name.resize(16);
    list +=
        fmt::format("{:016x} {:024} 00000014 45000010 {}", ++key, 0, encode_hex(as_bytes(name)));
  }
  data_ = parse_hex("00000001 000000b0" + list);
  EXPECT_THAT(port_->select_host_keys({1, 2, 3}).value(), ElementsAre(2, 3));
  data_ = parse_hex(fmt::format("00000001 00000100 {:016x} {:024} ffffffff", 1, 0));
  EXPECT_THAT(port_->select_host_keys({1, 2, 3}).value(), ElementsAre());
  data_ = parse_hex("00000001 ffffffff");
  EXPECT_EQ(get_error_code(port_->select_host_keys({1, 2, 3})), EOVERFLOW);
  add_sense("72 05 24 00");
  EXPECT_THAT(port_->select_host_keys({1, 2, 3}).value(), ElementsAre());
}

// As core_scsi3_pri_read_full_status() does, the length omits the descriptors that do not fit.
TEST_F(ScsiPortTest, DoesNotTrustAFullStatusThatLioHasTruncated) {
  initiator_name_ = "iqn.a";
  const std::string descriptor = fmt::format("{:016x} {:024} 00000038 {:0112}", 1, 0, 0);
  for (const auto& [count, code] : {std::pair(780, 0), {793, EOVERFLOW}}) {
    data_ = parse_hex(fmt::format("00000001 {:08x} {}", count * 80,
                                  fmt::join(std::vector(count, descriptor), "")));
    EXPECT_EQ(get_error_code(port_->select_host_keys({2})), code);
  }
}

TEST_F(ScsiPortTest, EncodesReservationChanges) {
  ASSERT_OK(port_->register_key(0x0102));
  ASSERT_OK(port_->reserve(0x0102));
  ASSERT_OK(port_->preempt_and_abort(0x0102, 0x0304));
  ASSERT_OK(port_->confirm_registration(0x0102));
  ASSERT_OK(port_->unregister_key(0x0102));
  EXPECT_THAT(commands_,
              ElementsAre("5f060000000000001800 000000000000000000000000000001020000000001000000",
                          "5f010500000000001800 000000000000010200000000000000000000000000000000",
                          "5f050500000000001800 000000000000010200000000000003040000000000000000",
                          "5f000000000000001800 000000000000010200000000000001020000000001000000",
                          "5f000000000000001800 000000000000010200000000000000000000000001000000"));
}

TEST_F(ScsiPortTest, ReissuesACommandAfterUnitAttentionsInBothSenseFormats) {
  add_sense("70 00 06 00000000 0a 00000000 2a 05");
  add_sense("72 06 29 00");
  EXPECT_OK(port_->reserve(1));
  EXPECT_EQ(commands_.size(), 3);

  for (int index = 0; index < 100; ++index) {
    add_sense("72 06 29 00");
  }
  EXPECT_EQ(get_error_code(port_->reserve(1)), EIO);
}

TEST_F(ScsiPortTest, ClassifiesFailures) {
  replies_.push_back({.status = 0x18});
  EXPECT_EQ(get_error_code(port_->reserve(1)), kErrorFenced);
  for (const uint8_t status : {0x08, 0x28, 0x40}) {  // BUSY, TASK SET FULL, TASK ABORTED
    replies_.push_back({.status = status});
    EXPECT_EQ(get_error_code(port_->reserve(1)), kErrorUnreachable);
  }
  replies_.push_back({.status = 0x30});  // ACA ACTIVE
  EXPECT_EQ(get_error_code(port_->reserve(1)), EIO);
  for (const auto& [sense, code] : {std::pair("72 05 24 00", EOPNOTSUPP),
                                    {"72 05 55 04", EIO},
                                    {"72 05 25 00", kErrorUnreachable},
                                    {"72 02 04 0a", kErrorUnreachable},
                                    {"72 01 00 00", 0},
                                    {"", EIO}}) {
    add_sense(sense);
    EXPECT_EQ(get_error_code(port_->register_key(1)), code) << sense;
  }
}

TEST_F(ScsiPortTest, ReadsAKeyListThatExceedsTheFirstBuffer) {
  data_ = parse_hex("00000007 00001f40");  // 1,000 keys
  std::vector<ReservationKey> expected_keys;
  for (ReservationKey key = 1; key <= 1000; ++key) {
    append_packed(data_, boost::endian::big_uint64_t(key));
    expected_keys.push_back(key);
  }
  EXPECT_EQ(port_->read_keys(), expected_keys);
  EXPECT_THAT(commands_, ElementsAre("5e000000000000100000", "5e000000000000fff800"));

  data_ = parse_hex("00000007 00010000");
  EXPECT_EQ(get_error_code(port_->read_keys()), EIO);
}

TEST_F(ScsiPortTest, ReadsTheHolderAndRejectsAnotherType) {
  EXPECT_EQ(port_->read_reservation().value(), std::nullopt);
  data_ = parse_hex("00000001 00000010 0000000000000102 0000000000 05 0000");
  EXPECT_EQ(port_->read_reservation().value(), 0x0102);
  data_ = parse_hex("00000001 00000010 0000000000000000 0000000000 07 0000");
  EXPECT_EQ(get_error_code(port_->read_reservation()), EBUSY);
}

TEST_F(ScsiPortTest, DecodesCapabilities) {
  data_ = parse_hex("0008 1d 81 ea01 0000");
  EXPECT_TRUE(port_->read_capabilities()->supports_persistence);
  EXPECT_TRUE(port_->read_capabilities()->supports_registrants_only);
  EXPECT_TRUE(port_->is_persistence_active().value());
  data_ = parse_hex("0008 00 80 ca01 0000");
  EXPECT_FALSE(port_->read_capabilities()->supports_persistence);
  EXPECT_FALSE(port_->read_capabilities()->supports_registrants_only);
  EXPECT_FALSE(port_->is_persistence_active().value());
}

TEST_F(ScsiPortTest, IsTreatedAsLioWhateverItsVendorName) {
  EXPECT_TRUE(port_->is_scsi_device().value());
  EXPECT_THAT(commands_, ElementsAre());
}

class NvmePortTest : public testing::Test {
 protected:
  static constexpr uint16_t kConflict = 0x4083;  // With the Do Not Retry bit.
  static constexpr uint8_t kGetFeatures = 0x0a;

  Bytes host_identifier_;
  std::deque<uint16_t> statuses_;  // Success once it is empty.
  Bytes data_;
  std::vector<std::string> commands_;
  std::unique_ptr<ReservationPort> port_ =
      create_nvme_port([this](NvmeCommand command, MutableByteSpan data) {
        const bool is_write = (command.opcode & 1) != 0;
        commands_.push_back(fmt::format("{:02x} {:08x} {:x}{}", command.opcode, command.dword10,
                                        command.dword11, is_write ? " " + encode_hex(data) : ""));
        if (!is_write) {
          copy_truncated(command.opcode == kGetFeatures ? host_identifier_ : data_, data);
        }
        uint16_t status = 0;
        if (!statuses_.empty()) {
          status = statuses_.front();
          statuses_.pop_front();
        }
        return status;
      });
};

TEST_F(NvmePortTest, EncodesReservationChanges) {
  ASSERT_OK(port_->register_key(0x0102));
  ASSERT_OK(port_->reserve(0x0102));
  ASSERT_OK(port_->preempt_and_abort(0x0102, 0x0304));
  ASSERT_OK(port_->confirm_registration(0x0102));
  ASSERT_OK(port_->unregister_key(0x0102));
  EXPECT_THAT(commands_, ElementsAre("0d c0000000 0 00000000000000000201000000000000",
                                     "11 00000300 0 02010000000000000000000000000000",
                                     "11 00000302 0 02010000000000000403000000000000",
                                     "0d c0000002 0 02010000000000000201000000000000",
                                     "0d c0000001 0 02010000000000000000000000000000"));
}

TEST_F(NvmePortTest, ReplacesAnExistingKeyEvenIfItIsPreemptedMeanwhile) {
  statuses_ = {kConflict, kConflict};
  EXPECT_OK(port_->register_key(1));
  EXPECT_THAT(commands_, ElementsAre(HasSubstr("0d c0000000"), HasSubstr("0d c000000a"),
                                     HasSubstr("0d c0000000")));
}

TEST_F(NvmePortTest, ClassifiesFailures) {
  for (const auto& [status, code] : {std::pair<uint16_t, int>(kConflict, kErrorFenced),
                                     {0x4001, EOPNOTSUPP},
                                     {0x0370, kErrorUnreachable},
                                     {0x0006, EIO}}) {
    statuses_ = {status};
    EXPECT_EQ(get_error_code(port_->reserve(1)), code) << status;
  }
}

TEST_F(NvmePortTest, ReadsAnExtendedReportThatExceedsTheFirstBuffer) {
  data_ = parse_hex("01000000 03 6400 0000 01");  // 100 registrants
  std::vector<ReservationKey> expected_keys;
  for (ReservationKey key = 1; key <= 100; ++key) {
    data_.resize(64 * key);
    append_bytes(data_, parse_hex(key == 99 ? "ffff 01 0000000000" : "ffff 00 0000000000"));
    append_packed(data_, Le64(key));
    expected_keys.push_back(key);
  }
  EXPECT_EQ(port_->read_keys(), expected_keys);
  EXPECT_THAT(commands_, ElementsAre("0e 000003ff 1", "0e 0000064f 1"));
  EXPECT_EQ(port_->read_reservation().value(), 99);
  EXPECT_TRUE(port_->is_persistence_active().value());
  data_[4] = std::byte{5};
  EXPECT_EQ(get_error_code(port_->read_reservation()), EBUSY);
}

TEST_F(NvmePortTest, ConfirmsOnlyTheKeysWithItsHostIdentifier) {
  data_ = parse_hex("01000000 03 3200 0000 01");  // 50 registrants
  data_.resize(64);
  std::vector<ReservationKey> keys;
  for (ReservationKey key = 1; key <= 50; ++key) {
    append_bytes(data_, parse_hex(fmt::format("{0:016} {1:02x}{0:014} {1:032x} {0:064}", 0, key)));
    keys.push_back(key);
  }
  host_identifier_ = parse_hex(fmt::format("{:032x}", 40));
  EXPECT_THAT(port_->select_host_keys(keys).value(), ElementsAre(40));
  EXPECT_THAT(commands_, ElementsAre("0a 00000081 1", "0e 000003ff 1", HasSubstr("c0000002 0 28")));
  host_identifier_ = parse_hex(fmt::format("{:032x}", 51));
  EXPECT_THAT(port_->select_host_keys(keys).value(), ElementsAre());
  statuses_ = {0x4002, kConflict};  // The feature is unsupported, and key 1 is foreign.
  EXPECT_THAT(port_->select_host_keys(keys).value(), ElementsAre(2));
}

TEST_F(NvmePortTest, FallsBackToTheReportForShortHostIdentifiers) {
  data_ = parse_hex(
      "01000000 03 0100 0000 00 0000000000000000000000000000"
      "0100 01 0000000000 aaaaaaaaaaaaaaaa 0201000000000000");
  statuses_ = {0x4018};
  EXPECT_EQ(port_->read_reservation().value(), 0x0102);
  EXPECT_THAT(commands_, ElementsAre("0e 000003ff 1", "0e 000003ff 0"));
}

TEST_F(NvmePortTest, DecodesCapabilities) {
  data_.resize(32);
  data_[31] = std::byte{0xfe};
  EXPECT_TRUE(port_->read_capabilities()->supports_registrants_only);
  EXPECT_FALSE(port_->read_capabilities()->supports_persistence);
  data_[31] = std::byte{0x01};
  EXPECT_FALSE(port_->read_capabilities()->supports_registrants_only);
  EXPECT_TRUE(port_->read_capabilities()->supports_persistence);
}

}  // namespace
}  // namespace rollfs
