#include "fuse/mapping/inherited_twins.h"

#include <unistd.h>

#include "base/probe.h"

namespace rollfs {

bool InheritedTwins::contains(KernelInodeId inode) const {
  const auto twin = twins_.lower_bound({inode, 0});
  return twin != twins_.end() && twin->first.first == inode;
}

void InheritedTwins::erase(KernelInodeId inode) {
  twins_.erase(twins_.lower_bound({inode, 0}), twins_.lower_bound({inode + 1, 0}));
}

Task<Result<>> InheritedTwins::merge_pages(Filesystem& filesystem, InodeId id, KernelInodeId inode,
                                           uint64_t offset, ByteSpan data) {
  count_probe("fuse.inherited_pages_merged");
  CO_TRY(co_await filesystem.pin_file(id));
  const BufferList content = CO_TRY(co_await filesystem.read(id, offset, data.size()));
  Buffer merged = Buffer::copy_from(concatenate_buffers(content).get_span());
  const MutableByteSpan output = merged.get_mutable_span();
  for (size_t start = 0; start < output.size(); start += ::getpagesize()) {
    const auto twin = twins_.find({inode, offset + start});
    if (twin == twins_.end()) {
      co_return make_error(EIO, "the page at offset {} has no twin", offset + start);
    }
    Buffer& original = twin->second.data;
    const size_t size = std::min(original.size(), output.size() - start);
    for (size_t index = 0; index < size; ++index) {
      if (output[start + index] == original.get_span()[index]) {
        output[start + index] = data[start + index];
      }
    }
    original = Buffer::copy_from(data.subspan(start, size));
  }
  co_return co_await filesystem.write(id, offset, output, {.is_store = true});
}

}  // namespace rollfs
