#include "ledger_member/patroni_config.h"

#include <unistd.h>

#include "ledger_member/admission.h"
#include "ledger_member/backup/pgbackrest.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/rules/sizing_rule.h"

namespace moeserve::ledger_member {
namespace {

// Returns those that must hold even if postgresql.conf is lost.
Settings BuildFixedParameters(const MemberConfig& config) {
  // The details of an error may quote a prompt.
  Settings parameters = {{"log_error_verbosity", "terse"}};
  if (config.has_postgres_tls) parameters["ssl"] = "on";
  if (config.HasBackups()) {
    // Without pgBackRest, retained WAL would fill the disk. Patroni runs the
    // command without a shell on a crashed primary, where it fails, as it
    // should.
    parameters.insert(
        {{"archive_mode", "always"},
         {"archive_timeout", "60s"},
         {"archive_command",
          absl::StrCat("test ! -e ", kBackupProgram, " || ",
                       FormatHook(config, "archive-wal"), " %f")}});
  }
  return parameters;
}

Settings BuildRequiredParameters(const MemberConfig& config) {
  Settings parameters = {
      {"synchronous_standby_names", FormatRevokedStandbyNames(config.name)},
      {"wal_sender_timeout", "5s"},
      {"wal_receiver_timeout", "5s"},
      // Commits wait until a standby has reconnected.
      {"wal_retrieve_retry_interval", "500ms"},
      // Of the page images that follow each checkpoint.
      {"wal_compression", "lz4"},
      // In microseconds, and only while five other transactions are open. Each
      // flush costs an fsync and packets to and from every standby.
      {"commit_delay", "3000"},
      // Frequent vacuums bound the burst of page images that commits would
      // queue behind.
      {"autovacuum_naptime", "5s"},
      {"unix_socket_directories",
       config.HasBackups() ? config.state_directory : ""}};
  // A reload without these keeps the loaded certificate.
  if (config.has_postgres_tls) {
    parameters.insert({{"ssl_cert_file", config.certificate_file},
                       {"ssl_key_file", config.key_file}});
  }
  parameters.merge(BuildFixedParameters(config));
  return parameters;
}

json::array BuildAccessRules(const MemberConfig& config) {
  json::array rules;
  if (config.HasBackups()) rules.emplace_back("local all postgres peer");
  const auto add_rule = [&](const char* login, const std::string& host) {
    rules.emplace_back(
        absl::StrCat(config.has_postgres_tls ? "hostssl " : "host ", login, " ",
                     host, "/32 scram-sha-256"));
  };
  for (const std::string& host : config.client_hosts) {
    add_rule("moeserve moeserve", host);
  }
  for (const char* login : {"all all", "replication replicator"}) {
    for (const Member& member : config.members) add_rule(login, member.host);
  }
  return rules;
}

json::value DescribeUser(const MemberConfig& config, const std::string& name,
                         Settings options = {}) {
  options.insert({{"username", name}, {"password", config.passwords.at(name)}});
  return json::value_from(options);
}

json::object BuildApiSection(const MemberConfig& config) {
  const Member& member = config.GetLocalMember();
  const std::string address =
      absl::StrCat(member.host, ":", member.patroni_port);
  json::object section = {{"listen", address},
                          {"connect_address", address},
                          {"authentication", DescribeUser(config, "patroni")}};
  if (config.has_postgres_tls) {
    section["certfile"] = config.certificate_file.string();
    section["keyfile"] = config.key_file.string();
    section["cafile"] = config.authority_file.string();
    // Commands need a client certificate, and the status pages do not.
    section["verify_client"] = "optional";
  }
  return section;
}

json::object BuildEtcdSection(const MemberConfig& config) {
  const auto format_address = [](const Member& member) {
    return absl::StrCat(member.host, ":", member.etcd_port);
  };
  // With use_proxies, Patroni tries these in order. A write that was forwarded
  // to a lost leader of etcd times out, and Patroni then moves to the second
  // entry, which must not be the lost host. So that is the local member again,
  // with a user name that only makes the entry distinct.
  const std::string local_address = format_address(config.GetLocalMember());
  json::array hosts = {local_address, "retry@" + local_address};
  for (const Member& peer : config.ListPeers())
    hosts.emplace_back(format_address(peer));
  return {{"hosts", hosts},
          {"use_proxies", true},
          {"protocol", "https"},
          {"cacert", config.authority_file.string()},
          {"cert", config.certificate_file.string()},
          {"key", config.key_file.string()}};
}

json::object BuildPostgresSection(const MemberConfig& config) {
  const Member& member = config.GetLocalMember();
  const std::string address =
      absl::StrCat(member.host, ":", member.postgres_port);
  const Settings tls_options = config.GetTlsOptions();
  return {
      {"listen", address},
      {"connect_address", address},
      {"bin_dir", (config.state_directory / "bin").string()},
      {"data_dir", config.GetDataDirectory().string()},
      {"pgpass", (config.state_directory / "pgpass").string()},
      {"pre_promote", FormatHook(config, "check-promotion")},
      {"create_replica_methods", json::array({"clone"})},
      // Without no_leader, the clone fails if the leader's address has expired.
      {"clone", json::object{{"command", FormatHook(config, "clone")},
                             {"keep_data", true},
                             {"no_leader", true}}},
      {"use_pg_rewind", false},  // The monitor has a diverged member cloned.
      // The unit makes Patroni 3.0 refresh primary_conninfo of a standby that
      // is still starting, which may otherwise never follow a leader. See
      // journal/design/deployment.md.
      {"recovery_conf", json::object{{"recovery_min_apply_delay", "0ms"}}},
      {"parameters", json::value_from(BuildRequiredParameters(config))},
      {"pg_hba", BuildAccessRules(config)},
      {"authentication",
       json::object{
           {"superuser", DescribeUser(config, "postgres", tls_options)},
           {"replication", DescribeUser(config, "replicator", tls_options)}}}};
}

}  // namespace

json::object BuildClusterSettings(const MemberConfig& config,
                                  json::object stored) {
  json::object parameters =
      json::value_from(
          ComputeSizeParameters(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                                fs::space(config.state_directory).capacity))
          .as_object();
  for (const auto& [name, value] : config.default_parameters) {
    parameters[name] = value;
  }
  if (const json::value* stored_parameters =
          FindJson(stored["postgresql"], "/parameters")) {
    for (const auto& entry : stored_parameters->as_object()) {
      parameters[entry.key()] = entry.value();
    }
  }
  stored["ttl"] = kLeaseDuration.count();
  stored["loop_wait"] = 1;
  stored["retry_timeout"] = 7;
  // These three would exclude candidates by what etcd holds, which may be
  // stale.
  stored["synchronous_mode"] = false;
  stored["check_timeline"] = false;
  stored["maximum_lag_on_failover"] = int64_t{1} << 62;
  // Each member overrides pre_promote, so one that lacks the election rule
  // cannot lead.
  stored["postgresql"] =
      json::object{{"pre_promote", "/bin/false"}, {"parameters", parameters}};
  return stored;
}

CommandLine BuildServerOptions(const MemberConfig& config) {
  // See storage/postgres/connection.cc.
  CommandLine options = {"--moeserve.requires_standby=on"};
  for (const auto& [name, value] : BuildFixedParameters(config)) {
    options.push_back(absl::StrCat("--", name, "=", value));
  }
  return options;
}

std::string FormatHook(const MemberConfig& config,
                       const std::string& subcommand) {
  CommandLine command = {config.program_file, "ledger-member", "--config",
                         config.file, subcommand};
  if (!config.library_directory.empty()) {
    command.insert(
        command.begin(),
        {"env", "LD_LIBRARY_PATH=" + config.library_directory.string()});
  }
  return QuoteCommand(command);
}

fs::path GetPatroniConfigFile(const MemberConfig& config) {
  return config.state_directory / "patroni.yml";
}

absl::Status WritePatroniConfig(const MemberConfig& config,
                                Candidacy candidacy) {
  json::object settings = {
      {"scope", kScope},
      {"name", config.name},
      {"tags", json::object{{"nofailover", !candidacy.is_candidate}}},
      {"log", json::object{{"level", "WARNING"}}},  // INFO logs every loop.
      // It fires after ttl - safety_margin. Without etcd, Patroni needs up to
      // loop_wait + 2 * retry_timeout to start the demotion that disarms it.
      {"watchdog",
       json::object{{"mode", config.has_watchdog ? "automatic" : "off"},
                    {"safety_margin", 1}}},
      {"restapi", BuildApiSection(config)},
      // With "etcd3", Patroni 3.0 overwrites the leader key after a stale read.
      {"etcd", BuildEtcdSection(config)},
      {"postgresql", BuildPostgresSection(config)}};
  // See the wrapper of pg_ctl in startup.cc.
  if (candidacy.may_bootstrap) settings["bootstrap"] = json::object();
  // JSON is valid YAML.
  return ReplaceFileUnsynced(GetPatroniConfigFile(config),
                             json::serialize(settings));
}

}  // namespace moeserve::ledger_member
