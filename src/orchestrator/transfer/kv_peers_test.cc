#include "orchestrator/transfer/kv_peers.h"

#include <optional>

#include "base/status_macros.h"
#include "base/status_testing.h"
#include "net/rpc/rpc_server.h"

namespace moeserve {
namespace {

TEST(KvPeerClientTest, StoreOutlastsTheFetchTimeout) {
  boost::asio::io_context event_loop;
  const ConnectionOptions options{.cluster_secret = "secret",
                                  .liveness_timeout = std::chrono::seconds(60)};
  const auto server =
      *RpcServer::Listen(event_loop, {"127.0.0.1", 0}, options,
                         {.on_frame = [](Connection& connection,
                                         const Frame& frame) -> absl::Status {
                           wire::KvRequest request;
                           RETURN_IF_ERROR(ParseMessage(frame, request));
                           wire::KvReply reply;
                           reply.set_id(request.id());
                           connection.Send(MessageType::kKvReply, reply);
                           return absl::OkStatus();
                         }});
  KvPeerClient client(event_loop, options, /*fetch_timeout=*/Duration::zero());
  const auto send_request = [&](const wire::KvRequest& request) {
    std::optional<absl::Status> status;
    client.SendRequest("127.0.0.1:" + std::to_string(server->GetPort()),
                       request,
                       [&](const absl::StatusOr<wire::KvReply>& reply) {
                         status = reply.status();
                       });
    while (!status) event_loop.run_one();
    return status.value_or(absl::UnknownError("no reply"));
  };
  wire::KvRequest request;

  request.mutable_fetch();
  EXPECT_TRUE(absl::IsDeadlineExceeded(send_request(request)));
  request.mutable_store();
  EXPECT_OK(send_request(request));
}

}  // namespace
}  // namespace moeserve
