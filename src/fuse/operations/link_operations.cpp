// Executes LINK, also if another node has replaced the source since the kernel looked it up.
#include <sys/stat.h>

#include "fuse/operations/name_checks.h"
#include "fuse/operations/operations.h"
#include "fuse/operations/overlay_aliases.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

std::string encode_acl(const AccessRules& rules) { return rules.acl ? rules.acl->encode() : ""; }

// The kernel expects the type of `checked`, and fs.protected_hardlinks never refuses the owner.
bool can_replace_source(const AccessRules& file, const AccessRules& checked, uint32_t user_id) {
  return (file.permissions.mode & S_IFMT) == (checked.permissions.mode & S_IFMT) &&
         (file.permissions.user_id == user_id ||
          (file.permissions == checked.permissions && encode_acl(file) == encode_acl(checked)));
}

bool is_missing(const Result<Entry>& entry) { return !entry && entry.error().code == ENOENT; }

}  // namespace

Task<Result<Reply>> Operations::link(Request& request) {
  ArgumentReader arguments(request.arguments);
  const KernelInodeId inode = arguments.read<fuse_link_in>().oldnodeid;
  const NameView target{request.header.nodeid, arguments.read_string()};
  const uint32_t thread_id = request.header.pid;
  const std::optional<LinkRetries::Source> source =
      link_retries_.end_retry(request.header, table_.get_inode(inode).id, target);
  const InodeId id = CO_TRY(resolve_inode(inode));
  Result<Entry> entry = co_await add_link(
      request, id, target.text,
      std::bind_front(&Operations::check_link_source, this, std::cref(request), inode));
  if (is_missing(entry) && !source && thread_id != 0) {
    link_retries_.begin_retry(request.header, target);
    co_return make_error(ESTALE);
  }
  // The call can have used another cached name, or a descriptor, if it is no retry after all.
  const auto is_source = [&](const Name* name) {
    return table_.get_inode(name->parent).id == source->parent && name->text == source->name;
  };
  if (is_missing(entry) && source && source->id == id &&
      std::ranges::all_of(table_.get_inode(inode).names, is_source) &&
      co_await call_on_worker(workers_,
                              std::bind_front(is_linking_by_name, thread_id, source->name))) {
    entry = co_await link_replacement(request, *source, target.text);
  }
  if (entry && (co_await may_have_overlay_aliases(filesystem_, id)).value_or(false)) {
    table_.get_inode(inode).metadata.has_overlay_aliases = true;
  }
  co_return add_entry(request, target.text, CO_TRY(std::move(entry)));
}

Task<Result<Entry>> Operations::add_link(const Request& request, InodeId id, std::string_view name,
                                         AccessCheck check_source) {
  const InodeId parent = CO_TRY(resolve_inode(request.header.nodeid));
  NameChecker checker(request.header, table_);
  const NameCheck check = checker.make_check({request.header.nodeid, name});
  co_return co_await filesystem_.link(id, parent, name, check, get_receipt(request),
                                      std::move(check_source));
}

Task<Result<Entry>> Operations::link_replacement(const Request& request, LinkRetries::Source source,
                                                 std::string_view name) {
  const AccessRules checked_rules = CO_TRY(co_await filesystem_.read_access_rules(source.id));
  const AccessCheck check_source = [&](const AccessRules& rules) {
    return can_replace_source(rules, checked_rules, request.header.uid) ? Result<>()
                                                                        : make_error(ENOENT);
  };
  // Each repetition follows another replacement, and hundreds can win in a row.
  while (true) {
    const Entry current = CO_TRY(co_await filesystem_.lookup(source.parent, source.name));
    const InodeId id = current.attributes.id;
    const Result<AccessRules> rules = co_await filesystem_.read_access_rules(id);
    const bool is_usable = std::exchange(source.id, id) != id && rules && check_source(*rules);
    Result<Entry> entry = make_error(ENOENT);
    if (is_usable) {
      entry = co_await add_link(request, id, name, check_source);
    }
    filesystem_.drop_references(id, 1);
    if (!is_usable || !is_missing(entry)) {
      co_return entry;
    }
  }
  co_return make_error(ENOENT);
}

}  // namespace rollfs
