// The storage behind the disk server.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/result.h"
#include "disk/port_role.h"

namespace rollfs {

struct ImageGeometry {
  uint64_t size = 0;
  uint32_t sector_size = 512;
  PortRole role;

  bool operator==(const ImageGeometry&) const = default;
};

struct ImageRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  [[nodiscard]] uint64_t get_end() const { return offset + size; }
};

// Callers keep ranges within the geometry, and serialize overlapping reads and writes. An image
// that a multithreaded server uses must accept all other calls concurrently.
class Image {
 public:
  using SyncCallback = std::function<void(Result<>)>;

  virtual ~Image() = default;

  [[nodiscard]] virtual ImageGeometry get_geometry() const = 0;
  // Distinguishes this image from every other.
  [[nodiscard]] virtual uint64_t get_id() const = 0;

  virtual Result<> read(uint64_t offset, MutableByteSpan output) = 0;
  virtual Result<> write(uint64_t offset, ByteSpan data) = 0;
  virtual Result<> discard(ImageRange range) = 0;

  // `size` is at least the current size. Durable on return. The caller serializes these calls.
  virtual Result<> grow(uint64_t size) = 0;

  // False if the image is in memory, where start_sync() has no effect.
  [[nodiscard]] virtual bool needs_sync() const = 0;
  // Calls `on_complete` from any thread once the earlier writes to `range` survive a host crash.
  virtual void start_sync(ImageRange range, SyncCallback on_complete) = 0;

  // Returns the argument of the last store_reservations(), or nothing for a new image.
  virtual Result<Bytes> load_reservations() = 0;
  // Atomic, and durable on return.
  virtual Result<> store_reservations(ByteSpan encoded_table) = 0;
};

}  // namespace rollfs
