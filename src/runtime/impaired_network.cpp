#include "runtime/impaired_network.h"

#include <list>

#include "runtime/task_scope.h"

namespace rollfs {
namespace {

class Link;

// The impairments of one network, shared by its connections.
class Impairment {
 public:
  Impairment(EventLoop& loop, Duration delay) : loop_(loop), delay_(delay), sender_(loop) {
    sender_.spawn_inline(send_delayed_frames());
  }

  [[nodiscard]] bool has_delay() const { return delay_ != 0s; }
  [[nodiscard]] const TrafficFilter& get_filter() const { return filter_; }
  [[nodiscard]] bool blocks_outgoing(const Address& peer) const {
    return filter_.blocks_outgoing && selects_peer(peer);
  }
  [[nodiscard]] bool blocks_incoming(const Address& peer) const {
    return filter_.blocks_incoming && selects_peer(peer);
  }
  void set_filter(TrafficFilter filter) {
    filter_ = std::move(filter);
    filter_changed_.notify_all();
  }
  Suspension wait_for_filter_change() { return filter_changed_.wait(); }

  // Passes a copy of `frame` to Link::forward_frame() after the delay.
  void delay_frame(std::shared_ptr<Link> link, ByteSpan frame) {
    if (spare_frames_.empty()) {
      spare_frames_.emplace_back();
    }
    DelayedFrame& delayed = spare_frames_.front();
    delayed.send_time = loop_.get_time() + delay_;
    delayed.link = std::move(link);
    delayed.bytes.assign(frame.begin(), frame.end());
    frames_.splice(frames_.end(), spare_frames_, spare_frames_.begin());
    frame_added_.notify_all();
  }

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  struct DelayedFrame {
    TimePoint send_time;
    std::shared_ptr<Link> link;
    Bytes bytes;
  };

  static constexpr size_t kMaxSpareFrameCount = 32;
  static constexpr size_t kMaxSpareFrameSize = 4 * kKiB;

  [[nodiscard]] bool selects_peer(const Address& peer) const {
    return filter_.peers.empty() || std::ranges::find(filter_.peers, peer) != filter_.peers.end();
  }
  Task<> send_delayed_frames();

  EventLoop& loop_;
  Duration delay_;
  TrafficFilter filter_;
  WaitQueue filter_changed_;
  std::list<DelayedFrame> frames_;  // Of all links, in the order of `send_time`.
  std::list<DelayedFrame> spare_frames_;
  WaitQueue frame_added_;
  TaskScope sender_;
};

// Applies the filter to one connection. Outlives its ImpairedConnection until the delayed frames
// are sent. Frames that are still blocked then are lost.
class Link final : private FrameHandler {
 public:
  Link(Impairment& impairment, std::unique_ptr<Connection> connection, Address peer)
      : impairment_(impairment),
        connection_(std::move(connection)),
        peer_(std::move(peer)),
        sender_(impairment.get_loop()) {}

  [[nodiscard]] Connection& get_connection() const { return *connection_; }
  [[nodiscard]] size_t get_queued_size() const { return queued_size_; }
  void add_queued_size(size_t size) { queued_size_ += size; }
  void set_peer(const Address& peer) { peer_ = peer; }
  [[nodiscard]] bool is_blocked() const {
    return is_blocked_ || impairment_.blocks_outgoing(peer_);
  }

  // Sends `frame` once the filter permits it. Its size has been added to the queued size.
  void forward_frame(ByteSpan frame) {
    if (!is_blocked()) {
      queued_size_ -= frame.size();
      connection_->send_copy(frame);
      return;
    }
    blocked_frames_.push_back(Buffer::copy_from(frame));
    if (!std::exchange(is_blocked_, true)) {
      sender_.spawn_inline(send_blocked_frames());
    }
  }

  Task<Result<Buffer>> receive_frame() {
    if (!held_result_) {
      held_result_ = co_await connection_->receive();
    }
    while (impairment_.blocks_incoming(peer_)) {
      co_await impairment_.wait_for_filter_change();
    }
    co_return *std::exchange(held_result_, std::nullopt);
  }

  void set_frame_handler(FrameHandler& handler) {
    frame_handler_ = &handler;
    connection_->set_frame_handler(*this);
  }

 private:
  bool try_handle_frame(ByteSpan frame) override {
    return !impairment_.blocks_incoming(peer_) && frame_handler_->try_handle_frame(frame);
  }

  Task<> send_blocked_frames() {
    while (impairment_.blocks_outgoing(peer_)) {
      co_await impairment_.wait_for_filter_change();
    }
    for (Buffer& frame : std::exchange(blocked_frames_, {})) {
      queued_size_ -= frame.size();
      connection_->send({std::move(frame)});
    }
    is_blocked_ = false;
  }

