// Diagnostic log on standard error. SPDLOG_LEVEL (debug, info, warn, error, off) sets the level.
#pragma once

#include <fmt/core.h>

#include <cstdint>

namespace rollfs {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError };

// Makes a thread write all further messages, so that a stalled reader of the log cannot stop the
// caller. Call it after choosing the destination of the log, and again in a forked child.
void start_log_thread();

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void log_debug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace rollfs
