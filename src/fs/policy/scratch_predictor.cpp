#include "fs/policy/scratch_predictor.h"

#include "base/log.h"
#include "base/probe.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kExpiryInterval = 1s;

bool can_be_scratch_file(const NewFile& file) {
  return S_ISREG(file.mode) && file.is_opened_for_update;
}

// The exchange of scratch times has shown the time to the other nodes all the same.
Task<> log_failure(Task<Result<>> confirmation) {
  if (const Result<> result = co_await confirmation;
      !result && result.error().code != kErrorFenced) {
    log_error("cannot store the time of a directory: {}", result.error().to_string());
  }
}

}  // namespace

ScratchPredictor::ScratchPredictor(Volume& volume, DirectoryCache& directories,
                                   DirectoryTimes& times)
    : volume_(volume), directories_(directories), times_(times), tasks_(volume.get_loop()) {
  tasks_.spawn(run_expiry());
}

// In a shared directory a wrong prediction shows on other nodes, so it needs evidence.
bool ScratchPredictor::predict_scratch_file(const LockedDirectory& directory, const NewFile& file) {
  return can_be_scratch_file(file) && !directory->has_persistent_candidate &&
         (!directory->get_fields().is_shared ||
          (!directory.is_exclusive() && times_.may_have_scratch_files(*directory)));
}

void ScratchPredictor::record_creation(InodeId id, const NewFile& file, InodeId parent,
                                       uint64_t name_hash, std::optional<Timestamp> late_time) {
  if (can_be_scratch_file(file)) {
    candidates_[id.number] = {id, parent, name_hash, volume_.get_loop().get_time(), late_time};
    candidate_added_.notify_all();
  }
}

bool ScratchPredictor::is_candidate(InodeId id) const {
  const auto found = candidates_.find(id.number);
  return found != candidates_.end() && found->second.id == id;
}

bool ScratchPredictor::take_scratch_file(InodeId id, Directory& parent, uint64_t name_hash) {
  const auto found = candidates_.find(id.number);
  if (found == candidates_.end() || found->second.id != id ||
      found->second.parent != parent.get_id() || found->second.name_hash != name_hash ||
      found->second.is_persistent) {
    return false;
  }
  candidates_.erase(found);
  parent.has_persistent_candidate = false;
  return true;
}

Task<Result<>> ScratchPredictor::confirm_name(InodeId id) {
  if (!is_candidate(id)) {
    co_return {};
  }
  Candidate& candidate = candidates_.at(id.number);
  candidate.is_persistent = true;
  if (const std::shared_ptr<Directory> parent = directories_.find(candidate.parent.number)) {
    parent->has_persistent_candidate = true;
  }
  volume_.log.start_commit();
  const Result<> result = co_await publish_late_time(id);
  if (is_candidate(id)) {
    candidates_.erase(id.number);
  }
  co_return result;
}

Task<Result<>> ScratchPredictor::publish_late_time(InodeId id) {
  if (!has_late_time(id)) {
    co_return {};
  }
  count_probe("fs.scratch_file_mispredicted");
  const Candidate candidate = candidates_.at(id.number);
  const Result<> result = co_await times_.publish_time(candidate.parent, *candidate.late_time);
  if (is_candidate(id)) {
    candidates_.at(id.number).late_time.reset();
  }
  co_return result;
}

void ScratchPredictor::start_confirmation(InodeId id) {
  if (is_candidate(id)) {
    tasks_.spawn(log_failure(confirm_name(id)));
  }
}

Task<Result<>> ScratchPredictor::confirm_all_names() {
  std::vector<Task<Result<>>> confirmations;
  for (const auto& [number, candidate] : candidates_) {
    confirmations.push_back(confirm_name(candidate.id));
  }
  return run_all(volume_.get_loop(), std::move(confirmations));
}

Task<Result<>> ScratchPredictor::confirm_old_names() {
  const TimePoint now = volume_.get_loop().get_time();
  std::vector<Task<Result<>>> confirmations;
  for (const auto& [number, candidate] : candidates_) {
    if (now - candidate.creation_time >= kMaxCandidateAge) {
      confirmations.push_back(confirm_name(candidate.id));
    }
  }
  return run_all(volume_.get_loop(), std::move(confirmations));
}

Task<> ScratchPredictor::run_expiry() {
  while (true) {
    while (candidates_.empty()) {
      co_await candidate_added_.wait();
    }
    co_await sleep_for(volume_.get_loop(), kExpiryInterval);
    co_await log_failure(confirm_old_names());
  }
}

}  // namespace rollfs
