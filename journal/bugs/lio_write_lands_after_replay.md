# On LIO, a fenced node's write can land after the replay

**Found by** a developer, a model, by reading `drivers/target`.

**Symptom.** A write that the backing store holds until after the replay overwrites newer metadata or data.

**Cause.** PREEMPT AND ABORT waits in `core_tmr_drain_state_list()` (`target_core_tmr.c`), which misses three kinds of writes:

| The write | Reason |
|---|---|
| Its session is closing | `iscsit_release_commands_from_conn()` sets `CMD_T_FABRIC_STOP`, for which `__target_check_io_state()` returns false |
| Its host is aborting it | `core_tmr_abort_task()` has taken it off the state list |
| It began before a restarted coordinator replaced its key | It carries the holder's old key, which `target_check_cdb_and_preempt()` matches with no registration |

**Fix.** A [quarantine](../late-writes.md) of every location that such a write can hit. For the first kind, no command of another Linux host waits for the write or reveals it:

| Option | Result |
|---|---|
| LUN RESET | Runs the same `__target_check_io_state()`. It would cover the other two kinds, but aborts the commands of all hosts on every array, and was not built without a target to try it on |
| A command with the ORDERED attribute, which `target_handle_task_attr()` delays | `iscsi_prep_scsi_cmd_pdu()` (`libiscsi.c`) always sends SIMPLE |
| Wait until the victim confirms the end of its writes | It cannot tell a write that a cut cable lost from one that the backing store holds. Each crashed or disconnected host would stop the cluster until it logs in again |
| A fixed delay of the replay | Nothing bounds the backing store, and a host aborts a write only after 30 s, which is the whole limit of a stall |
| Refuse LIO | [No inquiry data identifies it](../san-fencing.md#lio-under-another-name-slow-write) |

**Test.** `LateWriteTest`, and `san-test.sh late-writes` on LIO.
