#include "base/work_counters.h"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <cstdlib>

namespace rollfs {
namespace {
constinit std::atomic<uint64_t> created_thread_count = 0;
}  // namespace

uint64_t get_created_thread_count() { return created_thread_count; }

}  // namespace rollfs

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
// A definition in the executable precedes that of glibc, also for the calls of other libraries.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_realloc(void* memory, size_t size);
void* __libc_memalign(size_t alignment, size_t size);

void* malloc(size_t size) noexcept {
  ++rollfs::get_work_counters().malloc_calls;
  return __libc_malloc(size);
}

void* calloc(size_t count, size_t size) noexcept {
  ++rollfs::get_work_counters().malloc_calls;
  return __libc_calloc(count, size);
}

void* realloc(void* memory, size_t size) noexcept {
  ++rollfs::get_work_counters().malloc_calls;
  return __libc_realloc(memory, size);
}

void* aligned_alloc(size_t alignment, size_t size) noexcept {
  ++rollfs::get_work_counters().malloc_calls;
  return __libc_memalign(alignment, size);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                   void* argument) noexcept {
  static const auto create_thread =
      reinterpret_cast<decltype(&pthread_create)>(::dlsym(RTLD_NEXT, "pthread_create"));
  ++rollfs::created_thread_count;
  return create_thread(thread, attributes, start, argument);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
#endif
