#include "fuse/memory_filesystem.h"

#include <sys/stat.h>

#include <ctime>

#include "base/scope_exit.h"

namespace rollfs {
namespace {

Attributes read_attributes(const MemoryFilesystem::File& file) {
  Attributes attributes = file.attributes;
  attributes.size = file.data.size();
  return attributes;
}

Entry make_entry(MemoryFilesystem::File& file, bool was_created = false) {
  ++file.reference_count;
  return {read_attributes(file), S_ISDIR(file.attributes.mode), was_created};
}

}  // namespace

MemoryFilesystem::MemoryFilesystem() {
  files_[kRootInode].attributes = {.id = kRootInode, .mode = S_IFDIR | 0777, .link_count = 1};
}

Task<Result<Entry>> MemoryFilesystem::lookup(InodeId parent, std::string_view name) {
  co_await begin_call("lookup");
  const auto& entries = get_referenced_file(parent).entries;
  const auto found = entries.find(name);
  if (found == entries.end()) {
    co_return make_error(ENOENT);
  }
  co_return make_entry(files_.at(found->second));
}

std::optional<Attributes> MemoryFilesystem::try_reference_file(RecordNumber number) {
  return make_entry(files_.lower_bound({number})->second).attributes;
}

Task<Result<>> MemoryFilesystem::add_reference(InodeId id) {
  co_await begin_call("add_reference");
  if (!files_.contains(id)) {
    co_return make_error(ESTALE);
  }
  ++files_.at(id).reference_count;
  co_return {};
}

void MemoryFilesystem::drop_references(InodeId id, uint64_t count) {
  CHECK(files_.at(id).reference_count >= count);
  files_.at(id).reference_count -= count;
  free_if_unused(id);
}

Task<Result<Attributes>> MemoryFilesystem::get_attributes(InodeId id) {
  co_await begin_call("get_attributes");
  co_return read_attributes(get_referenced_file(id));
}

Task<Result<Attributes>> MemoryFilesystem::set_attributes(InodeId id, AttributeChanges changes) {
  co_await begin_call("set_attributes");
  File& file = get_referenced_file(id);
  Attributes& attributes = file.attributes;
  if (changes.check_access) {
    CO_TRY(changes.check_access({{attributes.mode, attributes.user_id, attributes.group_id}}));
  }
  CO_TRY(run_owner_check(changes.check_owner, attributes));
  attributes.mode &= changes.clears_privileges ? ~S_ISUID : ~0U;
  attributes.mode = (attributes.mode & S_IFMT) | changes.permissions.value_or(attributes.mode);
  attributes.user_id = changes.user_id.value_or(attributes.user_id);
  attributes.group_id = changes.group_id.value_or(attributes.group_id);
  const Timestamp now{.seconds = std::time(nullptr)};
  attributes.access_time = resolve_time(changes.access_time.value_or(attributes.access_time), now);
  attributes.modification_time =
      resolve_time(changes.modification_time.value_or(attributes.modification_time), now);
  file.data.resize(changes.size.value_or(file.data.size()));
  co_return read_attributes(file);
}

Task<Result<Xattrs>> MemoryFilesystem::read_xattrs(InodeId id) {
  co_return get_referenced_file(id).xattrs;
}

Task<Result<AccessRules>> MemoryFilesystem::read_access_rules(InodeId id) {
  co_await begin_call("read_access_rules");
  co_return get_access_rules(id);
}

Result<uint32_t> MemoryFilesystem::check_name(const NameCheck& check, InodeId parent,
                                              std::string_view name) {
  const auto& entries = get_referenced_file(parent).entries;
  std::optional<Permissions> file;
  if (const auto found = entries.find(name); found != entries.end()) {
    const Attributes& attributes = files_.at(found->second).attributes;
    file = {attributes.mode, attributes.user_id, attributes.group_id};
  }
  const AccessRules rules = TRY(get_access_rules(parent));
  return check(rules, file ? &*file : nullptr);
}

Result<AccessRules> MemoryFilesystem::get_access_rules(InodeId id) {
  const File& file = get_referenced_file(id);
  AccessRules rules{{file.attributes.mode, file.attributes.user_id, file.attributes.group_id}};
  if (const auto found = file.xattrs.find(kAccessAclXattr); found != file.xattrs.end()) {
    rules.acl = TRY(Acl::decode(found->second));
  }
  return rules;
}

Task<Result<>> MemoryFilesystem::change_xattr(InodeId id, XattrChange change) {
  CO_TRY(run_owner_check(change.check_owner, get_referenced_file(id).attributes));
  Xattrs& xattrs = get_referenced_file(id).xattrs;
  xattrs.erase(change.name);
  if (change.value) {
    xattrs.emplace(change.name, *change.value);
  }
  co_return {};
}

Task<Result<Entry>> MemoryFilesystem::create(InodeId parent, std::string_view name, NewFile file) {
  co_await begin_call("create");
  const auto& entries = get_referenced_file(parent).entries;
  const auto found = entries.find(name);
  if (found == entries.end()) {
    file.mode &= ~CO_TRY(check_name(file.check_name, parent, name));
    ++files_.at(parent).attributes.modification_time.seconds;
    co_return make_entry(add_file(parent, name, file), /*was_created=*/true);
  }
  if (file.is_exclusive) {
    co_return make_error(EEXIST);
  }
  co_return make_entry(files_.at(found->second));
}

Task<Result<Entry>> MemoryFilesystem::create_temporary_file(InodeId parent, NewFile file) {
  constexpr std::string_view kUnreachableName = "/";
  const Entry entry = make_entry(add_file(parent, kUnreachableName, file), /*was_created=*/true);
  remove_file(parent, kUnreachableName);
  co_return entry;
}

Task<Result<Entry>> MemoryFilesystem::link(InodeId id, InodeId parent, std::string_view name,
                                           NameCheck check, ChangeReceipt* /*receipt*/,
                                           AccessCheck check_source) {
  co_await begin_call("link");
  CO_TRY(check_name(check, parent, {}));
  if (const Attributes& source = get_referenced_file(id).attributes; check_source) {
    CO_TRY(check_source({{source.mode, source.user_id, source.group_id}}));
  }
  if (!get_referenced_file(parent).entries.emplace(name, id).second) {
    co_return make_error(EEXIST);
  }
  ++get_referenced_file(id).attributes.link_count;
  co_return make_entry(files_.at(id));
}

Task<Result<>> MemoryFilesystem::unlink(InodeId parent, std::string_view name, NameCheck check,
                                        ChangeReceipt* /*receipt*/) {
  return remove_name(parent, name, check, {});
}

Task<Result<>> MemoryFilesystem::remove_name(InodeId parent, std::string_view name, NameCheck check,
                                             ExpectedInodes expected) {
  co_await begin_call("unlink");
  const auto& entries = get_referenced_file(parent).entries;
  const auto found = entries.find(name);
  if (found == entries.end()) {
    co_return make_error(ENOENT);
  }
  CO_TRY(check_name(check, parent, name));
  if (!files_.at(found->second).entries.empty()) {
    co_return make_error(ENOTEMPTY);
  }
  CO_TRY(check_expected_inodes(expected, found->second));
  remove_file(parent, name);
  co_return {};
}

Task<Result<>> MemoryFilesystem::remove_directory(InodeId parent, std::string_view name,
                                                  NameCheck check, ExpectedInodes expected,
                                                  ChangeReceipt* /*receipt*/) {
  return remove_name(parent, name, check, std::move(expected));
}

Task<Result<>> MemoryFilesystem::rename(InodeId source_parent, std::string_view source_name,
                                        InodeId target_parent, std::string_view target_name,
                                        RenameMode mode, RenameChecks checks,
                                        RenameExpectations expected, ChangeReceipt* /*receipt*/) {
  co_await begin_call("rename");
  auto& sources = get_referenced_file(source_parent).entries;
  auto& targets = get_referenced_file(target_parent).entries;
  const auto source = sources.find(source_name);
  if (source == sources.end()) {
    co_return make_error(ENOENT);
  }
  CO_TRY(check_name(checks.source, source_parent, source_name));
  CO_TRY(check_name(checks.target, target_parent, target_name));
  const auto target = targets.find(target_name);
  CO_TRY(check_expected_inodes(expected.source, source->second));
  CO_TRY(
      check_expected_inodes(expected.target, target == targets.end() ? InodeId{} : target->second));
  if (target != targets.end()) {
    if (mode == RenameMode::kNoReplace) {
      co_return make_error(EEXIST);
    }
    if (mode == RenameMode::kExchange) {
      std::swap(source->second, target->second);
      co_return {};
    }
    remove_file(target_parent, target_name);
  }
  targets.emplace(target_name, source->second);
  sources.erase(source);
  co_return {};
}

Task<Result<std::vector<DirectoryEntry>>> MemoryFilesystem::read_directory(InodeId id,
                                                                           uint64_t cookie,
                                                                           size_t max_count) {
  co_await begin_call("read_directory");
  std::vector<DirectoryEntry> result;
  uint64_t next_cookie = 0;
  for (const auto& [name, child] : get_referenced_file(id).entries) {
    if (++next_cookie > cookie && result.size() < max_count) {
      result.push_back(
          {name, child.number, files_.at(child).attributes.mode & S_IFMT, next_cookie});
    }
  }
  co_return result;
}

Task<Result<BufferList>> MemoryFilesystem::read(InodeId id, uint64_t offset, size_t size) {
  co_await begin_call("read");
  const std::string_view data = get_referenced_file(id).data;
  const ByteSpan bytes = as_bytes(data.substr(std::min(offset, data.size()), size));
  // Small segments, so that the largest reply has more of them than one writev() accepts.
  constexpr size_t kSegmentSize = 1000;
  const Buffer buffer = Buffer::copy_from(bytes);
  BufferList segments;
  for (size_t start = 0; start < bytes.size(); start += kSegmentSize) {
    segments.push_back(buffer.slice(start, std::min(kSegmentSize, bytes.size() - start)));
  }
  co_return segments;
}

Task<Result<>> MemoryFilesystem::write(InodeId id, uint64_t offset, ByteSpan data,
                                       WriteOptions options) {
  co_await begin_call("write");
  CHECK(data.size() <= kMaxTransferSize);
  File& file = get_referenced_file(id);
  if (options.is_store) {
    offset = std::min(offset, file.data.size());
    data = data.first(std::min(data.size(), file.data.size() - offset));
  }
  const uint64_t start = options.is_append ? file.data.size() : offset;
  file.data.resize(std::max(file.data.size(), start + data.size()));
  file.data.replace(start, data.size(), as_text(data));
  file.attributes.mode &= options.clears_privileges ? ~S_ISUID : ~0U;
  co_return {};
}

// The files have no holes.
Task<Result<uint64_t>> MemoryFilesystem::seek(InodeId id, uint64_t offset, SeekTarget target) {
  const size_t size = get_referenced_file(id).data.size();
  if (offset >= size) {
    co_return make_error(ENXIO);
  }
  co_return target == SeekTarget::kData ? offset : size;
}

Task<Result<>> MemoryFilesystem::change_range(InodeId /*id*/, RangeChange /*change*/) {
  co_await begin_call("change_range");
  co_return make_error(EOPNOTSUPP);
}

Task<Result<>> MemoryFilesystem::synchronize(InodeId id) {
  co_await begin_call("synchronize");
  get_referenced_file(id);
  co_return {};
}

Task<Result<SpaceUsage>> MemoryFilesystem::get_space_usage() {
  co_return SpaceUsage{.block_size = 4096,
                       .total_blocks = 1000,
                       .free_blocks = 900,
                       .total_inodes = 100,
                       .free_inodes = 90};
}

MemoryFilesystem::File& MemoryFilesystem::add_file(InodeId parent, std::string_view name,
                                                   const NewFile& file) {
  const InodeId id{.number = next_number_++, .generation = 1};
  files_.at(parent).entries.emplace(name, id);
  return files_[id] = {.attributes = {.id = id,
                                      .mode = file.mode,
                                      .link_count = 1,
                                      .user_id = file.user_id,
                                      .group_id = file.group_id,
                                      .device_number = file.device_number},
                       .data = file.symlink_target};
}

void MemoryFilesystem::remove_file(InodeId parent, std::string_view name) {
  const InodeId id = files_.at(parent).entries.extract(std::string(name)).mapped();
  --files_.at(id).attributes.link_count;
  free_if_unused(id);
}

MemoryFilesystem::File& MemoryFilesystem::get_file(const std::string& name) {
  return files_.at(files_.at(kRootInode).entries.at(name));
}

void MemoryFilesystem::reset_references() {
  std::erase_if(files_, [](const auto& item) { return item.second.attributes.link_count == 0; });
  for (auto& [id, file] : files_) {
    file.reference_count = 0;
  }
}

uint64_t MemoryFilesystem::get_reference_count() const {
  uint64_t count = 0;
  for (const auto& [id, file] : files_) {
    count += file.reference_count;
  }
  return count;
}

void MemoryFilesystem::unblock_calls() {
  blocked_operation_.clear();
  unblocked_.notify_all();
}

Task<> MemoryFilesystem::begin_call(std::string operation) {
  if (call_observer_) {
    call_observer_(operation);
  }
  ++call_counts_[operation];
  ++blocked_call_count_;
  const ScopeExit finish([&] { --blocked_call_count_; });
  while (operation == blocked_operation_) {
    co_await unblocked_.wait();
  }
}

MemoryFilesystem::File& MemoryFilesystem::get_referenced_file(InodeId id) {
  File& file = files_.at(id);
  CHECK(file.reference_count > 0 || id == kRootInode);
  return file;
}

void MemoryFilesystem::free_if_unused(InodeId id) {
  if (const File& file = files_.at(id); file.reference_count + file.attributes.link_count == 0) {
    files_.erase(id);
  }
}

}  // namespace rollfs
