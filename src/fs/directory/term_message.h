// The messages of Channel::kDirectoryTerm. See docs/design/directory-terms.md.
#pragma once

#include "format/directory_term.h"

namespace rollfs {

enum class TermMessageKind : uint8_t {
  kAnnouncement = 0,  // Of durable tallies, to the server. The reply has the summary, if known.
  kQuery = 1,         // To the server. The reply has the summary, as one tally.
  kGather = 2,        // To all members. Each reply has that member's durable tallies.
  kFinalGather = 3,   // The same before a close. A further tally has the last scratch time.
  kReply = 4,
  kRefusal = 5,  // The sender repeats its request later.
};

struct TermMessage {
  ProtocolVersion version;
  TermMessageKind kind = TermMessageKind::kReply;
  uint64_t request_id = 0;
  uint64_t view_epoch = 0;  // Of the sender.
  TermId id;
  std::vector<Tally> tallies;

  bool operator==(const TermMessage&) const = default;
};

Bytes encode_term_message(const TermMessage& message);
Result<TermMessage> decode_term_message(ByteSpan bytes);

}  // namespace rollfs
