// The pending names of this node, and the records of its slot table in which a commit stores them.
#pragma once

#include <list>

#include "fs/directory/name_value.h"
#include "fs/space/space_manager.h"

namespace rollfs {

inline NameKey make_name_key(const PendingName& name) {
  return make_name_key(name.parent, name.entry.hash);
}

// A kPendingNames entry of a table that an earlier member has left.
struct AbandonedRecord {
  TablePosition position = 0;
  SectorPtr sector;
  std::vector<PendingName> names;
};

class PendingNameTable {
 public:
  PendingNameTable(Volume& volume, SlotTable& table, SpaceManager& space)
      : volume_(volume), table_(table), space_(space) {}

  // Returns null if there is no such name. Any change of the table invalidates the pointer.
  [[nodiscard]] const PendingName* find(NameKey key) const;
  // Returns the keys of the names in `parent`, or of all names.
  [[nodiscard]] std::vector<NameKey> list_keys(std::optional<RecordNumber> parent = {}) const;

  // Requires that the name exists. For an adopted name, it is the time of the adoption.
  [[nodiscard]] TimePoint get_addition_time(NameKey key) const {
    return locations_.at(key).addition_time;
  }

  [[nodiscard]] size_t get_name_count() const { return locations_.size(); }
  [[nodiscard]] bool is_half_full() const;

  [[nodiscard]] bool has_capacity_for(size_t encoded_size) {
    return find_record_for(encoded_size) != nullptr;
  }
  [[nodiscard]] bool can_grow() const { return records_.size() < kMaxRecordCount; }
  void add_record(RecordClaim claim);
  // Requires capacity, and that no name has the same key.
  void insert(PendingName name);
  // Returns true if a commit has stored the name, so that its removal needs one too.
  bool erase(NameKey key);

  Task<Result<std::vector<AbandonedRecord>>> read_records(const SlotTable& source) const;
  // Moves those records from `source`, which can be the table of this node.
  void adopt_records(SlotTable& source, std::vector<AbandonedRecord> records);
  // Returns the empty records to the pool.
  void free_records();

 private:
  static constexpr size_t kMaxRecordCount = 32;

  struct Record : Serializable {
    Record(WriteAheadLog& record_log, TablePosition table_position, SectorPtr home)
        : log(record_log), position(table_position), sector(std::move(home)) {}
    void serialize() override;

    WriteAheadLog& log;
    TablePosition position;
    SectorPtr sector;
    std::vector<PendingName> names;
    size_t stored_count = 0;  // A commit has the first of `names`.
    size_t encoded_size = 0;
  };

  struct Location {
    Record* record = nullptr;
    TimePoint addition_time;
  };

  Record* find_record_for(size_t encoded_size);
  void append_name(Record& record, PendingName name);
  void free_record(TablePosition position, const SectorPtr& sector);
  void update_header();

  Volume& volume_;
  SlotTable& table_;
  SpaceManager& space_;
  std::list<Record> records_;
  boost::unordered_flat_map<NameKey, Location> locations_;
  size_t encoded_size_ = 0;  // Of all names.
};

}  // namespace rollfs
