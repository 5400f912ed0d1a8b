// A device that only reads its base, and keeps its own writes and reservation in memory.
#pragma once

#include <map>
#include <memory>

#include "disk/block_device.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Once a transfer finds that the base has changed, it and every later one fail with kErrorFenced.
class OverlayDevice final : public BlockDevice {
 public:
  // A range of the base, and its expected content.
  struct Sentinel {
    uint64_t offset = 0;
    Buffer content;
  };

  struct ChangeDetection {
    // Any writer changes one of them first. They are read again after each read.
    std::vector<Sentinel> sentinels;
    // They are also read before each write below this offset.
    uint64_t verified_write_end = 0;
    // A read delays its kErrorFenced by this, so that a user that writes periodically can cancel
    // it.
    Duration read_failure_delay{};
  };

  OverlayDevice(EventLoop& loop, std::unique_ptr<BlockDevice> base, ChangeDetection detection)
      : loop_(loop), base_(std::move(base)), detection_(std::move(detection)) {}

  [[nodiscard]] uint64_t get_size() const override { return base_->get_size(); }
  [[nodiscard]] uint32_t get_sector_size() const override { return base_->get_sector_size(); }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override;
  Task<Result<>> flush() override { co_return status_; }
  Task<Result<>> discard(uint64_t /*offset*/, uint64_t /*size*/) override { co_return status_; }

  Task<Result<>> register_key(ReservationKey key) override;
  Task<Result<>> unregister_key() override;
  Task<Result<>> reserve() override;
  Task<Result<>> preempt_and_abort(ReservationKey victim) override;
  Task<Result<std::vector<ReservationKey>>> read_keys() override;
  Task<Result<std::optional<ReservationKey>>> read_reservation() override;

  Task<> drain_cancelled_commands() override { co_return; }
  // The written data cannot move to another process, so neither may be called.
  void save_initiator(StateWriter& /*writer*/) const override { CHECK(false); }
  void restore_initiator(StateReader& /*reader*/) override { CHECK(false); }

 private:
  Task<Result<>> compare_sentinel(const Sentinel& sentinel);
  // Sets `status_` if one has changed. Fails only on an I/O error.
  Task<Result<>> compare_sentinels();

  EventLoop& loop_;
  std::unique_ptr<BlockDevice> base_;
  ChangeDetection detection_;
  std::map<uint64_t, Bytes> sectors_;  // By offset.
  std::optional<ReservationKey> key_;
  bool is_reserved_ = false;
  Result<> status_;
};

}  // namespace rollfs
