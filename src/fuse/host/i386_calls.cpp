#include "fuse/host/i386_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <map>

namespace rollfs {

// The first entry of the auxiliary vector has a small type, and a value other than 0.
bool has_32_bit_words(uint32_t thread_id) {
  return read_thread_file(thread_id, "auxv").find_first_not_of('\0', 4) < 8;
}

#ifdef __x86_64__
namespace {

constexpr int64_t kFirstCommonNumber = 424;  // From here on, all architectures agree.
constexpr uint64_t kSetLock64 = 13;          // F_SETLK64, which F_SETLKW64 follows.

}  // namespace

int64_t translate_i386_number(int64_t number) {
  // From <asm/unistd_32.h>, whose macros conflict with the native ones.
  const std::map<int64_t, int64_t> numbers{{0, SYS_restart_syscall},
                                           {3, SYS_read},
                                           {4, SYS_write},
                                           {11, SYS_execve},
                                           {16, SYS_lchown},
                                           {38, SYS_rename},
                                           {93, SYS_ftruncate},
                                           {95, SYS_fchown},
                                           {145, SYS_readv},
                                           {146, SYS_writev},
                                           {180, SYS_pread64},
                                           {181, SYS_pwrite64},
                                           {182, SYS_chown},
                                           {187, SYS_sendfile},
                                           {194, SYS_ftruncate},
                                           {198, SYS_lchown},
                                           {207, SYS_fchown},
                                           {212, SYS_chown},
                                           {229, SYS_getxattr},
                                           {230, SYS_lgetxattr},
                                           {231, SYS_fgetxattr},
                                           {239, SYS_sendfile},
                                           {240, SYS_futex},
                                           {248, SYS_io_submit},
                                           {298, SYS_fchownat},
                                           {302, SYS_renameat},
                                           {313, SYS_splice},
                                           {333, SYS_preadv},
                                           {334, SYS_pwritev},
                                           {353, SYS_renameat2},
                                           {358, SYS_execveat},
                                           {377, SYS_copy_file_range},
                                           {378, SYS_preadv2},
                                           {379, SYS_pwritev2},
                                           {422, SYS_futex},
                                           {6, SYS_close},
                                           {55, SYS_fcntl},
                                           {63, SYS_dup2},
                                           {221, SYS_fcntl},
                                           {330, SYS_dup3},
                                           {9, SYS_link},
                                           {303, SYS_linkat},
                                           {91, SYS_munmap},
                                           {324, SYS_fallocate},
                                           {5, SYS_open},
                                           {8, SYS_creat},
                                           {295, SYS_openat},
                                           {106, SYS_stat},
                                           {107, SYS_lstat},
                                           {108, SYS_fstat},
                                           {195, SYS_stat},
                                           {196, SYS_lstat},
                                           {197, SYS_fstat},
                                           {300, SYS_newfstatat},
                                           {383, SYS_statx},
                                           {307, SYS_faccessat},
                                           {348, SYS_process_vm_writev}};
  if (const auto found = numbers.find(number); found != numbers.end()) {
    return found->second;
  }
  return number >= kFirstCommonNumber ? number : -1;
}

BlockedSystemCall translate_i386_call(uint32_t thread_id, BlockedSystemCall call) {
  if (call.program_counter > UINT32_MAX || !has_32_bit_words(thread_id)) {
    return call;
  }
  call.is_i386 = true;
  call.number = translate_i386_number(call.number);
  for (const int64_t number :
       {SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2}) {
    if (call.number == number) {
      call.arguments[3] |= call.arguments[4] << 32U;  // The halves of the offset.
    }
  }
  if (uint64_t& command = call.arguments[1];
      call.number == SYS_fcntl && (command == kSetLock64 || command == kSetLock64 + 1)) {
    command = command == kSetLock64 ? F_SETLK : F_SETLKW;
  }
  return call;
}
#else
BlockedSystemCall translate_i386_call(uint32_t /*thread_id*/, BlockedSystemCall call) {
  return call;
}
#endif

}  // namespace rollfs
