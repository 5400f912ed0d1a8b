#include "base/system_log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <syslog.h>

#include <array>

#include "base/file_descriptor.h"
#include "base/log.h"

namespace rollfs {
namespace {

// It keeps no state. syslog() holds a lock while it waits for the reader of the log, and a process
// that is forked meanwhile would wait for that lock for ever.
class SyslogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    constexpr std::array kPriorities = {LOG_DEBUG, LOG_DEBUG, LOG_INFO, LOG_WARNING, LOG_ERR};
    constexpr sockaddr_un kAddress{AF_UNIX, _PATH_LOG};
    const std::string text =
        fmt::format("<{}>rollfs[{}]: {}", LOG_DAEMON | kPriorities.at(message.level), getpid(),
                    message.payload);
    for (const int type : {SOCK_DGRAM, SOCK_STREAM}) {
      const FileDescriptor socket(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
      if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&kAddress), sizeof(kAddress)) ==
          0) {
        // In a stream, a null character ends the message.
        ::send(socket.get(), text.c_str(), text.size() + (type == SOCK_STREAM ? 1 : 0),
               MSG_NOSIGNAL);
        return;
      }
    }
  }

  void flush_() override {}
};

}  // namespace

void send_log_to_syslog() {
  log_debug("the log continues in syslog");  // The first message registers the logger.
  spdlog::get("rollfs")->sinks() = {std::make_shared<SyslogSink>()};
}

bool is_logging_to_syslog() {
  const std::shared_ptr<spdlog::logger> logger = spdlog::get("rollfs");
  return logger && std::dynamic_pointer_cast<SyslogSink>(logger->sinks().front());
}

}  // namespace rollfs
