// References to pages of the kernel, whose content stays readable after they leave the page cache.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/units.h"

namespace rollfs {

// A pipe holds a spliced page by reference, so tee(2) yields its current content.
struct PagePipe {
  static constexpr size_t kCapacity = kMiB;  // More needs CAP_SYS_RESOURCE.

  static std::optional<PagePipe> create();

  FileDescriptor read_end;
  FileDescriptor write_end;
};

// A pipe is closed with its last PageReference.
struct PageReference {
  std::shared_ptr<const PagePipe> pipe;
  size_t position = 0;
};

class PageReferences {
 public:
  // Moves `page_count` pages with `size` bytes from `source`, and returns the first of them.
  std::optional<PageReference> add_pages(const PagePipe& source, size_t page_count, size_t size);
  // Counts a pipe of the previous daemon. It receives no page.
  void inherit_pipe(const std::shared_ptr<const PagePipe>& pipe);
  // Is fastest in the order in which the pages were added. Returns false if a system call fails.
  bool read_page(const PageReference& page, MutableByteSpan content);
  // Drops the references that read_page() has made.
  void end_reads();
  // Returns the oldest pipe if there are more than `max_count`. That one no longer counts.
  std::shared_ptr<const PagePipe> take_excess_pipe(size_t max_count);

 private:
  bool open_cursor();
  bool skip_to(size_t position);

  std::vector<std::weak_ptr<const PagePipe>> pipes_;  // The last one receives the pages.
  size_t last_page_count_ = 0;
  size_t last_size_ = 0;
  FileDescriptor null_device_;
  // `cursor_` has the bytes [cursor_position_, cursor_end_) of `cursor_source_`.
  std::optional<PagePipe> cursor_;
  std::shared_ptr<const PagePipe> cursor_source_;
  size_t cursor_position_ = 0;
  size_t cursor_end_ = 0;
};

}  // namespace rollfs
