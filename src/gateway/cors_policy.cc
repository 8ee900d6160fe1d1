#include "gateway/cors_policy.h"

#include <algorithm>

#include "absl/strings/match.h"

namespace moeserve {

bool CorsPolicy::IsAllowed(const HttpRequest& request) const {
  const std::string origin(request.GetHeader("origin"));
  const std::string_view path =
      std::string_view(request.target).substr(0, request.target.find('?'));
  return !origin.empty() &&
         (path.starts_with("/v1/") || path == "/tokenize" ||
          path == "/detokenize" || path == "/tokenizer_info" ||
          path == "/health") &&
         std::ranges::any_of(origins_, [&](const std::string& allowed) {
           return allowed == "*" || absl::EqualsIgnoreCase(allowed, origin) ||
                  absl::EqualsIgnoreCase(allowed, origin + "/");
         });
}

HttpHeaders CorsPolicy::MakeHeaders(const HttpRequest& request) const {
  if (origins_.empty()) return {};
  if (!IsAllowed(request)) return {{"Vary", "Origin"}};
  return {
      {"Vary", "Origin"},
      {"Access-Control-Allow-Origin", std::string(request.GetHeader("origin"))},
      {"Access-Control-Expose-Headers", "*"}};
}

std::optional<HttpResponse> CorsPolicy::AnswerPreflight(
    const HttpRequest& request) const {
  if (request.method != "OPTIONS" || !IsAllowed(request)) return std::nullopt;
  // The wildcard does not cover Authorization.
  return HttpResponse{
      .headers = {{"Access-Control-Allow-Methods", "GET, POST"},
                  {"Access-Control-Allow-Headers", "Authorization, *"},
                  {"Access-Control-Max-Age", "7200"}}};
}

}  // namespace moeserve
