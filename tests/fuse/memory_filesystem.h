// A Filesystem in memory, which checks the reference contract and can suspend its calls.
#pragma once

#include <map>

#include "fs/filesystem.h"
#include "runtime/sync.h"

namespace rollfs {

class MemoryFilesystem final : public Filesystem {
 public:
  struct File {
    Attributes attributes;
    std::string data;
    Xattrs xattrs;
    std::map<std::string, InodeId, std::less<>> entries;
    uint64_t reference_count = 0;
    std::optional<TimePoint> stable_since;
    bool is_pinned = false;
  };

  MemoryFilesystem();
  // Call before the filesystem is attached.
  void enable_acls() { has_acls_ = true; }

  Task<Result<Entry>> lookup(InodeId parent, std::string_view name) override;
  std::optional<TimePoint> get_entries_stable_time(InodeId directory) override {
    return files_.at(directory).stable_since;
  }
  Task<bool> load_listed_files(InodeId /*directory*/, uint64_t /*last_cookie*/) override {
    return true;
  }
  std::optional<Attributes> try_reference_file(RecordNumber number) override;
  Task<Result<>> add_reference(InodeId id) override;
  Task<Result<ReclaimBlocker>> block_reclaim(InodeId id) override {
    CO_TRY(co_await add_reference(id));
    co_return ReclaimBlocker(this, [this, id](void* /*self*/) { drop_references(id, 1); });
  }
  void drop_references(InodeId id, uint64_t count) override;
  Task<Result<Attributes>> get_attributes(InodeId id) override;
  Task<Result<Attributes>> set_attributes(InodeId id, AttributeChanges changes) override;
  [[nodiscard]] bool has_acls() const override { return has_acls_; }
  Task<Result<Xattrs>> read_xattrs(InodeId id) override;
  Task<Result<AccessRules>> read_access_rules(InodeId id) override;
  Task<Result<>> change_xattr(InodeId id, XattrChange change) override;
  Task<Result<Entry>> create(InodeId parent, std::string_view name, NewFile file) override;
  Task<Result<Entry>> create_temporary_file(InodeId parent, NewFile file) override;
  Task<Result<Entry>> link(InodeId id, InodeId parent, std::string_view name, NameCheck check,
                           ChangeReceipt* receipt = nullptr,
                           AccessCheck check_source = {}) override;
  Task<Result<>> unlink(InodeId parent, std::string_view name, NameCheck check,
                        ChangeReceipt* receipt = nullptr) override;
  Task<Result<>> remove_directory(InodeId parent, std::string_view name, NameCheck check,
                                  ExpectedInodes expected,
                                  ChangeReceipt* receipt = nullptr) override;
  Task<Result<>> rename(InodeId source_parent, std::string_view source_name, InodeId target_parent,
                        std::string_view target_name, RenameMode mode, RenameChecks checks,
                        RenameExpectations expected, ChangeReceipt* receipt = nullptr) override;
  Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId id, uint64_t cookie,
                                                           size_t max_count) override;
  Task<Result<BufferList>> read(InodeId id, uint64_t offset, size_t size) override;
  Task<Result<>> write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options) override;
  Task<Result<uint64_t>> seek(InodeId id, uint64_t offset, SeekTarget target) override;
  Task<Result<>> change_range(InodeId id, RangeChange change) override;
  Task<Result<>> pin_file(InodeId id) override {
    get_referenced_file(id).is_pinned = true;
    co_return {};
  }
  void unpin_file(InodeId id) override {
    if (const auto file = files_.find(id); file != files_.end()) {
      file->second.is_pinned = false;
    }
  }
  Task<Result<std::optional<uint64_t>>> watch_size(InodeId id) override {
    ++call_counts_["watch_size"];
    return Filesystem::watch_size(id);
  }
  Task<Result<>> synchronize(InodeId id) override;
  Task<Result<SpaceUsage>> get_space_usage() override;

  // The changes of another node, which bypass the kernel.
  File& add_file(InodeId parent, std::string_view name, const NewFile& file);
  void remove_file(InodeId parent, std::string_view name);
  // Returns the file with `name` in the root directory.
  File& get_file(const std::string& name);
  File& get_root() { return files_.at(kRootInode); }

  // Forgets every reference as a new incarnation does, which frees the unlinked files.
  void reset_references();
  [[nodiscard]] size_t get_file_count() const { return files_.size(); }
  [[nodiscard]] uint64_t get_reference_count() const;

  // Calls of the method `operation` suspend on entry, as if they waited for a cluster lock.
  void block_calls(std::string operation) { blocked_operation_ = std::move(operation); }
  void unblock_calls();
  // `observer` gets the name of each such method that is called.
  void set_call_observer(std::function<void(const std::string&)> observer) {
    call_observer_ = std::move(observer);
  }
  [[nodiscard]] size_t get_blocked_call_count() const { return blocked_call_count_; }
  [[nodiscard]] size_t get_call_count(const std::string& operation) {
    return call_counts_[operation];
  }

 private:
  Result<AccessRules> get_access_rules(InodeId id);
  Result<uint32_t> check_name(const NameCheck& check, InodeId parent, std::string_view name);
  Task<Result<>> remove_name(InodeId parent, std::string_view name, NameCheck check,
                             ExpectedInodes expected);
  Task<> begin_call(std::string operation);
  File& get_referenced_file(InodeId id);
  void free_if_unused(InodeId id);

  bool has_acls_ = false;
  std::map<InodeId, File> files_;
  RecordNumber next_number_ = kRootInode.number + 1;
  std::map<std::string, size_t> call_counts_;
  std::function<void(const std::string&)> call_observer_;
  std::string blocked_operation_;
  size_t blocked_call_count_ = 0;
  WaitQueue unblocked_;
};

}  // namespace rollfs
