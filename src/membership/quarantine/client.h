// The part of every member that requests quarantines and confirms those of others.
#pragma once

#include <set>

#include "membership/local_member.h"

namespace rollfs {

class QuarantineClient {
 public:
  QuarantineClient(MembershipContext& context, LocalMember& member)
      : context_(context), member_(member) {}

  // Returns once a coordinator has executed `request`, or the protocol lacks quarantines.
  Task<> send_request(QuarantineRequest request);

  void handle_message(NodeId sender, const QuarantineResponse& response);
  void handle_message(NodeId sender, const QuarantineQuery& query);

 private:
  MembershipContext& context_;
  LocalMember& member_;
  std::set<uint64_t> pending_ids_;
  WaitQueue response_arrived_;
};

}  // namespace rollfs
