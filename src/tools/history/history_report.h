// The text and JSON forms of the verdict on a history.
#pragma once

#include "tools/history/history_checker.h"

namespace rollfs {

std::string format_history_text(const HistoryVerdict& verdict);
std::string format_history_json(const HistoryVerdict& verdict);

}  // namespace rollfs
