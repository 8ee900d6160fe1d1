#ifndef MOESERVE_NET_CLIENT_HTTP_CLIENT_H_
#define MOESERVE_NET_CLIENT_HTTP_CLIENT_H_

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "base/json/json_fields.h"
#include "net/client/address_health.h"

namespace moeserve {

inline constexpr Duration kFetchTimeout = std::chrono::seconds(10);

namespace http = boost::beast::http;

using ClientRequest = http::request<http::string_body>;

struct RemoteServer {
  // Accepts "http[s]://host[:port]", optionally followed by "/" or "/v1".
  // If `addresses` has IP addresses, they replace the lookup of the host.
  static absl::StatusOr<RemoteServer> Resolve(
      const std::string& url, const std::vector<std::string>& addresses = {});

  std::string host;
  std::string authority;                                  // host:port
  std::vector<boost::asio::ip::tcp::endpoint> endpoints;  // Not empty.
  // The certificate is checked against OpenSSL's default authorities, which
  // include $SSL_CERT_FILE, except on loopback, where the name cannot be
  // expected to match.
  bool has_tls = false;
  // Of `endpoints`; shared by the copies of this server.
  std::shared_ptr<AddressHealth> health = std::make_shared<AddressHealth>();
};

// Returns a request for a connection of its own. `body` is JSON or empty.
ClientRequest BuildHttpRequest(const RemoteServer& server, http::verb method,
                               const std::string& path,
                               const std::string& api_key,
                               std::string body = "");

// Sends one request and waits up to `timeout` for a 2xx response with a JSON or
// empty body.
absl::StatusOr<json::value> FetchJson(const RemoteServer& server,
                                      const ClientRequest& request,
                                      size_t first_address_index = 0,
                                      Duration timeout = kFetchTimeout);

// Like FetchJson(), for a GET of `path` from the server at `base_url`. After a
// failure, repeats it at each other address.
absl::StatusOr<json::value> FetchUrl(const std::string& base_url,
                                     const std::string& path,
                                     const std::string& api_key = "",
                                     Duration timeout = kFetchTimeout);

}  // namespace moeserve

#endif  // MOESERVE_NET_CLIENT_HTTP_CLIENT_H_
