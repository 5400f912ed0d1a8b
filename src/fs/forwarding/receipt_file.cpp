#include "fs/forwarding/receipt_file.h"

namespace rollfs {
namespace {

// Its value is a sequence of request identifiers.
constexpr std::string_view kReceiptsXattr = "trusted.receipts";

}  // namespace

Task<Result<std::shared_ptr<ReceiptFile>>> ReceiptFile::create_file(
    const NamespaceServices& services) {
  const Entry entry = CO_TRY(co_await create_unnamed_file(services, kRootInode, {.mode = S_IFREG}));
  const InodeId id = entry.attributes.id;
  co_return std::make_shared<ReceiptFile>(id, InodeReference(services.references, id));
}

Task<Result<std::optional<bool>>> ReceiptFile::has_receipt(InodeCache& inodes, InodeId file,
                                                           WriteRequestId id) {
  Result<LockedInode> locked = co_await inodes.lock(file, LockMode::kProtectedRead);
  if (!locked && locked.error().code == ESTALE) {
    co_return std::nullopt;
  }
  const LockedInode inode = CO_TRY(std::move(locked));
  CO_TRY(co_await inode->xattrs.load());
  const std::string* receipts = inode->xattrs.find(kReceiptsXattr);
  ByteReader reader(receipts != nullptr ? as_bytes(std::string_view(*receipts)) : ByteSpan());
  while (!reader.get_remaining().empty()) {
    if (reader.read<Le64>() == id) {
      co_return true;
    }
  }
  co_return false;
}

void ReceiptFile::add_receipts(Inode& inode, std::span<const WriteRequestId> ids) {
  CHECK(ids.size() <= get_free_count());
  receipts_.insert(ids.begin(), ids.end());
  std::string value;
  for (const WriteRequestId id : receipts_) {
    value += as_text(as_bytes(Le64(id)));
  }
  inode.modify_fields();
  inode.xattrs.replace({{std::string(kReceiptsXattr), std::move(value)}});
}

void ReceiptFile::drop_receipts(std::span<const WriteRequestId> ids) {
  for (const WriteRequestId id : ids) {
    receipts_.erase(id);
  }
}

}  // namespace rollfs
