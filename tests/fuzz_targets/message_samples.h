// One message of each type, by channel.
#pragma once

#include "dlm/lock_codec.h"
#include "file_locks/file_lock_codec.h"
#include "fs/directory/scratch_time_exchange.h"
#include "fs/directory/term_message.h"
#include "fs/forwarding/forwarding_codec.h"
#include "fs/open_files/open_file_codec.h"
#include "fs/snapshot/snapshot_message.h"
#include "membership/messages.h"
#include "node/admin/growth_message.h"
#include "rpc/protocol_version.h"

namespace rollfs {

inline constexpr ProtocolVersion kSampleVersion = kSupportedVersions.back();

// `view` has a member, which the messages name.
std::vector<MembershipMessage> list_membership_samples(const View& view);
std::vector<LockMessage> list_lock_samples(LockName name, uint64_t epoch);
std::vector<FileLockMessage> list_file_lock_samples();
std::vector<ForwardingMessage> list_forwarding_samples(InodeId file);
std::vector<OpenFileMessage> list_open_file_samples(InodeId file);
std::vector<ScratchTimesMessage> list_scratch_times_samples();
std::vector<GrowthMessage> list_growth_samples();
std::vector<SnapshotMessage> list_snapshot_samples();
std::vector<TermMessage> list_term_samples(InodeId directory);

Bytes encode_sample(const MembershipMessage& message);
Bytes encode_sample(const LockMessage& message);
Bytes encode_sample(const ForwardingMessage& message);
Bytes encode_sample(const ScratchTimesMessage& message);

// Returns a view of the slots 0 to 2, each of which masters a third of the shards.
View make_sample_view();

}  // namespace rollfs
