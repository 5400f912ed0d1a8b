// The main function of the worker process.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <filesystem>

namespace rollfs {

// The process runs as `BINARY mount-worker DEVICE_NUMBER MOUNTPOINT CHANNEL_DESCRIPTOR`.
inline constexpr std::string_view kWorkerSubcommand = "mount-worker";
// It inherits only these two descriptors.
inline constexpr int kWorkerSocket = STDERR_FILENO + 1;
// The write end of a pipe. Only a thread that never blocks on the mount has it, so a fatal signal
// closes it at once.
inline constexpr int kWorkerLivenessPipe = kWorkerSocket + 1;

// Executes the jobs of the parent process until that ends.
[[noreturn]] void run_worker(dev_t device_number, const std::filesystem::path& mountpoint,
                             int channel_descriptor);

}  // namespace rollfs
