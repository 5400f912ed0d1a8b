#include "base/log.h"

#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <thread>

#include "base/thread_log.h"
#include "base/units.h"

namespace rollfs {
namespace {

constexpr const char* kPattern = "%Y-%m-%d %H:%M:%S.%f %l: %v";
constexpr size_t kQueueCapacity = 1024;  // The oldest messages are dropped beyond it.
constexpr Duration kWriteTimeout = 20ms;
constexpr Duration kWritePollInterval = 20us;

std::shared_ptr<spdlog::logger> create_logger() {
  std::shared_ptr<spdlog::logger> logger = spdlog::stderr_logger_mt("rollfs");
  logger->set_pattern(kPattern);
  spdlog::cfg::load_env_levels();
  return logger;
}

struct LogState {
  std::shared_ptr<spdlog::logger> logger = create_logger();
  std::shared_ptr<spdlog::details::thread_pool> writer;  // Null without start_log_thread().
};

LogState& get_log_state() {
  static LogState state;
  return state;
}

// Keeps the message that precedes an abort or an exit.
void wait_for_writer(const LogState& state) {
  state.logger->flush();  // Leaves the queue only once the message before it is written.
  const auto deadline = std::chrono::steady_clock::now() + kWriteTimeout;
  while (state.writer->queue_size() > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kWritePollInterval);
  }
}

LogHandler& get_thread_handler() {
  thread_local LogHandler handler;
  return handler;
}

}  // namespace

void redirect_thread_log(LogHandler handler) { get_thread_handler() = std::move(handler); }

void start_log_thread() {
  // After a fork, the parent's thread can be neither joined nor expected to release the sink.
  static LogState inherited_state{nullptr, nullptr};
  inherited_state = get_log_state();
  auto& [logger, writer] = get_log_state();
  spdlog::sink_ptr sink = logger->sinks().front();
  if (std::dynamic_pointer_cast<spdlog::sinks::stderr_sink_mt>(sink)) {
    sink = std::make_shared<spdlog::sinks::stderr_sink_st>();
    sink->set_pattern(kPattern);
  }
  try {
    writer = std::make_shared<spdlog::details::thread_pool>(kQueueCapacity, 1);
  } catch (const std::system_error& error) {
    logger = spdlog::get(logger->name());
    writer.reset();
    log_warning("a stalled reader of the log will stall this process: {}", error.what());
    return;
  }
  const spdlog::level::level_enum level = logger->level();
  logger = std::make_shared<spdlog::async_logger>(logger->name(), sink, writer,
                                                  spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(level);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (const LogHandler& handler = get_thread_handler(); handler && level != LogLevel::kError) {
    handler(level, fmt::vformat(format, arguments));
    return;
  }
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  const LogState& state = get_log_state();
  const spdlog::level::level_enum spdlog_level = kLevels.at(static_cast<size_t>(level));
  if (!state.logger->should_log(spdlog_level)) {
    return;
  }
  const bool is_writer_idle = state.writer && state.writer->queue_size() == 0;
  state.logger->log(spdlog_level, fmt::vformat(format, arguments));
  if (is_writer_idle) {
    wait_for_writer(state);
  }
}

}  // namespace rollfs
