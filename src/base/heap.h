// Tuning of the C library's allocator.
#pragma once

namespace rollfs {

// Keeps freed bulk buffers in the heap. Otherwise glibc returns each one to the kernel, and the
// next one faults in page by page.
void retain_freed_memory();

}  // namespace rollfs
