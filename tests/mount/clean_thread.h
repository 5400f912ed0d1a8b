// Runs functions in threads that have none of the descriptors that a test opens.
#pragma once

#include <functional>

namespace rollfs {

// A child process closes the descriptors that it inherits, and that waits while their node is
// paused. Returns when `function` has. The first call must precede the first open() on a mount.
void run_without_descriptors(const std::function<void()>& function);

}  // namespace rollfs
