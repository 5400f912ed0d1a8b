#include "fs/shared_memory/shared_memory_formats.h"

#include <linux/futex.h>
#include <pthread.h>

#include <algorithm>
#include <array>

namespace rollfs {
namespace {

// All structures have the byte order and the layout of the machine.

// The start of WalIndexHdr in SQLite's wal.c.
struct WalIndexHeader {
  uint32_t version;
  uint32_t unused;
  uint32_t change_count;
  uint8_t is_initialized;
};
constexpr uint32_t kWalIndexVersion = 3'007'000;

// The start of MDB_txninfo in LMDB 0.9.
struct LmdbLockHeader {
  uint32_t magic;
  uint32_t format;
  pthread_mutex_t reader_mutex;
  uint64_t transaction_id;
  uint32_t reader_count;
  alignas(64) pthread_mutex_t writer_mutex;
};
constexpr uint32_t kLmdbMagic = 0xBEEFC0DE;
constexpr uint32_t kLmdbLockFormat = 0x10001;
constexpr int kSharedRobustMutexKind = 0x90;  // In glibc.

// MDB_page and MDB_meta in LMDB 0.9.
struct LmdbMetaHeader {
  std::array<std::byte, 16> page_header;
  uint32_t magic;
  uint32_t version;
  uint64_t address;
  uint64_t map_size;
  uint32_t page_size;
  std::array<std::byte, 92> databases;
  uint64_t last_page;
  uint64_t transaction_id;
};
constexpr uint32_t kLmdbDataVersion = 1;

template <typename T>
std::optional<T> copy_header(ByteSpan header) {
  static_assert(sizeof(T) <= kSharedMemoryHeaderSize);
  if (header.size() < sizeof(T)) {
    return std::nullopt;
  }
  T value{};
  std::memcpy(&value, header.data(), sizeof(T));
  return value;
}

bool is_wal_index(ByteSpan header) {
  const auto index = copy_header<WalIndexHeader>(header);
  return index && index->version == kWalIndexVersion;
}

// The kinds of the mutexes rule out the layouts of other ABIs and C libraries.
std::optional<LmdbLockHeader> decode_lmdb_lock_header(ByteSpan header) {
  const auto lock = copy_header<LmdbLockHeader>(header);
  return lock && lock->magic == kLmdbMagic && lock->format == kLmdbLockFormat &&
                 lock->reader_mutex.__data.__kind == kSharedRobustMutexKind &&
                 lock->writer_mutex.__data.__kind == kSharedRobustMutexKind
             ? lock
             : std::nullopt;
}

uint32_t get_futex(const pthread_mutex_t& mutex) {
  return static_cast<uint32_t>(mutex.__data.__lock);
}

template <typename T>
void set_field(MutableByteSpan header, size_t offset, T value) {
  std::memcpy(&header[offset], &value, sizeof(value));
}

// As the kernel does when the owner of a robust futex exits. Returns false if it has no owner.
bool mark_owner_dead(MutableByteSpan header, size_t offset, uint32_t futex) {
  if ((futex & FUTEX_TID_MASK) == 0) {
    return false;
  }
  set_field<uint32_t>(header, offset, (futex & FUTEX_WAITERS) | FUTEX_OWNER_DIED);
  return true;
}

}  // namespace

std::optional<LmdbThreads> find_lmdb_threads(ByteSpan header) {
  const std::optional<LmdbLockHeader> lock = decode_lmdb_lock_header(header);
  if (!lock) {
    return std::nullopt;
  }
  return LmdbThreads{.writer_id = get_futex(lock->writer_mutex) & FUTEX_TID_MASK,
                     .reader_id = get_futex(lock->reader_mutex) & FUTEX_TID_MASK};
}

std::optional<std::string> find_lmdb_data_name(std::string_view lock_name) {
  constexpr std::string_view kSuffix = "-lock";  // With MDB_NOSUBDIR.
  if (lock_name.ends_with(kSuffix) && lock_name != kSuffix) {
    return std::string(lock_name.substr(0, lock_name.size() - kSuffix.size()));
  }
  return lock_name == "lock.mdb" ? std::optional<std::string>("data.mdb") : std::nullopt;
}

std::optional<std::string> find_sqlite_log_name(std::string_view index_name) {
  constexpr std::string_view kSuffix = "-shm";
  if (!index_name.ends_with(kSuffix)) {
    return std::nullopt;
  }
  return std::string(index_name.substr(0, index_name.size() - kSuffix.size())) + "-wal";
}

bool is_shared_memory_header(ByteSpan header) {
  return is_wal_index(header) || decode_lmdb_lock_header(header);
}

bool is_recoverable_file_header(ByteSpan header) {
  constexpr auto kSqliteMagic = std::to_array("SQLite format 3");
  return is_shared_memory_header(header) || decode_lmdb_meta_page(header) ||
         copy_header<std::array<char, kSqliteMagic.size()>>(header) == kSqliteMagic;
}

std::optional<LmdbMetaPage> decode_lmdb_meta_page(ByteSpan header) {
  const auto meta = copy_header<LmdbMetaHeader>(header);
  if (!meta || meta->magic != kLmdbMagic || meta->version != kLmdbDataVersion) {
    return std::nullopt;
  }
  return LmdbMetaPage{meta->page_size, meta->transaction_id};
}

bool mark_writer_dead(MutableByteSpan header, uint64_t last_transaction_id) {
  if (is_wal_index(header)) {
    // SQLite takes this for a torn header, and rebuilds the index from the WAL.
    set_field(header, offsetof(WalIndexHeader, is_initialized), uint8_t{0});
    return true;
  }
  const std::optional<LmdbLockHeader> lock = decode_lmdb_lock_header(header);
  if (!lock) {
    return false;
  }
  // LMDB does this only in the next writer, and only if the lock of the mutex was not lost.
  const bool is_outdated = lock->transaction_id < last_transaction_id;
  if (is_outdated) {
    set_field(header, offsetof(LmdbLockHeader, transaction_id), last_transaction_id);
  }
  return mark_owner_dead(header, offsetof(LmdbLockHeader, writer_mutex),
                         get_futex(lock->writer_mutex)) ||
         is_outdated;
}

bool mark_reader_dead(MutableByteSpan header) {
  const std::optional<LmdbLockHeader> lock = decode_lmdb_lock_header(header);
  return lock && mark_owner_dead(header, offsetof(LmdbLockHeader, reader_mutex),
                                 get_futex(lock->reader_mutex));
}

}  // namespace rollfs
