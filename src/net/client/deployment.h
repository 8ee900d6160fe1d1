#ifndef MOESERVE_NET_CLIENT_DEPLOYMENT_H_
#define MOESERVE_NET_CLIENT_DEPLOYMENT_H_

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "net/client/http_client.h"

namespace moeserve {

struct TenantCredentials {
  std::string name;
  std::string api_key;
};

struct ServerProcess {
  std::string role;
  pid_t pid = 0;
  std::vector<std::string> command;
};

// The servers that a client talks to, and their credentials.
struct Deployment {
  // Reads the cluster.json of `moeserve up`.
  static absl::StatusOr<Deployment> Load(const std::filesystem::path& path);

  // Describes OpenAI-compatible servers that all tenants reach with one key.
  static absl::StatusOr<Deployment> FromUrls(
      const std::vector<std::string>& urls, const std::string& api_key,
      int tenant_count);

  // Sends a request to each server in turn until one answers it.
  absl::StatusOr<json::value> Fetch(http::verb method, const std::string& path,
                                    const std::string& api_key,
                                    const std::string& body = "") const;

  // Returns the first process with `role`, which must exist.
  const ServerProcess& FindProcess(std::string_view role) const;

  bool is_moeserve = true;  // False disables all checks and /admin/status.
  std::vector<RemoteServer> servers;
  std::string model;
  std::filesystem::path model_directory;
  std::string admin_key;
  std::vector<TenantCredentials> tenants;
  std::vector<ServerProcess> processes;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_CLIENT_DEPLOYMENT_H_
