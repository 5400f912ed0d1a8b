// Fits the capacity of this node's slot table to its orphans, which other nodes can keep open in
// any number.
#pragma once

#include "fs/space/space_manager.h"

namespace rollfs {

class TableExtender {
 public:
  TableExtender(Volume& volume, SlotTable& table, SpaceManager& space)
      : volume_(volume), table_(table), space_(space), tasks_(volume.get_loop()) {}

  // Requires a loaded table.
  void start() { tasks_.spawn(run()); }
  Task<> stop();

 private:
  Task<> run();
  Task<Result<>> add_extensions();
  Task<Result<>> remove_extensions();

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  Mutex resize_mutex_;  // Keeps stop() from cancelling a refill of the record pool.
  TaskScope tasks_;
};

}  // namespace rollfs
