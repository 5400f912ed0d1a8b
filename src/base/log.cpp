#include "base/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

namespace rollfs {
namespace {

std::shared_ptr<spdlog::logger> create_logger() {
  std::shared_ptr<spdlog::logger> logger = spdlog::stderr_logger_mt("rollfs");
  logger->set_pattern("%Y-%m-%d %H:%M:%S.%f %l: %v");
  spdlog::cfg::load_env_levels();
  return logger;
}

}  // namespace

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  static const std::shared_ptr<spdlog::logger> logger = create_logger();
  const spdlog::level::level_enum spdlog_level = kLevels.at(static_cast<size_t>(level));
  if (logger->should_log(spdlog_level)) {
    logger->log(spdlog_level, fmt::vformat(format, arguments));
  }
}

}  // namespace rollfs
