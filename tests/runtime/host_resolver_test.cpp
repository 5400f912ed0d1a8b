#include "runtime/host_resolver.h"

#include <atomic>
#include <semaphore>

#include "runtime/combinators.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::ElementsAre;

// A name server that answers one query for each permit, and fails all but the first.
struct MockNameServer {
  Result<HostResolver::Hosts> answer_query(const std::string& /*name*/) {
    const int index = query_count++;
    permits.acquire();
    return index == 0 ? Result<HostResolver::Hosts>({"127.0.0.2"}) : make_error(EHOSTUNREACH);
  }

  std::atomic<int> query_count = 0;
  std::counting_semaphore<> permits{0};
};

class HostResolverTest : public testing::Test {
 protected:
  ~HostResolverTest() override { server_->permits.release(10); }

  Result<HostResolver::Hosts> resolve_host(const std::string& host, Duration timeout = 60s) {
    return reactor_->run_for_result(
        run_with_timeout(reactor_->get_environment().loop, timeout, resolver_.resolve_host(host)));
  }

  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::shared_ptr<MockNameServer> server_ = std::make_shared<MockNameServer>();
  HostResolver resolver_{*reactor_, std::bind_front(&MockNameServer::answer_query, server_)};
};

TEST_F(HostResolverTest, LoopRunsWhileOneQueryServesAllCallers) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(get_error_code(resolve_host("disk", 10ms)), ETIMEDOUT);
  }
  EXPECT_THAT(resolve_host("::1").value(), ElementsAre("::1"));
  EXPECT_LE(server_->query_count, 1);
  server_->permits.release();
  EXPECT_THAT(resolve_host("disk").value(), ElementsAre("127.0.0.2"));
}

TEST_F(HostResolverTest, KeepsTheLastAnswerWhileTheServerFails) {
  server_->permits.release(3);
  ASSERT_OK(resolve_host("disk"));
  EXPECT_OK(resolve_host("disk"));
  EXPECT_EQ(get_error_code(resolve_host("other")), EHOSTUNREACH);
  EXPECT_THAT(resolve_host("disk").value(), ElementsAre("127.0.0.2"));
}

}  // namespace
}  // namespace rollfs
