// The state that a process passes to its successor in a live upgrade (docs/handover.md).
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <ranges>
#include <tuple>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/node_id.h"
#include "base/result.h"
#include "base/scope_exit.h"

namespace rollfs {

struct SavedState {
  Bytes bytes;
  std::vector<FileDescriptor> descriptors;
};

// The format before it is one sequence of values, without sections.
inline constexpr uint32_t kFirstSectionedFormat = 2;

enum class SectionKind : uint8_t {
  kOptional,   // A reader may skip it, and keeps its defaults if it is missing.
  kCritical,   // It may be missing, but the handover fails if the successor would not read it.
  kMandatory,  // Like kCritical, and the handover also fails if it is missing.
};

// A part of the state that a reader finds by its tag, so that releases can differ in their parts.
// The layout under a released tag never changes. See docs/design/handover-state.md.
struct StateSection {
  std::string_view tag;
  SectionKind kind = SectionKind::kOptional;
};

// The encoded members of a struct, as a tuple of member pointers. Either specialize this, or give
// the struct a static get_state_fields(). The lists are part of the handover format.
template <typename T>
inline constexpr auto kStateFields = T::get_state_fields();

// The last enumerator of an enumeration that counts from 0. Specialize it.
template <typename T>
extern const T kLastEnumerator;

// True if the bytes of T are its encoding. A vector of it is copied in one step, without
// validation.
template <typename T>
inline constexpr bool kIsPacked = std::same_as<T, std::byte> || std::same_as<T, char>;

template <>
inline constexpr auto kStateFields<NodeId> = std::tuple(&NodeId::slot, &NodeId::incarnation);
template <>
inline constexpr auto kStateFields<ProtocolVersion> =
    std::tuple(&ProtocolVersion::major, &ProtocolVersion::minor);

namespace detail {

template <typename T>
using LittleEndian =
    boost::endian::endian_arithmetic<boost::endian::order::little, T, 8 * sizeof(T)>;

template <typename T>
concept FixedSize = requires { std::tuple_size<T>::value; };  // A pair, tuple or array.
template <typename T>
concept OptionalValue = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept TimeValue = requires { typename T::period; };  // A duration or a time point.
template <typename T>
concept PackedSequence =
    std::ranges::contiguous_range<T> && kIsPacked<std::ranges::range_value_t<T>>;

// Consecutive bytes and descriptors of one section. The values outside any section have no tag.
struct StateFragment {
  std::string tag;
  bool is_critical = false;
  uint64_t size = 0;
  uint32_t descriptor_count = 0;

  static constexpr auto get_state_fields() {
    return std::tuple(&StateFragment::tag, &StateFragment::is_critical, &StateFragment::size,
                      &StateFragment::descriptor_count);
  }
};

}  // namespace detail

// Integers are little-endian in their own size, a bool is one byte, and a time is 8 bytes of
// nanoseconds. An optional value follows a bool, and the elements of a container follow their count
// (4 bytes). Arrays, tuples and structs are their elements in order. From kFirstSectionedFormat on,
// the values are followed by the list of their fragments and by its size in bytes (4 bytes).
class StateWriter {
 public:
  explicit StateWriter(uint32_t format) : format_(format) {}

  [[nodiscard]] uint32_t get_format() const { return format_; }
  // Faults in the memory for `size` more bytes, so that writing them takes no page fault.
  void reserve(size_t size);

  template <typename... Values>
  void write(const Values&... values) {
    (write_value(values), ...);
  }
  void write_count(size_t count) { write(static_cast<uint32_t>(count)); }
  // Adds a duplicate of `descriptor`.
  void write_descriptor(int descriptor);

  // Puts what `write_content` writes into `section`. Calls may be nested; the inner section is
  // independent of the outer one.
  template <std::invocable Function>
  void write_section(const StateSection& section, Function write_content) {
    const StateSection outer_section = switch_section(section);
    write_content();
    switch_section(outer_section);
  }
  template <typename Component>
  void save_component(const StateSection& section, const Component& component) {
    write_section(section, [&] { component.save_state(*this); });
  }

  // Fails if a descriptor could not be duplicated.
  Result<SavedState> take_state();

 private:
  // Ends the current fragment, and returns the previous section.
  StateSection switch_section(const StateSection& section);

  void write_bytes(ByteSpan bytes) {
    if (bytes.size() > state_.bytes.size() - written_size_) [[unlikely]] {
      reserve(std::max(bytes.size(), written_size_));
    }
    std::ranges::copy(bytes, state_.bytes.data() + written_size_);
    written_size_ += bytes.size();
  }

  template <typename T>
  void write_value(const T& value) {
    if constexpr (std::same_as<T, bool>) {
      write(static_cast<uint8_t>(value));
    } else if constexpr (std::integral<T>) {
      write_bytes(as_bytes(detail::LittleEndian<T>(value)));
    } else if constexpr (std::is_enum_v<T>) {
      write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (requires { value.time_since_epoch(); }) {
      write(value.time_since_epoch());
    } else if constexpr (detail::TimeValue<T>) {
      write(static_cast<int64_t>(std::chrono::nanoseconds(value).count()));
    } else if constexpr (detail::OptionalValue<T>) {
      write(value.has_value());
      if (value) {
        write(*value);
      }
    } else if constexpr (std::same_as<T, Buffer>) {
      write(value.get_span());
    } else if constexpr (detail::PackedSequence<T>) {
      if constexpr (!detail::FixedSize<T>) {
        write_count(value.size());
      }
      write_bytes(std::as_bytes(std::span(value.data(), value.size())));
    } else if constexpr (detail::FixedSize<T>) {
      std::apply([this](const auto&... elements) { this->write(elements...); }, value);
    } else if constexpr (std::ranges::sized_range<T>) {
      write_count(std::ranges::size(value));
      for (const auto& element : value) {
        write(element);
      }
    } else {
      std::apply([&](auto... fields) { this->write(value.*fields...); }, kStateFields<T>);
    }
  }

  uint32_t format_;
  SavedState state_;
  size_t written_size_ = 0;  // The bytes of `state_` beyond it are reserved.
  Result<> status_;
  StateSection section_{.kind = SectionKind::kCritical};
  std::vector<detail::StateFragment> fragments_;
  // Where the current fragment begins.
  size_t fragment_offset_ = 0;
  size_t fragment_descriptor_index_ = 0;
};

// Decodes untrusted input. After the first error every read yields zeros, so a decoder checks
// get_status() once, before it uses the values.
class StateReader {
 public:
  StateReader(uint32_t format, SavedState state);
  StateReader(const StateReader&) = delete;
  StateReader& operator=(const StateReader&) = delete;

