// Rejection of malformed attribute blocks and ACLs.
#include "format/xattrs.h"

#include "format/acl.h"
#include "support/acl_value.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

TEST(XattrsTest, RejectsMalformedBlocks) {
  const Metadata valid = encode_xattrs({{"user.a", "value"}});
  ASSERT_OK(decode_xattrs(valid));
  Metadata truncated = valid;
  truncated.payload.pop_back();
  Metadata repeated = valid;
  append_bytes(repeated.payload, valid.payload);
  for (const Metadata& block :
       {truncated, repeated, encode_xattrs({}), encode_xattrs({{"user.", ""}}),
        encode_xattrs({{"other.a", ""}}), encode_xattrs({{std::string(kAccessAclXattr), "x"}})}) {
    EXPECT_EQ(get_error_code(decode_xattrs(block)), kErrorCorrupt);
  }
}

TEST(XattrsTest, RejectsMalformedAcls) {
  const AclEntry owner{ACL_USER_OBJ, 7};
  const AclEntry user{ACL_USER, 7, 1};
  const AclEntry group{ACL_GROUP_OBJ, 7};
  const AclEntry mask{ACL_MASK, 7};
  const AclEntry others{ACL_OTHER, 7};
  const std::string valid = make_acl_value({owner, group, others});
  ASSERT_OK(Acl::decode(valid));
  for (const std::string& value :
       {std::string(), valid + "x", "\3" + valid.substr(1), make_acl_value({owner, group}),
        make_acl_value({group, owner, others}), make_acl_value({owner, owner, group, others}),
        make_acl_value({owner, user, group, others}),
        make_acl_value({owner, group, user, mask, others}),
        make_acl_value({owner, group, {ACL_OTHER, 8}}),
        make_acl_value({owner, group, others, {64, 0}})}) {
    EXPECT_EQ(get_error_code(Acl::decode(value)), EINVAL);
  }
}

TEST(XattrsTest, BlockHoldsTwoAclsOfMaximumSize) {
  std::vector<AclEntry> entries{
      {ACL_USER_OBJ, 7}, {ACL_GROUP_OBJ, 7}, {ACL_MASK, 7}, {ACL_OTHER, 7}};
  entries.insert(entries.begin() + 1, Acl::kMaxEntryCount - 4, {ACL_USER, 7, 1});
  const std::string value = make_acl_value(entries);
  EXPECT_OK(Acl::decode(value));
  EXPECT_OK(check_xattrs_size(
      {{std::string(kAccessAclXattr), value}, {std::string(kDefaultAclXattr), value}}));
  entries.insert(entries.begin() + 1, {ACL_USER, 7, 0});
  EXPECT_EQ(get_error_code(Acl::decode(make_acl_value(entries))), E2BIG);
}

}  // namespace
}  // namespace rollfs
