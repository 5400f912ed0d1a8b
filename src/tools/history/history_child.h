// A child process that makes system calls for a client. A filesystem may kill a process whose
// mapped stores it has lost, and refuse the changes of one whose file lock it has lost.
#pragma once

#include <bit>
#include <cstring>

#include "tools/history/history_client.h"

namespace rollfs {

class HistoryChild {
 public:
  // The child closes all descriptors that it inherits.
  static Result<std::unique_ptr<HistoryChild>> start(BenchMount& mount);

  HistoryChild(BenchMount& mount, pid_t pid, FileDescriptor socket)
      : mount_(mount), pid_(pid), socket_(std::move(socket)) {}
  HistoryChild(const HistoryChild&) = delete;
  HistoryChild& operator=(const HistoryChild&) = delete;
  // Waits for the exit, which closes the descriptors of the child and removes its mappings.
  ~HistoryChild();

  // As BenchMount::invoke_call(), but runs a copy of `function` in the child. It must capture by
  // value and be async-signal-safe. Fails with EIO if the child has died, for example by SIGBUS.
  template <typename Function>
  Result<int64_t> invoke_call(std::string_view name, Function function, int expected_error = 0) {
    static_assert(std::is_trivially_copyable_v<Function> && sizeof(Function) <= sizeof(Closure));
    Request request{.run = [](const Closure& closure) -> int64_t {
      std::array<std::byte, sizeof(Function)> bytes{};
      std::memcpy(bytes.data(), closure.data(), bytes.size());
      return std::bit_cast<Function>(bytes)();
    }};
    std::memcpy(request.closure.data(), &function, sizeof(function));
    return mount_.invoke_call(
        name, mount_.get_mountpoint(), [&] { return exchange_request(request); }, expected_error);
  }

  // Returns a descriptor of the child.
  Result<int> open_file(std::string_view path, int flags);

 private:
  static constexpr size_t kPathCapacity = 4096;
  using Closure = std::array<std::byte, kPathCapacity + 64>;

  struct Request {
    int64_t (*run)(const Closure&) = nullptr;  // fork() preserves the addresses of code.
    Closure closure{};
  };

  struct Reply {
    int64_t value = -1;
    int64_t error_code = EIO;
  };

  [[noreturn]] static void serve_requests(int socket);
  // Returns the result of the call and sets errno.
  int64_t exchange_request(const Request& request);

  BenchMount& mount_;
  pid_t pid_;
  FileDescriptor socket_;
};

// A client that replaces its child after each failed step.
class ChildClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  void close_files() override;

 protected:
  // Returns the child's descriptor of `object`. Starts the child if there is none.
  Result<int> get_child_descriptor(uint64_t object, int flags);
  // Requires a successful get_child_descriptor() since the last close_files().
  HistoryChild& get_child() { return *child_; }

 private:
  std::unique_ptr<HistoryChild> child_;
  std::map<uint64_t, int> descriptors_;
};

}  // namespace rollfs
