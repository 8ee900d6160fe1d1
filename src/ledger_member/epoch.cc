#include "ledger_member/epoch.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/crypto.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/sql_session.h"

namespace moeserve::ledger_member {
namespace {

constexpr const char* kEpochKey = "epoch";

}  // namespace

std::string FetchEpoch(const MemberConfig& config) {
  return ReadKey(config, kEpochKey);
}

std::string FormatEpochFileName(const std::string& epoch) {
  return "moeserve-epoch-" + epoch;
}

absl::Status StartEpoch(const MemberConfig& config,
                        const NameSet& member_names) {
  const std::string epoch = GenerateRandomHex(16);
  // The program runs in the data directory.
  const std::string statement = fmt::format(
      "COPY (SELECT WHERE false) TO PROGRAM 'touch {0} && sync {0} .'",
      FormatEpochFileName(epoch));
  for (const std::string& name : member_names) {
    RETURN_IF_ERROR(
        SqlSession(config, config.GetMember(name)).Execute(statement));
  }
  WriteKey(config, kEpochKey, epoch);
  return absl::OkStatus();
}

bool HasSupersededData(const MemberConfig& config) {
  const std::string epoch = FetchEpoch(config);
  return !epoch.empty() && config.HasDatabase() &&
         !fs::exists(config.GetDataDirectory() / FormatEpochFileName(epoch));
}

void SetAsideSupersededData(const MemberConfig& config) {
  if (!HasSupersededData(config)) return;
  const fs::path destination = config.GetDataDirectory() +=
      fmt::format(".superseded-{:%Y%m%dT%H%M%SZ}", fmt::gmtime(GetUnixTime()));
  fs::rename(config.GetDataDirectory(), destination);
  // The path may lead through a descriptor, to a directory with private
  // parents.
  std::error_code error;
  const fs::path real_path = fs::canonical(destination, error);
  spdlog::warn(
      "a data loss was accepted without this member; its data directory is now "
      "{}",
      (error ? destination.filename() : real_path).string());
}

}  // namespace moeserve::ledger_member
