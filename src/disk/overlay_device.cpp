#include "disk/overlay_device.h"

#include "base/copy_bytes.h"
#include "runtime/combinators.h"

namespace rollfs {

Task<Result<>> OverlayDevice::compare_sentinel(const Sentinel& sentinel) {
  const Buffer content = CO_TRY(co_await base_->read(sentinel.offset, sentinel.content.size()));
  if (!std::ranges::equal(content.get_span(), sentinel.content.get_span())) {
    status_ = make_error(kErrorFenced, "the disk has changed since it was opened as a snapshot");
  }
  co_return {};
}

Task<Result<>> OverlayDevice::compare_sentinels() {
  std::vector<Task<Result<>>> reads;
  reads.reserve(detection_.sentinels.size());
  for (const Sentinel& sentinel : detection_.sentinels) {
    reads.push_back(compare_sentinel(sentinel));
  }
  return run_all(loop_, std::move(reads));
}

Task<Result<Buffer>> OverlayDevice::read(uint64_t offset, size_t size) {
  const Buffer stored = CO_TRY(co_await base_->read(offset, size));
  CO_TRY(co_await compare_sentinels());
  if (!status_) {
    co_await sleep_for(loop_, detection_.read_failure_delay);
    co_return Failure(status_.error());
  }
  const auto first = sectors_.lower_bound(offset);
  const auto last = sectors_.lower_bound(offset + size);
  if (first == last) {
    co_return stored;
  }
  Buffer merged = Buffer::copy_from(stored.get_span());
  for (auto sector = first; sector != last; ++sector) {
    copy_bytes(sector->second, merged.get_mutable_span().subspan(sector->first - offset).begin());
  }
  co_return merged;
}

Task<Result<>> OverlayDevice::write(uint64_t offset, BufferList data, Durability /*durability*/) {
  if (offset < detection_.verified_write_end) {
    CO_TRY(co_await compare_sentinels());
  }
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
