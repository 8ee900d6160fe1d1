#include <iostream>
#include <memory>
#include <string>

#include "base/file.h"
#include "base/status_macros.h"
#include "cli/admin/status_table.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "net/client/http_client.h"

namespace moeserve {
namespace {

struct StatusFlags {
  std::filesystem::path cluster_file;
  std::string url;
  std::string admin_key;
  bool is_json = false;
};

// Asks each gateway in turn until one answers.
absl::StatusOr<json::value> FetchStatus(const StatusFlags& flags) {
  std::vector<std::string> urls = {flags.url};
  std::string admin_key = flags.admin_key;
  if (!flags.cluster_file.empty()) {
    ASSIGN_OR_RETURN(const json::value cluster,
                     ReadJsonFile(flags.cluster_file));
    absl::Status error = ReadRequiredField(cluster, "gateways", urls);
    error.Update(ReadRequiredField(cluster, "admin_key", admin_key));
    if (!error.ok()) return AddPathToError(flags.cluster_file, error);
  } else if (flags.url.empty()) {
    return absl::InvalidArgumentError("--cluster or --url is required");
  }
  absl::StatusOr<json::value> status =
      absl::InvalidArgumentError("gateways must not be empty");
  for (const std::string& url : urls) {
    status = FetchUrl(url, "/admin/status", admin_key);
    if (!absl::IsUnavailable(status.status())) break;
  }
  return status;
}

absl::Status PrintStatus(const StatusFlags& flags) {
  ASSIGN_OR_RETURN(const json::value status, FetchStatus(flags));
  std::string text = boost::json::serialize(status) + "\n";
  if (!flags.is_json) {
    ASSIGN_OR_RETURN(text, FormatStatusTable(text));
  }
  std::cout << text;
  return absl::OkStatus();
}

CommandAction ConfigureStatus(CLI::App& app) {
  const auto flags = std::make_shared<StatusFlags>();
  CLI::Option* cluster_flag = app.add_option("--cluster", flags->cluster_file,
                                             "cluster.json of `moeserve up`")
                                  ->check(CLI::ExistingFile);
  CLI::Option* url_flag =
      app.add_option("--url", flags->url, "A gateway, as http[s]://HOST:PORT")
          ->type_name("URL")
          ->excludes(cluster_flag);
  url_flag->needs(AddSecretFileFlag(app, "--admin-key-file", flags->admin_key,
                                    "File with the admin key of --url"));
  app.add_flag("--json", flags->is_json, "Print the body of GET /admin/status");
  return [flags] { return PrintStatus(*flags); };
}

const CommandRegistration kStatusCommand(
    "status",
    {"Show a cluster's nodes, placement and resident memory", ConfigureStatus});

}  // namespace
}  // namespace moeserve
