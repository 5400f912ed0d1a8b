#include "wal/system_file_reader.h"

namespace rollfs {

Task<Result<SystemFileContent>> read_system_file(
    BlockPointer first, const Superblock& superblock,
    std::function<Task<Result<Metadata>>(BlockPointer)> read_block) {
  SystemFileContent file;
  for (BlockPointer pointer = first; pointer.block != 0;) {
    const Result<Metadata> metadata = co_await read_block(pointer);
    Result<SystemBlock> block =
        metadata ? decode_system_block(*metadata, superblock) : Failure(metadata.error());
    if (block && file.bytes.size() + block->content.size() > kMaxSystemFileSize) {
      block = make_error(kErrorCorrupt, "it has more than {} bytes", kMaxSystemFileSize);
    }
    if (!block && block.error().code != kErrorCorrupt) {
      co_return Failure(block.error());
    }
    if (!block) {
      co_return SystemFileContent{.blocks = std::move(file.blocks), .damage = block.error()};
    }
    file.blocks.push_back(pointer.block);
    append_bytes(file.bytes, block->content);
    pointer = block->next;
  }
  co_return file;
}

}  // namespace rollfs
