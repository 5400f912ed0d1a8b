#include "runtime/system_clock.h"

#include <dlfcn.h>

namespace rollfs {

// In cold caches, the wrapper of glibc takes longer than the function of the kernel's vDSO.
SystemClock::ClockReader SystemClock::find_clock_reader() {
  static void* const library = ::dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  static void* const function =
      library == nullptr ? nullptr : ::dlsym(library, "__vdso_clock_gettime");
  return function == nullptr ? &::clock_gettime : reinterpret_cast<ClockReader>(function);
}

}  // namespace rollfs
