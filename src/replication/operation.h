// The steps that turn a copy of one snapshot into a copy of another.
#pragma once

#include "base/bytes.h"
#include "trees/file_attributes.h"

namespace rollfs {

// The extended attribute of a replica's file or directory that the sender could not fully read.
inline constexpr const char* kIncompleteXattr = "user.rollfs.incomplete";

// The values are part of the stream format.
enum class OperationKind : uint8_t {
  kCreate = 1,          // With the type of `attributes`. `argument` is a symbolic link's target.
  kLink = 2,            // `argument` is an existing path.
  kRename = 3,          // `argument` is the old path. Replaces nothing.
  kRemove = 4,          // A whole tree. For the root, all its entries.
  kResize = 5,          // To `size`.
  kWrite = 6,           // `data` at `offset`.
  kPunchHole = 7,       // `size` bytes at `offset`.
  kSetAttributes = 8,   // Keeps kIncompleteXattr.
  kMarkIncomplete = 9,  // `argument` is the cause.
};

// Paths are relative to the root of the transfer, whose own path is empty.
struct Operation {
  OperationKind kind = OperationKind::kCreate;
  std::string path;
  std::string argument;
  uint64_t offset = 0;  // For kCreate, the device number.
  uint64_t size = 0;
  FileAttributes attributes;
  Bytes data;

  [[nodiscard]] bool has_second_path() const {
    return kind == OperationKind::kLink || kind == OperationKind::kRename;
  }
};

// Operations take effect as if one at a time, in the order of the calls. Several threads may call.
class OperationSink {
 public:
  virtual ~OperationSink() = default;
  virtual Result<> add_operation(Operation operation) = 0;
};

}  // namespace rollfs
