#include "cli/up/replicated_ledger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>

#include "base/status_macros.h"
#include "base/supervisor/postgres_server.h"
#include "base/supervisor/server_directory.h"
#include "net/client/http_client.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

using ProcessResult = absl::StatusOr<std::unique_ptr<ChildProcess>>;

constexpr const char* kEtcdProgram = "/usr/bin/etcd";
constexpr const char* kOpensslProgram = "/usr/bin/openssl";
// A self-signed certificate and its key. Whoever can write to etcd controls
// PostgreSQL, so etcd accepts only peers and clients that present it.
constexpr const char* kCertificate = "etcd.crt";
constexpr const char* kKey = "etcd.key";

struct SourceFile {
  const char* path;
  const char* contents;
};

// The files of deploy/ledger_member, the entry point of operators' commands.
constexpr SourceFile kMemberSources[] = {
#include "cli/up/ledger_member.inc"
};

// Each vector has one port for each replica.
struct Topology {
  std::vector<uint16_t> etcd_peer_ports;
  std::vector<uint16_t> etcd_client_ports;
  std::vector<uint16_t> postgres_ports;
  std::vector<uint16_t> patroni_ports;
  std::vector<uint16_t> monitor_ports;
  std::string password;
  std::string certificate;
  std::string key;
};

// The paths of one service.
struct Member {
  int index = 0;
  fs::path directory;
  fs::path log_file;
};

std::string FormatAddress(uint16_t port) {
  return fmt::format("127.0.0.1:{}", port);
}

absl::Status AddFreePorts(size_t count, PortAllocator& allocator,
                          std::vector<uint16_t>& ports) {
  while (ports.size() < count) {
    ASSIGN_OR_RETURN(ports.emplace_back(), allocator.ReserveAny());
  }
  return absl::OkStatus();
}

// etcd records the addresses of its peers, so they must not change.
absl::Status ReservePeerPorts(int count, const fs::path& file,
                              PortAllocator& allocator,
                              std::vector<uint16_t>& ports) {
  std::ifstream recorded_ports(file);
  for (uint16_t port = 0; recorded_ports >> port; ports.push_back(port)) {
    RETURN_IF_ERROR(allocator.Reserve(port));
  }
  RETURN_IF_ERROR(AddFreePorts(count, allocator, ports));
  return WriteFileAtomically(file, fmt::format("{}\n", fmt::join(ports, " ")));
}

// Every start of the cluster gets a new certificate.
absl::Status GenerateCertificate(const DataDirectory& directory,
                                 Topology& topology) {
  ASSIGN_OR_RETURN(
      const auto openssl,
      ChildProcess::Start(
          {.command = {kOpensslProgram, "req", "-x509", "-newkey", "ec",
                       "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days",
                       "36500", "-subj", "/O=moeserve", "-addext",
                       "subjectAltName=IP:127.0.0.1", "-keyout",
                       directory.GetSecretFile(kKey), "-out",
                       directory.GetSecretFile(kCertificate)},
           .log_file = directory.GetLogFile("openssl")}));
  if (openssl->WaitForExit() != 0) return openssl->DescribeExit();
  ASSIGN_OR_RETURN(topology.certificate, directory.ReadSecret(kCertificate));
  ASSIGN_OR_RETURN(topology.key, directory.ReadSecret(kKey));
  return absl::OkStatus();
}

// See ledger_member/io/member_config.h.
json::object BuildMemberConfig(const Topology& topology, const Member& member,
                               const fs::path& programs) {
  json::array members;
  for (size_t index = 0; index < topology.postgres_ports.size(); ++index) {
    members.push_back({{"name", fmt::format("postgres-{}", index)},
                       {"host", "127.0.0.1"},
                       {"postgres_port", topology.postgres_ports[index]},
                       {"patroni_port", topology.patroni_ports[index]},
                       {"etcd_port", topology.etcd_client_ports[index]},
                       {"etcd_peer_port", topology.etcd_peer_ports[index]},
                       {"monitor_port", topology.monitor_ports[index]}});
  }
  return {{"name", members[member.index].at("name")},
          {"members", members},
          {"passwords",
           {{"postgres", topology.password},
            {"replicator", topology.password},
            {"patroni", topology.password}}},
          {"state_directory", "."},
          {"etcd_directory", "."},
          {"postgres_directory", programs.string()},
          {"authority_file", kCertificate},
          {"certificate_file", kCertificate},
          {"key_file", kKey},
          {"has_postgres_tls", false},
          {"has_watchdog", false},
          {"default_parameters", json::value_from(GetPostgresSettings())},
          {"client_hosts", json::array()}};
}

