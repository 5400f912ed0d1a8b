#include "membership/quarantine/redirecting_device.h"

#include "base/copy_bytes.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "runtime/combinators.h"

namespace rollfs {

RedirectingDevice::RedirectingDevice(EventLoop& loop, BlockDevice& disk,
                                     RepetitionHandler handle_repetition)
    : ForwardingDevice(disk),
      loop_(loop),
      disk_(disk),
      handle_repetition_(std::move(handle_repetition)) {}

RedirectingDevice::RedirectingDevice(EventLoop& loop, BlockDevice& disk,
                                     const Quarantine& quarantine)
    : ForwardingDevice(disk), loop_(loop), disk_(disk), redirections_(quarantine.redirections) {
  for (Redirection& redirection : redirections_) {
    redirection.destination = 0;
  }
}

void RedirectingDevice::set_redirections(const std::vector<Redirection>& redirections) {
  redirections_ = redirections;
  redirections_changed_.notify_all();
}

bool RedirectingDevice::is_accessing_moving_range() const {
  return std::ranges::any_of(accesses_,
                             [this](const Access& access) { return is_moving(access.range); });
}

Task<Result<Buffer>> RedirectingDevice::read(uint64_t offset, size_t size) {
  Access access{.range = {offset, size}};
  while (is_moving(access.range)) {
    co_await redirections_changed_.wait();
  }
  accesses_.push_back(access);
  Result<Buffer> data =
      co_await (is_redirected(access.range) ? read_parts(access.range) : disk_.read(offset, size));
  transferred_size_ += size;
  co_return data;
}

Task<Result<>> RedirectingDevice::write(uint64_t offset, BufferList data, Durability durability) {
  const DiskRange range{offset, get_total_size(data)};
  while (is_moving(range)) {
    co_await redirections_changed_.wait();
  }
  Access access{.range = range};
  accesses_.push_back(access);
  const ScopeExit handle_cancellation([&] {
    if (access.is_linked()) {
      tasks_.spawn_inline(retain_cancelled_access(range));
    }
  });
  const TimePoint issue_time = loop_.get_time();
  Result<> result =
      co_await (is_redirected(range) ? write_parts(range, data, durability)
                                     : disk_.write(offset, std::move(data), durability));
  access.unlink();
  transferred_size_ += range.size;
  if (!result || !handle_repetition_ || !disk_.may_have_repeated_write(issue_time)) {
    co_return result;
  }
  co_await quarantine_range(range);
  co_return {};
}

Task<Result<>> RedirectingDevice::discard(uint64_t offset, uint64_t size) {
  const TimePoint issue_time = loop_.get_time();
  Result<> result = co_await disk_.discard(offset, size);
  // Unlike a failed write, a failed discard does not end the membership.
  if (handle_repetition_ && (!result || disk_.may_have_repeated_write(issue_time))) {
    co_await quarantine_range({offset, size});
  }
  co_return result;
}

Task<> RedirectingDevice::quarantine_range(DiskRange range) {
  count_probe("quarantine.repeated_write");
  ++repeated_write_count_;
  const ScopeExit end_wait([this] { --repeated_write_count_; });
  co_await handle_repetition_(range);
}

bool RedirectingDevice::is_moving(DiskRange range) const {
  return std::ranges::any_of(find_overlaps(redirections_, range), &Redirection::is_moving);
}

bool RedirectingDevice::is_redirected(DiskRange range) const {
  return !find_overlaps(redirections_, range).empty();
}

Task<Result<Buffer>> RedirectingDevice::read_parts(DiskRange range) {
  Buffer data = Buffer::allocate(range.size);
  MutableByteSpan output = data.get_mutable_span();
  std::vector<Task<Result<>>> reads;
  for (const DiskRange& part : list_locations(redirections_, range)) {
    reads.push_back(read_into(part.offset, output.first(part.size)));
    output = output.subspan(part.size);
  }
  CO_TRY(co_await run_all(loop_, std::move(reads)));
  co_return data;
}

Task<Result<>> RedirectingDevice::read_into(uint64_t location, MutableByteSpan output) {
  const Buffer data = CO_TRY(co_await disk_.read(location, output.size()));
  copy_bytes(data.get_span(), output.begin());
  co_return {};
}

Task<Result<>> RedirectingDevice::write_parts(DiskRange range, const BufferList& data,
                                              Durability durability) {
  Bytes content;
  for (const Buffer& buffer : data) {
    append_bytes(content, buffer.get_span());
  }
  ByteReader reader(content);
  std::vector<Task<Result<>>> writes;
  for (const DiskRange& part : list_locations(redirections_, range)) {
    writes.push_back(
        disk_.write(part.offset, {Buffer::copy_from(reader.read_bytes(part.size))}, durability));
  }
  return run_all(loop_, std::move(writes));
}

Task<> RedirectingDevice::retain_cancelled_access(DiskRange range) {
  Access access{.range = range};
  accesses_.push_back(access);
  co_await disk_.drain_cancelled_commands();
}

}  // namespace rollfs
