// One log on the simulated disk, without locks or a filesystem.
#pragma once

#include "sim_disk/simulated_disk.h"
#include "support/probe_counter.h"
#include "support/required_value.h"
#include "support/result_matchers.h"
#include "wal/write_ahead_log.h"

namespace rollfs {

// Sectors and blocks are addressed by their index in the first group. The parameter is the seed.
class LogTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr SlotIndex kSlot = 1;

  explicit LogTest(uint32_t sector_size = 512);

  template <typename T>
  Result<T> run_task(Task<Result<T>> task, Duration timeout = 120s) {
    return simulator_->run_task(process_, std::move(task), timeout);
  }
  EventLoop& get_loop() { return process_.get_environment().loop; }
  uint64_t generate_below(uint64_t limit) { return simulator_->get_random().generate_below(limit); }

  Result<> open_log();
  // Ends the process of the log, and cuts the power of the disk.
  void crash_node();
  Result<> replay(Duration timeout = 120s);

  static Metadata make_metadata(uint64_t version, std::string_view text);
  static Buffer make_block(uint64_t value);
  [[nodiscard]] uint64_t get_sector_offset(size_t index) const;
  [[nodiscard]] BlockNumber get_block_number(size_t index) const;
  SectorPtr load_sector(size_t index);
  void update_sector(const SectorPtr& sector, std::string_view text);
  // Stages make_block(`value`).
  void stage_block(size_t index, uint64_t value);

  // Direct access to the image.
  Metadata read_home(size_t index);
  void write_metadata(uint64_t offset, const Metadata& metadata);
  LogHeader read_log_header();
  bool has_block(size_t index, uint64_t value);
  void damage_byte(uint64_t offset);

  std::unique_ptr<Simulator> simulator_ = Simulator::create(GetParam());
  SimulatedDisk disk_;
  SimulatedProcess& process_ = simulator_->add_process("node");
  std::unique_ptr<BlockDevice> device_ = disk_.open_device(process_);
  Superblock superblock_;
  std::vector<Error> failures_;
  std::optional<WriteAheadLog> log_;
  ProbeCounter probes_;

 private:
  Metadata read_metadata(uint64_t offset);
};

}  // namespace rollfs
