// What the portable executable would otherwise take from libfmt and from a newer glibc.
#include <fmt/format-inl.h>
#include <sodium/randombytes.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace fmt::detail {

template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template char decimal_point_impl<char>(locale_ref);

}  // namespace fmt::detail

// New in glibc 2.36. Debian's static libstdc++ calls it for std::random_device.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" uint32_t arc4random() noexcept { return randombytes_random(); }

// New in glibc 2.36.
extern "C" int open_tree(int directory, const char* path, unsigned int flags) noexcept {
  return static_cast<int>(::syscall(SYS_open_tree, directory, path, flags));
}
