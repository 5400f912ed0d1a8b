// Redirects the log of one thread.
#pragma once

#include <functional>
#include <string>

#include "base/log.h"

namespace rollfs {

using LogHandler = std::function<void(LogLevel level, std::string message)>;

// `handler` gets the later messages of the calling thread, except errors, which can precede an
// abort.
void redirect_thread_log(LogHandler handler);

}  // namespace rollfs