ProcessResult StartMember(const Topology& topology, const Member& member,
                          const std::string& subcommand) {
  ASSIGN_OR_RETURN(const auto directory,
                   ServerDirectory::Open(member.directory));
  RETURN_IF_ERROR(directory.WriteFile(kCertificate, topology.certificate));
  RETURN_IF_ERROR(directory.WriteFile(kKey, topology.key));
  ASSIGN_OR_RETURN(const fs::path programs,
                   FindPostgresPrograms(directory.path() / "data"));
  ASSIGN_OR_RETURN(const ServerProgram program, directory.ShareOwnProgram());
  json::object config = BuildMemberConfig(topology, member, programs);
  config["program_file"] = program.file;
  if (!program.library_directory.empty()) {
    config["library_directory"] = program.library_directory;
  }
  RETURN_IF_ERROR(
      directory.WriteFile("ledger-member.json", json::serialize(config)));
  RETURN_IF_ERROR(directory.CreateDirectory("ledger_member"));
  for (const SourceFile& source : kMemberSources) {
    RETURN_IF_ERROR(directory.WriteFile(source.path, source.contents));
  }
  std::vector<std::string> command = {
      directory.GetServerPath(program.file), "ledger-member", "--config",
      directory.GetServerPath("ledger-member.json"), subcommand};
  if (!program.library_directory.empty()) {
    command.insert(command.begin(),
                   {"/usr/bin/env",
                    "LD_LIBRARY_PATH=" +
                        directory.GetServerPath(program.library_directory)});
  }
  return ChildProcess::Start(
      directory.GetProcessOptions(command, member.log_file));
}

absl::Status CheckReplication(const Topology& topology) {
  ASSIGN_OR_RETURN(
      const json::value status,
      FetchUrl("http://" + FormatAddress(topology.monitor_ports[0]),
               "/status"));
  const size_t standby_count = std::ranges::count_if(
      GetJsonArray(status, "/members"), [](const json::value& member) {
        return GetJsonString(member, "/state") == "standby";
      });
  if (!GetJsonString(status, "/primary").empty() &&
      standby_count + 1 == topology.postgres_ports.size()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("the ledger reports " +
                                json::serialize(status));
}

Service MakeService(const std::string& role, int index, uint16_t port,
                    const std::string& subcommand, const Topology& topology,
                    const DataDirectory& directory) {
  const std::string name = fmt::format("{}-{}", role, index);
  const Member member{index, directory.path() / name,
                      directory.GetLogFile(name)};
  return {.role = role,
          .name = name,
          .start = std::bind_front(StartMember, topology, member, subcommand),
          .details = {{"address", FormatAddress(port)},
                      {"data_dir", (member.directory / "data").string()}}};
}

}  // namespace

absl::StatusOr<LedgerServices> PlanReplicatedLedger(
    int replica_count, const DataDirectory& directory, PortAllocator& ports) {
  if (!fs::exists(kEtcdProgram) || !fs::exists("/usr/bin/patroni")) {
    return absl::FailedPreconditionError(
        "--ledger-replicas above 1 needs the packages patroni, python3-etcd "
        "and etcd-server");
  }
  spdlog::info("starting {} PostgreSQL servers under Patroni", replica_count);
  // After a kill of `up`, etcd keeps its peer port until it has exited.
  for (int index = 0; index < replica_count; ++index) {
    RETURN_IF_ERROR(
        ServerDirectory::Open(directory.path() / fmt::format("etcd-{}", index))
            .status());
  }
  Topology topology;
  RETURN_IF_ERROR(ReservePeerPorts(replica_count,
                                   directory.path() / "etcd-peer-ports", ports,
                                   topology.etcd_peer_ports));
  for (auto* list : {&topology.etcd_client_ports, &topology.postgres_ports,
                     &topology.patroni_ports, &topology.monitor_ports}) {
    RETURN_IF_ERROR(AddFreePorts(replica_count, ports, *list));
  }
  ASSIGN_OR_RETURN(topology.password, directory.ReadSecret(kPostgresPassword));
  RETURN_IF_ERROR(GenerateCertificate(directory, topology));

  LedgerServices ledger{
      .url = FormatPostgresUrl(topology.postgres_ports, topology.password),
      .controller_flags = {fmt::format(
          "--ledger-monitors=127.0.0.1:{}",
          fmt::join(topology.monitor_ports, ",127.0.0.1:"))},
      .check_replication = std::bind_front(CheckReplication, topology)};
  for (int index = 0; index < replica_count; ++index) {
    ledger.services.push_back(MakeService("etcd", index,
                                          topology.etcd_client_ports[index],
                                          "start-etcd", topology, directory));
  }
  for (int index = 0; index < replica_count; ++index) {
    Service& service = ledger.services.emplace_back(
        MakeService("postgres", index, topology.postgres_ports[index], "start",
                    topology, directory));
    service.details["patroni_url"] =
        "http://" + FormatAddress(topology.patroni_ports[index]);
    service.details["monitor_url"] =
        "http://" + FormatAddress(topology.monitor_ports[index]);
    service.stop_timeout = std::chrono::seconds(10);
  }
  return ledger;
}

}  // namespace moeserve
