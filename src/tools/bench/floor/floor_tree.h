// The in-memory files of the FUSE floor, which all of its mounts share.
#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace rollfs {

enum class FloorFileKind : uint8_t { kOther, kScratch, kAsset };

// Knows the names that the workloads use.
inline FloorFileKind classify_floor_file(std::string_view name) {
  if (name.ends_with(".tmp")) {
    return FloorFileKind::kScratch;
  }
  return name.ends_with(".tx") ? FloorFileKind::kAsset : FloorFileKind::kOther;
}

// A file, directory or symbolic link. It has no owner, no timestamps and no hard links.
// Thread-safe.
class FloorInode {
 public:
  using Pointer = std::shared_ptr<FloorInode>;

  // `used_size` is the total size of the data of all inodes, and must outlive this one.
  FloorInode(uint64_t number, uint32_t mode, std::atomic<uint64_t>& used_size)
      : number_(number), mode_(mode), used_size_(used_size) {}
  FloorInode(const FloorInode&) = delete;
  FloorInode& operator=(const FloorInode&) = delete;
  ~FloorInode() { used_size_ -= data_.size(); }

  [[nodiscard]] uint64_t get_number() const { return number_; }
  [[nodiscard]] bool is_directory() const;
  [[nodiscard]] fuse_attr get_attributes() const;

  // The name and each open descriptor keep the data. The kernel of another mount may keep the inode
  // for much longer. Fails with ENOENT if the data is gone.
  Result<> add_data_reference();
  void drop_data_reference();

  Result<> set_size(uint64_t size);
  // Appends if `offset` is absent.
  Result<> write_data(std::optional<uint64_t> offset, ByteSpan data);

  // Calls `consume` with the part of the range that exists. No write happens meanwhile.
  template <typename Consumer>
  void read_data(uint64_t offset, uint64_t size, Consumer consume) const {
    const std::scoped_lock lock(mutex_);
    consume(clamp_range(data_, offset, size));
  }

  Result<Pointer> find_entry(std::string_view name) const;
  Result<> add_entry(std::string_view name, Pointer inode);
  Result<> remove_entry(std::string_view name);
  // Replaces an existing target. Other mounts may briefly see neither the old nor the new name.
  Result<> move_entry(std::string_view name, FloorInode& target, std::string_view target_name);
  // Returns a sequence of fuse_dirent, in which the `off` of each is the offset of the next.
  [[nodiscard]] Bytes encode_entries() const;

  static ByteSpan clamp_range(ByteSpan bytes, uint64_t offset, uint64_t size);

  // These two are set before the inode has a name.
  FloorFileKind kind = FloorFileKind::kOther;
  size_t creator_index = 0;
  std::atomic<bool> has_second_node = false;  // Another mount has looked this scratch file up.

 private:
  Result<> resize_data(uint64_t size);  // Requires mutex_.
  [[nodiscard]] bool has_entries() const;
  Result<> check_replaceable(std::string_view name) const;
  // Returns the previous inode of `name`. A null pointer stands for no entry.
  Pointer replace_entry(std::string_view name, Pointer inode);

  uint64_t number_;
  uint32_t mode_;
  std::atomic<uint64_t>& used_size_;
  mutable std::mutex mutex_;
  uint64_t data_reference_count_ = 1;
  Bytes data_;
  boost::unordered_flat_map<std::string, Pointer> entries_;
};

class FloorTree {
 public:
  FloorTree();

  FloorInode::Pointer create_inode(uint32_t mode);
  [[nodiscard]] const FloorInode::Pointer& get_root() const { return root_; }
  [[nodiscard]] uint64_t get_used_size() const { return used_size_; }

 private:
  std::atomic<uint64_t> used_size_ = 0;
  std::atomic<uint64_t> next_number_ = FUSE_ROOT_ID;
  FloorInode::Pointer root_;
};

}  // namespace rollfs
