#include "fuse/state/recovery_memory.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "fs/inode/scratch_journal.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {
namespace {

constexpr uint64_t kFileOffset = 528 * kMiB;
constexpr uint64_t kProtectionOffset = kFileOffset - kMiB;
// Raise it with each change of the layout or of the description.
constexpr uint64_t kLayoutVersion = 7;
constexpr uint64_t kCopyStride = ((sizeof(RecoveryMemory) / kMiB) + 1) * kMiB;

static_assert(sizeof(SharedState) <= kProtectionOffset);
static_assert(offsetof(RecoveryMemory, validity_tag) == 0);
static_assert(sizeof(RecordedInode) == 64);
static_assert(sizeof(decltype(RecoveryMemory::short_names)::Slot) == 64);

uint64_t make_validity_tag(uint32_t handover_count) {
  return (kLayoutVersion << 32U) | handover_count;
}

off_t get_copy_offset(uint32_t copy_index) {
  return static_cast<off_t>(kFileOffset + (copy_index * kCopyStride));
}

// Needs no mapping, which would count against the resource limits.
uint64_t read_field(int descriptor, uint32_t copy_index, off_t field_offset) {
  uint64_t value = 0;
  const off_t offset = get_copy_offset(copy_index) + field_offset;
  return ::pread(descriptor, &value, sizeof(value), offset) > 0 ? value : 0;
}

bool is_copy_valid(int descriptor, uint32_t copy_index, uint32_t handover_count) {
  return read_field(descriptor, copy_index, offsetof(RecoveryMemory, validity_tag)) ==
         make_validity_tag(handover_count);
}

Result<void*> map_range(int shared_state_descriptor, off_t offset, size_t size) {
  const uint64_t file_size = offset + size;
  // ftruncate() would raise SIGXFSZ.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < file_size) {
    return make_error(EFBIG, "RLIMIT_FSIZE is {} bytes, but the sparse shared memory has {}",
                      limit.rlim_cur, file_size);
  }
  struct stat status{};
  if (::fstat(shared_state_descriptor, &status) != 0 ||
      (std::cmp_less(status.st_size, file_size) &&
       ::ftruncate(shared_state_descriptor, static_cast<off_t>(file_size)) != 0)) {
    return make_system_error("cannot extend the sparse shared memory to {} bytes", file_size);
  }
  void* memory =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, shared_state_descriptor, offset);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of sparse shared memory", size);
  }
  ::madvise(memory, size, MADV_DONTDUMP);  // A dump would allocate every page.
  return memory;
}

}  // namespace

Result<MutableByteSpan> map_scratch_memory(int shared_state_descriptor) {
  void* const memory = TRY(
      map_range(shared_state_descriptor, get_copy_offset(2), ScratchJournal::kDefaultMemorySize));
  return MutableByteSpan(static_cast<std::byte*>(memory), ScratchJournal::kDefaultMemorySize);
}

Result<ReferenceProtection*> map_reference_protection(int shared_state_descriptor) {
  return static_cast<ReferenceProtection*>(
      TRY(map_range(shared_state_descriptor, kProtectionOffset, sizeof(ReferenceProtection))));
}

void RecoveryMemory::Unmapper::operator()(RecoveryMemory* memory) const {
  ::munmap(memory, sizeof(RecoveryMemory));
}

Result<RecoveryMemory::Pointer> RecoveryMemory::map_file(int shared_state_descriptor,
                                                         uint32_t copy_index) {
  void* const memory =
      TRY(map_range(shared_state_descriptor, get_copy_offset(copy_index), sizeof(RecoveryMemory)));
  return Pointer(static_cast<RecoveryMemory*>(memory));
}

uint32_t RecoveryMemory::find_active_copy(int shared_state_descriptor, uint32_t handover_count) {
  return is_copy_valid(shared_state_descriptor, 1, handover_count) ? 1 : 0;
}

uint64_t RecoveryMemory::read_last_request_id(int shared_state_descriptor, uint32_t copy_index) {
  return read_field(shared_state_descriptor, copy_index, offsetof(RecoveryMemory, last_request_id));
}

Result<> RecoveryMemory::invalidate_spare_copy(int shared_state_descriptor,
                                               uint32_t handover_count) {
  const uint32_t spare_index = 1 - find_active_copy(shared_state_descriptor, handover_count);
  const uint64_t tag = 0;
  if (is_copy_valid(shared_state_descriptor, spare_index, handover_count + 1) &&
      ::pwrite(shared_state_descriptor, &tag, sizeof(tag), get_copy_offset(spare_index)) < 0) {
    return make_system_error("cannot invalidate copy {} of the recovery memory", spare_index);
  }
  return {};
}

bool RecoveryMemory::is_valid(uint32_t handover_count) const {
  return validity_tag == make_validity_tag(handover_count);
}

void RecoveryMemory::set_valid(uint32_t handover_count) {
  validity_tag = make_validity_tag(handover_count);
}

Result<> RecoveryMemory::store_description(ByteSpan bytes) {
  const uint64_t index = (description_index + 1) % descriptions.size();
  Description& description = descriptions[index];
  if (bytes.size() > description.bytes.size()) {
    return make_error(E2BIG, "the description of the mount has {} bytes, but the limit is {}",
                      bytes.size(), description.bytes.size());
  }
  std::ranges::copy(bytes, description.bytes.begin());
  description.size = bytes.size();
  description_index = index;
  return {};
}

Bytes RecoveryMemory::load_description() const {
  const auto& [size, bytes] = descriptions[description_index % descriptions.size()];
  return {bytes.begin(), bytes.begin() + std::min<size_t>(size, bytes.size())};
}

std::vector<RecordNumber> RecoveryMemory::list_references() const {
  std::vector<RecordNumber> numbers;
  for (const RecordedInode& inode : std::span(inodes).first(inode_limit)) {
    if (inode.lookup_count > 0 && !inode.is_freed && !is_snapshot_inode(inode.id)) {
      numbers.push_back(inode.id.number);
    }
  }
  for (const auto& [change, is_used] : std::span(changes.slots).first(changes.limit)) {
    if (is_used && may_have_effect(&change.receipt)) {
      numbers.insert(numbers.end(), {change.receipt.inode.number,
                                     change.receipt.forwarded_write.receipt_file.number});
    }
  }
  return numbers;
}

}  // namespace rollfs