  [[nodiscard]] uint32_t get_format() const { return format_; }

  // Adds to the elements of a container.
  template <typename... Values>
  void read_into(Values&... values) {
    (read_value(values), ...);
  }
  template <typename T>
  T read() {
    T value{};
    read_value(value);
    return value;
  }
  // The result does not exceed the number of unread bytes.
  size_t read_count();
  FileDescriptor read_descriptor();

  [[nodiscard]] bool has_section(const StateSection& section) const;
  // Calls `read_content`, which must read all of `section`, and returns its result: void or
  // Result<>. Skips the call if the section is missing, unless it is mandatory, which is an error.
  template <std::invocable Function>
  std::invoke_result_t<Function> read_section(const StateSection& section, Function read_content) {
    if (!has_section(section) && section.kind != SectionKind::kMandatory) {
      return std::invoke_result_t<Function>();
    }
    const ScopeExit leave_section([this, outer = input_] { input_ = outer; });
    enter_section(section);
    return read_content();
  }
  template <typename Component>
  auto restore_component(const StateSection& section, Component& component) {
    return read_section(section, [&] { return component.restore_state(*this); });
  }

  // Records an error unless `condition` holds, and returns true if there has been none.
  bool require(bool condition, std::string_view violation) {
    if (!condition) [[unlikely]] {
      record_violation(violation);
    }
    return violation_.empty();
  }
  // The error is EBADMSG.
  [[nodiscard]] Result<> get_status() const;
  // Also fails if bytes or descriptors are unread, other than those of skipped optional sections.
  Result<> check_complete();

 private:
  // The unread part of one section.
  struct SectionInput {
    ByteSpan bytes;  // The rest of the current fragment.
    // In reverse order.
    std::vector<ByteSpan> later_fragments;
    std::vector<FileDescriptor> descriptors;
    size_t later_size = 0;
    bool must_be_read = false;
  };

  void split_sections();
  void enter_section(const StateSection& section);
  void enter_next_fragment();
  void record_violation(std::string_view violation);

  ByteSpan read_bytes(size_t size) {
    ByteSpan& bytes = input_->bytes;
    if (bytes.empty()) [[unlikely]] {
      enter_next_fragment();
    }
    if (!require(size <= bytes.size(), "the input is truncated")) {
      return {};
    }
    return std::exchange(bytes, bytes.subspan(size)).first(size);
  }

  template <typename T>
  void read_value(T& value) {
    if constexpr (std::same_as<T, bool>) {
      const auto number = read<uint8_t>();
      value = require(number <= 1, "a flag is neither 0 nor 1") && number == 1;
    } else if constexpr (std::integral<T>) {
      value = ByteReader(read_bytes(sizeof(T))).read<detail::LittleEndian<T>>();
    } else if constexpr (std::is_enum_v<T>) {
      const auto decoded = static_cast<T>(read<std::underlying_type_t<T>>());
      value = require(decoded <= kLastEnumerator<T>, "an enumerator is unknown") ? decoded : T{};
    } else if constexpr (requires { value.time_since_epoch(); }) {
      value = T(read<typename T::duration>());
    } else if constexpr (detail::TimeValue<T>) {
      value = std::chrono::duration_cast<T>(std::chrono::nanoseconds(read<int64_t>()));
    } else if constexpr (detail::OptionalValue<T>) {
      value = read<bool>() ? T(read<typename T::value_type>()) : std::nullopt;
    } else if constexpr (std::same_as<T, Buffer>) {
      value = Buffer::copy_from(read_bytes(read_count()));
    } else if constexpr (detail::PackedSequence<T>) {
      if constexpr (!detail::FixedSize<T>) {
        value.resize(read_count());
      }
      const MutableByteSpan bytes = std::as_writable_bytes(std::span(value.data(), value.size()));
      std::ranges::copy(read_bytes(bytes.size()), bytes.data());
    } else if constexpr (detail::FixedSize<T>) {
      std::apply([this](auto&... elements) { this->read_into(elements...); }, value);
    } else if constexpr (std::ranges::sized_range<T>) {
      read_elements(value);
    } else {
      std::apply([&](auto... fields) { this->read_into(value.*fields...); }, kStateFields<T>);
    }
  }

  template <typename T>
  void read_elements(T& container) {
    for (size_t count = read_count(); count > 0 && violation_.empty(); --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        read_value(container[read<typename T::key_type>()]);
      } else {
        container.insert(container.end(), read<typename T::value_type>());
      }
    }
  }

  uint32_t format_;
  SavedState state_;
  std::map<std::string, SectionInput, std::less<>> sections_;  // By tag.
  SectionInput* input_ = &sections_[""];
  std::string violation_;  // The first error, with its offset.
};

}  // namespace rollfs
