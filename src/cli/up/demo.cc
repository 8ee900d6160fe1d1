#include "cli/up/demo.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <iostream>

#include "base/status_macros.h"
#include "bench/response_parser.h"
#include "gateway/api/request_parser.h"
#include "model/reference/token_loop.h"
#include "net/client/deployment.h"

namespace moeserve {
namespace {

constexpr const char* kPrompt = "Once upon a time";

// Prints each token as it arrives. Throws if the connection fails. Returns
// PermissionDenied if the tenant's key, state or limits refuse the request.
absl::StatusOr<bench::RequestRecord> StreamCompletion(
    const Deployment& cluster, const std::string& body,
    const Tokenizer& tokenizer) {
  boost::asio::io_context io_context;
  boost::asio::ip::tcp::socket socket(io_context);
  boost::asio::connect(socket, cluster.servers[0].endpoints);
  http::write(socket, BuildHttpRequest(cluster.servers[0], http::verb::post,
                                       "/v1/completions",
                                       cluster.tenants[0].api_key, body));
  bench::RequestRecord record;
  bench::ResponseParser event_parser(record, /*is_strict=*/true);
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  auto& response = parser.get();
  size_t printed_count = 0;
  while (!parser.is_done()) {
    http::read_some(socket, buffer, parser);
    if (response.result() != http::status::ok) continue;
    event_parser.ConsumeEvents(response.body(), /*now_s=*/0);
    while (printed_count < record.tokens.size()) {
      std::cout << tokenizer.GetBytes(record.tokens[printed_count++])
                << std::flush;
    }
  }
  if (response.result() == http::status::unauthorized ||
      response.result() == http::status::forbidden ||
      response.result() == http::status::too_many_requests) {
    return absl::PermissionDeniedError(response.body());
  }
  if (response.result() != http::status::ok) record.error = response.body();
  return record;
}

absl::Status CompareWithReference(const Deployment& cluster,
                                  const std::string& body,
                                  const Tokenizer& tokenizer,
                                  const std::vector<TokenId>& tokens) {
  ASSIGN_OR_RETURN(const auto model,
                   ReferenceModel::Load(cluster.model_directory));
  ASSIGN_OR_RETURN(const ParsedRequest request,
                   ParseGenerationRequest(body, RequestKind::kCompletions,
                                          model.config(), tokenizer));
  ASSIGN_OR_RETURN(const ReferenceOutput expected,
                   RunReference(model, request.generations[0]));
  if (!std::ranges::equal(tokens, expected.tokens, {}, {},
                          &SampledToken::token)) {
    return absl::InternalError("the tokens differ from the reference");
  }
  fmt::print("All {} tokens match the single-process reference.\n",
             tokens.size());
  return absl::OkStatus();
}

}  // namespace

absl::Status RunDemo(const std::filesystem::path& cluster_file) {
  ASSIGN_OR_RETURN(const auto cluster, Deployment::Load(cluster_file));
  ASSIGN_OR_RETURN(const auto tokenizer,
                   Tokenizer::Load(cluster.model_directory));
  json::object request = {{"model", cluster.model},
                          {"prompt", kPrompt},
                          {"max_tokens", 48},
                          {"seed", 1},
                          {"stream", true}};
  const std::string curl_body = json::serialize(request);
  request["return_token_ids"] = true;
  request["stream_options"] = {{"include_usage", true}};
  const std::string body = json::serialize(request);

  std::cout << "\nSample completion (the weights are random):\n\n  " << kPrompt;
  bench::RequestRecord record;
  try {
    auto result = StreamCompletion(cluster, body, tokenizer);
    if (!result.ok()) {
      std::cout << "\n\nThe sample is skipped, because "
                << cluster.tenants[0].name
                << " was refused: " << result.status().message()
                << "\n\nServing until Ctrl-C.\n"
                << std::flush;
      return absl::OkStatus();
    }
    record = *std::move(result);
  } catch (const boost::system::system_error& error) {
    record.error = error.code().message();
  }
  std::cout << "\n\n" << std::flush;
  if (record.outcome != bench::Outcome::kCompleted || !record.usage) {
    return absl::UnavailableError(record.error);
  }
  RETURN_IF_ERROR(
      CompareWithReference(cluster, body, tokenizer, record.tokens));
  fmt::print(
      "Bill: {} expert calls for {} prompt tokens ({} cached) and {} "
      "completion tokens.\n\nSend your own request:\n\n"
      "  curl -N http://{}/v1/completions -H 'Authorization: Bearer {}' "
      "-H 'Content-Type: application/json' -d '{}'\n\n"
      "Serving until Ctrl-C.\n",
      record.usage->expert_calls, record.usage->prompt_tokens,
      record.usage->cached_tokens, record.usage->completion_tokens,
      cluster.servers[0].authority, cluster.tenants[0].api_key, curl_body);
  std::fflush(stdout);
  return absl::OkStatus();
}

}  // namespace moeserve
