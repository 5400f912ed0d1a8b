// The production Network.
#pragma once

#include "runtime/host_resolver.h"
#include "runtime/tcp_connection.h"

namespace rollfs {

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(Reactor& reactor) : reactor_(reactor), resolver_(reactor) {}

  // Blocks if the host is a name.
  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Result<std::unique_ptr<Listener>> restore_listener(StateReader& reader) override;
  // Tries each address of the host in turn.
  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override;
  Result<std::unique_ptr<Connection>> adopt_socket(FileDescriptor descriptor);

  // Writes the queued frames of every connection. Called once per iteration of the event loop.
  void flush_connections();
  void shut_down_connections();

 private:
  Reactor& reactor_;
  HostResolver resolver_;
  TcpContext context_;
};

}  // namespace rollfs
