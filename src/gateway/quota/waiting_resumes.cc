#include "gateway/quota/waiting_resumes.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "base/crypto.h"

namespace moeserve {
namespace {

// Bounds the size of a report. Further resumes use the slots that these keep
// from new requests.
constexpr size_t kMaxWaitingResumeCount = 64;

}  // namespace

RequestHash HashRequestId(std::string_view request_id) {
  RequestHash hash = 0;
  std::memcpy(&hash, ComputeSha256(request_id).data(), sizeof(hash));
  return hash;
}

bool WaitingResumes::AddResume(RequestHash hash, int slot_count,
                               bool is_rate_limited, TimePoint expiry_time) {
  if (resumes_.size() == kMaxWaitingResumeCount && !resumes_.contains(hash))
    return false;
  const auto [entry, is_new] = resumes_.try_emplace(hash);
  const Resume previous = entry->second;
  entry->second = {
      .slot_count = slot_count,
      .is_rate_limited = is_rate_limited,
      .expiry_time = expiry_time,
      .was_overtaken = previous.was_overtaken || previous.is_released};
  const bool is_added = is_new || previous.is_released;
  if (is_added || previous.is_rate_limited != is_rate_limited ||
      previous.slot_count != slot_count) {
    UpdateReservations();
  }
  return is_added;
}

bool WaitingResumes::RecordAdmission(RequestHash hash) {
  if (resumes_.erase(hash) == 0 && !waiting_slot_counts_.contains(hash))
    return false;
  admitted_hashes_.insert(hash);
  UpdateReservations();
  return true;
}

bool WaitingResumes::ReleaseBalance(bool should_release_all) {
  bool has_changed = false;
  for (auto& [hash, resume] : resumes_) {
    if (resume.is_rate_limited && (should_release_all || !resume.was_overtaken))
      has_changed |= !std::exchange(resume.is_released, true);
  }
  if (has_changed) UpdateReservations();
  return has_changed;
}

bool WaitingResumes::RemoveExpiredResumes(TimePoint now) {
  const auto is_expired = [now](const auto& entry) {
    return entry.second.expiry_time <= now;
  };
  if (absl::erase_if(resumes_, is_expired) == 0) return false;
  UpdateReservations();
  return true;
}

bool WaitingResumes::AddOwnedSlots(RequestHash hash, int slot_delta) {
  owned_requests_[hash].slot_count += slot_delta;
  if (owned_requests_[hash].slot_count == 0) owned_requests_.erase(hash);
  return waiting_slot_counts_.contains(hash) && UpdateReservations();
}

int WaitingResumes::GetRequiredSlotCount(RequestHash hash) const {
  const auto entry = waiting_slot_counts_.find(hash);
  return entry == waiting_slot_counts_.end() ? 1 : entry->second;
}

int64_t WaitingResumes::CountUnusedCalls(RequestHash hash) const {
  const auto local = owned_requests_.find(hash);
  const auto remote = remote_call_counts_.find(hash);
  return (local == owned_requests_.end() ? 0
                                         : local->second.unused_call_count) +
         (remote == remote_call_counts_.end() ? 0 : remote->second);
}

bool WaitingResumes::ApplyReport(uintptr_t peer, const ResumeReport& report) {
  if (report == ResumeReport()) {
    if (peer_reports_.erase(peer) == 0) return false;
  } else if (std::exchange(peer_reports_[peer], report) == report &&
             report.admitted_hashes.empty()) {
    return false;
  }
  size_t erased_count = 0;
  for (const RequestHash hash : report.admitted_hashes)
    erased_count += resumes_.erase(hash);
  return UpdateReservations() || erased_count > 0;
}

ResumeReport WaitingResumes::TakeReport() {
  ResumeReport report = MakeReport();
  report.admitted_hashes.assign(admitted_hashes_.begin(),
                                admitted_hashes_.end());
  admitted_hashes_.clear();
  return report;
}

ResumeReport WaitingResumes::MakeReport() const {
  ResumeReport report;
  for (const auto& [hash, resume] : resumes_) {
    if (resume.is_released) continue;
    report.waiting_hashes.push_back(hash);
    report.waiting_slot_counts.push_back(resume.slot_count);
    report.is_rate_limited |= resume.is_rate_limited;
  }
  for (const RequestHash hash : reported_owned_hashes_) {
    const auto owned = owned_requests_.find(hash);
    if (owned == owned_requests_.end()) continue;
    report.owned_hashes.push_back(hash);
    report.owned_call_counts.push_back(owned->second.unused_call_count);
  }
  return report;
}

bool WaitingResumes::UpdateReservations() {
  waiting_slot_counts_.clear();
  remote_call_counts_.clear();
  for (const auto& [peer, report] : peer_reports_) {
    const size_t count =
        std::min(report.owned_hashes.size(), report.owned_call_counts.size());
    for (size_t index = 0; index < count; ++index) {
      remote_call_counts_[report.owned_hashes[index]] +=
          report.owned_call_counts[index];
    }
  }
  reserved_slot_count_ = 0;
  is_balance_reserved_ = false;
  absl::flat_hash_set<RequestHash> owned_hashes;
  const auto add_report = [&](const ResumeReport& report) {
    for (size_t index = 0; index < report.waiting_hashes.size(); ++index) {
      const RequestHash hash = report.waiting_hashes[index];
      int& slot_count = waiting_slot_counts_[hash];
      slot_count =
          std::max(slot_count, index < report.waiting_slot_counts.size()
                                   ? report.waiting_slot_counts[index]
                                   : 1);
      if (owned_requests_.contains(hash)) owned_hashes.insert(hash);
    }
    is_balance_reserved_ |= report.is_rate_limited;
  };
  add_report(MakeReport());
  for (const auto& [peer, report] : peer_reports_) add_report(report);
  for (const auto& [hash, slot_count] : waiting_slot_counts_)
    reserved_slot_count_ += HasSlot(hash) ? 0 : slot_count;
  if (owned_hashes == reported_owned_hashes_) return false;
  reported_owned_hashes_ = std::move(owned_hashes);
  return true;
}

}  // namespace moeserve
