// Passes empty messages between the threads of a floor over UDP, with the latencies of the farm.
#pragma once

#include <netinet/in.h>

#include <array>
#include <functional>
#include <map>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace rollfs {

struct FloorMessage {
  struct Hop {
    in_port_t port = 0;
    Duration delay{0};  // Before that endpoint forwards the message.
  };

  uint64_t request_id = 0;  // 0 if no request waits for it.
  std::array<Hop, 5> hops;
  size_t hop_count = 0;
  size_t hop_index = 0;
};

// Only one thread may use it, except for get_port().
class FloorEndpoint {
 public:
  static Result<FloorEndpoint> create();

  [[nodiscard]] in_port_t get_port() const { return port_; }
  Result<> watch_descriptor(int descriptor);
  void send_message(const FloorMessage& message) const;
  // Waits for an event, forwards the messages that are due, and passes the `request_id` of those
  // that end here to `handle_arrival`. Returns true if the watched descriptor is readable.
  bool poll_events(const std::function<void(uint64_t)>& handle_arrival);

 private:
  FloorEndpoint() = default;

  void receive_messages(const std::function<void(uint64_t)>& handle_arrival);

  FileDescriptor socket_;
  FileDescriptor epoll_;
  in_port_t port_ = 0;
  std::multimap<TimePoint, FloorMessage> delayed_messages_;
};

}  // namespace rollfs
