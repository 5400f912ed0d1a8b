// Nodes with new names can join forever.
#include "membership/registration_expiry.h"

#include "format/view_codec.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"
#include "support/hex.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

class RegistrationExpiryTest : public testing::Test {
 protected:
  static constexpr SlotIndex kSlotCount = 16;

  Result<NodeId> join_node(std::string name) {
    ++view_.epoch;
    return admit_member(
        view_, {.supported_versions = {kProtocol13, kProtocol14}, .node_name = std::move(name)},
        {.slot_count = kSlotCount});
  }

  // The names descend, so that their order is not that of the departures.
  Result<> join_and_leave(size_t count, size_t name_length) {
    for (; count > 0; --count) {
      const NodeId id = TRY(join_node(fmt::format("{:{}}", --next_number_, name_length)));
      ++view_.epoch;
      remove_member(view_, id);
    }
    return {};
  }

  [[nodiscard]] bool is_registered(const std::string& name) const {
    return std::ranges::count(view_.registered_nodes, name, &RegisteredNode::name) > 0;
  }

  View view_{.active_version = kProtocol14};
  size_t next_number_ = 999'999;
};

TEST_F(RegistrationExpiryTest, Admits100000NewNames) {
  ASSERT_OK(join_and_leave(100'000, 255));
  EXPECT_LT(get_max_view_record_size(view_), kViewCopySize / 2);
}

TEST_F(RegistrationExpiryTest, ForgetsTheNodeThatLeftFirstAndNoMember) {
  const NodeId old_member = join_node("a").value();
  ASSERT_OK(join_node("member"));
  remove_member(view_, join_node("z").value());
  ASSERT_OK(join_and_leave(1000, 30));
  EXPECT_TRUE(is_registered("z"));
  remove_member(view_, old_member);
  ASSERT_OK(join_and_leave(1000, 30));
  EXPECT_FALSE(is_registered("z"));
  EXPECT_TRUE(is_registered("a"));
  EXPECT_TRUE(is_registered("member"));
  EXPECT_EQ(view_.departures.size(), view_.registered_nodes.size() - 1);
}

TEST_F(RegistrationExpiryTest, MakesRoomInAViewThatProtocol13HasFilled) {
  ASSERT_OK(join_and_leave(1, 255));
  set_active_version(view_, kProtocol13);
  EXPECT_EQ(get_error_code(join_and_leave(10'000, 255)), ENOSPC);
  EXPECT_THAT(view_.departures, testing::IsEmpty());
  set_active_version(view_, kProtocol14);
  EXPECT_OK(join_and_leave(1, 255));
}

TEST_F(RegistrationExpiryTest, EncodesTheDeparturesLast) {
  const View base = view_;
  remove_member(view_, join_node("a").value());
  const Bytes delta = encode_view_delta(base, view_);
  EXPECT_THAT(ByteSpan(delta).last(18), testing::ElementsAreArray(parse_hex("0000000001000000"
                                                                            "0161"
                                                                            "0100000000000000")));
  EXPECT_EQ(apply_view_delta(base, delta, kSlotCount).value(), view_);
}

}  // namespace
}  // namespace rollfs
