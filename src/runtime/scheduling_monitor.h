// Adapts the thread of a reactor to the load of the machine.
#pragma once

#include <thread>

#include "runtime/cpu_binding.h"
#include "runtime/reactor.h"

namespace rollfs {

// Call it on the thread of `reactor`. The returned thread applies CpuBindingPolicy to it, which a
// bound thread could not do while another task occupies its CPU, and coalesces its wakeups during
// an overload. Stopping it ends both. Do that before starting a long-lived process, which would
// inherit the binding.
[[nodiscard]] std::jthread start_scheduling_monitor(Reactor& reactor, CpuIndexChooser choose_index);

}  // namespace rollfs
