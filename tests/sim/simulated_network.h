// The hosts of a simulation and the links between them.
#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "sim/event_queue.h"

namespace rollfs {

class SimulatedNetwork {
 public:
  static std::unique_ptr<SimulatedNetwork> create(EventQueue& events, uint64_t seed);
  virtual ~SimulatedNetwork() = default;

  // Returns the network as the processes on `host` use it.
  virtual Network& get_host(const std::string& host) = 0;
  // See Simulator for these two.
  virtual void set_link_blocked(const std::string& source_host, const std::string& target_host,
                                bool is_blocked) = 0;
  virtual void reset_connections(const std::string& first_host, const std::string& second_host) = 0;
};

}  // namespace rollfs
