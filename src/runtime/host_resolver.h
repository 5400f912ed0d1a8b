// Resolves host names without blocking the event loop.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "runtime/reactor.h"
#include "runtime/socket_address.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Runs at most one lookup per name, on a thread. A name that has been resolved before yields that
// answer at once, and is refreshed for the next call, so a slow or failed name server delays
// nothing.
class HostResolver {
 public:
  using Hosts = std::vector<std::string>;
  // Blocks, and may outlive the resolver.
  using Lookup = std::function<Result<Hosts>(const std::string& name)>;

  explicit HostResolver(Reactor& reactor, Lookup lookup = lookup_numeric_hosts)
      : reactor_(reactor), lookup_(std::move(lookup)) {}

  // Returns at least one numeric address. `host` may be numeric itself.
  Task<Result<Hosts>> resolve_host(std::string host);

 private:
  struct Entry {
    explicit Entry(EventLoop& loop) : refresh(loop) {}

    Result<Hosts> answer = make_error(EHOSTUNREACH);
    TaskScope refresh;
  };

  Task<> refresh_entry(Entry& entry, std::string name);
  Task<Result<Hosts>> run_lookup(std::string name);

  Reactor& reactor_;
  Lookup lookup_;
  std::map<std::string, Entry> entries_;
};

}  // namespace rollfs
