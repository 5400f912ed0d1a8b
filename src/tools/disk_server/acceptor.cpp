#include "tools/disk_server/acceptor.h"

#include "base/log.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// A further connection is closed. Twice the connections of the most initiators that a disk serves.
constexpr size_t kMaxPendingLoginCount = 8192;

Task<> authenticate_connection(Environment environment, std::unique_ptr<Connection> connection,
                               DiskAccessKey key, LoginHandler handle_login) {
  Result<VerifiedDiskLogin> login =
      co_await run_with_timeout(environment.loop, kDiskHandshakeTimeout,
                                receive_disk_login(*connection, environment.random, key));
  if (login) {
    handle_login(std::move(connection), std::move(*login));
  } else {
    // A client that only needs its local address connects and closes without a login.
    if (login.error().code != ECONNRESET) {
      log_info("refused a disk connection: {}", login.error().to_string());
    }
    connection->send(encode_disk_response(0, Failure(login.error())));
  }
}

}  // namespace

Task<> accept_disk_connections(Environment environment, std::unique_ptr<Listener> listener,
                               DiskAccessKey key, LoginHandler handle_login) {
  TaskScope logins(environment.loop);
  while (true) {
    Result<std::unique_ptr<Connection>> connection = co_await listener->accept();
    if (!connection) {
      log_warning("{}", connection.error().to_string());
      co_await sleep_for(environment.loop, kAcceptRetryDelay);
    } else if (logins.get_task_count() < kMaxPendingLoginCount) {
      logins.spawn(authenticate_connection(environment, std::move(*connection), key, handle_login));
    }
  }
}

}  // namespace rollfs
