// The workloads of a history run. docs/development/bench.md describes what each of them tests.
#pragma once

#include <memory>

#include "tools/history/history_client.h"

namespace rollfs {

inline constexpr std::array kHistoryClientWorkloads = {
    HistoryWorkload::kRegister, HistoryWorkload::kTruncate, HistoryWorkload::kPublish,
    HistoryWorkload::kOrphan,   HistoryWorkload::kLog,      HistoryWorkload::kAppend,
    HistoryWorkload::kName,     HistoryWorkload::kSize,     HistoryWorkload::kLock,
    HistoryWorkload::kBarrier,  HistoryWorkload::kMapping,  HistoryWorkload::kGrowth,
    HistoryWorkload::kTime,     HistoryWorkload::kSeal,     HistoryWorkload::kPermission,
    HistoryWorkload::kDeferral};
// These have a second client on each node, which changes nothing that the first one checks.
inline constexpr std::array kHistoryPollingWorkloads = {
    HistoryWorkload::kRegister, HistoryWorkload::kName,       HistoryWorkload::kSize,
    HistoryWorkload::kMapping,  HistoryWorkload::kPermission, HistoryWorkload::kTime};

// `context.workload` is one of kHistoryClientWorkloads.
std::unique_ptr<HistoryClient> make_history_client(const HistoryClientContext& context);

}  // namespace rollfs
