#ifndef MOESERVE_GATEWAY_ROUTER_H_
#define MOESERVE_GATEWAY_ROUTER_H_

#include <boost/json/object.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/api/error.h"
#include "net/http/exchange.h"
#include "net/http/request_target.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// An authorized request.
struct HttpCall {
  void SendError(const ApiError& error) const;

  // Returns an error for a query parameter that is not in `names`, because a
  // misspelled one would silently change the result.
  absl::Status RejectOtherParameters(
      const std::vector<std::string>& names) const;
  // An empty body is an empty object.
  absl::StatusOr<boost::json::object> ParseOptionalBody() const;

  HttpRequest request;
  RequestTarget target;
  std::vector<std::string> path_arguments;
  // Set for Access::kTenant.
  Tenant tenant;
  std::string key_hash;
  std::shared_ptr<HttpExchange> exchange;
};

// Returns the integer in `text`, or nothing if `text` is empty. An error names
// the parameter `name`.
absl::StatusOr<std::optional<int64_t>> ParseIntegerParameter(
    const std::string& name, const std::string& text, int64_t minimum,
    int64_t maximum);

// Finds the handler of a request and checks its key. Only a key that this
// gateway does not know waits for the ledger, since it may be new.
class Router {
 public:
  enum class Access { kPublic, kTenant, kAdmin };

  // An error is sent as the response. The handler may move from the call once
  // it is sure to return OK.
  using Handler = std::function<absl::Status(HttpCall&)>;

  // `ledger` must outlive the router.
  Router(Ledger& ledger, std::string admin_key)
      : ledger_(ledger), admin_key_(std::move(admin_key)) {}

  // `pattern` is as in RequestTarget::Match().
  void AddRoute(std::string method, std::string pattern, Access access,
                Handler handler);

  // `handler` runs for each request with the key of a suspended tenant.
  void set_denial_handler(std::function<void(const Tenant&)> handler) {
    on_denial_ = std::move(handler);
  }

  void Dispatch(HttpRequest request, std::shared_ptr<HttpExchange> exchange);

 private:
  struct Route {
    std::string method;
    std::string pattern;
    Access access;
    Handler handler;
  };

  bool MayHaveNewKey(const HttpCall& call) const;
  void RunRouteWithCurrentKeys(const Route& route, HttpCall call);
  void RunRoute(const Route& route, HttpCall& call) const;
  std::optional<ApiError> Authorize(Access access, HttpCall& call) const;

  Ledger& ledger_;
  const std::string admin_key_;
  std::vector<Route> routes_;
  size_t waiting_byte_count_ = 0;  // In RunRouteWithCurrentKeys().
  std::function<void(const Tenant&)> on_denial_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_ROUTER_H_
