// Follows the links from a record to its copies for snapshots.
#pragma once

#include <functional>

#include "format/record_copy.h"
#include "runtime/task.h"

namespace rollfs {

// Fails with kErrorCorrupt for a number that is not that of a record.
using RecordReader = std::function<Task<Result<Metadata>>(RecordNumber)>;

struct RecordCopy {
  RecordNumber number = 0;
  EpochRange epochs;  // The snapshots in it have this state of the origin.
  Metadata content;   // With the type of the origin.
};

// Returns the content of record `number` in `snapshot`, or nothing if its oldest state is newer.
// Fails with ESTALE at a link to a freed copy: the record was not in use then, or a concurrent
// prune has yet to redirect the link.
Task<Result<std::optional<Metadata>>> find_record_at(RecordNumber number, Epoch snapshot,
                                                     RecordReader read_record);
// As find_record_at(), with ESTALE instead of nothing.
Task<Result<Metadata>> read_record_at(RecordNumber number, Epoch snapshot,
                                      RecordReader read_record);

// Returns the copies of record `number`, whose content is `head`, newest first. A damaged record
// ends the chain, since a stale link can lead to it.
Task<Result<std::vector<RecordCopy>>> read_record_copies(RecordNumber number, Metadata head,
                                                         RecordReader read_record);

}  // namespace rollfs
