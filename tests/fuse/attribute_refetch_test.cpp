#include "fuse/worker/attribute_refetch.h"

#include "fuse/caller/process_files.h"
#include "fuse/mounted_session.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

using AttributeRefetchTest = MountedSession;

// A node ID of 0 fails the file handle, as a lack of privileges does.
TEST_F(AttributeRefetchTest, LowersTheSizeOfAnOpenFileWithoutAHandleOrAPath) {
  const InodeId id = create_remotely("file", "content");
  const FileDescriptor file = open_file("file");
  call_on_loop([&] { filesystem_.get_file("file").data.resize(3); });
  EXPECT_EQ(refetch_size({get_device_number(get_path("")), 0, id, "/previous-name"}, get_channel()),
            RefetchOutcome::kStored);
  EXPECT_EQ(get_cached_status(fmt::format("/proc/self/fd/{}", file.get())).size, 3);
}

}  // namespace
}  // namespace rollfs
