/* The recovery of one victim without a barrier: see barrier-free-recovery.md.
 * Check it with `spin -DOMIT=0 -run barrier-free-recovery.pml`. OMIT=1 to 7 each remove one rule. */
#define RULE(number) (OMIT != number)

/* The epochs of the three views. */
#define EVICTED 1
#define REPLAYED 2
#define UNDELEGATED 3

byte epoch, writer_epoch, delegate_epoch;

/* One sector. The victim has logged version 1, and the writer writes version 2. */
byte home_version, spare_version;
bool victim_holds_lock, is_redirected, has_late_write, is_written;
#define USES_SPARE(view_epoch) (is_redirected && view_epoch >= REPLAYED)

/* One file that the victim has delegated, or is about to. */
bool has_grant_in_transit = true, has_registration_in_transit;
bool has_copy, is_open, is_registered, has_confirmed, is_delegate_fenced;

proctype run_coordinator() {
  epoch = EVICTED;
  if
  :: victim_holds_lock && RULE(1) || !victim_holds_lock && !RULE(2) ->
    spare_version = (home_version > 1 -> home_version : 1);
    is_redirected = true
  :: else -> home_version = (home_version > 1 -> home_version : 1)
  fi;
  /* Rule 7: the first release does not wait for the confirmations. */
  RULE(7) || has_confirmed || is_delegate_fenced;
  epoch = REPLAYED;
end_confirmation:
  has_confirmed || is_delegate_fenced;
  epoch = UNDELEGATED
}

proctype deliver_views() {
end:
  do
  :: atomic { writer_epoch < epoch -> writer_epoch = epoch }
  :: atomic { delegate_epoch < epoch -> delegate_epoch = epoch }
  od
}

proctype land_late_write() {
end:
  atomic { has_late_write -> home_version = 1 }
}

/* It has no end label, so a state in which it waits forever is an error. */
proctype write_sector() {
  bool uses_spare;
  !victim_holds_lock || epoch >= REPLAYED && (writer_epoch >= REPLAYED || !RULE(3));
  uses_spare = USES_SPARE(writer_epoch);
  atomic {
    if
    :: uses_spare -> spare_version = 2
    :: else -> home_version = 2
    fi;
    is_written = true
  }
}

proctype read_sector() {
end:
  atomic {
    is_written && epoch >= REPLAYED ->
    assert((USES_SPARE(epoch) -> spare_version : home_version) == 2)
  }
}

proctype run_delegate() {
  bool has_reported;
end:
  do
  :: atomic {
    has_grant_in_transit -> has_grant_in_transit = false;
    if
    :: delegate_epoch < EVICTED || !RULE(4) -> has_copy = true; is_open = true
    :: else
    fi
  }
  :: atomic {
    delegate_epoch >= EVICTED && !has_reported ->
    has_reported = true; has_copy = false; has_registration_in_transit = is_open
  }
  :: atomic { has_registration_in_transit -> has_registration_in_transit = false; is_registered = true }
  :: atomic {
    has_reported && !has_confirmed && (!has_registration_in_transit || !RULE(5)) ->
    has_confirmed = true
  }
  :: is_delegate_fenced = true; break
  :: break /* It keeps its lease, and is unreachable for any time. */
  od
}

proctype change_or_free_file() {
end:
  atomic {
    epoch >= (RULE(6) -> UNDELEGATED : REPLAYED) ->
    assert(is_delegate_fenced || !has_copy);
    assert(is_delegate_fenced || !is_open || is_registered)
  }
}

init {
  atomic {
    if
    :: home_version = 1 /* The lock has moved, which follows the verified write. */
    :: victim_holds_lock = true; has_late_write = true
    :: victim_holds_lock = true; has_late_write = true; home_version = 1 /* A repeated write. */
    fi;
    run run_coordinator(); run deliver_views(); run land_late_write(); run write_sector();
    run read_sector(); run run_delegate(); run change_or_free_file()
  }
}
