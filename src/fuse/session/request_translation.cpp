#include "fuse/session/request_translation.h"

namespace rollfs {
namespace {

bool translate_argument(PendingRequest& request, size_t offset, const InodeTable& table) {
  const ByteSpan field = request.arguments.subspan(offset, sizeof(FuseNodeId));
  const KernelInodeId inode = table.find_node_id(ArgumentReader(field).read<FuseNodeId>());
  // NOLINTNEXTLINE(*-const-cast): `request` owns the storage of its arguments.
  std::memcpy(const_cast<std::byte*>(field.data()), &inode, field.size());
  return inode != 0;
}

void translate_handle_lookup(PendingRequest& request) {
  const MutableByteSpan arguments =
      std::span(request.inline_storage).first(request.arguments.size() + sizeof(FuseNodeId));
  std::ranges::copy(as_message(request.header.nodeid), arguments.last(sizeof(FuseNodeId)).begin());
  request.arguments = arguments;
  request.header.nodeid = FUSE_ROOT_ID;
}

}  // namespace

bool translate_node_ids(PendingRequest& request, const InodeTable& table) {
  fuse_in_header& header = request.header;
  if (header.opcode == FUSE_LOOKUP && ArgumentReader(request.arguments).read_string() == ".") {
    translate_handle_lookup(request);
    return true;
  }
  if (header.nodeid != 0) {
    header.nodeid = table.find_node_id(header.nodeid);
    if (header.nodeid == 0) {
      return header.opcode == FUSE_FORGET || header.opcode == FUSE_NOTIFY_REPLY;
    }
  }
  switch (header.opcode) {
    case FUSE_LINK:
      return translate_argument(request, offsetof(fuse_link_in, oldnodeid), table);
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return translate_argument(request, offsetof(fuse_rename_in, newdir), table);
    case FUSE_COPY_FILE_RANGE:
      return translate_argument(request, offsetof(fuse_copy_file_range_in, nodeid_out), table);
    case FUSE_BATCH_FORGET:
      for (size_t offset = sizeof(fuse_batch_forget_in); offset < request.arguments.size();
           offset += sizeof(fuse_forget_one)) {
        translate_argument(request, offset, table);
      }
      return true;
    default:
      return true;
  }
}

}  // namespace rollfs
