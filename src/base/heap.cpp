#include "base/heap.h"

#include <malloc.h>

#include "base/units.h"

namespace rollfs {

void retain_freed_memory() {
  ::mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  ::mallopt(M_TRIM_THRESHOLD, 128 * kMiB);
  ::mallopt(M_TOP_PAD, 16 * kMiB);
}

}  // namespace rollfs
