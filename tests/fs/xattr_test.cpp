// Extended attributes and ACLs: coherence, limits, crashes, and their ties to the mode.
#include "format/acl.h"
#include "format/xattrs.h"
#include "fs/filesystem_fixture.h"
#include "support/acl_value.h"

namespace rollfs {
namespace {

class XattrTest : public FilesystemTest {
 protected:
  void create_file(bool has_acls = true) {
    start_cluster({.node_count = 2, .has_acls = has_acls});
    empty_space_ = get_free_space(0);
    file_ = require_value(get_node(0).create_file("/file"));
    require_value(get_node(1).open_file("/file"));
  }

  // Node 0 changes, and node 1 reads.
  Result<> change_xattr(InodeId id, XattrChange change) {
    return get_node(0).run_task(get_node(0).get_mount().change_xattr(id, std::move(change)));
  }
  Xattrs read_xattrs(std::string_view path) {
    SimulatedNode& node = get_node(1);
    const InodeId id = require_value(node.open_file(path));
    Xattrs xattrs = require_value(node.run_task(node.get_mount().read_xattrs(id)));
    node.close_file(id);
    return xattrs;
  }
  uint32_t get_permissions(std::string_view path) {
    return require_value(get_node(1).get_attributes(path)).mode & ALLPERMS;
  }
  Result<Attributes> set_attributes(const AttributeChanges& changes) {
    return get_node(1).run_task(get_node(1).get_mount().set_attributes(file_, changes));
  }
  void create_entry(std::string_view name, NewFile file) {
    file.umask = 0077;
    require_value(get_node(1).run_task(get_node(1).get_mount().create(kRootInode, name, file)));
  }

  const std::string access_acl_{kAccessAclXattr};
  const std::string default_acl_{kDefaultAclXattr};
  InodeId file_;
  FreeSpace empty_space_;
};

TEST_F(XattrTest, ChangesAreCoherentAndConditional) {
  create_file();
  EXPECT_EQ(get_error_code(change_xattr(file_, {"user.a", "1", true})), ENODATA);
  ASSERT_OK(change_xattr(file_, {.name = "user.a", .value = "1", .must_not_exist = true}));
  EXPECT_EQ(read_xattrs("/file"), (Xattrs{{"user.a", "1"}}));
  EXPECT_EQ(get_error_code(change_xattr(file_, {"user.a", "2", false, true})), EEXIST);
  EXPECT_EQ(get_error_code(change_xattr(file_, {"other.a", "2"})), EOPNOTSUPP);
  const Timestamp change_time = require_value(get_node(1).get_attributes(file_)).change_time;
  ASSERT_OK(change_xattr(file_, {"trusted.b", ""}));
  ASSERT_OK(change_xattr(file_, {.name = "user.a", .must_exist = true}));
  EXPECT_EQ(read_xattrs("/file"), (Xattrs{{"trusted.b", ""}}));
  EXPECT_GT(require_value(get_node(1).get_attributes(file_)).change_time, change_time);
}

TEST_F(XattrTest, FillsOneBlockThatIsFreedWithTheFile) {
  create_file();
  const std::string value = generate_data(4055, 1);
  ASSERT_OK(change_xattr(file_, {"user.a", value}));
  EXPECT_EQ(get_error_code(change_xattr(file_, {"user.a", value + "x"})), ENOSPC);
  EXPECT_EQ(get_error_code(change_xattr(file_, {"user.b", ""})), ENOSPC);
  EXPECT_EQ(get_free_space(1).block_count, empty_space_.block_count - 1);
  crash_and_restart_cluster();
  EXPECT_EQ(read_xattrs("/file"), (Xattrs{{"user.a", value}}));
  ASSERT_OK(get_node(0).unlink_file("/file"));
  EXPECT_TRUE(wait_for_free_space(1, empty_space_));
}

TEST_F(XattrTest, ChangeOfDataOrOwnerRemovesCapabilities) {
  create_file();
  ASSERT_OK(change_xattr(file_, {"user.a", "1"}));
  SimulatedNode& node = get_node(1);
  const std::vector<std::function<bool()>> changes = {
      [&] { return node.write_data(file_, 0, "data").has_value(); },
      [&] { return node.truncate_file(file_, 1).has_value(); },
      [&] { return node.run_task(node.get_mount().change_range(file_, {.size = 1})).has_value(); },
      [&] { return set_attributes({.user_id = 5}).has_value(); }};
  for (const auto& apply_change : changes) {
    ASSERT_OK(change_xattr(file_, {std::string(kCapabilitiesXattr), "value"}));
    ASSERT_OK(set_attributes({.permissions = 0755}));
    EXPECT_EQ(read_xattrs("/file").size(), 2);
    ASSERT_TRUE(apply_change());
    EXPECT_EQ(read_xattrs("/file"), (Xattrs{{"user.a", "1"}}));
  }
}

TEST_F(XattrTest, VolumeWithoutAclsRefusesThem) {
  create_file(/*has_acls=*/false);
  EXPECT_EQ(get_error_code(change_xattr(file_, {access_acl_, make_user_acl(0640, 5, 7)})),
            EOPNOTSUPP);
}

TEST_F(XattrTest, AccessAclAndModeFollowEachOther) {
  create_file();
  ASSERT_OK(set_attributes({.permissions = 06777}));
  ASSERT_OK(change_xattr(file_, {access_acl_, make_user_acl(0640, 5, 7)}));
  EXPECT_EQ(get_permissions("/file"), 06640);
  ASSERT_OK(set_attributes({.permissions = 02751, .size = 5}));
  EXPECT_EQ(read_xattrs("/file"), (Xattrs{{access_acl_, make_user_acl(0751, 5, 7)}}));
  EXPECT_EQ(get_error_code(change_xattr(file_, {access_acl_, "malformed"})), EINVAL);
  EXPECT_EQ(get_error_code(change_xattr(file_, {default_acl_, make_user_acl(0, 5, 7)})), EACCES);

  const std::string minimal =
      make_acl_value({{ACL_USER_OBJ, 4}, {ACL_GROUP_OBJ, 2}, {ACL_OTHER, 1}});
  ASSERT_OK(
      change_xattr(file_, {.name = access_acl_, .value = minimal, .clears_set_group_id = true}));
  EXPECT_EQ(get_permissions("/file"), 0421);
  EXPECT_TRUE(read_xattrs("/file").empty());
}

TEST_F(XattrTest, DefaultAclIsInheritedInsteadOfUmask) {
  create_file();
  create_entry("masked", {.mode = S_IFREG | 0666});
  EXPECT_EQ(get_permissions("/masked"), 0600);
  const std::string acl = make_user_acl(0775, 5, 7);
  ASSERT_OK(change_xattr(kRootInode, {default_acl_, acl}));
  create_entry("regular", {.mode = S_IFREG | 0666});
  create_entry("directory", {.mode = S_IFDIR | 0757});
  ASSERT_OK(get_node(1).create_symlink("/symlink", "target"));
  EXPECT_EQ(get_permissions("/regular"), 0664);
  EXPECT_EQ(read_xattrs("/regular"), (Xattrs{{access_acl_, make_user_acl(0664, 5, 7)}}));
  EXPECT_EQ(read_xattrs("/directory"),
            (Xattrs{{access_acl_, make_user_acl(0755, 5, 7)}, {default_acl_, acl}}));
  EXPECT_TRUE(read_xattrs("/symlink").empty());
}

}  // namespace
}  // namespace rollfs
