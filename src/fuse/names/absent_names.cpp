#include "fuse/names/absent_names.h"

namespace rollfs {
namespace {

constexpr size_t kMaxNameCount = 131'072;
constexpr Duration kSweepInterval = 1s;

}  // namespace

bool AbsentNames::try_add_name(NameView name, TimePoint now, TimePoint expiry) {
  erase_expired_names(now);
  if (name_count_ >= kMaxNameCount) {
    return false;
  }
  RecoveryRecord& record = table_.get_record();
  const RecoveryRecord::NameSlot slot = record.insert_name(/*inode=*/0, name.parent, name.text);
  if (slot == 0 && record.has_memory()) {
    return false;
  }
  add_element(name.parent, {std::string(name.text), slot, expiry});
  return true;
}

void AbsentNames::add_element(KernelInodeId directory, Element element) {
  names_[directory].push_back(std::move(element));
  ++name_count_;
}

bool AbsentNames::has_names(KernelInodeId directory, TimePoint now) const {
  const auto found = names_.find(directory);
  return found != names_.end() && found->second.back().expiry > now;
}

std::vector<KernelInodeId> AbsentNames::list_directories() const {
  std::vector<KernelInodeId> directories;
  directories.reserve(names_.size());
  for (const auto& [directory, elements] : names_) {
    directories.push_back(directory);
  }
  return directories;
}

std::deque<AbsentNames::Element> AbsentNames::take_names(KernelInodeId directory) {
  const auto node = names_.extract(directory);
  if (!node) {
    return {};
  }
  name_count_ -= node.mapped().size();
  return std::move(node.mapped());
}

void AbsentNames::erase_expired_names(TimePoint now) {
  if (now < next_sweep_time_) {
    return;
  }
  next_sweep_time_ = now + kSweepInterval;
  for (auto& [directory, elements] : names_) {
    for (; !elements.empty() && elements.front().expiry <= now; elements.pop_front()) {
      table_.get_record().erase_name(elements.front().slot);
      --name_count_;
    }
  }
  std::erase_if(names_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace rollfs
