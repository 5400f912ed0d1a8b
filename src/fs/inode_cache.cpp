#include "fs/inode_cache.h"

namespace rollfs {

Inode::Inode(Volume& volume, BlockPool& blocks, DataCache& cache, RecordNumber number,
             SectorPtr sector, InodeRecord record)
    : extents(volume, blocks, TreeKind::kFile, std::move(record.root)),
      xattrs(volume, blocks, record.fields.xattr_block),
      data(cache),
      volume_(volume),
      number_(number),
      sector_(std::move(sector)),
      fields_(record.fields) {}

InodeFields& Inode::modify_fields() {
  volume_.log.mark_dirty(*this);
  return fields_;
}

void Inode::serialize() {
  has_durable_link = has_durable_link || fields_.link_count > 0;
  fields_.xattr_block = xattrs.serialize();
  volume_.log.update_sector(sector_, MetadataType::kInode,
                            encode_inode(fields_, extents.serialize()));
}

Task<Result<LockedInode>> InodeCache::lock(InodeId id, LockMode mode) {
  if (id.number == 0) {
    co_return make_error(kErrorCorrupt, "inode {} is damaged", id.generation);
  }
  LockedInode locked;
  locked.guard = CO_TRY(co_await volume_.lock(LockType::kInode, id.number, mode));
  locked.inode = find(id.number);
  if (!locked.inode) {
    Result<std::shared_ptr<Inode>> loaded = co_await load(id.number);
    if (!loaded) {
      co_return add_context(loaded.error(), fmt::format("inode {}", id.number));
    }
    locked.inode = std::move(*loaded);
  }
  if (!locked.inode || locked->get_id() != id) {
    co_return make_error(ESTALE);
  }
  co_return locked;
}

// Returns null if the record is not an inode. It is then under another lock, and is not cached.
Task<Result<std::shared_ptr<Inode>>> InodeCache::load(RecordNumber number) {
  SectorPtr sector = CO_TRY(co_await volume_.load_record(number));
  if (sector->get_content().type != MetadataType::kInode) {
    co_return std::shared_ptr<Inode>();
  }
  InodeRecord record = CO_TRY(decode_inode(sector->get_content(), volume_.superblock));
  // Another reader may have loaded the inode meanwhile.
  std::shared_ptr<Inode>& inode = inodes_[number];
  if (!inode) {
    inode = std::make_shared<Inode>(volume_, blocks_, cache_, number, std::move(sector),
                                    std::move(record));
    inode->has_durable_link = inode->get_fields().link_count > 0;
  }
  co_return inode;
}

Task<Result<InodeFields>> InodeCache::read_fields(InodeId id) {
  const LockedInode inode = CO_TRY(co_await lock(id, LockMode::kProtectedRead));
  co_return inode->get_fields();
}

std::shared_ptr<Inode> InodeCache::create(RecordClaim claim, const InodeFields& fields,
                                          Xattrs xattrs) {
  const RecordNumber number = claim.get_number();
  auto inode = std::make_shared<Inode>(volume_, blocks_, cache_, number, claim.consume(),
                                       InodeRecord{fields, {}});
  inode->xattrs.replace(std::move(xattrs));
  volume_.log.mark_dirty(*inode);
  inodes_[number] = inode;
  return inode;
}

void InodeCache::destroy(Inode& inode) {
  inode.unlink();
  inode.xattrs.replace({});
  // A free record has no content, so a file that lives between two commits leaves no net change.
  volume_.log.update_sector(inode.sector_, MetadataType::kFreeRecord, {});
  records_.free(inode.number_, inode.sector_);
  evict(inode.get_id().number);
}

std::shared_ptr<Inode> InodeCache::find(RecordNumber number) const {
  const auto found = inodes_.find(number);
  return found == inodes_.end() ? nullptr : found->second;
}

std::vector<std::shared_ptr<Inode>> InodeCache::list_inodes_with_unwritten_data() const {
  std::vector<std::shared_ptr<Inode>> inodes;
  for (const auto& [number, inode] : inodes_) {
    if (inode->data.get_dirty_block_count() > 0 ||
        inode->deferred_sequence > volume_.log.get_durable_sequence()) {
      inodes.push_back(inode);
    }
  }
  return inodes;
}

}  // namespace rollfs
