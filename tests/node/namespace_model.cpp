#include "node/namespace_model.h"

#include <sys/stat.h>

#include <algorithm>

namespace rollfs {
namespace {

using enum OperationKind;

bool is_directory(FileToken token) { return S_ISDIR(get_file_type(token)); }

class ErrorList {
 public:
  ErrorList& add_if(bool condition, int code) {
    if (condition) {
      codes_.push_back(code);
    }
    return *this;
  }
  std::vector<int> take_codes() { return std::move(codes_); }

 private:
  std::vector<int> codes_;
};

}  // namespace

FileToken NamespaceModel::get_entry(EntryKey key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? kNoFile : entry->second;
}

bool NamespaceModel::is_linked(FileToken token) const {
  return is_permanent(token) ||
         std::ranges::any_of(entries_, [&](const auto& entry) { return entry.second == token; });
}

bool NamespaceModel::has_entries(FileToken directory) const {
  const auto entry = entries_.lower_bound({.directory = directory});
  return entry != entries_.end() && entry->first.directory == directory;
}

bool NamespaceModel::is_within(FileToken directory, FileToken ancestor) const {
  for (size_t depth = 0; depth <= entries_.size() && directory != ancestor; ++depth) {
    const auto parent = std::ranges::find_if(
        entries_, [&](const auto& entry) { return entry.second == directory; });
    if (parent == entries_.end()) {
      return false;
    }
    directory = parent->first.directory;
  }
  return directory == ancestor;
}

std::vector<int> NamespaceModel::list_errors(const Operation& operation) const {
  const FileToken existing = get_entry(operation.key);
  ErrorList errors;
  switch (operation.kind) {
    case kLookup:
      errors.add_if(existing == kNoFile, ENOENT);
      break;
    case kLink:
      errors.add_if(!is_linked(operation.token), ENOENT);
      [[fallthrough]];
    case kCreate:
      errors.add_if(existing != kNoFile, EEXIST);
      [[fallthrough]];
    case kOpenOrCreate:
      errors.add_if(!is_linked(operation.key.directory), ENOENT);
      break;
    case kUnlink:
      errors.add_if(existing == kNoFile, ENOENT).add_if(is_directory(existing), EISDIR);
      break;
    case kRemoveDirectory:
      errors.add_if(existing == kNoFile, ENOENT)
          .add_if(existing != kNoFile && !is_directory(existing), ENOTDIR)
          .add_if(has_entries(existing), ENOTEMPTY);
      break;
    case kRename:
      return list_rename_errors(operation);
    default:
      break;
  }
  return errors.take_codes();
}

std::vector<int> NamespaceModel::list_rename_errors(const Operation& operation) const {
  const FileToken source = get_entry(operation.key);
  const FileToken target = get_entry(operation.target_key);
  const RenameMode mode = operation.rename_mode;
  const bool has_both = source != kNoFile && target != kNoFile;
  const bool is_replacing = mode == RenameMode::kReplace && has_both && source != target;
  const bool is_exchanging = mode == RenameMode::kExchange;
  return ErrorList()
      .add_if(source == kNoFile || !is_linked(operation.target_key.directory) ||
                  (is_exchanging && target == kNoFile),
              ENOENT)
      .add_if(mode == RenameMode::kNoReplace && target != kNoFile, EEXIST)
      .add_if(is_within(operation.target_key.directory, source) ||
                  (is_exchanging && is_within(operation.key.directory, target)),
              EINVAL)
      .add_if(is_replacing && is_directory(source) && !is_directory(target), ENOTDIR)
      .add_if(is_replacing && !is_directory(source) && is_directory(target), EISDIR)
      .add_if(is_replacing && has_entries(target), ENOTEMPTY)
      // As in Linux, a target that contains the source is reported whatever the type of the source.
      .add_if(!is_exchanging && is_within(operation.key.directory, target), ENOTEMPTY)
      .take_codes();
}

bool NamespaceModel::apply_operation(const Operation& operation) {
  const std::vector<int> errors = list_errors(operation);
  if (!operation.is_outcome_known || operation.error_code == 0) {
    return errors.empty() && apply_success(operation);
  }
  return std::ranges::count(errors, operation.error_code) > 0;
}

bool NamespaceModel::apply_success(const Operation& operation) {
  const FileToken existing = get_entry(operation.key);
  switch (operation.kind) {
    case kLookup:
      return operation.result_token == existing;
    case kListEntry:
      return get_file_type(operation.result_token) == get_file_type(existing);
    case kOpenOrCreate:
      if (existing != kNoFile) {
        return operation.result_token == existing;
      }
      [[fallthrough]];
    case kCreate:
    case kLink:
      set_entry(operation.key, operation.token);
      return !operation.is_outcome_known || operation.result_token == operation.token;
    case kUnlink:
    case kRemoveDirectory:
      set_entry(operation.key, kNoFile);
      return true;
    case kRename:
      apply_rename(operation);
      return true;
    case kObserveUnlinked:
      return !is_linked(operation.token);
    default:
      return false;
  }
}

void NamespaceModel::apply_rename(const Operation& operation) {
  const FileToken source = get_entry(operation.key);
  const FileToken target = get_entry(operation.target_key);
  if (source != target) {
    const bool is_exchanging = operation.rename_mode == RenameMode::kExchange;
    set_entry(operation.key, is_exchanging ? target : kNoFile);
    set_entry(operation.target_key, source);
  }
}

void NamespaceModel::set_entry(EntryKey key, FileToken token) {
  if (token == kNoFile) {
    entries_.erase(key);
  } else {
    entries_[key] = token;
  }
}

std::string NamespaceModel::to_string() const {
  std::string text;
  for (const auto& [key, token] : entries_) {
    text += fmt::format("{:x}/{}={:x} ", key.directory, key.name_index, token);
  }
  return text;
}

}  // namespace rollfs
