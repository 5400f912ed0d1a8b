// Tuning of the C library's allocator.
#pragma once

#include <cstddef>

namespace rollfs {

// Keeps freed bulk buffers in the heap. Otherwise glibc returns each one to the kernel, and the
// next one faults in page by page.
void retain_freed_memory();

// Backs the next 96 MiB of the main thread's heap with huge pages, as far as they are used. A
// daemon that wakes has a cold TLB, and these save it a page walk for most objects that it touches.
// Call retain_freed_memory() first.
void enable_heap_huge_pages();
// Extends that part by `cached_size`, since objects are allocated among the cached data. Call it as
// the heap grows. It has no effect without enable_heap_huge_pages().
void extend_heap_huge_pages(size_t cached_size);

// Returns the free pages of the heap to the kernel.
void trim_heap();

// Faults in up to `size` bytes of free memory in the heap of the calling thread, in huge pages
// where possible, so that the next allocations take no page fault. Call retain_freed_memory()
// first.
void prefault_heap(size_t size);

}  // namespace rollfs
