#include "fuse/data/program_guard.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr StateSection kVersionSection{"fuse.program_versions", SectionKind::kCritical};
constexpr StateSection kLayoutSection{"fuse.program_layouts"};

}  // namespace

// The comparison must precede the addition of checksums, and an idle program causes none.
Task<> ProgramGuard::complete_programs(Filesystem& filesystem) {
  for (auto next = programs_.begin(); next != programs_.end();) {
    const KernelInodeId inode = next->first;
    if (!next->second.joined_layout_hash) {
      std::ignore = co_await has_same_layout(filesystem, inode);
    }
    next = programs_.upper_bound(inode);
  }
}

Task<Result<>> ProgramGuard::check_content(Filesystem& filesystem, KernelInodeId inode) {
  if (!CO_TRY(co_await is_unchanged(filesystem, inode))) {
    count_probe("fuse.overwritten_program_refused");
    co_return make_error(EIO, "another node has changed the file of a running program");
  }
  co_return {};
}

Task<Result<bool>> ProgramGuard::is_unchanged(Filesystem& filesystem, KernelInodeId inode) {
  const std::optional<uint32_t> version =
      CO_TRY(co_await filesystem.read_data_version(table_.get_inode(inode).id));
  if (!version || programs_.contains(inode)) {
    co_return co_await has_same_layout(filesystem, inode);
  }
  if (!is_running(inode)) {
    co_return true;
  }
  const auto [first_version, is_new] = data_versions_.emplace(inode, *version);
  if (is_new) {
    table_.get_record().set_entry(EntryKind::kProgramVersion, inode, 0, *version);
  }
  co_return first_version->second == *version;
}

Task<Result<bool>> ProgramGuard::has_same_layout(Filesystem& filesystem, KernelInodeId inode) {
  if (!programs_.contains(inode)) {
    // A seek allocates the blocks of cached data, whose later write-back would change the layout.
    std::ignore = co_await filesystem.seek(table_.get_inode(inode).id, 0, SeekTarget::kData);
  }
  const ContentVersion version =
      CO_TRY(co_await filesystem.read_content_version(table_.get_inode(inode).id));
  const Timestamp time = version.change_time;
  Program current{.layout_hash = static_cast<uint32_t>(version.layout_hash),
                  .time_hash = static_cast<uint32_t>(time.seconds) ^ time.nanoseconds,
                  .joined_layout_hash = static_cast<uint32_t>(version.joined_layout_hash)};
  if (programs_.contains(inode) && programs_.at(inode).time_hash == current.time_hash) {
    current.head_checksum = programs_.at(inode).head_checksum;
  } else {
    const BufferList head = CO_TRY(
        co_await filesystem.read(table_.get_inode(inode).id, 0, Filesystem::kMaxTransferSize));
    for (const Buffer& buffer : head) {
      current.head_checksum = compute_checksum(buffer.get_span(), current.head_checksum);
    }
    // The kernel denies writers only after the OPEN.
    const ContentVersion later =
        CO_TRY(co_await filesystem.read_content_version(table_.get_inode(inode).id));
    if (later.joined_layout_hash != version.joined_layout_hash) {
      co_return make_error(ETXTBSY, "the file of a program is being written");
    }
  }
  if (!is_running(inode)) {
    co_return true;
  }
  const auto [position, is_new] = programs_.try_emplace(inode, current);
  Program& program = position->second;
  const bool is_same_layout = program.joined_layout_hash
                                  ? program.joined_layout_hash == current.joined_layout_hash
                                  : program.layout_hash == current.layout_hash;
  if (!is_same_layout || program.head_checksum != current.head_checksum) {
    co_return false;
  }
  if (std::exchange(program, current) != current || is_new) {
    publish_program(inode, current);
  }
  co_return true;
}

void ProgramGuard::handle_count_change(KernelInodeId inode) {
  if (!is_running(inode) && data_versions_.erase(inode) + programs_.erase(inode) > 0) {
    table_.get_record().erase_entries(EntryKind::kProgramVersion, inode);
    table_.get_record().erase_entries(EntryKind::kProgramLayout, inode);
    table_.get_record().erase_entries(EntryKind::kRunningProgram, inode);
  }
}

void ProgramGuard::save_state(StateWriter& writer) const {
  writer.write_count(programs_.size());
  for (const auto& [inode, program] : programs_) {
    writer.write(inode, program.layout_hash, program.head_checksum, program.time_hash);
  }
  writer.write_section(kLayoutSection, [&] {
    for (const auto& [inode, program] : programs_) {
      writer.write(program.joined_layout_hash);
    }
  });
  if (!data_versions_.empty()) {
    writer.write_section(kVersionSection, [&] { writer.write(data_versions_); });
  }
}

void ProgramGuard::restore_state(StateReader& reader) {
  reader.read_section(kVersionSection, [&] { reader.read_into(data_versions_); });
  for (size_t count = reader.read_count(); count > 0; --count) {
    Program& program = programs_[reader.read<KernelInodeId>()];
    reader.read_into(program.layout_hash, program.head_checksum, program.time_hash);
  }
  reader.read_section(kLayoutSection, [&] {
    for (auto& [inode, program] : programs_) {
      reader.read_into(program.joined_layout_hash);
    }
  });
}

// A crash between the two entries leaves the joined hash, which alone is compared.
void ProgramGuard::publish_program(KernelInodeId inode, const Program& program) {
  if (program.joined_layout_hash) {
    table_.get_record().set_entry(EntryKind::kProgramLayout, inode, 0, *program.joined_layout_hash);
  }
  table_.get_record().set_entry(EntryKind::kRunningProgram, inode,
                                (uint64_t{program.layout_hash} << 32U) | program.head_checksum,
                                program.time_hash);
}

void ProgramGuard::publish_state() {
  for (const auto& [inode, version] : data_versions_) {
    table_.get_record().set_entry(EntryKind::kProgramVersion, inode, 0, version);
  }
  for (const auto& [inode, program] : programs_) {
    publish_program(inode, program);
  }
}

void ProgramGuard::recover_state() {
  for (const RecordedEntry& entry : table_.get_record().list_entries(EntryKind::kProgramVersion)) {
    data_versions_[entry.inode] = entry.value;
    handle_count_change(entry.inode);
  }
  for (const RecordedEntry& entry : table_.get_record().list_entries(EntryKind::kRunningProgram)) {
    programs_[entry.inode] = {static_cast<uint32_t>(entry.key >> 32U),
                              static_cast<uint32_t>(entry.key), static_cast<uint32_t>(entry.value)};
    handle_count_change(entry.inode);
  }
  for (const RecordedEntry& entry : table_.get_record().list_entries(EntryKind::kProgramLayout)) {
    if (const auto found = programs_.find(entry.inode); found != programs_.end()) {
      found->second.joined_layout_hash = entry.value;
    } else {
      table_.get_record().erase_entries(EntryKind::kProgramLayout, entry.inode);
    }
  }
}

}  // namespace rollfs
