#include "fs/inode/xattr_store.h"

#include "format/xattrs.h"
#include "fs/inode/block_reader.h"

namespace rollfs {

Task<Result<>> XattrStore::load() {
  if (!is_loaded()) {
    const Result<Metadata> block = co_await read_metadata_block(volume_, pointer_);
    Result<Xattrs> xattrs = block ? decode_xattrs(*block) : Failure(block.error());
    if (!xattrs) {
      const Failure failure =
          add_context(xattrs.error(), fmt::format("extended attribute block {}", pointer_.block));
      volume_.report_damage({inode_, failure.value()});
      co_return failure;
    }
    xattrs_ = std::move(*xattrs);
  }
  co_return {};
}

const std::string* XattrStore::find(std::string_view name) const {
  const auto found = xattrs_.find(name);
  return found == xattrs_.end() ? nullptr : &found->second;
}

void XattrStore::replace(Xattrs xattrs) {
  if (pointer_.block != 0) {
    blocks_.free({std::exchange(pointer_, {}).block, 1},
                 {std::exchange(birth_epoch_, 0), owner_epoch_});
  }
  xattrs_ = std::move(xattrs);
  reservation_ = xattrs_.empty() ? Reservation() : blocks_.reserve(1);
}

BlockPointer XattrStore::serialize(bool has_checksum) {
  if (pointer_.block == 0 && !xattrs_.empty()) {
    pointer_ = blocks_.write_metadata_block(reservation_, volume_.get_device(),
                                            encode_xattrs(xattrs_), has_checksum);
    birth_epoch_ = owner_epoch_;
  }
  return pointer_;
}

}  // namespace rollfs
