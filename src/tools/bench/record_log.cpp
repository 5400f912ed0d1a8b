#include "tools/bench/record_log.h"

#include <fcntl.h>

#include <algorithm>

#include "tools/bench/bench_random.h"
#include "tools/bench/data_pattern.h"

namespace rollfs {
namespace {

// The higher bits of a sequence number are the index of its process.
constexpr int kCounterBitCount = 48;
constexpr size_t kFollowReadSize = 64 * kKiB;

// Includes the sequence number.
size_t get_record_size(uint64_t record_key) {
  return BenchRandom(record_key).generate_between(64, 512);
}

}  // namespace

Result<> RecordLog::create_file(BenchMount& mount) const {
  BenchFile file = TRY(mount.create_file(path_));
  TRY(file.sync());
  return file.close();
}

Result<BenchFile> RecordLog::open_for_append(BenchMount& mount) const {
  return mount.open_file(path_, O_WRONLY | O_APPEND);
}

Result<> RecordLog::append_record(BenchFile& file, MutableByteSpan buffer) {
  const uint64_t counter = record_count_++;
  const Le64 sequence_number = (process_index_ << kCounterBitCount) + counter;
  const uint64_t key = derive_key(key_, sequence_number);
  const MutableByteSpan record = buffer.first(get_record_size(key));
  std::ranges::copy(as_bytes(sequence_number), record.begin());
  generate_pattern(key, 0, record.subspan(sizeof(Le64)));
  const Result<> result = file.write_at(0, record);
  if (result) {
    ++appended_count_;
  } else {
    const std::scoped_lock lock(mutex_);
    failed_records_.insert(counter);
  }
  return result;
}

std::optional<uint64_t> RecordLog::read_record(ByteReader& reader) const {
  const uint64_t sequence_number = reader.read<Le64>();
  const uint64_t key = derive_key(key_, sequence_number);
  const ByteSpan payload = reader.read_bytes(get_record_size(key) - sizeof(Le64));
  if (reader.has_failed() || !verify_pattern(key, 0, payload)) {
    return std::nullopt;
  }
  return sequence_number;
}

Result<> RecordLog::verify_new_records(BenchFile& file, Cursor& cursor,
                                       MutableByteSpan buffer) const {
  const uint64_t min_record_count = appended_count_;
  const uint64_t size = TRY(file.get_size());
  Bytes contents;
  for (ByteSpan data = buffer; !data.empty() && cursor.offset + contents.size() < size;) {
    data = TRY(file.read_at(cursor.offset + contents.size(), buffer.first(kFollowReadSize)));
    append_bytes(contents, data);
  }
  // A read can end within a record, which the next call then reads again.
  ByteReader reader(contents);
  for (size_t unread_size = contents.size(); read_record(reader); ++cursor.record_count) {
    cursor.offset +=
        std::exchange(unread_size, reader.get_remaining().size()) - reader.get_remaining().size();
  }
  if (!reader.has_failed() || cursor.record_count < min_record_count) {
    return make_error(kErrorWrongData, "{}: record {} of at least {} is missing, torn or foreign",
                      file.get_full_path(), cursor.record_count, min_record_count);
  }
  return {};
}

Result<> RecordLog::verify_contents(ByteSpan contents) const {
  std::vector<bool> is_present(record_count_);
  for (ByteReader reader(contents); !reader.is_complete();) {
    const size_t offset = contents.size() - reader.get_remaining().size();
    const std::optional<uint64_t> record = read_record(reader);
    const uint64_t sequence_number = record.value_or(0);
    const bool is_own = sequence_number >> kCounterBitCount == process_index_;
    const uint64_t counter = sequence_number - (process_index_ << kCounterBitCount);
    if (!record || (is_own && counter >= is_present.size())) {
      return make_error(kErrorWrongData, "the record at offset {} is torn or foreign", offset);
    }
    if (!is_own) {
      continue;
    }
    if (is_present[counter]) {
      return make_error(kErrorWrongData, "record {} is duplicated at offset {}", counter, offset);
    }
    is_present[counter] = true;
  }
  for (uint64_t sequence_number = 0; sequence_number < is_present.size(); ++sequence_number) {
    if (!is_present[sequence_number] && !failed_records_.contains(sequence_number)) {
      return make_error(kErrorWrongData, "record {} of {} is lost", sequence_number,
                        is_present.size());
    }
  }
  return {};
}

Result<> RecordLog::verify_file(BenchMount& mount, MutableByteSpan buffer) const {
  BenchFile file = TRY(mount.open_file(path_, O_RDONLY));
  Bytes contents;
  for (ByteSpan data = buffer; !data.empty();) {
    data = TRY(file.read_at(contents.size(), buffer));
    append_bytes(contents, data);
  }
  if (const Result<> result = verify_contents(contents); !result) {
    return add_context(result.error(), file.get_full_path());
  }
  return file.close();
}

}  // namespace rollfs
