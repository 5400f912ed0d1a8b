// Reference-counted byte ranges, passed between caches and sockets without copying.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdlib>
#include <memory>

#include "base/bytes.h"
#include "base/check.h"

namespace rollfs {

// A range of a shared allocation. Its creator fills it; it is immutable once it has been shared.
class Buffer {
 public:
  Buffer() = default;

  // The contents are uninitialized.
  static Buffer allocate(size_t size) {
    // NOLINTNEXTLINE(*-avoid-c-arrays): the array form allocates count and bytes together.
    const auto allocation = std::make_shared_for_overwrite<std::byte[]>(size);
    return {std::shared_ptr<std::byte>(allocation, allocation.get()), size};
  }

  // For direct I/O. `size` is a multiple of `alignment`, which is a power of two.
  static Buffer allocate_aligned(size_t size, size_t alignment) {
    auto* const data = static_cast<std::byte*>(std::aligned_alloc(alignment, size));
    CHECK(data != nullptr);
    return {std::shared_ptr<std::byte>(data, std::free), size};
  }

  // Returns a copy of `bytes`, extended with zeros to `minimum_size`.
  static Buffer copy_from(ByteSpan bytes, size_t minimum_size = 0) {
    Buffer buffer = allocate(std::max(bytes.size(), minimum_size));
    const MutableByteSpan output = buffer.get_mutable_span();
    std::fill(std::copy(bytes.begin(), bytes.end(), output.begin()), output.end(), std::byte{0});
    return buffer;
  }

  // The slice keeps the whole allocation alive.
  [[nodiscard]] Buffer slice(size_t offset, size_t size) const {
    CHECK(offset <= size_ && size <= size_ - offset);
    return {std::shared_ptr<std::byte>(data_, data_.get() + offset), size};
  }

  [[nodiscard]] ByteSpan get_span() const { return {data_.get(), size_}; }
  [[nodiscard]] MutableByteSpan get_mutable_span() { return {data_.get(), size_}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  Buffer(std::shared_ptr<std::byte> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
};

// The concatenation of its elements.
using BufferList = boost::container::small_vector<Buffer, 2>;

inline size_t get_total_size(const BufferList& buffers) {
  size_t total_size = 0;
  for (const Buffer& buffer : buffers) {
    total_size += buffer.size();
  }
  return total_size;
}

}  // namespace rollfs
