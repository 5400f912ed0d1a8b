// The parts of SQLite's WAL index and of LMDB's files that the failure of a node leaves outdated.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace rollfs {

// Each `header` is the start of a file. This many bytes suffice.
inline constexpr size_t kSharedMemoryHeaderSize = 256;

// The threads that hold the two mutexes of an LMDB lock file, or 0.
struct LmdbThreads {
  uint32_t writer_id = 0;
  uint32_t reader_id = 0;
};
// Returns nothing for any other file.
std::optional<LmdbThreads> find_lmdb_threads(ByteSpan header);
// Returns the name of the data file in the directory of the lock file `lock_name`.
std::optional<std::string> find_lmdb_data_name(std::string_view lock_name);

// Returns the name of the write-ahead log in the directory of SQLite's index `index_name`.
std::optional<std::string> find_sqlite_log_name(std::string_view index_name);

// True for the index of SQLite and the lock file of LMDB, which hold no data of a user.
bool is_shared_memory_header(ByteSpan header);

// True for those and for the databases of both libraries, which ignore what a dead writer has left.
bool is_recoverable_file_header(ByteSpan header);

// An LMDB data file starts with two meta pages.
struct LmdbMetaPage {
  uint32_t page_size = 0;
  uint64_t transaction_id = 0;
};
std::optional<LmdbMetaPage> decode_lmdb_meta_page(ByteSpan header);

// Changes `header` so that the library runs its own recovery from the death of a writer. For LMDB,
// `last_transaction_id` is that of the newer meta page, or 0. Returns false if nothing has changed.
bool mark_writer_dead(MutableByteSpan header, uint64_t last_transaction_id);
// The same for the holder of LMDB's reader mutex.
bool mark_reader_dead(MutableByteSpan header);

}  // namespace rollfs
