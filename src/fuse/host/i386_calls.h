// Lets the rest of the daemon treat the system calls of 32-bit programs as native ones.
#pragma once

#include "fuse/host/thread_status.h"

namespace rollfs {

// False if the thread is not visible.
bool has_32_bit_words(uint32_t thread_id);

#ifdef __x86_64__
int64_t translate_i386_number(int64_t number);
#endif

// Returns `call` with the number and the arguments of x86-64, if the thread runs an i386 program.
// The number is -1 for the calls that the daemon does not inspect.
BlockedSystemCall translate_i386_call(uint32_t thread_id, BlockedSystemCall call);

}  // namespace rollfs
