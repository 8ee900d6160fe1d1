#include <iostream>
#include <memory>
#include <string>

#include "absl/strings/ascii.h"
#include "admin/status_table.h"
#include "base/file.h"
#include "base/status_macros.h"
#include "cli/command.h"
#include "client/deployment.h"

namespace moeserve {
namespace {

struct StatusFlags {
  std::filesystem::path cluster_file;
  std::string url;
  std::filesystem::path admin_key_file;
  bool use_json = false;
};

absl::StatusOr<Deployment> FindDeployment(const StatusFlags& flags) {
  if (flags.url.empty()) return Deployment::Load(flags.cluster_file);
  Deployment deployment;
  ASSIGN_OR_RETURN(deployment.servers.emplace_back(),
                   RemoteServer::Resolve(flags.url));
  ASSIGN_OR_RETURN(deployment.admin_key, ReadFile(flags.admin_key_file));
  absl::StripAsciiWhitespace(&deployment.admin_key);
  return deployment;
}

absl::Status PrintStatus(const StatusFlags& flags) {
  ASSIGN_OR_RETURN(const Deployment deployment, FindDeployment(flags));
  ASSIGN_OR_RETURN(
      const boost::json::value status,
      deployment.Fetch(http::verb::get, "/admin/status", deployment.admin_key));
  std::string text = boost::json::serialize(status) + "\n";
  if (!flags.use_json) {
    ASSIGN_OR_RETURN(text, FormatStatusTable(text));
  }
  std::cout << text;
  return absl::OkStatus();
}

const CommandRegistration kStatusCommand(
    "status",
    {"Show a cluster's nodes, placement and resident memory",
     [](CLI::App& app) -> CommandAction {
       auto flags = std::make_shared<StatusFlags>();
       CLI::Option* key_flag =
           app.add_option("--admin-key-file", flags->admin_key_file,
                          "File with the admin key of --url")
               ->check(CLI::ExistingFile);
       CLI::App& target = *app.add_option_group("Cluster")->require_option(1);
       target
           .add_option("--cluster", flags->cluster_file,
                       "cluster.json of `moeserve up`")
           ->check(CLI::ExistingFile);
       target.add_option("--url", flags->url, "A gateway, as http://HOST:PORT")
           ->needs(key_flag);
       app.add_flag("--json", flags->use_json,
                    "Print the body of GET /admin/status");
       return [flags] { return PrintStatus(*flags); };
     }});

}  // namespace
}  // namespace moeserve
