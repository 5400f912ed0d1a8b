#include "base/snapshot.h"

#include <fcntl.h>

namespace rollfs {

void SnapshotWriter::reserve(size_t size) {
  snapshot_.bytes.resize(std::max(snapshot_.bytes.size(), written_size_ + size));
}

void SnapshotWriter::write_descriptor(int descriptor) {
  const FileDescriptor& duplicate =
      snapshot_.descriptors.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_valid() && status_) {
    status_ = make_system_error("cannot duplicate descriptor {}", descriptor);
  }
}

Result<Snapshot> SnapshotWriter::take_snapshot() {
  TRY(status_);
  snapshot_.bytes.resize(std::exchange(written_size_, 0));
  return std::move(snapshot_);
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

void SnapshotReader::record_violation(std::string_view violation) {
  if (violation_.empty()) {
    violation_ = fmt::format("at offset {}: {}", snapshot_.bytes.size() - input_.size(), violation);
  }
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
