#include "sim/simulated_network.h"

#include <list>
#include <map>

#include "base/probe.h"
#include "base/saved_state.h"
#include "runtime/sync.h"
#include "sim/seeded_random.h"

namespace rollfs {
namespace {

constexpr uint16_t kFirstEphemeralPort = 32768;
// As with kernel socket buffers, this much unreceived data does not count as queued.
constexpr size_t kSocketBufferSize = 256 * kKiB;

using Delivery = std::function<void()>;

// One direction of a connection.
struct Pipe : ListHook {
  void fail(int code) {
    if (error_code == 0) {
      error_code = code;
    }
    changed.notify_all();
  }

  Duration last_send_time = Duration::min();
  Duration last_arrival_time{};
  size_t unreceived_size = 0;
  std::list<Buffer> arrived_frames;
  bool is_established = false;
  int error_code = 0;  // Reported after `arrived_frames`. No frame arrives once it is set.
  WaitQueue changed;
};

// The path from one host to another.
class Link {
 public:
  Link(EventQueue& events, SeededRandom& random) : events_(events), random_(random) {}

  std::shared_ptr<Pipe> create_pipe() {
    auto pipe = std::make_shared<Pipe>();
    pipes_.push_back(*pipe);
    return pipe;
  }

  // Runs `delivery` after the link delay, and after the earlier deliveries of `pipe`.
  template <typename Function>
  void transmit(Pipe& pipe, Function delivery) {
    const Duration now = events_.get_time();
    if (std::exchange(pipe.last_send_time, now) != now) {
      pipe.last_arrival_time = std::max(pipe.last_arrival_time, now + generate_delay());
    }
    events_.schedule_event(pipe.last_arrival_time,
                           [this, delivery = std::move(delivery)]() mutable {
                             if (is_blocked_) {
                               held_deliveries_.emplace_back(std::move(delivery));
                             } else {
                               delivery();
                             }
                           });
  }

  void set_blocked(bool is_blocked) {
    is_blocked_ = is_blocked;
    if (!is_blocked) {
      for (const Delivery& delivery : std::exchange(held_deliveries_, {})) {
        delivery();
      }
    }
  }

  void reset_pipes() {
    for (Pipe& pipe : pipes_) {
      pipe.fail(ECONNRESET);
    }
  }

 private:
  // The rare long delay reorders the traffic of different connections.
  Duration generate_delay() {
    const bool is_outlier = random_.generate_below(64) == 0;
    return 50us + random_.generate_duration(is_outlier ? 1ms : 90us);
  }

  EventQueue& events_;
  SeededRandom& random_;
  bool is_blocked_ = false;
  std::vector<Delivery> held_deliveries_;
  IntrusiveList<Pipe> pipes_;
};

// Copies, so that the receiver shares no memory with the sender.
Buffer concatenate_buffers(const BufferList& buffers) {
  Buffer result = Buffer::allocate(get_total_size(buffers));
  auto output = result.get_mutable_span().begin();
  for (const Buffer& buffer : buffers) {
    output = std::ranges::copy(buffer.get_span(), output).out;
  }
  return result;
}

class SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(Address local_address, Link& link, std::shared_ptr<Pipe> outgoing,
                      std::shared_ptr<Pipe> incoming)
      : local_address_(std::move(local_address)),
        link_(link),
        outgoing_(std::move(outgoing)),
        incoming_(std::move(incoming)) {}

  ~SimulatedConnection() override {
    incoming_->fail(ECONNRESET);
    link_.transmit(*outgoing_, [pipe = outgoing_] { pipe->fail(ECONNRESET); });
  }

  void send(BufferList frame) override {
    count_probe("sim.frame_sent");
    Buffer bytes = concatenate_buffers(frame);
    outgoing_->unreceived_size += bytes.size();
    link_.transmit(*outgoing_, [pipe = outgoing_, bytes = std::move(bytes)]() mutable {
      if (pipe->error_code == 0) {
        pipe->arrived_frames.push_back(std::move(bytes));
        pipe->changed.notify_all();
      }
    });
  }

  Task<Result<Buffer>> receive() override {
    Pipe& pipe = *incoming_;
    while (true) {
      while (pipe.arrived_frames.empty()) {
        if (pipe.error_code != 0) {
          co_return make_error(pipe.error_code);
        }
        co_await pipe.changed.wait();
      }
      if (pipe.arrived_frames.front().size() > frame_size_limit_) {
        co_return make_frame_size_error(pipe.arrived_frames.front().size(), frame_size_limit_);
      }
      Buffer frame = std::move(pipe.arrived_frames.front());
      pipe.arrived_frames.pop_front();
      pipe.unreceived_size -= frame.size();
      if (frame_handler_ == nullptr || !frame_handler_->try_handle_frame(frame.get_span())) {
        co_return frame;
      }
    }
  }

  void set_frame_handler(FrameHandler& handler) override { frame_handler_ = &handler; }
  void set_frame_size_limit(size_t size) override { frame_size_limit_ = size; }
  [[nodiscard]] size_t get_queued_size() const override {
    return std::max(outgoing_->unreceived_size, kSocketBufferSize) - kSocketBufferSize;
  }
  [[nodiscard]] Address get_local_address() const override { return local_address_; }

