#include "disk/overlay_device.h"

namespace rollfs {

Task<Result<Buffer>> OverlayDevice::read(uint64_t offset, size_t size) {
  const Buffer stored = CO_TRY(co_await base_->read(offset, size));
  const Buffer sentinel = CO_TRY(co_await base_->read(sentinel_.offset, sentinel_.content.size()));
  if (!std::ranges::equal(sentinel.get_span(), sentinel_.content.get_span())) {
    status_ = make_error(kErrorFenced, "the disk has changed since it was opened as a snapshot");
  }
  CO_TRY(status_);
  const auto first = sectors_.lower_bound(offset);
  const auto last = sectors_.lower_bound(offset + size);
  if (first == last) {
    co_return stored;
  }
  Buffer merged = Buffer::copy_from(stored.get_span());
  for (auto sector = first; sector != last; ++sector) {
    std::ranges::copy(sector->second,
                      merged.get_mutable_span().subspan(sector->first - offset).begin());
  }
  co_return merged;
}

Task<Result<>> OverlayDevice::write(uint64_t offset, BufferList data, Durability /*durability*/) {
  CO_TRY(status_);
  Bytes bytes;
  for (const Buffer& buffer : data) {
    append_bytes(bytes, buffer.get_span());
  }
  const size_t sector_size = get_sector_size();
  CHECK(offset % sector_size == 0 && bytes.size() % sector_size == 0);
  for (size_t position = 0; position < bytes.size(); position += sector_size) {
    const ByteSpan sector = ByteSpan(bytes).subspan(position, sector_size);
    sectors_[offset + position].assign(sector.begin(), sector.end());
  }
  co_return {};
}

Task<Result<>> OverlayDevice::register_key(ReservationKey key) {
  key_ = key;
  co_return {};
}

Task<Result<>> OverlayDevice::unregister_key() {
  key_.reset();
  is_reserved_ = false;
  co_return {};
}

Task<Result<>> OverlayDevice::reserve() {
  is_reserved_ = key_.has_value();
  co_return is_reserved_ ? Result<>() : make_error(kErrorFenced, "no key is registered");
}

Task<Result<>> OverlayDevice::preempt_and_abort(ReservationKey victim) {
  co_return make_error(kErrorFenced, "no other initiator has reservation key {:#x}", victim);
}

Task<Result<std::vector<ReservationKey>>> OverlayDevice::read_keys() {
  co_return key_ ? std::vector{*key_} : std::vector<ReservationKey>();
}

Task<Result<std::optional<ReservationKey>>> OverlayDevice::read_reservation() {
  co_return is_reserved_ ? key_ : std::nullopt;
}

}  // namespace rollfs
