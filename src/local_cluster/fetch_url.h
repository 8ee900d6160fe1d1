#ifndef MOESERVE_LOCAL_CLUSTER_FETCH_URL_H_
#define MOESERVE_LOCAL_CLUSTER_FETCH_URL_H_

#include <string>

#include "absl/strings/str_replace.h"
#include "base/status_macros.h"
#include "client/http_client.h"

namespace moeserve {

// Returns the JSON body of a GET request to the server at `base_url`,
// which is a child process on loopback.
inline absl::StatusOr<boost::json::value> FetchUrl(
    const std::string& base_url, const std::string& path,
    const std::string& api_key = "") {
  const std::string plain_url =
      absl::StrReplaceAll(base_url, {{"https:", "http:"}});
  ASSIGN_OR_RETURN(auto server, RemoteServer::Resolve(plain_url));
  server.has_unverified_tls = plain_url != base_url;
  return FetchJson(server,
                   BuildHttpRequest(server, http::verb::get, path, api_key));
}

}  // namespace moeserve

#endif  // MOESERVE_LOCAL_CLUSTER_FETCH_URL_H_
