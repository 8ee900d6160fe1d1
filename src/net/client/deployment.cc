#include "net/client/deployment.h"

#include <algorithm>

#include "base/crypto.h"
#include "base/file.h"
#include "base/status_macros.h"

namespace moeserve {

namespace {

absl::Status ResolveServers(const std::vector<std::string>& urls,
                            const std::vector<std::string>& addresses,
                            Deployment& deployment) {
  for (const std::string& url : urls) {
    ASSIGN_OR_RETURN(RemoteServer server,
                     RemoteServer::Resolve(url, addresses));
    deployment.servers.push_back(std::move(server));
  }
  return absl::OkStatus();
}

absl::StatusOr<Deployment> ParseClusterFile(const json::value& root) {
  Deployment deployment;
  std::vector<std::string> urls;
  RETURN_IF_ERROR(ReadRequiredField(root, "gateways", urls));
  std::vector<std::string> addresses;
  RETURN_IF_ERROR(ReadOptionalField(root, "addresses", addresses));
  RETURN_IF_ERROR(ResolveServers(urls, addresses, deployment));
  RETURN_IF_ERROR(ReadRequiredField(root, "model", deployment.model));
  RETURN_IF_ERROR(ReadOptionalField(root, "admin_key", deployment.admin_key));
  std::string model_directory;
  RETURN_IF_ERROR(ReadRequiredField(root, "model_dir", model_directory));
  deployment.model_directory = model_directory;
  for (const json::value& entry : GetJsonArray(root, "/tenants")) {
    TenantCredentials& tenant = deployment.tenants.emplace_back();
    RETURN_IF_ERROR(ReadRequiredField(entry, "name", tenant.name));
    RETURN_IF_ERROR(ReadRequiredField(entry, "api_key", tenant.api_key));
  }
  for (const json::value& entry : GetJsonArray(root, "/processes")) {
    ServerProcess& process = deployment.processes.emplace_back();
    RETURN_IF_ERROR(ReadRequiredField(entry, "role", process.role));
    RETURN_IF_ERROR(ReadRequiredField(entry, "pid", process.pid));
    RETURN_IF_ERROR(ReadOptionalField(entry, "command", process.command));
  }
  if (urls.empty() || deployment.tenants.empty()) {
    return absl::InvalidArgumentError("gateways and tenants must not be empty");
  }
  return deployment;
}

}  // namespace

absl::StatusOr<Deployment> Deployment::Load(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const json::value root, ReadJsonFile(path));
  absl::StatusOr<Deployment> deployment = ParseClusterFile(root);
  if (!deployment.ok()) return AddPathToError(path, deployment.status());
  return deployment;
}

absl::StatusOr<Deployment> Deployment::FromUrls(
    const std::vector<std::string>& urls, const std::string& api_key,
    int tenant_count) {
  Deployment deployment{.is_moeserve = false};
  RETURN_IF_ERROR(ResolveServers(urls, /*addresses=*/{}, deployment));
  for (int tenant = 0; tenant < tenant_count; ++tenant) {
    deployment.tenants.push_back({absl::StrCat("tenant-", tenant), api_key});
  }
  ASSIGN_OR_RETURN(const json::value models,
                   deployment.Fetch(http::verb::get, "/v1/models", api_key));
  deployment.model = GetJsonString(models, "/data/0/id");
  return deployment;
}

const ServerProcess& Deployment::FindProcess(std::string_view role) const {
  return *std::ranges::find(processes, role, &ServerProcess::role);
}

absl::StatusOr<json::value> Deployment::Fetch(http::verb method,
                                              const std::string& path,
                                              const std::string& api_key,
                                              const std::string& body) const {
  absl::StatusOr<json::value> response;
  for (const RemoteServer& server : servers) {
    response =
        FetchJson(server, BuildHttpRequest(server, method, path, api_key, body),
                  GenerateRandomUint64() % server.endpoints.size());
    if (!absl::IsUnavailable(response.status())) break;
  }
  return response;
}

}  // namespace moeserve
