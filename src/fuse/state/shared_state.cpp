#include "fuse/state/shared_state.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>

namespace rollfs {

static_assert(std::atomic<DaemonIdentity>::is_always_lock_free);
static_assert(offsetof(SharedState, daemon) == 128);
static_assert(offsetof(SharedState, lease_expiry) == 136);
static_assert(offsetof(SharedState, handover_format) == 144);
static_assert(offsetof(SharedState, supervisor_handover_count) == 148);
static_assert(offsetof(SharedState, is_serving) == 152);
static_assert(offsetof(SharedState, is_leaving) == 153);
static_assert(offsetof(SharedState, exit_message) == 154);
static_assert(offsetof(SharedState, is_exported) == 2202);
static_assert(offsetof(SharedState, inodes_with_pages) == 2208);
static_assert(sizeof(InodeBitmap) == (8 * kMiB) + 8);

constexpr size_t kMinFileSize = offsetof(SharedState, node_ids);

void InodeBitmap::extend(KernelInodeId inode) {
  if (inode >= get_id_limit()) {
    used_word_count_ = (inode / kWordBitCount) + 1;
  }
}

void InodeBitmap::insert(KernelInodeId inode) {
  extend(inode);
  std::atomic_ref(words_.at(inode / kWordBitCount)) |= uint64_t{1} << (inode % kWordBitCount);
}

void InodeBitmap::erase(KernelInodeId inode) {
  if (contains(inode)) {
    std::atomic_ref(words_.at(inode / kWordBitCount)) ^= uint64_t{1} << (inode % kWordBitCount);
  }
}

bool InodeBitmap::contains(KernelInodeId inode) const {
  const size_t index = inode / kWordBitCount;
  return index < used_word_count_ &&
         ((std::atomic_ref(words_.at(index)).load() >> (inode % kWordBitCount)) & 1U) != 0;
}

std::vector<KernelInodeId> InodeBitmap::list_inodes() const {
  std::vector<KernelInodeId> inodes;
  for (size_t index = 0; index < used_word_count_; ++index) {
    for (uint64_t word = std::atomic_ref(words_.at(index)); word != 0; word &= word - 1) {
      inodes.push_back((index * kWordBitCount) + std::countr_zero(word));
    }
  }
  return inodes;
}

void SharedState::Unmapper::operator()(SharedState* state) const {
  ::munmap(state, sizeof(SharedState));
}

Result<SharedState::Pointer> SharedState::create(bool is_exported) {
  const off_t size = is_exported ? sizeof(SharedState) : kMinFileSize;
  FileDescriptor memory_file(::memfd_create("rollfs-shared-state", MFD_CLOEXEC));
  if (!memory_file.is_valid() || ::ftruncate(memory_file.get(), size) != 0) {
    return make_system_error("cannot create {} bytes of shared memory", size);
  }
  Pointer state = TRY(map_file(std::move(memory_file)));
  state->is_exported = is_exported;
  return state;
}

Result<SharedState::Pointer> SharedState::map_file(FileDescriptor memory_file) {
  struct stat status{};
  if (::fstat(memory_file.get(), &status) != 0 || std::cmp_less(status.st_size, kMinFileSize)) {
    return make_error(EINVAL, "the shared memory has {} bytes instead of {}", status.st_size,
                      kMinFileSize);
  }
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED,
                        memory_file.get(), 0);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of shared memory", sizeof(SharedState));
  }
  ::madvise(memory, sizeof(SharedState), MADV_DONTDUMP);  // A dump would allocate every page.
  return Pointer(static_cast<SharedState*>(memory), Unmapper{std::move(memory_file)});
}

void SharedState::record_handover(DaemonIdentity predecessor, pid_t successor_id, uint32_t format) {
  if (daemon.load() == predecessor) {
    handover_format = format;
    daemon.compare_exchange_strong(predecessor, {successor_id, predecessor.handover_count + 1});
  }
}

void SharedState::lock_liveness_mutex(uint32_t handover_count) {
  pthread_mutex_t& mutex = get_liveness_mutex(handover_count);
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  CHECK(::pthread_mutex_init(&mutex, &attributes) == 0);
  ::pthread_mutexattr_destroy(&attributes);
  CHECK(::pthread_mutex_lock(&mutex) == 0);
}

}  // namespace rollfs
