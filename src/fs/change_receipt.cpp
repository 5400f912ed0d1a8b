#include "fs/change_receipt.h"

#include "fs/volume.h"

namespace rollfs {

void record_logged_change(const Volume& volume, ChangeReceipt* receipt, InodeId inode) {
  if (receipt != nullptr) {
    receipt->node = volume.get_node_id();
    receipt->inode = inode;
    receipt->log_position = {volume.log.get_log_id(), volume.log.get_running_sequence()};
    receipt->set_state(ChangeState::kLogged);
  }
}

}  // namespace rollfs
