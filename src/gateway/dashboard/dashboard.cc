#include "gateway/dashboard/dashboard.h"

#include <filesystem>

namespace moeserve {

std::map<std::string, HttpResponse> MakeDashboardResponses() {
  const std::map<std::string, std::string> assets = {
#include "gateway/dashboard/assets.inc"
  };
  const std::map<std::string, std::string> content_types = {
      {".html", "text/html"}, {".css", "text/css"}, {".js", "text/javascript"}};
  const HttpHeaders headers = {
      {"Content-Security-Policy",
       "default-src 'self'; img-src data:; form-action 'none'; "
       "frame-ancestors 'none'"},
      {"X-Content-Type-Options", "nosniff"},
      {"Cache-Control", "no-cache"}};

  std::map<std::string, HttpResponse> responses;
  for (const auto& [name, contents] : assets) {
    const std::string extension = std::filesystem::path(name).extension();
    responses[name == "index.html" ? "/dashboard" : "/dashboard/" + name] = {
        .content_type = content_types.at(extension) + "; charset=utf-8",
        .headers = headers,
        .body = contents};
  }
  return responses;
}

}  // namespace moeserve
