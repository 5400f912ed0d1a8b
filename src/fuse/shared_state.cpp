#include "fuse/shared_state.h"

#include <sys/mman.h>

#include <bit>

namespace rollfs {

void InodeBitmap::insert(KernelInodeId inode) {
  const size_t index = inode / kWordBitCount;
  if (index >= used_word_count_) {
    used_word_count_ = index + 1;
  }
  std::atomic_ref(words_.at(index)) |= uint64_t{1} << (inode % kWordBitCount);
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

Result<SharedState::Pointer> SharedState::create() {
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of shared memory", sizeof(SharedState));
  }
  Pointer state(new (memory) SharedState);
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  CHECK(::pthread_mutex_init(&state->liveness_mutex, &attributes) == 0);
  ::pthread_mutexattr_destroy(&attributes);
  return state;
}

}  // namespace rollfs
