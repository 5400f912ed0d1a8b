#include "base/check.h"

#include <cstdlib>

#include "base/log.h"

namespace rollfs::detail {

void fail_check(const char* condition, const char* file, int line) {
  log_error("{}:{}: check failed: {}", file, line, condition);
  std::abort();
}

}  // namespace rollfs::detail
