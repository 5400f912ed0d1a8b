#include "base/saved_state.h"

#include <fcntl.h>

namespace rollfs {

void StateWriter::reserve(size_t size) {
  state_.bytes.resize(std::max(state_.bytes.size(), written_size_ + size));
}

void StateWriter::write_descriptor(int descriptor) {
  const FileDescriptor& duplicate =
      state_.descriptors.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_valid() && status_) {
    status_ = make_system_error("cannot duplicate descriptor {}", descriptor);
  }
}

StateSection StateWriter::switch_section(const StateSection& section) {
  const size_t descriptor_count = state_.descriptors.size();
  detail::StateFragment fragment{
      .tag = std::string(section_.tag),
      .is_critical = section_.kind != SectionKind::kOptional,
      .size = written_size_ - std::exchange(fragment_offset_, written_size_),
      .descriptor_count = static_cast<uint32_t>(
          descriptor_count - std::exchange(fragment_descriptor_index_, descriptor_count))};
  if (!fragment.tag.empty() || fragment.size > 0 || fragment.descriptor_count > 0) {
    fragments_.push_back(std::move(fragment));
  }
  return std::exchange(section_, section);
}

Result<SavedState> StateWriter::take_state() {
  TRY(status_);
  if (format_ >= kFirstSectionedFormat) {
    switch_section(section_);
    write(fragments_);
    write_count(written_size_ - fragment_offset_);
  }
  state_.bytes.resize(written_size_);
  return std::exchange(*this, StateWriter(format_)).state_;
}

StateReader::StateReader(uint32_t format, SavedState state)
    : format_(format), state_(std::move(state)) {
  input_->must_be_read = true;
  if (format_ >= kFirstSectionedFormat) {
    split_sections();
  } else {
    input_->bytes = state_.bytes;
    input_->descriptors = std::move(state_.descriptors);
    std::ranges::reverse(input_->descriptors);
  }
}

// Consumes the state from its end.
void StateReader::split_sections() {
  ByteSpan bytes = state_.bytes;
  const auto remove_suffix = [&](size_t size) {
    return require(size <= bytes.size(), "the list of fragments exceeds the input")
               ? std::exchange(bytes, bytes.first(bytes.size() - size)).last(size)
               : ByteSpan();
  };
  input_->bytes = remove_suffix(sizeof(uint32_t));
  input_->bytes = remove_suffix(read<uint32_t>());
  const auto fragments = read<std::vector<detail::StateFragment>>();
  require(input_->bytes.empty(), "bytes follow the list of fragments");

  std::vector<FileDescriptor>& descriptors = state_.descriptors;
  for (const detail::StateFragment& fragment : fragments | std::views::reverse) {
    const ByteSpan content = remove_suffix(fragment.size);
    if (!require(fragment.descriptor_count <= descriptors.size(), "a descriptor is missing")) {
      return;
    }
    SectionInput& section = sections_[fragment.tag];
    section.must_be_read |= fragment.is_critical;
    section.later_fragments.push_back(content);
    section.later_size += content.size();
    for (uint32_t index = 0; index < fragment.descriptor_count; ++index) {
      section.descriptors.push_back(std::move(descriptors.back()));
      descriptors.pop_back();
    }
  }
  require(bytes.empty() && descriptors.empty(), "bytes or descriptors belong to no fragment");
}

bool StateReader::has_section(const StateSection& section) const {
  return sections_.contains(section.tag);
}

void StateReader::enter_section(const StateSection& section) {
  if (!has_section(section)) {
    record_violation(fmt::format("the section '{}' is missing", section.tag));
  } else {
    input_ = &sections_.find(section.tag)->second;
    input_->must_be_read = true;
  }
}

void StateReader::enter_next_fragment() {
  while (input_->bytes.empty() && !input_->later_fragments.empty()) {
    input_->bytes = input_->later_fragments.back();
    input_->later_fragments.pop_back();
    input_->later_size -= input_->bytes.size();
  }
}

size_t StateReader::read_count() {
  const auto count = read<uint32_t>();
  const size_t unread_size = input_->bytes.size() + input_->later_size;
  return require(count <= unread_size, "a count exceeds the size of the input") ? count : 0;
}

FileDescriptor StateReader::read_descriptor() {
  if (!require(!input_->descriptors.empty(), "a descriptor is missing")) {
    return {};
  }
  FileDescriptor descriptor = std::move(input_->descriptors.back());
  input_->descriptors.pop_back();
  return descriptor;
}

void StateReader::record_violation(std::string_view violation) {
  if (violation_.empty()) {
    const std::byte* position = input_->bytes.data();
    violation_ = fmt::format("at offset {}: {}",
                             position != nullptr ? position - state_.bytes.data() : 0, violation);
  }
}

Result<> StateReader::get_status() const {
  if (!violation_.empty()) {
    return make_error(EBADMSG, "the handover state of format {} is invalid {}", format_,
                      violation_);
  }
  return {};
}

Result<> StateReader::check_complete() {
  for (const auto& [tag, section] : sections_) {
    const size_t unread_size = section.bytes.size() + section.later_size;
    if (section.must_be_read && (unread_size > 0 || !section.descriptors.empty())) {
      record_violation(fmt::format("{} bytes and {} descriptors {} are unread", unread_size,
                                   section.descriptors.size(),
                                   tag.empty() ? "at its end" : "of the section '" + tag + "'"));
    }
  }
  return get_status();
}

}  // namespace rollfs
