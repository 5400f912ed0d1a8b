// The history workloads that observe names, attributes and file locks instead of data.
#pragma once

#include <memory>

#include "bench/history_client.h"

namespace rollfs {

std::unique_ptr<HistoryClient> make_name_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_size_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_file_lock_client(const HistoryClientContext& context);

}  // namespace rollfs
