#include "base/system_log.h"

#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include "base/log.h"

namespace rollfs {

void send_log_to_syslog() {
  log_debug("the log continues in syslog");  // The first message registers the logger.
  spdlog::get("rollfs")->sinks() = {std::make_shared<spdlog::sinks::syslog_sink_mt>(
      "rollfs", LOG_PID, LOG_DAEMON, /*enable_formatting=*/false)};
}

bool is_logging_to_syslog() {
  const std::shared_ptr<spdlog::logger> logger = spdlog::get("rollfs");
  return logger &&
         std::dynamic_pointer_cast<spdlog::sinks::syslog_sink_mt>(logger->sinks().front());
}

}  // namespace rollfs
