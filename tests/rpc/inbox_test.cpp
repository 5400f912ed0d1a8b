#include "rpc/inbox.h"

#include <gtest/gtest.h>

#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr NodeId kSender{.slot = 1, .incarnation = 1};

class InboxTest : public testing::Test {
 protected:
  void add_text(Channel channel, std::string_view text) {
    inbox_.add_message(kSender, channel, as_bytes(text));
  }

  SystemClock clock_;
  EventLoop loop_{clock_};
  Inbox inbox_{loop_, [](NodeId /*sender*/) { return true; }};
  std::string delivered_text_;
};

TEST_F(InboxTest, KeepsTheOrderOfAChannelWhoseHandlerIsSetDuringAPass) {
  inbox_.set_handler(Channel::kMembership, [this](NodeId /*sender*/, ByteSpan /*message*/) {
    inbox_.set_handler(Channel::kLock, [this](NodeId /*sender*/, ByteSpan message) {
      delivered_text_ += as_text(message);
      return Result<>();
    });
    return Result<>();
  });
  add_text(Channel::kLock, "first, ");
  add_text(Channel::kLock, "second, ");
  add_text(Channel::kMembership, "");
  add_text(Channel::kLock, "third");
  loop_.run_ready();
  EXPECT_EQ(delivered_text_, "first, second, third");
}

TEST_F(InboxTest, KeepsAMessageValidWhileItsHandlerAddsAnother) {
  inbox_.set_handler(Channel::kLock, [this](NodeId /*sender*/, ByteSpan message) {
    add_text(Channel::kWrite, std::string(kMiB, 'x'));
    delivered_text_ += as_text(message);
    return Result<>();
  });
  add_text(Channel::kLock, "message");
  loop_.run_ready();
  EXPECT_EQ(delivered_text_, "message");
}

}  // namespace
}  // namespace rollfs
