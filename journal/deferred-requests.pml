/* One lock whose master defers the requests that a suspect blocks: see deferred-requests.md.
 * Check it with `spin -DOMIT=0 -run -a -f -DNFAIR=3 -m3000000 deferred-requests.pml`.
 * OMIT=1 to 5 each remove one rule. */
#define RULE(number) (OMIT != number)

#define NODE_COUNT 3
#define MAX_VIEW_COUNT 2

/* The modes and the functions of dlm/lock_mode.h. */
#define NL 0
#define CR 1
#define CW 2
#define PR 3
#define PW 4
#define EX 5
#define ARE_UNORDERED(first, second) (first * second == CW * PR)
#define IS_COVERING(mode, other) (mode >= other && !ARE_UNORDERED(mode, other))
#define JOIN(first, second) (ARE_UNORDERED(first, second) -> PW : (first > second -> first : second))
#define MEET(first, second) (ARE_UNORDERED(first, second) -> CR : (first < second -> first : second))
#define GET_COMPATIBLE(mode) (mode == CW || mode == PR -> mode : EX - mode)
#define ARE_COMPATIBLE(first, second) IS_COVERING(GET_COMPATIBLE(first), second)

byte held_mode[NODE_COUNT], requested_mode[NODE_COUNT], conflict_mode[NODE_COUNT];
byte view_count[NODE_COUNT]; /* The views since the request of each node. */
byte queue[NODE_COUNT], queue_length;
bool is_suspect[NODE_COUNT];
bool has_failed; /* Of node 0. */

hidden byte position, other, node, mode, awaited_mode, deferred_mode, kept_count, is_blocked;
hidden byte is_deferred[NODE_COUNT], is_decided, is_quiescent;

#define IS_RUNNING(id) (id != 0 || !has_failed)
#define IS_BLOCKING(holder) (holder != node && !ARE_COMPATIBLE(held_mode[holder], mode))
#define IS_BLOCKED_BY_SUSPECT (is_suspect[0] && IS_BLOCKING(0) || is_suspect[1] && IS_BLOCKING(1))

inline select_request() {
  node = queue[position];
  mode = JOIN(requested_mode[node], held_mode[node])
}

inline grant_requests() {
  awaited_mode = NL; deferred_mode = NL; kept_count = 0;
  for (position : 0 .. queue_length - 1) {
    select_request();
    /* Rule 2: a suspect does not overtake a deferred request. */
    is_blocked = RULE(2) && is_suspect[node] && !ARE_COMPATIBLE(mode, deferred_mode);
    /* Rule 3: it is then deferred too. Rule 1: the deferral. Rule 5: its limit. */
    is_deferred[node] = (RULE(3) && is_blocked || RULE(1) && IS_BLOCKED_BY_SUSPECT) &&
                        (!RULE(5) || view_count[node] < MAX_VIEW_COUNT);
    if
    :: is_blocked || !ARE_COMPATIBLE(mode, awaited_mode) ||
       IS_BLOCKING(0) || IS_BLOCKING(1) || IS_BLOCKING(2) ->
      queue[kept_count] = node; kept_count++;
      if
      :: is_deferred[node] -> deferred_mode = JOIN(deferred_mode, mode)
      :: else -> awaited_mode = JOIN(awaited_mode, mode)
      fi
    :: else -> held_mode[node] = mode; requested_mode[node] = NL; view_count[node] = 0
    fi
  }
  queue_length = kept_count;
  for (position : queue_length .. NODE_COUNT - 1) { queue[position] = 0 }
}

inline notify_holders() {
  for (other : 0 .. NODE_COUNT - 1) {
    conflict_mode[other] = NL; is_decided = false;
    for (position : 0 .. queue_length - 1) {
      select_request();
      if
      /* Rule 4: a deferred conversion does not hide later requests from its own node. */
      :: node == other -> is_decided = is_decided || !RULE(4) || !is_deferred[node] || is_suspect[node]
      :: !is_decided && IS_BLOCKING(other) && (is_suspect[other] || !is_deferred[node]) ->
        conflict_mode[other] = mode; is_decided = true
      :: else
      fi
    }
  }
}

/* Once the running nodes have answered, only requests that the failed node blocks may remain. */
inline check_queue() {
  assert(ARE_COMPATIBLE(held_mode[0], held_mode[1]) && ARE_COMPATIBLE(held_mode[0], held_mode[2]) &&
         ARE_COMPATIBLE(held_mode[1], held_mode[2]));
  is_quiescent = has_failed && is_suspect[0] && conflict_mode[1] == NL && conflict_mode[2] == NL &&
                 view_count[0] < MAX_VIEW_COUNT && view_count[1] < MAX_VIEW_COUNT &&
                 view_count[2] < MAX_VIEW_COUNT;
  for (position : 0 .. queue_length - 1) {
    select_request();
    assert(!is_quiescent || is_suspect[node] || IS_BLOCKED_BY_SUSPECT)
  }
}

inline process_queue() {
  grant_requests();
  notify_holders();
  check_queue();
  skip
}

inline request_lock(new_mode) {
  d_step {
    IS_RUNNING(id) && requested_mode[id] == NL && !IS_COVERING(held_mode[id], new_mode) ->
    requested_mode[id] = new_mode; queue[queue_length] = id; queue_length++;
    process_queue()
  }
}

proctype run_requests(byte id) {
  do
  :: request_lock(CW)
  :: request_lock(PR)
  :: request_lock(EX)
  :: queue_length >= 0 /* Idle. */
  od
}

proctype answer_callbacks(byte id) {
  do
  :: d_step {
    IS_RUNNING(id) && conflict_mode[id] != NL ->
    mode = GET_COMPATIBLE(conflict_mode[id]);
    held_mode[id] = MEET(held_mode[id], mode);
    process_queue()
  }
  od
}

inline toggle_suspicion(id) {
  d_step {
    is_suspect[id] = !is_suspect[id];
    for (other : 0 .. NODE_COUNT - 1) {
      view_count[other] = view_count[other] +
                          (requested_mode[other] != NL && view_count[other] < MAX_VIEW_COUNT)
    }
    process_queue()
  }
}

proctype run_failure_detector() {
  do
  :: toggle_suspicion(0)
  :: toggle_suspicion(1)
  :: has_failed = true
  :: queue_length >= 0 /* Idle. */
  od
}

proctype recover_node() {
  d_step {
    has_failed ->
    held_mode[0] = NL; requested_mode[0] = NL; view_count[0] = 0;
    kept_count = 0;
    for (position : 0 .. queue_length - 1) {
      queue[kept_count] = queue[position];
      kept_count = kept_count + (queue[position] != 0)
    }
    queue_length = kept_count;
    process_queue()
  }
}

init {
  atomic {
    run run_requests(0); run run_requests(1); run run_requests(2);
    run answer_callbacks(0); run answer_callbacks(1); run answer_callbacks(2);
    run run_failure_detector(); run recover_node()
  }
}

/* Node 1 stands for a suspect that runs, and node 2 for a node that is never one. */
ltl no_starvation { []<>(requested_mode[1] == NL) && []<>(requested_mode[2] == NL) }
