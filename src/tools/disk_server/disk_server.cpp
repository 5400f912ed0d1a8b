#include "tools/disk_server/disk_server.h"

#include <netinet/in.h>

#include <deque>
#include <thread>

#include "base/log.h"
#include "runtime/socket_address.h"
#include "runtime/tcp_connection.h"
#include "tools/disk_server/acceptor.h"
#include "tools/disk_server/disk_service.h"
#include "tools/disk_server/file_image.h"

namespace rollfs {
namespace {

constexpr size_t kMaxThreadCount = 256;

bool is_loopback_address(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    const in_addr_t host = ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr);
    return host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return address.sa_family == AF_INET6 &&
         IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address).sin6_addr);
}

Result<> require_loopback_address(const Address& address) {
  const AddressInfoList resolved = TRY(resolve_address(address));
  for (const addrinfo* entry = resolved.get(); entry != nullptr; entry = entry->ai_next) {
    if (!is_loopback_address(*entry->ai_addr)) {
      return make_error(EACCES, "listening on {} requires --key-file: it is not a loopback address",
                        address.to_string());
    }
  }
  return {};
}

// Drives a reactor until destruction. No other thread may use the objects of that reactor
// meanwhile.
class ReactorThread {
 public:
  explicit ReactorThread(Reactor& reactor)
      : reactor_(reactor), thread_([this] { CHECK(reactor_.run(stop_request_.take_value())); }) {}
  ReactorThread(const ReactorThread&) = delete;
  ReactorThread& operator=(const ReactorThread&) = delete;
  ~ReactorThread() {
    reactor_.post([this] { stop_request_.set_value({}); });
  }

 private:
  Reactor& reactor_;
  Completion<Result<>> stop_request_;
  std::jthread thread_;
};

// The small lane has its own threads, so that a heartbeat never waits for a bulk transfer. One more
// thread accepts connections and serves the control lane.
class ThreadedDiskServer final : public DiskServer {
 public:
  Result<> start_serving(const DiskServerOptions& options, const DiskAccessKey& key) {
    threads_per_lane_ = options.thread_count;
    while (reactors_.size() < (2 * threads_per_lane_) + 1) {
      reactors_.push_back(TRY(Reactor::create()));
    }
    const Environment environment = reactors_.back()->get_environment();
    image_ = TRY(open_file_image(options.image_directory, options.geometry, environment.random));
    target_ = TRY(DiskTarget::create(*image_, environment.random));
    TRY(target_->set_latency(options.latency, options.jitter));
    target_->set_limits(options.limits, environment.loop.get_time());
    std::unique_ptr<Listener> listener = TRY(environment.network.listen(options.listen_address));
    address_ = listener->get_address();

    for (const std::unique_ptr<Reactor>& reactor : reactors_) {
      services_.emplace_back(reactor->get_environment(),
                             std::bind_front(&Reactor::post, reactor.get()), *target_, key);
    }
    accept_scope_.emplace(environment.loop)
        .spawn(
            accept_disk_connections(environment, std::move(listener), key,
                                    std::bind_front(&ThreadedDiskServer::assign_connection, this)));
    for (const std::unique_ptr<Reactor>& reactor : reactors_) {
      threads_.emplace_back(*reactor);
    }
    return {};
  }

  [[nodiscard]] Address get_address() const override { return address_; }

 private:
  void assign_connection(std::unique_ptr<Connection> accepted, VerifiedDiskLogin login) {
    const DiskLane lane =
        login.identity.lane < DiskLane::kFirstStream ? login.identity.lane : DiskLane::kBulk;
    const auto lane_index = static_cast<size_t>(lane);
    size_t thread_index = lane_index * threads_per_lane_;
    if (lane != DiskLane::kControl) {
      thread_index += connection_counts_.at(lane_index)++ % threads_per_lane_;
    }
    Reactor& reactor = *reactors_[thread_index];
    const auto socket =
        std::make_shared<FileDescriptor>(dynamic_cast<TcpConnection&>(*accepted).release_socket());
    reactor.post([&reactor, &service = services_[thread_index], socket, login = std::move(login)] {
      Result<std::unique_ptr<Connection>> connection = reactor.adopt_socket(std::move(*socket));
      if (connection) {
        service.add_connection(std::move(*connection), login);
      } else {
        log_warning("{}", connection.error().to_string());
      }
    });
  }

  Address address_;
  size_t threads_per_lane_ = 0;
  std::array<size_t, 2> connection_counts_{};

  // Destruction stops the threads first, and the reactors outlive the syncs that post to them.
  std::vector<std::unique_ptr<Reactor>> reactors_;
  std::unique_ptr<Image> image_;
  std::unique_ptr<DiskTarget> target_;
  std::deque<DiskService> services_;
  std::optional<TaskScope> accept_scope_;
  std::deque<ReactorThread> threads_;
};

}  // namespace

Result<std::unique_ptr<DiskServer>> DiskServer::start(const DiskServerOptions& options) {
  if (options.thread_count == 0 || options.thread_count > kMaxThreadCount) {
    return make_error(EINVAL, "thread count {} is outside [1, {}]", options.thread_count,
                      kMaxThreadCount);
  }
  const DiskAccessKey key = TRY(load_disk_access_key(options.key_file));
  if (key == DiskAccessKey{}) {
    TRY(require_loopback_address(options.listen_address));
  }
  auto server = std::make_unique<ThreadedDiskServer>();
  TRY(server->start_serving(options, key));
  return server;
}

}  // namespace rollfs
