#include "base/snapshot.h"

#include <fcntl.h>

namespace rollfs {

void SnapshotWriter::write_descriptor(int descriptor) {
  const FileDescriptor& duplicate =
      snapshot_.descriptors.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_valid() && status_) {
    status_ = make_system_error("cannot duplicate descriptor {}", descriptor);
  }
}

Result<Snapshot> SnapshotWriter::take_snapshot() {
  TRY(status_);
  return std::move(snapshot_);
}

ByteSpan SnapshotReader::read_bytes(size_t size) {
  if (!require(size <= input_.size(), "the input is truncated")) {
    return {};
  }
  return std::exchange(input_, input_.subspan(size)).first(size);
}

size_t SnapshotReader::read_count() {
  const auto count = read<uint32_t>();
  return require(count <= input_.size(), "a count exceeds the size of the input") ? count : 0;
}

FileDescriptor SnapshotReader::read_descriptor() {
  if (!require(read_descriptor_count_ < snapshot_.descriptors.size(), "a descriptor is missing")) {
    return {};
  }
  return std::move(snapshot_.descriptors[read_descriptor_count_++]);
}

bool SnapshotReader::require(bool condition, std::string_view violation) {
  if (!condition && violation_.empty()) {
    violation_ = fmt::format("at offset {}: {}", snapshot_.bytes.size() - input_.size(), violation);
  }
  return violation_.empty();
}

Result<> SnapshotReader::get_status() const {
  if (!violation_.empty()) {
    return make_error(EBADMSG, "the handover state of format {} is invalid {}", format_,
                      violation_);
  }
  return {};
}

Result<> SnapshotReader::check_complete() {
  require(input_.empty(), "bytes follow its end");
  require(read_descriptor_count_ == snapshot_.descriptors.size(), "a descriptor is unused");
  return get_status();
}

}  // namespace rollfs
