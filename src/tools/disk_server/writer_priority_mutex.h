// A shared mutex whose exclusive lockers do not starve. std::shared_mutex prefers readers.
#pragma once

#include <pthread.h>

#include "base/check.h"

namespace rollfs {

class WriterPriorityMutex {
 public:
  WriterPriorityMutex() = default;
  WriterPriorityMutex(const WriterPriorityMutex&) = delete;
  WriterPriorityMutex& operator=(const WriterPriorityMutex&) = delete;
  ~WriterPriorityMutex() { pthread_rwlock_destroy(&lock_); }

  void lock() { CHECK(pthread_rwlock_wrlock(&lock_) == 0); }
  void unlock() { CHECK(pthread_rwlock_unlock(&lock_) == 0); }
  void lock_shared() { CHECK(pthread_rwlock_rdlock(&lock_) == 0); }
  void unlock_shared() { unlock(); }

 private:
  pthread_rwlock_t lock_ = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
};

}  // namespace rollfs
