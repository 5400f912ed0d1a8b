// A Network decorator that injects latency and partitions.
#pragma once

#include <memory>
#include <vector>

#include "base/saved_state.h"
#include "runtime/environment.h"

namespace rollfs {

template <>
inline constexpr auto kStateFields<Address> = std::tuple(&Address::host, &Address::port);

// Selects the traffic that is held back, as TCP would during an outage, until a later filter
// releases it. Both directions together isolate the node.
struct TrafficFilter {
  bool blocks_outgoing = false;
  bool blocks_incoming = false;
  // The listening addresses of the affected peers (see Connection::set_peer_address). Empty
  // selects every connection.
  std::vector<Address> peers;

  static constexpr auto get_state_fields() {
    return std::tuple(&TrafficFilter::blocks_outgoing, &TrafficFilter::blocks_incoming,
                      &TrafficFilter::peers);
  }
};

inline const TrafficFilter kBlockAllPeers{.blocks_outgoing = true, .blocks_incoming = true};

class ImpairedNetwork : public Network {
 public:
  // Replaces the filter, also for established connections. `{}` restores all traffic.
  virtual void set_filter(TrafficFilter filter) = 0;
  [[nodiscard]] virtual const TrafficFilter& get_filter() const = 0;
};

// Wraps `environment.network` and adds `round_trip` to each connection that it opens. The whole
// delay is in the sending direction, so a round trip costs one timer wakeup instead of two. The
// result must outlive its listeners and connections.
std::unique_ptr<ImpairedNetwork> create_impaired_network(Environment environment,
                                                         Duration round_trip);

}  // namespace rollfs
