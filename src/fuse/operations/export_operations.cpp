// What an NFS server needs of a mount: lookups without a name.
#include "fuse/operations/operations.h"
#include "runtime/worker_call.h"

namespace rollfs {

Task<Result<Reply>> Operations::lookup_handle(Request& request) {
  ArgumentReader arguments(request.arguments);
  arguments.read_string();
  const auto node_id = arguments.read<FuseNodeId>();  // From translate_node_ids().
  const InodeId id = CO_TRY(co_await filesystem_.identify_inode(get_record_number(node_id)));
  if (make_persistent_node_id(id) != node_id) {
    co_return make_error(ESTALE);
  }
  // The FORGET of the previous dentry can still be queued.
  if (const KernelInodeId inode = table_.find_inode(id)) {
    table_.get_inode(inode).metadata.has_outdated_name = true;
  }
  co_return co_await lookup_inode(request, id);
}

// Another node can move the directory and remove its old parent between the two steps.
Task<Result<Reply>> Operations::lookup_parent(Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  // Only a disconnected dentry causes this request. Its inode has outlived the dentry with the
  // name.
  table_.get_inode(request.header.nodeid).metadata.has_outdated_name = true;
  for (InodeId removed_parent;;) {
    const InodeId parent = CO_TRY(co_await filesystem_.get_parent(id));
    Result<Reply> reply = co_await lookup_inode(request, parent);
    if (reply || reply.error().code != ESTALE || std::exchange(removed_parent, parent) == parent) {
      co_return reply;
    }
  }
}

// The kernel resolves the handle of a cached inode without a LOOKUP.
Task<Result<>> Operations::check_handle(const Request& request) {
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const Attributes file = CO_TRY(co_await filesystem_.get_provisional_attributes(id));
  if (file.link_count == 0 && table_.get_inode(request.header.nodeid).open_count == 0 &&
      co_await call_on_worker(workers_,
                              std::bind_front(is_opening_by_handle, request.header.pid))) {
    co_return make_error(ESTALE);
  }
  co_return {};
}

Task<Result<Reply>> Operations::lookup_inode(Request& request, InodeId id) {
  const Entry entry = CO_TRY(co_await filesystem_.lookup_inode(id));
  co_return add_entry(request, {}, entry);
}

}  // namespace rollfs