  Impairment& impairment_;
  std::unique_ptr<Connection> connection_;
  FrameHandler* frame_handler_ = nullptr;
  size_t queued_size_ = 0;   // Of the delayed and the blocked frames.
  bool is_blocked_ = false;  // There are blocked frames.
  Address peer_;
  std::vector<Buffer> blocked_frames_;
  std::optional<Result<Buffer>> held_result_;  // Survives the cancellation of receive_frame().
  TaskScope sender_;
};

Task<> Impairment::send_delayed_frames() {
  while (true) {
    while (frames_.empty()) {
      co_await frame_added_.wait();
    }
    DelayedFrame& frame = frames_.front();
    if (frame.send_time > loop_.get_time()) {
      co_await sleep_until(frame.send_time);
    }
    std::exchange(frame.link, nullptr)->forward_frame(frame.bytes);
    if (spare_frames_.size() < kMaxSpareFrameCount && frame.bytes.size() <= kMaxSpareFrameSize) {
      spare_frames_.splice(spare_frames_.begin(), frames_, frames_.begin());
    } else {
      frames_.pop_front();
    }
  }
}

class ImpairedConnection final : public Connection {
 public:
  ImpairedConnection(Impairment& impairment, std::unique_ptr<Connection> connection, Address peer,
                     bool is_delayed)
      : impairment_(impairment),
        link_(std::make_shared<Link>(impairment, std::move(connection), std::move(peer))),
        is_delayed_(is_delayed) {}

  void send(BufferList frame) override {
    if (!is_delayed_ && !link_->is_blocked()) {
      link_->get_connection().send(std::move(frame));
      return;
    }
    Bytes bytes;
    for (const Buffer& buffer : frame) {
      append_bytes(bytes, buffer.get_span());
    }
    send_copy(bytes);
  }

  void send_copy(ByteSpan frame) override {
    link_->add_queued_size(frame.size());
    if (is_delayed_) {
      impairment_.delay_frame(link_, frame);
    } else {
      link_->forward_frame(frame);
    }
  }

  Task<Result<Buffer>> receive() override { return link_->receive_frame(); }
  void set_frame_handler(FrameHandler& handler) override { link_->set_frame_handler(handler); }
  void set_frame_size_limit(size_t size) override {
    link_->get_connection().set_frame_size_limit(size);
  }
  [[nodiscard]] size_t get_queued_size() const override {
    return link_->get_queued_size() + link_->get_connection().get_queued_size();
  }
  [[nodiscard]] Address get_local_address() const override {
    return link_->get_connection().get_local_address();
  }
  void set_peer_address(const Address& address) override { link_->set_peer(address); }

 private:
  Impairment& impairment_;
  std::shared_ptr<Link> link_;
  bool is_delayed_;
};

class ImpairedListener final : public Listener {
 public:
  ImpairedListener(Impairment& impairment, std::unique_ptr<Listener> listener)
      : impairment_(impairment), listener_(std::move(listener)) {}

  Task<Result<std::unique_ptr<Connection>>> accept() override {
    std::unique_ptr<Connection> connection = CO_TRY(co_await listener_->accept());
    co_return std::make_unique<ImpairedConnection>(impairment_, std::move(connection), Address{},
                                                   /*is_delayed=*/false);
  }

  [[nodiscard]] Address get_address() const override { return listener_->get_address(); }
  void save_state(StateWriter& writer) const override { listener_->save_state(writer); }

 private:
  Impairment& impairment_;
  std::unique_ptr<Listener> listener_;
};

class NetworkDecorator final : public ImpairedNetwork {
 public:
  NetworkDecorator(Environment environment, Duration round_trip)
      : network_(environment.network), impairment_(environment.loop, round_trip) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    std::unique_ptr<Listener> listener = TRY(network_.listen(address));
    return std::make_unique<ImpairedListener>(impairment_, std::move(listener));
  }

  Result<std::unique_ptr<Listener>> restore_listener(StateReader& reader) override {
    std::unique_ptr<Listener> listener = TRY(network_.restore_listener(reader));
    return std::make_unique<ImpairedListener>(impairment_, std::move(listener));
  }

  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override {
    // Establishing or refusing a connection takes a round trip.
    while (impairment_.blocks_outgoing(address) || impairment_.blocks_incoming(address)) {
      co_await impairment_.wait_for_filter_change();
    }
    std::unique_ptr<Connection> connection = CO_TRY(co_await network_.connect(address));
    co_return std::make_unique<ImpairedConnection>(impairment_, std::move(connection),
                                                   std::move(address), impairment_.has_delay());
  }

  [[nodiscard]] const TrafficFilter& get_filter() const override {
    return impairment_.get_filter();
  }

  void set_filter(TrafficFilter filter) override { impairment_.set_filter(std::move(filter)); }

 private:
  Network& network_;
  Impairment impairment_;
};

}  // namespace

std::unique_ptr<ImpairedNetwork> create_impaired_network(Environment environment,
                                                         Duration round_trip) {
  return std::make_unique<NetworkDecorator>(environment, round_trip);
}

}  // namespace rollfs
