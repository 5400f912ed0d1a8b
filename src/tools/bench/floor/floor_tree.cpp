#include "tools/bench/floor/floor_tree.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/units.h"
#include "fuse/protocol/channel.h"

namespace rollfs {
namespace {

// Holes take memory too.
constexpr uint64_t kMaximumFileSize = 8 * kGiB;
constexpr unsigned kFileTypeShift = 12;

}  // namespace

bool FloorInode::is_directory() const { return S_ISDIR(mode_); }

fuse_attr FloorInode::get_attributes() const {
  static const uid_t user_id = ::geteuid();
  static const gid_t group_id = ::getegid();
  const std::scoped_lock lock(mutex_);
  return {.ino = number_,
          .size = data_.size(),
          .mode = mode_,
          .nlink = 1,
          .uid = user_id,
          .gid = group_id};
}

ByteSpan FloorInode::clamp_range(ByteSpan bytes, uint64_t offset, uint64_t size) {
  const ByteSpan remainder = bytes.subspan(std::min(offset, bytes.size()));
  return remainder.first(std::min(size, remainder.size()));
}

Result<> FloorInode::resize_data(uint64_t size) {
  if (size > kMaximumFileSize) {
    return make_error(EFBIG);
  }
  used_size_ += size - data_.size();
  data_.resize(size);
  return {};
}

Result<> FloorInode::add_data_reference() {
  const std::scoped_lock lock(mutex_);
  if (data_reference_count_ == 0) {
    return make_error(ENOENT);
  }
  ++data_reference_count_;
  return {};
}

void FloorInode::drop_data_reference() {
  const std::scoped_lock lock(mutex_);
  if (--data_reference_count_ == 0) {
    used_size_ -= std::exchange(data_, {}).size();
  }
}

Result<> FloorInode::set_size(uint64_t size) {
  const std::scoped_lock lock(mutex_);
  return resize_data(size);
}

Result<> FloorInode::write_data(std::optional<uint64_t> offset, ByteSpan data) {
  const std::scoped_lock lock(mutex_);
  const uint64_t start = offset.value_or(data_.size());
  TRY(resize_data(std::max(data_.size(), start + data.size())));
  std::ranges::copy(data, std::span(data_).subspan(start).begin());
  return {};
}

bool FloorInode::has_entries() const {
  const std::scoped_lock lock(mutex_);
  return !entries_.empty();
}

Result<FloorInode::Pointer> FloorInode::find_entry(std::string_view name) const {
  const std::string key(name);
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) {
    return make_error(ENOENT);
  }
  return entry->second;
}

Result<> FloorInode::add_entry(std::string_view name, Pointer inode) {
  const std::scoped_lock lock(mutex_);
  if (!entries_.emplace(name, std::move(inode)).second) {
    return make_error(EEXIST);
  }
  return {};
}

FloorInode::Pointer FloorInode::replace_entry(std::string_view name, Pointer inode) {
  const std::string key(name);
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.try_emplace(key).first;
  entry->second.swap(inode);
  if (!entry->second) {
    entries_.erase(entry);
  }
  return inode;
}

Result<> FloorInode::check_replaceable(std::string_view name) const {
  if (const Result<Pointer> inode = find_entry(name); inode && (*inode)->has_entries()) {
    return make_error(ENOTEMPTY);
  }
  return {};
}

Result<> FloorInode::remove_entry(std::string_view name) {
  TRY(check_replaceable(name));
  const Pointer inode = replace_entry(name, nullptr);
  if (!inode) {
    return make_error(ENOENT);
  }
  inode->drop_data_reference();
  return {};
}

Result<> FloorInode::move_entry(std::string_view name, FloorInode& target,
                                std::string_view target_name) {
  TRY(target.check_replaceable(target_name));
  Pointer inode = replace_entry(name, nullptr);
  if (!inode) {
    return make_error(ENOENT);
  }
  if (const Pointer replaced_inode = target.replace_entry(target_name, std::move(inode))) {
    replaced_inode->drop_data_reference();
  }
  return {};
}

Bytes FloorInode::encode_entries() const {
  Bytes listing;
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, inode] : entries_) {
    const size_t end = listing.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
    const fuse_dirent entry{.ino = inode->number_,
                            .off = end,
                            .namelen = static_cast<uint32_t>(name.size()),
                            .type = inode->mode_ >> kFileTypeShift};
    append_bytes(listing, as_message(entry));
    append_bytes(listing, as_bytes(name));
    listing.resize(end);
  }
  return listing;
}

FloorTree::FloorTree() : root_(create_inode(S_IFDIR | 0755)) {}

FloorInode::Pointer FloorTree::create_inode(uint32_t mode) {
  return std::make_shared<FloorInode>(next_number_++, mode, used_size_);
}

}  // namespace rollfs
