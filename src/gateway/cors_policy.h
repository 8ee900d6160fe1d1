#ifndef MOESERVE_GATEWAY_CORS_POLICY_H_
#define MOESERVE_GATEWAY_CORS_POLICY_H_

#include <optional>
#include <string>
#include <vector>

#include "net/http/exchange.h"

namespace moeserve {

// Lets the pages of some origins call the tenants' API from a browser.
class CorsPolicy {
 public:
  // Each of `origins` is as in the Origin header, or "*" for all.
  explicit CorsPolicy(std::vector<std::string> origins)
      : origins_(std::move(origins)) {}

  // Returns the headers that any response to `request` gets.
  HttpHeaders MakeHeaders(const HttpRequest& request) const;

  // Returns the response if `request` is an allowed preflight.
  std::optional<HttpResponse> AnswerPreflight(const HttpRequest& request) const;

 private:
  bool IsAllowed(const HttpRequest& request) const;

  std::vector<std::string> origins_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_CORS_POLICY_H_
