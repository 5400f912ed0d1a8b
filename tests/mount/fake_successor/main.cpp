// A new binary that fails at a chosen step of a live upgrade:
// fake_successor STEP FAULT handover daemon SOCKET MOUNTPOINT
#include <sys/prctl.h>

#include <csignal>

#include "daemon/upgrade/handover_protocol.h"

namespace rollfs {
namespace {

constexpr Duration kTimeout = 60s;

class FakeSuccessor {
 public:
  FakeSuccessor(std::string step, std::string fault, FileDescriptor socket)
      : step_(std::move(step)), fault_(std::move(fault)), channel_(std::move(socket)) {}

  Result<> run() {
    TRY(inject_fault("hello"));
    TRY(send_hello(kHandoverFormats.back()));
    TRY(receive_content(channel_, HandoverMessageType::kMountDescription, kTimeout));
    TRY(receive_content(channel_, HandoverMessageType::kNodeDescription, kTimeout));
    TRY(inject_fault("preflight"));
    TRY(channel_.send_message(HandoverMessageType::kAcceptance, {}, kTimeout));
    TRY(inject_fault("drain"));
    TRY(receive_content(channel_, HandoverMessageType::kNodeState, kTimeout));
    TRY(receive_content(channel_, HandoverMessageType::kMountState, kTimeout));
    return inject_fault("restore");
  }

 private:
  Result<> send_hello(uint32_t format) {
    StateWriter writer(kBaseHandoverFormat);
    writer.write(HandoverHello{::getpid(), "9.9.9", {format}});
    return channel_.send_message(HandoverMessageType::kHello, writer.take_state().value(),
                                 kTimeout);
  }

  // Fails if `step` is the chosen one.
  Result<> inject_fault(std::string_view step) {
    if (step != step_) {
      return {};
    }
    if (fault_ == "crash") {
      ::prctl(PR_SET_DUMPABLE, 0UL);
      std::abort();
    } else if (fault_ == "hang") {
      ::sleep(kTimeout / 1s);
    } else if (fault_ == "refuse") {
      TRY(channel_.send_message(HandoverMessageType::kRefusal,
                                encode_refusal({EINVAL, "injected refusal"}), kTimeout));
    } else if (fault_ == "incompatible") {
      TRY(send_hello(99));
    } else if (fault_ == "kill_daemon") {
      ::kill(::getppid(), SIGKILL);
    }
    return make_error(ECANCELED);
  }

  std::string step_;
  std::string fault_;
  HandoverChannel channel_;
};

}  // namespace
}  // namespace rollfs

int main(int argument_count, char** arguments) {
  using namespace rollfs;
  CHECK(argument_count == 7);
  FakeSuccessor successor(arguments[1], arguments[2], FileDescriptor(std::stoi(arguments[5])));
  return successor.run() ? EXIT_SUCCESS : EXIT_FAILURE;
}
