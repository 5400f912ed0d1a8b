#include "fs/shared_memory/shared_memory_recovery.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "fs/shared_memory/shared_memory_formats.h"

namespace rollfs {
namespace {

// Returns those of `owners` that are no longer members. The view in which this node has got the
// lock of the inode is not older than their admission.
SharedMemoryOwners select_former_members(const View& view, SharedMemoryOwners owners) {
  if (view.find_member(owners.writer) != nullptr) {
    owners.writer = {};
  }
  if (owners.reader_tag != 0 && std::ranges::any_of(view.members, [&](const Member& member) {
        return make_member_tag(member.id) == owners.reader_tag;
      })) {
    owners.reader_tag = 0;
  }
  return owners;
}

}  // namespace

bool SharedMemoryRecovery::try_set_transaction_state(InodeId id, bool is_running) {
  const std::shared_ptr<Inode> inode = services_.inodes.find(id.number);
  if (!inode || !services_.files.is_pinned(id) || has_abandoned_transaction(id) ||
      !services_.volume.log.has_capacity()) {
    return false;
  }
  const NodeId own_id = services_.volume.get_node_id();
  if ((inode->get_fields().owners.writer == own_id) == is_running) {
    return false;
  }
  inode->modify_unversioned_fields().owners.writer = is_running ? own_id : NodeId{};
  return true;
}

Task<Result<>> SharedMemoryRecovery::record_transaction(InodeId id) {
  CO_TRY(co_await services_.volume.log.wait_for_capacity());
  if (try_set_transaction_state(id, /*is_running=*/true)) {
    CO_TRY(co_await services_.volume.log.commit());
  }
  co_return {};
}

// With MDB_NOSYNC, whole transactions become durable before any store does.
Task<Result<>> SharedMemoryRecovery::claim_shared_memory(InodeId id) {
  while (true) {
    const InodeFields fields = CO_TRY(co_await services_.inodes.read_fields(id));
    const Bytes header = CO_TRY(co_await read_header(id, 0));
    const std::optional<LmdbThreads> threads = find_lmdb_threads(header);
    if (!threads || threads->writer_id != 0 ||
        fields.owners.writer == services_.volume.get_node_id()) {
      co_return {};
    }
    const LockedInode inode = CO_TRY(co_await services_.inodes.lock(id, LockMode::kExclusive));
    if (inode->get_fields() == fields) {
      co_return co_await record_transaction(id);
    }
  }
}

bool SharedMemoryRecovery::has_abandoned_transaction(InodeId id) const {
  const std::shared_ptr<Inode> inode = services_.inodes.find(id.number);
  return inode && select_former_members(*services_.volume.view, inode->get_fields().owners) !=
                      SharedMemoryOwners{};
}

Task<Result<>> SharedMemoryRecovery::recover_shared_memory(InodeId id, InodeId directory,
                                                           std::string_view name) {
  const InodeFields fields = CO_TRY(co_await services_.inodes.read_fields(id));
  const SharedMemoryOwners failed = select_former_members(*services_.volume.view, fields.owners);
  const bool has_writer_failed = failed.writer != NodeId{};
  if (failed == SharedMemoryOwners{}) {
    co_return {};
  }
  Bytes header = CO_TRY(co_await read_header(id, 0));
  uint64_t last_transaction_id = 0;
  if (has_writer_failed && find_lmdb_threads(header)) {
    last_transaction_id = CO_TRY(co_await read_last_transaction_id(directory, name));
  }
  const LockedInode inode = CO_TRY(co_await services_.inodes.lock(id, LockMode::kExclusive));
  if (inode->get_fields() != fields) {
    co_return {};
  }
  std::optional<InPlaceOverwrite> overwrite;
  bool has_changed = has_writer_failed && mark_writer_dead(header, last_transaction_id);
  has_changed |= failed.reader_tag != 0 && mark_reader_dead(header);
  if (has_changed) {
    log_info("recovering the shared memory in inode {}, one of whose nodes has left", id.number);
    CO_TRY(co_await services_.files.prepare_data_change(inode));
    CO_TRY(co_await services_.files.stage_write(*inode, 0, header, {}, &overwrite));
  } else {
    CO_TRY(co_await services_.volume.log.wait_for_capacity());
  }
  inode->modify_unversioned_fields().owners = {
      has_writer_failed ? NodeId{} : fields.owners.writer,
      failed.reader_tag != 0 ? 0 : fields.owners.reader_tag};
  if (overwrite) {
    CO_TRY(co_await services_.files.finish_overwrite(*inode, std::move(*overwrite)));
  }
  co_return co_await services_.volume.log.commit();
}

Task<Result<Bytes>> SharedMemoryRecovery::read_header(InodeId id, uint64_t offset) {
  const BufferList buffers =
      CO_TRY(co_await services_.files.lock_and_read(id, offset, kSharedMemoryHeaderSize));
  Bytes header;
  for (const Buffer& buffer : buffers) {
    append_bytes(header, buffer.get_span());
  }
  co_return header;
}

Task<Result<uint64_t>> SharedMemoryRecovery::read_last_transaction_id(InodeId directory,
                                                                      std::string_view lock_name) {
  const std::optional<std::string> name = find_lmdb_data_name(lock_name);
  if (!name) {
    co_return 0;
  }
  // The kernel can forget `directory` during the lookup.
  const InodeReference directory_reference =
      CO_TRY(co_await services_.references.acquire(directory));
  const Result<Entry> entry = co_await services_.resolver.lookup(directory, *name);
  if (!entry) {
    co_return entry.error().code == ENOENT ? Result<uint64_t>(0) : Failure(entry.error());
  }
  const InodeId id = entry->attributes.id;
  const ScopeExit drop_reference([&] {
    services_.references.drop(id, 1);
    services_.orphans.handle_reference_drop(id);
  });
  LmdbMetaPage newest;
  for (uint64_t index = 0; index < 2; ++index) {
    const Bytes header = CO_TRY(co_await read_header(id, index * newest.page_size));
    if (const std::optional<LmdbMetaPage> page = decode_lmdb_meta_page(header);
        page && page->transaction_id >= newest.transaction_id) {
      newest = *page;
    }
  }
  co_return newest.transaction_id;
}

}  // namespace rollfs
