// The destination of the log in a process without a standard error.
#pragma once

namespace rollfs {

// Sends all further log messages to syslog. Call it while the process has one thread.
void send_log_to_syslog();
bool is_logging_to_syslog();

}  // namespace rollfs
