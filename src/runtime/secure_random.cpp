#include "runtime/secure_random.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"

namespace rollfs {

SecureRandom::SecureRandom() { CHECK(sodium_init() >= 0); }

void SecureRandom::fill_bytes(MutableByteSpan output) {
  if (output.size() > pool_.size()) {
    randombytes_buf(output.data(), output.size());
    return;
  }
  if (output.size() > available_size_) {
    randombytes_buf(pool_.data(), pool_.size());
    available_size_ = pool_.size();
  }
  available_size_ -= output.size();
  std::copy_n(pool_.begin() + available_size_, output.size(), output.begin());
}

}  // namespace rollfs
