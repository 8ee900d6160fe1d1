#include "local_cluster/replicated_ledger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>

#include "base/status_macros.h"
#include "client/http_client.h"
#include "supervisor/postgres_server.h"
#include "supervisor/server_directory.h"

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

constexpr const char* kPreparationScript =
#include "local_cluster/prepare_patroni.inc"
    ;

// Takes the configuration file, the preparation script and the member's name.
constexpr const char* kPatroniScript = R"sh(
ETCDCTL_API=2 sh "$2" "$3" etcdctl || exit

# Patroni's children do not inherit its descriptors.
case $1 in /proc/self/*)
  export PATRONI_POSTGRESQL_DATA_DIR=/proc/$$/fd/3/data
  export PATRONI_POSTGRESQL_PGPASS=/proc/$$/fd/3/pgpass
esac
exec patroni "$1"
)sh";

// Each vector has one port for each replica.
struct Topology {
  std::vector<uint16_t> etcd_peer_ports;
  std::vector<uint16_t> etcd_client_ports;
  std::vector<uint16_t> postgres_ports;
  std::vector<uint16_t> patroni_ports;
  std::string password;
  std::string certificate;
  std::string key;
};

// The paths of one service.
struct Member {
  int index = 0;
  std::string name;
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

absl::StatusOr<ServerDirectory> OpenMemberDirectory(const Topology& topology,
                                                    const Member& member) {
  ASSIGN_OR_RETURN(auto directory, ServerDirectory::Open(member.directory));
  RETURN_IF_ERROR(directory.WriteFile(kCertificate, topology.certificate));
  RETURN_IF_ERROR(directory.WriteFile(kKey, topology.key));
  return directory;
}

ProcessResult StartEtcd(const Topology& topology, const Member& member) {
  ASSIGN_OR_RETURN(const auto directory, OpenMemberDirectory(topology, member));
  std::vector<std::string> peers;
  for (const uint16_t port : topology.etcd_peer_ports) {
    peers.push_back(
        fmt::format("etcd-{}=https://{}", peers.size(), FormatAddress(port)));
  }
  const std::string client_url =
      "https://" + FormatAddress(topology.etcd_client_ports[member.index]);
  const std::string peer_url =
      "https://" + FormatAddress(topology.etcd_peer_ports[member.index]);
  std::vector<std::string> command = {
      kEtcdProgram,
      "--name=" + member.name,
      "--data-dir=" + directory.GetServerPath("data"),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      "--auto-compaction-retention=1h",
      "--enable-v2",
      "--pre-vote",
      "--client-cert-auth",
      "--peer-client-cert-auth"};
  for (const char* prefix : {"--", "--peer-"}) {
    for (const auto& [flag, file] : {std::pair("cert", kCertificate),
                                     {"key", kKey},
                                     {"trusted-ca", kCertificate}}) {
      command.push_back(fmt::format("{}{}-file={}", prefix, flag,
                                    directory.GetServerPath(file)));
    }
  }
  ProcessOptions options =
      directory.GetProcessOptions(std::move(command), member.log_file);
  options.has_descendants = false;
  return ChildProcess::Start(options);
}

// The settings that Patroni stores in etcd when it creates the cluster.
json::object BuildClusterSettings() {
  auto parameters = json::value_from(GetPostgresSettings()).as_object();
  parameters["wal_sender_timeout"] = "5s";  // Replaces a frozen standby.
  // A standby may reach a new primary before its replication slot exists.
  parameters["wal_retrieve_retry_interval"] = "500ms";
  parameters["max_slot_wal_keep_size"] = "8GB";
  return {{"ttl", 12},
          {"loop_wait", 1},
          {"retry_timeout", 5},
          {"synchronous_mode", true},
          {"synchronous_mode_strict", true},
          {"check_timeline", true},
          {"postgresql",
           {{"use_pg_rewind", true},
            {"remove_data_directory_on_rewind_failure", true},
            {"remove_data_directory_on_diverged_timelines", true},
            {"parameters", parameters}}}};
}

json::object BuildPatroniConfig(const Topology& topology, const Member& member,
                                const ServerDirectory& directory,
                                const fs::path& programs) {
  const std::string address =
      FormatAddress(topology.postgres_ports[member.index]);
  const std::string api_address =
      FormatAddress(topology.patroni_ports[member.index]);
  const std::string certificate = directory.GetServerPath(kCertificate);
  json::array etcd_hosts;
  for (const uint16_t port : topology.etcd_client_ports) {
    etcd_hosts.emplace_back(FormatAddress(port));
  }
  const auto describe_user = [&](const char* name) {
    return json::object{{"username", name}, {"password", topology.password}};
  };
  return {
      {"scope", "moeserve"},
      {"name", member.name},
      {"log", json::object{{"level", "WARNING"}}},  // INFO logs every loop.
      {"watchdog", json::object{{"mode", "off"}}},
      {"restapi",
       {{"listen", api_address},
        {"connect_address", api_address},
        {"authentication", describe_user("patroni")}}},
      // With "etcd3", Patroni 3.0 overwrites the leader key after a stale
      // read, which loses commits. See journal/ledger-failover.md.
      {"etcd",
       {{"hosts", etcd_hosts},
        {"protocol", "https"},
        {"cacert", certificate},
        {"cert", certificate},
        {"key", directory.GetServerPath(kKey)}}},
      {"bootstrap",
       {{"dcs", BuildClusterSettings()},
        {"initdb", json::array{"data-checksums", "no-locale",
                               json::object{{"encoding", "UTF8"}}}}}},
      {"postgresql",
       {{"listen", address},
        {"connect_address", address},
        {"bin_dir", programs.string()},
        {"data_dir", directory.GetServerPath("data")},
        {"pgpass", directory.GetServerPath("pgpass")},
        {"basebackup", json::object{{"checkpoint", "fast"}}},
        // The unit makes a standby that is still starting follow a new leader.
        // See journal/deployment.md.
        {"recovery_conf", json::object{{"recovery_min_apply_delay", "0ms"}}},
        {"pg_hba",
         json::array{"host all all 127.0.0.1/32 scram-sha-256",
                     "host replication all 127.0.0.1/32 scram-sha-256"}},
        {"authentication",
         {{"superuser", describe_user("postgres")},
          {"replication", describe_user("replicator")}}}}}};
}

ProcessResult StartPatroni(const Topology& topology, const Member& member) {
  ASSIGN_OR_RETURN(const auto directory, OpenMemberDirectory(topology, member));
  const fs::path data_directory = directory.path() / "data";
  ASSIGN_OR_RETURN(const fs::path programs,
                   FindPostgresPrograms(data_directory));
  RETURN_IF_ERROR(
      directory.WriteFile("patroni.yml",  // JSON is valid YAML.
                          json::serialize(BuildPatroniConfig(
                              topology, member, directory, programs))));
  RETURN_IF_ERROR(directory.WriteFile("prepare.sh", kPreparationScript));
  RETURN_IF_ERROR(directory.WriteFile("start.sh", kPatroniScript));
  ProcessOptions options = directory.GetProcessOptions(
      {"/bin/sh", directory.GetServerPath("start.sh"),
       directory.GetServerPath("patroni.yml"),
       directory.GetServerPath("prepare.sh"), member.name},
      member.log_file);
  options.environment->insert(
      options.environment->end(),
      {fmt::format(
           "ETCDCTL_ENDPOINTS=https://127.0.0.1:{}",
           fmt::join(topology.etcd_client_ports, ",https://127.0.0.1:")),
       "ETCDCTL_CA_FILE=" + directory.GetServerPath(kCertificate),
       "ETCDCTL_CERT_FILE=" + directory.GetServerPath(kCertificate),
       "ETCDCTL_KEY_FILE=" + directory.GetServerPath(kKey)});
  return ChildProcess::Start(options);
}

absl::Status CheckReplication(const Topology& topology) {
  ASSIGN_OR_RETURN(
      const json::value cluster,
      FetchUrl("http://" + FormatAddress(topology.patroni_ports[0]),
               "/cluster"));
  std::vector<std::string_view> roles;
  for (const json::value& member : GetJsonArray(cluster, "/members")) {
    // Entries from before a restart have other ports.
    const std::string_view state = GetJsonString(member, "/state");
    if ((state == "running" || state == "streaming") &&
        std::ranges::count(topology.postgres_ports,
                           GetJsonNumber(member, "/port")) > 0) {
      roles.push_back(GetJsonString(member, "/role"));
    }
  }
  if (roles.size() == topology.postgres_ports.size() &&
      std::ranges::count(roles, "leader") > 0 &&
      std::ranges::count(roles, "sync_standby") > 0) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("Patroni reports " + json::serialize(cluster));
}

Service MakeService(const std::string& role, int index, uint16_t port,
                    ProcessResult (*start)(const Topology&, const Member&),
                    const Topology& topology, const DataDirectory& directory) {
  const std::string name = fmt::format("{}-{}", role, index);
  const Member member{index, name, directory.path() / name,
                      directory.GetLogFile(name)};
  return {.role = role,
          .name = name,
          .start = std::bind_front(start, topology, member),
          .details = {{"address", FormatAddress(port)},
                      {"data_dir", (member.directory / "data").string()}}};
}

}  // namespace

absl::StatusOr<LedgerServices> PlanReplicatedLedger(
    int replica_count, const DataDirectory& directory, PortAllocator& ports) {
  if (!fs::exists(kEtcdProgram) || !fs::exists("/usr/bin/etcdctl") ||
      !fs::exists("/usr/bin/patroni")) {
    return absl::FailedPreconditionError(
        "--ledger-replicas above 1 needs the packages patroni, python3-etcd, "
        "etcd-server and etcd-client");
  }
  spdlog::info("starting {} PostgreSQL servers under Patroni", replica_count);
  Topology topology;
  RETURN_IF_ERROR(ReservePeerPorts(replica_count,
                                   directory.path() / "etcd-peer-ports", ports,
                                   topology.etcd_peer_ports));
  for (auto* list : {&topology.etcd_client_ports, &topology.postgres_ports,
                     &topology.patroni_ports}) {
    RETURN_IF_ERROR(AddFreePorts(replica_count, ports, *list));
  }
  ASSIGN_OR_RETURN(topology.password, directory.ReadSecret(kPostgresPassword));
  RETURN_IF_ERROR(GenerateCertificate(directory, topology));

  LedgerServices ledger{
      .url = FormatPostgresUrl(topology.postgres_ports, topology.password),
      .check_replication = std::bind_front(CheckReplication, topology)};
  for (int index = 0; index < replica_count; ++index) {
    ledger.services.push_back(MakeService("etcd", index,
                                          topology.etcd_client_ports[index],
                                          StartEtcd, topology, directory));
  }
  for (int index = 0; index < replica_count; ++index) {
    Service& service = ledger.services.emplace_back(
        MakeService("postgres", index, topology.postgres_ports[index],
                    StartPatroni, topology, directory));
    service.details["patroni_url"] =
        "http://" + FormatAddress(topology.patroni_ports[index]);
    service.stop_timeout = std::chrono::seconds(10);
  }
  return ledger;
}

}  // namespace moeserve
