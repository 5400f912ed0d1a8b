// The operations that remove or move the name of a directory, or change two names at once.
#pragma once

#include "fs/operations/entry_operations.h"

namespace rollfs {

struct ParentAndName {
  InodeId parent;
  std::string_view name;
  NameCheck check;
  ExpectedInodes expected_inodes;
  const NewFile* whiteout = nullptr;  // Only for the source of a rename.
};

Task<Result<>> remove_empty_directory(const NamespaceServices& services, ParentAndName target,
                                      ChangeReceipt* receipt);
Task<Result<>> rename_entry(const NamespaceServices& services, ParentAndName source,
                            ParentAndName target, RenameMode mode, ChangeReceipt* receipt);

// See Filesystem::correct_project().
Task<Result<bool>> move_to_directory_project(const NamespaceServices& services, InodeId id,
                                             InodeId parent, std::string name);

}  // namespace rollfs
