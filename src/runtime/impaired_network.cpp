#include "runtime/impaired_network.h"

#include <boost/container/deque.hpp>

#include "runtime/task_scope.h"

namespace rollfs {
namespace {

// The impairments of one network, shared by its connections.
struct Impairment {
  explicit Impairment(EventLoop& event_loop) : loop(event_loop), senders(event_loop) {}

  [[nodiscard]] bool selects_peer(const Address& peer) const {
    return filter.peers.empty() || std::ranges::find(filter.peers, peer) != filter.peers.end();
  }
  [[nodiscard]] bool blocks_outgoing(const Address& peer) const {
    return filter.blocks_outgoing && selects_peer(peer);
  }
  [[nodiscard]] bool blocks_incoming(const Address& peer) const {
    return filter.blocks_incoming && selects_peer(peer);
  }

  EventLoop& loop;
  TrafficFilter filter;
  WaitQueue filter_changed;
  TaskScope senders;
};

// Outlives its ImpairedConnection until the delayed frames are sent.
struct DelayLine {
  struct DelayedFrame {
    TimePoint send_time;
    BufferList buffers;
  };

  std::unique_ptr<Connection> connection;
  Address peer;
  boost::container::deque<DelayedFrame> frames;  // A sender task runs while there is any.
  size_t queued_size = 0;
};

Task<> send_delayed_frames(Impairment& impairment, std::shared_ptr<DelayLine> line) {
  while (!line->frames.empty()) {
    DelayLine::DelayedFrame& frame = line->frames.front();
    if (frame.send_time > impairment.loop.get_time()) {
      co_await sleep_until(frame.send_time);
    } else if (impairment.blocks_outgoing(line->peer)) {
      if (line.use_count() == 1) {
        co_return;  // Closed during a partition, which loses the frames.
      }
      co_await impairment.filter_changed.wait();
    } else {
      line->queued_size -= get_total_size(frame.buffers);
      line->connection->send(std::move(frame.buffers));
      line->frames.pop_front();
    }
  }
}

class ImpairedConnection final : public Connection {
 public:
  ImpairedConnection(Impairment& impairment, std::unique_ptr<Connection> connection, Address peer,
                     Duration send_delay)
      : impairment_(impairment), send_delay_(send_delay), line_(std::make_shared<DelayLine>()) {
    line_->connection = std::move(connection);
    line_->peer = std::move(peer);
  }

  // Lets a blocked sender task end.
  ~ImpairedConnection() override {
    if (!line_->frames.empty()) {
      impairment_.filter_changed.notify_all();
    }
  }

  void send(BufferList frame) override {
    const bool has_sender = !line_->frames.empty();
    if (!has_sender && send_delay_ == 0s && !impairment_.blocks_outgoing(line_->peer)) {
      line_->connection->send(std::move(frame));
      return;
    }
    line_->queued_size += get_total_size(frame);
    line_->frames.push_back({impairment_.loop.get_time() + send_delay_, std::move(frame)});
    if (!has_sender) {
      impairment_.senders.spawn_inline(send_delayed_frames(impairment_, line_));
    }
  }

  Task<Result<Buffer>> receive() override {
    if (!held_result_) {
      held_result_ = co_await line_->connection->receive();
    }
    while (impairment_.blocks_incoming(line_->peer)) {
      co_await impairment_.filter_changed.wait();
    }
    co_return *std::exchange(held_result_, std::nullopt);
  }

  void set_frame_size_limit(size_t size) override { line_->connection->set_frame_size_limit(size); }
  [[nodiscard]] size_t get_queued_size() const override {
    return line_->queued_size + line_->connection->get_queued_size();
  }
  [[nodiscard]] Address get_local_address() const override {
    return line_->connection->get_local_address();
  }
  void set_peer_address(const Address& address) override { line_->peer = address; }

 private:
  Impairment& impairment_;
  Duration send_delay_;
  std::shared_ptr<DelayLine> line_;
  std::optional<Result<Buffer>> held_result_;  // Survives the cancellation of receive().
};

class ImpairedListener final : public Listener {
 public:
  ImpairedListener(Impairment& impairment, std::unique_ptr<Listener> listener)
      : impairment_(impairment), listener_(std::move(listener)) {}

  Task<Result<std::unique_ptr<Connection>>> accept() override {
    std::unique_ptr<Connection> connection = CO_TRY(co_await listener_->accept());
    co_return std::make_unique<ImpairedConnection>(impairment_, std::move(connection), Address{},
                                                   0s);
  }

  [[nodiscard]] Address get_address() const override { return listener_->get_address(); }
  void save_state(SnapshotWriter& writer) const override { listener_->save_state(writer); }

 private:
  Impairment& impairment_;
  std::unique_ptr<Listener> listener_;
};

class NetworkDecorator final : public ImpairedNetwork {
 public:
  NetworkDecorator(Environment environment, Duration round_trip)
      : network_(environment.network), round_trip_(round_trip), impairment_(environment.loop) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    std::unique_ptr<Listener> listener = TRY(network_.listen(address));
    return std::make_unique<ImpairedListener>(impairment_, std::move(listener));
  }

  Result<std::unique_ptr<Listener>> restore_listener(SnapshotReader& reader) override {
    std::unique_ptr<Listener> listener = TRY(network_.restore_listener(reader));
    return std::make_unique<ImpairedListener>(impairment_, std::move(listener));
  }

  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override {
    // Establishing or refusing a connection takes a round trip.
    while (impairment_.blocks_outgoing(address) || impairment_.blocks_incoming(address)) {
      co_await impairment_.filter_changed.wait();
    }
    std::unique_ptr<Connection> connection = CO_TRY(co_await network_.connect(address));
    co_return std::make_unique<ImpairedConnection>(impairment_, std::move(connection),
                                                   std::move(address), round_trip_);
  }

  [[nodiscard]] const TrafficFilter& get_filter() const override { return impairment_.filter; }

  void set_filter(TrafficFilter filter) override {
    impairment_.filter = std::move(filter);
    impairment_.filter_changed.notify_all();
  }

 private:
  Network& network_;
  Duration round_trip_;
  Impairment impairment_;
};

}  // namespace

std::unique_ptr<ImpairedNetwork> create_impaired_network(Environment environment,
                                                         Duration round_trip) {
  return std::make_unique<NetworkDecorator>(environment, round_trip);
}

}  // namespace rollfs
