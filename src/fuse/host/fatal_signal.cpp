#include "fuse/host/fatal_signal.h"

#include <csignal>
#include <cstdint>

#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

constexpr uint64_t to_mask(int signal) { return uint64_t{1} << static_cast<unsigned>(signal - 1); }

// By default, these are ignored or stop the process. Every other signal ends it.
constexpr uint64_t kHarmlessSignals = to_mask(SIGCHLD) | to_mask(SIGCONT) | to_mask(SIGURG) |
                                      to_mask(SIGWINCH) | to_mask(SIGSTOP) | to_mask(SIGTSTP) |
                                      to_mask(SIGTTIN) | to_mask(SIGTTOU);

// Returns 0 if `status` has no field `name`.
uint64_t parse_hex_field(std::string_view status, std::string_view name) {
  uint64_t value = 0;
  find_status_field(status, name) >> std::hex >> value;
  return value;
}

uint64_t get_survivable_signals(std::string_view status) {
  return kHarmlessSignals | parse_hex_field(status, "SigBlk") | parse_hex_field(status, "SigIgn") |
         parse_hex_field(status, "SigCgt");
}

}  // namespace

bool has_fatal_signal(pid_t thread_id) { return shows_fatal_signal(read_thread_status(thread_id)); }

// The kernel turns a fatal signal into a SIGKILL for each thread, but not if it dumps core or if
// the thread already has a pending signal (complete_signal() in kernel/signal.c).
bool shows_fatal_signal(std::string_view status) {
  const auto get_field = [&](std::string_view name) { return parse_hex_field(status, name); };
  const uint64_t pending = get_field("SigPnd") | get_field("ShdPnd");
  const uint64_t survivable = get_survivable_signals(status);
  // A debugger can suppress any signal but SIGKILL.
  return (pending & (get_field("TracerPid") == 0 ? ~survivable : to_mask(SIGKILL))) != 0;
}

int choose_fatal_signal(pid_t process_id) {
  return (get_survivable_signals(read_thread_status(process_id)) & to_mask(SIGBUS)) != 0 ? SIGKILL
                                                                                         : SIGBUS;
}

}  // namespace rollfs
