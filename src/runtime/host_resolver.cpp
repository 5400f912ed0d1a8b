#include "runtime/host_resolver.h"

#include "runtime/blocking_worker.h"

namespace rollfs {

Task<Result<HostResolver::Hosts>> HostResolver::resolve_host(std::string host) {
  if (is_numeric_host(host)) {
    co_return Hosts{host};
  }
  Entry& entry = entries_.try_emplace(host, reactor_.get_environment().loop).first->second;
  if (entry.refresh.get_task_count() == 0) {
    entry.refresh.spawn(refresh_entry(entry, host));
  }
  if (!entry.answer) {
    co_await entry.refresh.join();
  }
  co_return entry.answer;
}

Task<> HostResolver::refresh_entry(Entry& entry, std::string name) {
  Result<Hosts> answer = co_await run_lookup(std::move(name));
  if (answer || !entry.answer) {
    entry.answer = std::move(answer);
  }
}

Task<Result<HostResolver::Hosts>> HostResolver::run_lookup(std::string name) {
  const std::unique_ptr<BlockingWorker> worker = CO_TRY(BlockingWorker::create(reactor_));
  const std::function<Result<Hosts>()> lookup = std::bind_front(lookup_, std::move(name));
  co_return co_await worker->run_function(lookup);
}

}  // namespace rollfs
