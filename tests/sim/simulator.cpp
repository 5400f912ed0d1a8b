#include "sim/simulator.h"

#include <deque>

#include "sim/event_queue.h"
#include "sim/resumption_count.h"
#include "sim/seeded_random.h"
#include "sim/simulated_network.h"

namespace rollfs {
namespace {

constexpr WallTime kStartWallTime = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);
constexpr Duration kMaxWallSkew = 2s;
constexpr Duration kMaxUptime = 1000h;
// Charged only in a step that leaves tasks ready. Without it a yielding loop would stop time.
constexpr Duration kResumeDuration = 100ns;

class ProcessClock final : public Clock {
 public:
  ProcessClock(const EventQueue& events, SeededRandom& random)
      : events_(events),
        base_simulated_time_(events.get_time()),
        base_time_(1h + random.generate_duration(kMaxUptime)),
        boot_wall_time_(kStartWallTime + base_simulated_time_ - base_time_.time_since_epoch() +
                        random.generate_duration(kMaxWallSkew)) {}

  [[nodiscard]] TimePoint get_time() const override {
    const Duration elapsed = events_.get_time() - base_simulated_time_;
    return base_time_ + std::chrono::duration_cast<Duration>(elapsed * rate_);
  }
  [[nodiscard]] WallTime get_wall_time() const override {
    return boot_wall_time_ + get_time().time_since_epoch();
  }

  void set_rate(double rate) {
    CHECK(rate > 0);
    base_time_ = get_time();
    base_simulated_time_ = events_.get_time();
    rate_ = rate;
  }

  // Returns the simulated time of the future `deadline`, or an earlier one if it is distant.
  [[nodiscard]] Duration get_simulated_time(TimePoint deadline) const {
    const Duration remaining = std::min<Duration>(deadline - get_time(), 24h);
    return events_.get_time() + std::chrono::ceil<Duration>(remaining / rate_);
  }

 private:
  const EventQueue& events_;
  Duration base_simulated_time_;
  TimePoint base_time_;  // The reading at `base_simulated_time_`.
  WallTime boot_wall_time_;
  double rate_ = 1;
};

class Process final : public SimulatedProcess {
 public:
  // The process adds itself to `pending_processes` whenever it may have something to run.
  Process(EventQueue& events, std::vector<Process*>& pending_processes, Network& network,
          uint64_t seed)
      : events_(events),
        pending_processes_(pending_processes),
        network_(network),
        random_(seed),
        clock_(events, random_) {
    loop_.set_change_callback([this] { mark_pending(); });
  }

  Environment get_environment() override { return {loop_, network_, random_}; }

  void set_paused(bool is_paused) override {
    is_paused_ = is_paused;
    mark_pending();
  }

  void set_clock_rate(double rate) override {
    clock_.set_rate(rate);
    mark_pending();
  }

  // The caller has removed the process from the pending processes.
  void run_step() {
    const auto resume_count = static_cast<int64_t>(is_paused_ ? 0 : loop_.run_ready());
    get_resumption_count() += resume_count;
    is_pending_ = false;
    if (is_paused_) {
      return;
    }
    if (loop_.has_ready_tasks()) {
      events_.advance_to(events_.get_time() + resume_count * kResumeDuration);
      mark_pending();
    } else if (const std::optional<TimePoint> deadline = loop_.get_next_deadline()) {
      schedule_wakeup(*deadline);
    }
  }

 private:
  void mark_pending() {
    if (!std::exchange(is_pending_, true)) {
      pending_processes_.push_back(this);
    }
  }

  void schedule_wakeup(TimePoint deadline) {
    if (deadline <= clock_.get_time()) {
      events_.advance_to(events_.get_time() + 1ns);
      mark_pending();
      return;
    }
    const Duration time = clock_.get_simulated_time(deadline);
    if (time >= wakeup_time_) {
      return;
    }
    wakeup_time_ = time;
    events_.schedule_event(time, [this, time] {
      if (time == wakeup_time_) {
        wakeup_time_ = Duration::max();
        mark_pending();
      }
    });
  }

  EventQueue& events_;
  std::vector<Process*>& pending_processes_;
  Network& network_;
  SeededRandom random_;
  ProcessClock clock_;
  EventLoop loop_{clock_};
  bool is_paused_ = false;
  bool is_pending_ = false;
  Duration wakeup_time_ = Duration::max();  // Of the earliest scheduled wakeup event.
};

class SeededSimulator final : public Simulator {
 public:
  explicit SeededSimulator(uint64_t seed)
      : scheduler_random_(seed),
        test_random_(scheduler_random_.generate_integer()),
        network_(SimulatedNetwork::create(events_, scheduler_random_.generate_integer())) {}

  SimulatedProcess& add_process(const std::string& host) override {
    return processes_.emplace_back(events_, pending_processes_, network_->get_host(host),
                                   scheduler_random_.generate_integer());
  }

  void set_link_blocked(const std::string& source_host, const std::string& target_host,
                        bool is_blocked) override {
    network_->set_link_blocked(source_host, target_host, is_blocked);
  }

  void reset_connections(const std::string& first_host, const std::string& second_host) override {
    network_->reset_connections(first_host, second_host);
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout) override {
    const Duration end_time = events_.get_time() + timeout;
    while (!condition()) {
      events_.run_due_events();
      while (pending_processes_.empty() && events_.get_time() < end_time) {
        events_.advance_to(std::min(events_.get_next_event_time(), end_time));
        events_.run_due_events();
      }
      if (pending_processes_.empty() || events_.get_time() > end_time) {
        return condition();
      }
      take_pending_process().run_step();
    }
    return true;
  }

  [[nodiscard]] Duration get_elapsed_time() const override { return events_.get_time(); }
  Random& get_random() override { return test_random_; }

 private:
  Process& take_pending_process() {
    const size_t index = scheduler_random_.generate_below(pending_processes_.size());
    Process* process = std::exchange(pending_processes_[index], pending_processes_.back());
    pending_processes_.pop_back();
    return *process;
  }

  SeededRandom scheduler_random_;
  SeededRandom test_random_;
  EventQueue events_;
  std::unique_ptr<SimulatedNetwork> network_;
  std::vector<Process*> pending_processes_;
  std::deque<Process> processes_;
};

}  // namespace

std::unique_ptr<Simulator> Simulator::create(uint64_t seed) {
  return std::make_unique<SeededSimulator>(seed);
}

}  // namespace rollfs
