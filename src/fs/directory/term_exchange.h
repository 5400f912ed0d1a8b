// The requests about terms: their client side, and the replies of members and of servers.
#pragma once

#include "fs/directory/adoption_barrier.h"
#include "fs/directory/scratch_time_exchange.h"
#include "fs/directory/tally_table.h"
#include "fs/directory/term_message.h"

namespace rollfs {

// A term cannot be read or joined now. The caller releases its locks, and tries again.
inline constexpr int kErrorTermBusy = ECHRNG;

// Invariants: a server has only durable tallies. It answers a query only under its lease, and only
// if it has all tallies that were acknowledged.
class TermExchange {
 public:
  struct Dependencies {
    Volume& volume;
    Transport& transport;
    TallyTable& tallies;
    ScratchTimeExchange& scratch_times;
    std::function<TimePoint()> get_lease_expiry;
    std::function<void(TermId)> handle_closing;  // Another node is about to close the term.
    std::function<void()> handle_new_service;    // is_serving() has become true.
  };

  explicit TermExchange(Dependencies dependencies);
  TermExchange(const TermExchange&) = delete;
  TermExchange& operator=(const TermExchange&) = delete;
  ~TermExchange() { transport_.set_handler(Channel::kDirectoryTerm, nullptr); }

  // Call when the TallyTable has the tallies of this node's slot. Gathers fail until then.
  void start(AdoptionBarrier& barrier) { barrier_ = &barrier; }
  void handle_view_change();

  // Returns null if the server is no member.
  [[nodiscard]] const Member* find_server(TermId id) const;
  // Returns when the server has the durable `tallies`, or can answer no further query, or when this
  // node has left the term. The result is the server's summary, or an empty one.
  Task<TermSummary> announce_tallies(TermId id, std::vector<Tally> tallies);
  // These two return a summary that includes every change that has returned. They wait for no lock
  // and for no recovery, and fail with kErrorTermBusy instead. The caller holds the index lock.
  Task<Result<TermSummary>> read_summary(TermId id);
  // Also includes the times of scratch files. Requires the index lock in EX.
  Task<Result<TermSummary>> read_final_summary(TermId id);
  // False if read_final_summary() would fail at once.
  [[nodiscard]] bool can_gather() const;
  // Precedes the retry after kErrorTermBusy. The caller holds no lock.
  Task<Result<>> wait_for_retry(uint32_t retry_count);

  // Starts to serve a term that has no change yet.
  void serve_new_term(TermId id) { get_served_term(id).is_complete = true; }
  void stop_serving(TermId id) { served_terms_.erase(id); }
  [[nodiscard]] bool is_serving() const { return !served_terms_.empty(); }

  struct Activity {
    TermId id;
    uint32_t change_count = 0;         // Of the whole term.
    uint32_t recent_change_count = 0;  // Since the previous result for the term.
  };
  // Returns the served terms whose previous result, or whose start, is at least `period` old.
  std::vector<Activity> measure_activity(Duration period);

 private:
  struct Call {
    std::set<NodeId> awaited_nodes;
    std::vector<Tally> tallies;
    uint64_t max_view_epoch = 0;
    bool is_refused = false;
    WaitQueue progress;
  };

  struct ServedTerm {
    void merge_tallies(std::span<const Tally> tallies);

    boost::unordered_flat_map<uint64_t, TermSummary> origins;
    TermSummary total;
    bool is_complete = false;
    bool is_gathering = false;
    TimePoint measurement_time;
    uint32_t measured_change_count = 0;
  };

  void send_message(std::span<const NodeId> receivers, TermMessage message);
  Task<Result<>> run_call(std::vector<NodeId> receivers, TermMessage request, Call& call);
  Task<Result<TermSummary>> call_server(TermId id, TermMessageKind kind,
                                        std::vector<Tally> tallies);
  Task<Result<std::vector<Tally>>> gather_tallies(TermId id, TermMessageKind kind);
  Task<Result<TermSummary>> gather_summary(TermId id, TermMessageKind kind);
  [[nodiscard]] bool can_server_answer(TermId id) const;
  [[nodiscard]] bool is_barrier_open() const { return barrier_ != nullptr && barrier_->is_open(); }

  Result<> receive_message(NodeId sender, ByteSpan bytes);
  void receive_reply(NodeId sender, const TermMessage& reply);
  void answer_as_server(NodeId sender, TermMessage request);
  Task<> answer_gather(NodeId sender, TermMessage request);
  ServedTerm& get_served_term(TermId id);
  Task<> complete_served_term(TermId id);

  Dependencies dependencies_;
  Volume& volume_ = dependencies_.volume;
  Transport& transport_ = dependencies_.transport;
  AdoptionBarrier* barrier_ = nullptr;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Call*> calls_;
  std::map<TermId, ServedTerm> served_terms_;
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs
