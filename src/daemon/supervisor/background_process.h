// Moves a service into the background, while its caller learns whether it started.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace rollfs {

// Runs until it ends, and calls `report_ready` once it has started.
using BackgroundService = std::function<Result<>(const std::function<void()>& report_ready)>;

// Runs `service` in a child process with its own session. Returns when the service is ready, or
// with the error with which it ended before that. The calling process must have one thread.
//
// The service logs to `log_path`, or to syslog if that is empty.
Result<> start_background_process(const std::filesystem::path& log_path,
                                  const BackgroundService& service);

}  // namespace rollfs
