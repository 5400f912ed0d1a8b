// A sparse disk image in memory, for one thread.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "tools/disk_server/image.h"

namespace rollfs {

// Unwritten and discarded space holds pseudorandom bytes that depend on `seed`.
class MemoryImage : public Image {
 public:
  MemoryImage(ImageGeometry geometry, uint64_t seed) : geometry_(geometry), seed_(seed) {}

  [[nodiscard]] ImageGeometry get_geometry() const override { return geometry_; }
  [[nodiscard]] uint64_t get_id() const override { return seed_; }

  Result<> read(uint64_t offset, MutableByteSpan output) override;
  Result<> write(uint64_t offset, ByteSpan data) override;
  Result<> discard(ImageRange range) override;
  Result<> grow(uint64_t size) override {
    geometry_.size = size;
    return {};
  }

  [[nodiscard]] bool needs_sync() const override { return false; }
  void start_sync(ImageRange /*range*/, SyncCallback on_complete) override { on_complete({}); }

  Result<Bytes> load_reservations() override { return encoded_reservations_; }
  Result<> store_reservations(ByteSpan encoded_table) override;

  // Depends only on the contents, not on the history of writes.
  [[nodiscard]] uint64_t compute_digest() const;

 private:
  static constexpr size_t kPageSize = 512;
  using Page = std::array<std::byte, kPageSize>;

  [[nodiscard]] Page generate_unwritten_page(uint64_t page_index) const;

  ImageGeometry geometry_;
  uint64_t seed_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Page>> pages_;
  Bytes encoded_reservations_;
};

}  // namespace rollfs
