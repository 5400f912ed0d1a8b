#include "wal/record_chain.h"

#include "disk/block_device.h"

namespace rollfs {
namespace {

Task<Result<std::optional<RecordCopy>>> read_next_copy(RecordNumber origin, const Metadata& newer,
                                                       const RecordReader& read_record) {
  const RecordHistory history = get_record_history(newer);
  if (history.previous == 0) {
    co_return std::nullopt;
  }
  Metadata target = CO_TRY(co_await read_record(history.previous));
  std::optional<Metadata> content = open_record_copy(origin, newer, std::move(target));
  if (!content) {
    co_return std::nullopt;
  }
  co_return RecordCopy{
      history.previous, {get_record_history(*content).epoch, history.epoch}, std::move(*content)};
}

Failure make_missing_copy_error(RecordNumber number, Epoch snapshot) {
  return make_error(ESTALE, "record {} has no copy for snapshot {}", number, snapshot);
}

}  // namespace

Task<Result<std::optional<Metadata>>> find_record_at(RecordNumber number, Epoch snapshot,
                                                     RecordReader read_record) {
  Metadata content = CO_TRY(co_await read_record(number));
  while (get_record_history(content).epoch > snapshot) {
    if (get_record_history(content).previous == 0) {
      co_return std::nullopt;
    }
    std::optional<RecordCopy> copy = CO_TRY(co_await read_next_copy(number, content, read_record));
    if (!copy) {
      co_return make_missing_copy_error(number, snapshot);
    }
    content = std::move(copy->content);
  }
  co_return content;
}

Task<Result<Metadata>> read_record_at(RecordNumber number, Epoch snapshot,
                                      RecordReader read_record) {
  std::optional<Metadata> content =
      CO_TRY(co_await find_record_at(number, snapshot, std::move(read_record)));
  if (!content) {
    co_return make_missing_copy_error(number, snapshot);
  }
  co_return std::move(*content);
}

Task<Result<std::vector<RecordCopy>>> read_record_copies(RecordNumber number, Metadata head,
                                                         RecordReader read_record) {
  std::vector<RecordCopy> copies;
  while (true) {
    Result<std::optional<RecordCopy>> result =
        co_await read_next_copy(number, copies.empty() ? head : copies.back().content, read_record);
    if (!result && (result.error().code == kErrorCorrupt || result.error().code == kErrorMedium)) {
      co_return copies;
    }
    std::optional<RecordCopy> copy = CO_TRY(std::move(result));
    if (!copy) {
      co_return copies;
    }
    copies.push_back(std::move(*copy));
  }
}

}  // namespace rollfs
