# A slow discard could end the lease of a coordinator

**Found by:** A reviewer (a model), by comparing the code with the kernel's source and the specifications. It has not been observed on a device.

**Symptom:** While a discard of the coordinator runs, each READ KEYS waits. A preemption on SCSI also holds the heartbeats until the discard ends.

**Cause:** Discards shared the thread of the reservation commands, and `RegistrationGate` closed before it waited for the running commands.

**Fix:** Discards have their own thread. A preemption waits for a running one before it closes the gate. `DiscardLimit` starts at 1 MiB and keeps a discard near 250 ms, which also bounds the wait of a confirmation after a conflict: that must still drain the discard, since it can register a preempted key for a moment.

**Cost:** Six more discards at the start of a trim. A preemption still waits for one discard.

**Test:** `RegistrationGateTest.*SlowWrite*`, `KernelDeviceTest.DiscardDoesNotWaitForTheThreadOfReservationCommands`, `DiscardLimitTest`.
