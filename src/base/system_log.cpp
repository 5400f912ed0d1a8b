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

}  // namespace rollfs
