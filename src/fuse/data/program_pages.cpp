#include "fuse/data/program_pages.h"

#include <algorithm>
#include <fstream>

#include "fuse/host/thread_status.h"
#include "fuse/state/descriptor_counts.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

// The loader of musl is also its C library, and so makes the calls of the program too.
bool is_in_loader(uint32_t thread_id, uint64_t address) {
  std::ifstream lines(fmt::format("/proc/{}/maps", thread_id));
  uint64_t begin = 0;
  uint64_t end = 0;
  char separator = 0;
  for (std::string fields; std::getline(lines >> std::hex >> begin >> separator >> end, fields);) {
    if (begin <= address && address < end) {
      return fields.substr(fields.rfind('/') + 1).starts_with("ld-linux");
    }
  }
  return false;
}

}  // namespace

bool may_load_library(const Request& request, const KernelInode& inode) {
  return !get_file_use(request.get_argument<fuse_open_in>().flags) &&
         std::ranges::any_of(inode.names, [](const Name* name) {
           return name->text.ends_with(".so") || name->text.find(".so.") != std::string::npos;
         });
}

Task<bool> is_called_by_loader(WorkerThreads& workers, const Request& request) {
  return call_on_worker(workers, [thread_id = request.header.pid] {
    const std::optional<BlockedSystemCall> call = read_blocked_system_call(thread_id);
    return call && is_in_loader(thread_id, call->program_counter);
  });
}

void enable_page_cache(Reply& reply) {
  std::get<fuse_open_out>(reply.body).open_flags &= ~uint32_t{FOPEN_DIRECT_IO};
}

}  // namespace rollfs
