// The table of 32-bit system calls, against the header of the kernel.
#include "fuse/host/i386_calls.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>

#ifdef __x86_64__
namespace {

constexpr auto kNativeNumbers = std::to_array<int64_t>(
    {SYS_open, SYS_creat, SYS_openat, SYS_stat, SYS_stat, SYS_lstat, SYS_lstat, SYS_fstat,
     SYS_fstat, SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_process_vm_writev});

}  // namespace

#include <asm/unistd_32.h>  // Redefines the numbers.

namespace rollfs {
namespace {

TEST(I386CallsTest, TranslatesOpensAttributeReadsAndRemoteWrites) {
  constexpr std::array<int64_t, kNativeNumbers.size()> kNumbers{__NR_open,
                                                                __NR_creat,
                                                                __NR_openat,
                                                                __NR_stat,
                                                                __NR_stat64,
                                                                __NR_lstat,
                                                                __NR_lstat64,
                                                                __NR_fstat,
                                                                __NR_fstat64,
                                                                __NR_fstatat64,
                                                                __NR_statx,
                                                                __NR_faccessat,
                                                                __NR_process_vm_writev};
  for (size_t index = 0; index < kNumbers.size(); ++index) {
    EXPECT_EQ(translate_i386_number(kNumbers.at(index)), kNativeNumbers.at(index)) << index;
  }
}

}  // namespace
}  // namespace rollfs
#endif