 private:
  Address local_address_;
  Link& link_;
  std::shared_ptr<Pipe> outgoing_;
  std::shared_ptr<Pipe> incoming_;
  size_t frame_size_limit_ = kInitialFrameSizeLimit;
  FrameHandler* frame_handler_ = nullptr;
};

class SimulatedListener final : public Listener {
 public:
  using Registry = std::map<uint16_t, SimulatedListener*>;

  SimulatedListener(Registry& registry, Address address)
      : registry_(registry), address_(std::move(address)) {
    registry_[address_.port] = this;
  }
  ~SimulatedListener() override { registry_.erase(address_.port); }

  void add_connection(std::unique_ptr<Connection> connection) {
    backlog_.push_back(std::move(connection));
    connected_.notify_all();
  }

  Task<Result<std::unique_ptr<Connection>>> accept() override {
    while (backlog_.empty()) {
      co_await connected_.wait();
    }
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return connection;
  }

  [[nodiscard]] Address get_address() const override { return address_; }
  void save_state(StateWriter& writer) const override { writer.write(address_.port); }

 private:
  Registry& registry_;
  Address address_;
  std::list<std::unique_ptr<Connection>> backlog_;
  WaitQueue connected_;
};

class Topology;

class Host final : public Network {
 public:
  Host(Topology& topology, std::string name) : topology_(topology), name_(std::move(name)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    if (address.host != name_ && address.host != "0.0.0.0" && address.host != "::") {
      return make_error(EADDRNOTAVAIL, "listen on {}: the host is {}", address.to_string(), name_);
    }
    const uint16_t port = address.port != 0 ? address.port : allocate_port();
    if (listeners_.contains(port)) {
      return add_context({.code = EADDRINUSE}, "listen on " + address.to_string());
    }
    return std::make_unique<SimulatedListener>(listeners_, Address{address.host, port});
  }

  // The saved listener must have been destroyed in the same step.
  Result<std::unique_ptr<Listener>> restore_listener(StateReader& reader) override {
    return listen({name_, reader.read<uint16_t>()});
  }

  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override;

 private:
  uint16_t allocate_port() {
    while (true) {
      const uint16_t port = kFirstEphemeralPort + (allocated_port_count_++ % kFirstEphemeralPort);
      if (!listeners_.contains(port)) {
        return port;
      }
    }
  }

  // Answers the connection request that arrived on `incoming`.
  void answer_request(uint16_t port, Link& link, const std::shared_ptr<Pipe>& outgoing,
                      const std::shared_ptr<Pipe>& incoming) {
    const auto listener = listeners_.find(port);
    if (listener == listeners_.end()) {
      link.transmit(*outgoing, [outgoing] { outgoing->fail(ECONNREFUSED); });
      return;
    }
    link.transmit(*outgoing, [outgoing] {
      outgoing->is_established = true;
      outgoing->changed.notify_all();
    });
    listener->second->add_connection(
        std::make_unique<SimulatedConnection>(Address{name_, port}, link, outgoing, incoming));
  }

  Topology& topology_;
  std::string name_;
  SimulatedListener::Registry listeners_;
  uint32_t allocated_port_count_ = 0;
};

class Topology final : public SimulatedNetwork {
 public:
  Topology(EventQueue& events, uint64_t seed) : events_(events), random_(seed) {}

  Host& get_host(const std::string& host) override {
    return hosts_.try_emplace(host, *this, host).first->second;
  }

  Link& get_link(const std::string& source_host, const std::string& target_host) {
    return links_.try_emplace({source_host, target_host}, events_, random_).first->second;
  }

  void set_link_blocked(const std::string& source_host, const std::string& target_host,
                        bool is_blocked) override {
    get_link(source_host, target_host).set_blocked(is_blocked);
  }

  void reset_connections(const std::string& first_host, const std::string& second_host) override {
    get_link(first_host, second_host).reset_pipes();
    get_link(second_host, first_host).reset_pipes();
  }

 private:
  EventQueue& events_;
  SeededRandom random_;
  std::map<std::string, Host> hosts_;
  std::map<std::pair<std::string, std::string>, Link> links_;
};

Task<Result<std::unique_ptr<Connection>>> Host::connect(Address address) {
  Host& target = topology_.get_host(address.host);
  Link& link = topology_.get_link(name_, address.host);
  Link& reverse_link = topology_.get_link(address.host, name_);
  const std::shared_ptr<Pipe> outgoing = link.create_pipe();
  const std::shared_ptr<Pipe> incoming = reverse_link.create_pipe();
  // Created first, so that a cancellation closes the accepted end.
  auto connection = std::make_unique<SimulatedConnection>(Address{name_, allocate_port()}, link,
                                                          outgoing, incoming);
  link.transmit(*outgoing, [&target, &reverse_link, port = address.port, outgoing, incoming] {
    target.answer_request(port, reverse_link, incoming, outgoing);
  });
  while (!incoming->is_established) {
    if (incoming->error_code != 0) {
      co_return add_context({.code = incoming->error_code}, "connect to " + address.to_string());
    }
    co_await incoming->changed.wait();
  }
  co_return connection;
}

}  // namespace

std::unique_ptr<SimulatedNetwork> SimulatedNetwork::create(EventQueue& events, uint64_t seed) {
  return std::make_unique<Topology>(events, seed);
}

}  // namespace rollfs
