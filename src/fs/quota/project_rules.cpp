#include "fs/quota/project_rules.h"

#include "base/probe.h"

namespace rollfs {
namespace {

// The walk of an assignment can have passed the new parent, or marked a part of the directory.
Task<Result<>> schedule_walk(QuotaManager& quotas, InodeId directory, bool is_within_project) {
  count_probe("fs.quota_walk_scheduled");
  const Result<> result =
      co_await quotas.change_stored_limits([=](QuotaLimits& stored) -> Result<> {
        if (stored.assignment) {
          stored.assignment->pending_directories.push_back(directory);
        } else if (!is_within_project) {
          return make_error(EXDEV);
        }
        return {};
      });
  co_return !result && result.error().code == EFBIG ? make_error(EXDEV) : result;
}

Task<Result<ProjectChange>> choose_project(QuotaManager& quotas, const Inode& inode,
                                           std::optional<uint32_t> source_project,
                                           uint32_t target_project, const Inode* exchanged) {
  CO_TRY(co_await quotas.load_limits());
  const InodeFields& fields = inode.get_fields();
  const uint32_t project = fields.project_id;
  // Until an assignment ends, its two projects count as one, as they did before it.
  std::optional<uint32_t> assigned_project;
  if (const std::optional<ProjectAssignment>& assignment = quotas.get_assignment();
      assignment && assignment->involves_project(project) &&
      assignment->involves_project(target_project)) {
    assigned_project = assignment->new_project;
  }
  const bool is_only_name = !inode.is_directory() && fields.link_count == (source_project ? 1 : 0);
  const bool stays_in_tree = source_project == target_project || project == target_project;
  // The walk of a deleted quota has not reached the files whose remaining names are elsewhere.
  const bool is_project_deleted =
      !inode.is_directory() && project != 0 && !assigned_project &&
      !quotas.get_ledger().get_limits().contains({QuotaType::kProject, project}) &&
      !(quotas.get_assignment() && quotas.get_assignment()->involves_project(project));
  if (!is_only_name && !assigned_project && !is_project_deleted) {
    co_return stays_in_tree ? Result<ProjectChange>(ProjectChange{project}) : make_error(EXDEV);
  }
  if (inode.is_directory()) {
    if (project == assigned_project || target_project == assigned_project) {
      CO_TRY(co_await schedule_walk(quotas, inode.get_id(), stays_in_tree));
    }
    co_return ProjectChange{project};
  }
  ProjectChange change{is_only_name || is_project_deleted ? target_project
                                                          : assigned_project.value_or(project)};
  if (!stays_in_tree) {
    QuotaAmount amount = inode.get_charged_amount();
    if (exchanged != nullptr && !exchanged->is_directory() &&
        exchanged->get_fields().link_count == 1 &&
        exchanged->get_fields().project_id == change.project_id) {
      for (const auto component : kQuotaComponents) {
        amount.*component -=
            std::min(amount.*component, exchanged->get_charged_amount().*component);
      }
    }
    change.reservation = CO_TRY(co_await quotas.reserve_transfer(
        get_quota_owners(fields), {fields.user_id, fields.group_id, change.project_id}, amount));
  }
  co_return change;
}

}  // namespace

Task<Result<ProjectChange>> prepare_project_change(QuotaManager& quotas, const Inode& inode,
                                                   std::optional<uint32_t> source_project,
                                                   uint32_t target_project,
                                                   const Inode* exchanged) {
  const InodeFields& fields = inode.get_fields();
  if (inode.is_directory() ? fields.is_project_root : fields.project_id == target_project) {
    return ProjectChange{fields.project_id};
  }
  return choose_project(quotas, inode, source_project, target_project, exchanged);
}

void apply_project_change(Inode& inode, ProjectChange change) {
  inode.modify_fields().project_id = change.project_id;
  inode.update_charge();
  change.reservation = {};
}

}  // namespace rollfs
