// Runs the periodic and the deferred work of all sessions of one Messenger.
#pragma once

#include "runtime/task_scope.h"

namespace rollfs {

// Two tasks and one timer serve any number of sessions.
class SessionScheduler {
 public:
  static constexpr Duration kTickInterval = 100ms;

  // Destruction cancels the scheduled calls. Neither call may destroy a client.
  class Client {
   public:
    virtual void flush_output() = 0;
    // Returns true to be called at the next tick too.
    virtual bool handle_tick() = 0;

   protected:
    ~Client() = default;

   private:
    friend class SessionScheduler;

    struct Entry : ListHook {
      Client* client;
    };

    Entry flush_entry_{.client = this};
    Entry tick_entry_{.client = this};
  };

  explicit SessionScheduler(EventLoop& loop);

  // Calls flush_output() once, at the end of this iteration of the event loop.
  void schedule_flush(Client& client) { add_entry(flush_queue_, client.flush_entry_); }
  void schedule_tick(Client& client) { add_entry(tick_queue_, client.tick_entry_); }

 private:
  struct Queue {
    IntrusiveList<Client::Entry> entries;
    WaitQueue filled;
  };

  static void add_entry(Queue& queue, Client::Entry& entry) {
    if (!entry.is_linked()) {
      queue.entries.push_back(entry);
      queue.filled.notify_all();
    }
  }

  Task<> run_flushes();
  Task<> run_ticks();

  EventLoop& loop_;
  Queue flush_queue_;
  Queue tick_queue_;
  TaskScope tasks_;
};

}  // namespace rollfs
