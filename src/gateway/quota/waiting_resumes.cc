#include "gateway/quota/waiting_resumes.h"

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

bool WaitingResumes::AddResume(RequestHash hash, bool is_rate_limited,
                               TimePoint expiry_time) {
  if (resumes_.size() == kMaxWaitingResumeCount && !resumes_.contains(hash))
    return false;
  const auto [entry, is_new] = resumes_.try_emplace(hash);
  const Resume previous =
      std::exchange(entry->second, {is_rate_limited, expiry_time});
  if (is_new || previous.is_rate_limited != is_rate_limited)
    UpdateReservations();
  return is_new;
}

bool WaitingResumes::RecordAdmission(RequestHash hash) {
  if (!waiting_hashes_.contains(hash)) return false;
  resumes_.erase(hash);
  admitted_hashes_.insert(hash);
  UpdateReservations();
  return true;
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
  slot_counts_[hash] += slot_delta;
  if (slot_counts_[hash] == 0) slot_counts_.erase(hash);
  return waiting_hashes_.contains(hash) && UpdateReservations();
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
    report.waiting_hashes.push_back(hash);
    report.is_rate_limited |= resume.is_rate_limited;
  }
  report.owned_hashes.assign(reported_owned_hashes_.begin(),
                             reported_owned_hashes_.end());
  return report;
}

bool WaitingResumes::UpdateReservations() {
  waiting_hashes_.clear();
  remote_owned_hashes_.clear();
  for (const auto& [peer, report] : peer_reports_) {
    remote_owned_hashes_.insert(report.owned_hashes.begin(),
                                report.owned_hashes.end());
  }
  reserved_slot_count_ = 0;
  is_balance_reserved_ = false;
  absl::flat_hash_set<RequestHash> owned_hashes;
  const auto add_report = [&](const ResumeReport& report) {
    for (const RequestHash hash : report.waiting_hashes) {
      if (waiting_hashes_.insert(hash).second && !HasSlot(hash))
        ++reserved_slot_count_;
      if (slot_counts_.contains(hash)) owned_hashes.insert(hash);
    }
    is_balance_reserved_ |= report.is_rate_limited;
  };
  add_report(MakeReport());
  for (const auto& [peer, report] : peer_reports_) add_report(report);
  if (owned_hashes == reported_owned_hashes_) return false;
  reported_owned_hashes_ = std::move(owned_hashes);
  return true;
}

}  // namespace moeserve
