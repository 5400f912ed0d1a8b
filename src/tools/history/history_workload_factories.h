// The workloads that have files of their own, and the parameters that all workloads share.
#pragma once

#include <fcntl.h>

#include <memory>

#include "tools/history/history_client.h"

namespace rollfs {

inline constexpr double kHistoryWriteProbability = 0.3;
inline constexpr int kHistoryCreateFlags = O_RDWR | O_CREAT | O_EXCL;

std::unique_ptr<HistoryClient> make_log_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_append_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_growth_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_name_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_size_client(const HistoryClientContext& context);
// For kLock and kBarrier.
std::unique_ptr<HistoryClient> make_file_lock_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_mapping_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_deferral_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_time_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_permission_client(const HistoryClientContext& context);
std::unique_ptr<HistoryClient> make_seal_client(const HistoryClientContext& context);

}  // namespace rollfs
