#include "trees/tree_report.h"

#include <unistd.h>

#include <condition_variable>
#include <nlohmann/json.hpp>

#include "base/escape.h"
#include "base/parse.h"
#include "base/threads.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxJsonFailureCount = 10'000;
constexpr Duration kProgressInterval = 500ms;

std::string encode_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

TreeReport::TreeReport(Options options) : options_(std::move(options)) {
  if (options_.output != nullptr && ::isatty(STDERR_FILENO) == 1) {
    progress_thread_ = try_start_thread([this](const std::stop_token& stop_token) {
                         show_progress(stop_token);
                       }).value_or(std::jthread());
  }
}

void TreeReport::list_path(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  erase_progress();
  const std::string text = options_.prints_json
                               ? (has_listed_paths_ ? ",\n" : "{\"paths\":[\n") + encode_json(path)
                               : escape_control_characters(path) + "\n";
  std::fputs(text.c_str(), options_.output);
  has_listed_paths_ = true;
}

void TreeReport::add_failure(const std::string& path, const Error& error) {
  const std::scoped_lock lock(mutex_);
  erase_progress();
  std::fputs(fmt::format("rollfs: {}: {}\n", escape_control_characters(path),
                         escape_control_characters(error.to_string()))
                 .c_str(),
             stderr);
  if (++failure_count_ <= kMaxJsonFailureCount) {
    failures_.emplace_back(path, error.to_string());
  }
  if (error.code != EACCES && error.code != EPERM && error.code != ENOENT &&
      error.code != EOPNOTSUPP) {
    has_transient_failures_ = true;
  }
}

Result<> TreeReport::finish(const Result<>& outcome) {
  progress_thread_ = {};
  erase_progress();
  if (options_.output != nullptr && options_.prints_json) {
    Json summary{{"file_count", file_count_.load()},
                 {"directory_count", directory_count_.load()},
                 {"byte_count", byte_count_.load()},
                 {"failure_count", failure_count_.load()},
                 {"failures", Json::array()},
                 {"error", outcome ? Json() : Json(outcome.error().to_string())}};
    for (const auto& [path, cause] : failures_) {
      summary["failures"].push_back({{"path", path}, {"error", cause}});
    }
    fmt::print(options_.output, "{}{}\n", has_listed_paths_ ? "\n]," : "{\"paths\":[],",
               encode_json(summary).substr(1));
  } else if (options_.output != nullptr && outcome) {
    fmt::print(options_.output, "{}\n", format_counts());
  }
  if (outcome && has_failures()) {
    return make_error(ECANCELED, "failed paths: {}", failure_count_.load());
  }
  return outcome;
}

std::string TreeReport::format_counts() const {
  return fmt::format("{} {} files and {} directories{}", options_.verb, file_count_.load(),
                     directory_count_.load(),
                     byte_count_ > 0 ? ", with " + format_size(byte_count_) : "");
}

void TreeReport::show_progress(const std::stop_token& stop_token) {
  std::condition_variable_any stop_signal;
  std::unique_lock lock(mutex_);
  while (!stop_signal.wait_for(lock, stop_token, kProgressInterval,
                               [&] { return stop_token.stop_requested(); })) {
    erase_progress();
    std::fputs(format_counts().c_str(), stderr);
    shows_progress_ = true;
  }
}

void TreeReport::erase_progress() {
  if (std::exchange(shows_progress_, false)) {
    std::fputs("\r\x1b[K", stderr);
  }
}

}  // namespace rollfs
