// The copy that keeps an earlier state of a record, its origin, for snapshots.
#pragma once

#include "format/record_history.h"
#include "format/sector.h"

namespace rollfs {

bool is_record_copy(MetadataType type);

// Accepts any sector, also a copy. The history is empty if the sector has none.
RecordHistory get_record_history(const Metadata& record);
// Returns the payload of a kFreeRecord.
Bytes encode_free_record(RecordHistory history);

// `record` is an inode, a directory index, a bucket or a times record.
Metadata make_record_copy(RecordNumber origin, Metadata record);
// Replaces RecordHistory::previous of `copy`, which is not 0.
void set_previous_copy(Metadata& copy, RecordNumber previous);

// `newer` is the content of `origin`, or an earlier result, and its history points to `target`.
// Returns the state that `target` keeps, with the type of the origin. Returns nothing if the link
// is stale: the copy has been freed, and its record may have any content.
std::optional<Metadata> open_record_copy(RecordNumber origin, const Metadata& newer,
                                         Metadata target);

}  // namespace rollfs
