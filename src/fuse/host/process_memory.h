// Reads the memory of another process.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
#include <utility>
#include <vector>

namespace rollfs {

// Returns no element on failure. Blocks like list_file_mappings().
template <typename T>
std::vector<T> read_array(pid_t thread_id, uint64_t address, size_t count) {
  std::vector<T> elements(count);
  const iovec local{elements.data(), count * sizeof(T)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): an address in another process.
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (std::cmp_not_equal(::process_vm_readv(thread_id, &local, 1, &remote, 1, 0), local.iov_len)) {
    return {};
  }
  return elements;
}

}  // namespace rollfs
