// The shared disk, limited to what a SCSI or NVMe array offers.
#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace rollfs {

class StateReader;
class StateWriter;

// A persistent reservation key; never 0.
using ReservationKey = uint64_t;

// The device reports that it cannot read a sector, as opposed to a failure of the command.
inline constexpr int kErrorMedium = EHWPOISON;

enum class Durability : uint8_t {
  kVolatile,  // Durable only after a later flush().
  kDurable,   // Force unit access: durable on completion.
};

// One initiator's access to the disk.
//
// Offsets and sizes are multiples of the sector size. Only one sector is written atomically,
// concurrent commands complete in any order, and unwritten space holds arbitrary bytes. A command
// waits for as long as the disk is paused or unreachable. A cancelled command may still execute.
//
// The reservation type is Write Exclusive, Registrants Only: while a reservation exists, a write,
// flush, discard or reservation change (other than register_key) from an unregistered initiator
// fails with kErrorFenced.
class BlockDevice {
 public:
  static constexpr size_t kMaxTransferSize = 4 * kMiB;

  virtual ~BlockDevice() = default;

  [[nodiscard]] virtual uint64_t get_size() const = 0;
  [[nodiscard]] virtual uint32_t get_sector_size() const = 0;
  // A hash of the worldwide identifier, which differs in a copy of the device. 0 if it has none.
  [[nodiscard]] virtual uint64_t get_identity() const { return 0; }

  virtual Task<Result<Buffer>> read(uint64_t offset, size_t size) = 0;
  virtual Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) = 0;
  // Call it when a write completes that was issued at `issue_time`. True if it may have been sent
  // more than once, as after a path failure. An earlier copy can then execute at any later time.
  virtual bool may_have_repeated_write(TimePoint /*issue_time*/) { return false; }
  // Makes every completed write durable. If a power loss may have discarded a kVolatile write of
  // this device, this and every later flush fails with EIO, until the next register_key().
  virtual Task<Result<>> flush() = 0;
  virtual Task<Result<>> discard(uint64_t offset, uint64_t size) = 0;

  // Replaces the key of this initiator if it has one. No command that was cancelled before this
  // call executes after it.
  virtual Task<Result<>> register_key(ReservationKey key) = 0;
  // Also releases the reservation if this initiator holds it.
  virtual Task<Result<>> unregister_key() = 0;
  // Fails with kErrorFenced if another initiator holds the reservation.
  virtual Task<Result<>> reserve() = 0;
  // Removes the registration `victim`, and takes over the reservation if the victim holds it.
  // Returns once the queued commands of the victim have finished or been aborted. As in SCSI, it
  // fails with kErrorFenced if either this initiator or `victim` is not registered.
  virtual Task<Result<>> preempt_and_abort(ReservationKey victim) = 0;
  // From now on the caller protects itself from the writes of a victim that a preemption misses, so
  // the device omits the commands that only serve to wait for them.
  virtual void tolerate_late_writes() {}
  virtual Task<Result<std::vector<ReservationKey>>> read_keys() = 0;
  // Returns those of `keys` that the disk attributes to this host. A disk that does not identify
  // hosts has none.
  virtual Task<Result<std::vector<ReservationKey>>> select_host_keys(
      std::vector<ReservationKey> /*keys*/) {
    co_return {};
  }
  // Returns the key of the reservation holder, if there is one.
  virtual Task<Result<std::optional<ReservationKey>>> read_reservation() = 0;

  // Returns once no command that was cancelled before this call can execute any more.
  virtual Task<> drain_cancelled_commands() = 0;
  // Describes this initiator to another process of the host. No command may be pending.
  virtual void save_initiator(StateWriter& writer) const = 0;
  // Makes this device, which has only read so far, the saved initiator, with its registration.
  // Issues no command. The saving device stays usable until this one issues its next command.
  virtual void restore_initiator(StateReader& reader) = 0;
};

}  // namespace rollfs
