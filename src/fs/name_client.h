// The requesting side of operation shipping. A prototype without crash recovery.
#pragma once

#include "fs/directory_cache.h"
#include "fs/name_message.h"

namespace rollfs {

// A name that its owner has reserved for this node.
struct NameReservation {
  NodeId owner;
  NameTarget owner_target;  // As in the bucket.
  NameTarget target;
  WriteAheadLog::CommitMark change_mark;
  TimePoint expiry;
  bool is_in_use = true;
  bool is_recalled = false;
  WaitQueue changed;
};

class NameClient {
  struct UseEnder {
    void operator()(NameReservation* reservation) const {
      reservation->is_in_use = false;
      reservation->changed.notify_all();
    }
  };

 public:
  // Excludes other operations on the name, and delays its return to the owner.
  using ReservedName = std::unique_ptr<NameReservation, UseEnder>;

  NameClient(Volume& volume, DirectoryCache& directories, NameChannel& channel)
      : volume_(volume), directories_(directories), channel_(channel), tasks_(volume.get_loop()) {}

  [[nodiscard]] bool is_enabled() const { return mode_ != ShippingMode::kOff; }

  // These two return nothing if the caller must take the bucket lock. The caller holds no lock.
  Task<Result<std::optional<NameTarget>>> look_up_name(NameKey key, uint64_t hash);
  Task<Result<ReservedName>> reserve_name(NameKey key, uint64_t hash);
  // Returns null unless the name is reserved and idle.
  ReservedName use_if_reserved(const NameKey& key);
  // Call in the step that changes the inode, after that change.
  void change_name(NameReservation& reservation, NameTarget target);
  // Returns the inode that the name had when another node asked for it. Only a hint.
  std::optional<InodeId> take_recalled_inode(const NameKey& key);

  void handle_message(NodeId sender, const NameMessage& message);
  Task<> drain_reservations() { return tasks_.join(); }

 private:
  struct Answer {
    std::optional<NameTarget> target;
    ReservedName reserved;
  };

  Task<Result<Answer>> ask_owner(NameKey key, uint64_t hash, NameMessageType type);
  Task<> return_on_expiry(NameKey key, std::shared_ptr<NameReservation> reservation);

  Volume& volume_;
  DirectoryCache& directories_;
  NameChannel& channel_;
  ShippingMode mode_ = read_shipping_mode();
  uint32_t next_request_id_ = 0;
  std::map<uint32_t, Completion<Answer>*> requests_;
  std::map<NameKey, std::shared_ptr<NameReservation>> reservations_;
  std::map<NameKey, InodeId> recalled_inodes_;
  TaskScope tasks_;
};

}  // namespace rollfs
