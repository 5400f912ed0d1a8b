#include "fuse/data/page_references.h"

#include <fcntl.h>

#include <array>

namespace rollfs {
namespace {

bool move_bytes(const PagePipe& source, const FileDescriptor& target, size_t size) {
  return size == 0 || std::cmp_equal(size, ::splice(source.read_end.get(), nullptr, target.get(),
                                                    nullptr, size, SPLICE_F_NONBLOCK));
}

}  // namespace

std::optional<PagePipe> PagePipe::create() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    return std::nullopt;
  }
  PagePipe pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  if (::fcntl(ends[1], F_SETPIPE_SZ, static_cast<int>(kCapacity)) < 0) {
    return std::nullopt;
  }
  return pipe;
}

std::optional<PageReference> PageReferences::add_pages(const PagePipe& source, size_t page_count,
                                                       size_t size) {
  if (!open_cursor()) {
    return std::nullopt;
  }
  std::shared_ptr<const PagePipe> pipe = pipes_.empty() ? nullptr : pipes_.back().lock();
  if (!pipe || (last_page_count_ + page_count) * ::getpagesize() > PagePipe::kCapacity) {
    std::optional<PagePipe> created = PagePipe::create();
    if (!created) {
      return std::nullopt;
    }
    pipe = std::make_shared<const PagePipe>(std::move(*created));
    std::erase_if(pipes_, [](const auto& entry) { return entry.expired(); });
    pipes_.push_back(pipe);
    last_page_count_ = last_size_ = 0;
  }
  if (!move_bytes(source, pipe->write_end, size)) {
    last_page_count_ = PagePipe::kCapacity;  // The size is unknown, so no page may follow.
    return std::nullopt;
  }
  last_page_count_ += page_count;
  return PageReference{std::move(pipe), std::exchange(last_size_, last_size_ + size)};
}

void PageReferences::inherit_pipe(const std::shared_ptr<const PagePipe>& pipe) {
  pipes_.push_back(pipe);
  last_page_count_ = PagePipe::kCapacity;
}

bool PageReferences::open_cursor() {
  if (!cursor_ || !null_device_.is_valid()) {
    cursor_ = PagePipe::create();
    null_device_ = FileDescriptor(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  }
  return cursor_ && null_device_.is_valid();
}

bool PageReferences::skip_to(size_t position) {
  return cursor_ &&
         move_bytes(*cursor_, null_device_, position - std::exchange(cursor_position_, position));
}

bool PageReferences::read_page(const PageReference& page, MutableByteSpan content) {
  const size_t end = page.position + content.size();
  if (page.pipe != cursor_source_ || page.position < cursor_position_ || end > cursor_end_) {
    end_reads();
  }
  if (!open_cursor()) {
    return false;
  }
  if (!std::exchange(cursor_source_, page.pipe)) {
    cursor_end_ = std::max<ssize_t>(0, ::tee(page.pipe->read_end.get(), cursor_->write_end.get(),
                                             PagePipe::kCapacity, SPLICE_F_NONBLOCK));
  }
  const int descriptor = cursor_->read_end.get();
  if (end > cursor_end_ || !skip_to(page.position)) {
    return false;
  }
  cursor_position_ += std::max<ssize_t>(0, ::read(descriptor, content.data(), content.size()));
  return cursor_position_ == end;
}

void PageReferences::end_reads() {
  if (!skip_to(cursor_end_)) {
    cursor_.reset();
  }
  cursor_source_.reset();
  cursor_position_ = cursor_end_ = 0;
}

std::shared_ptr<const PagePipe> PageReferences::take_excess_pipe(size_t max_count) {
  if (pipes_.size() <= max_count) {
    return nullptr;
  }
  std::shared_ptr<const PagePipe> pipe = pipes_.front().lock();
  pipes_.erase(pipes_.begin());
  return pipe;
}

}  // namespace rollfs
