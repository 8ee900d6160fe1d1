#include "net/http/http_server.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

#include "base/status_testing.h"
#include "net/rpc/event_loop_testing.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr char kRequest[] = "GET / HTTP/1.1\r\n\r\n";
constexpr char kClosingRequest[] =
    "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
constexpr Duration kShortTimeout = std::chrono::milliseconds(40);

class HttpServerTest : public testing::Test, protected HttpExchange::Observer {
 protected:
  void StartServer(const HttpLimits& limits = {}) {
    server_ = HttpServer::Listen(
                  event_loop_, {"127.0.0.1", 0}, limits, nullptr,
                  {.on_request =
                       [this](const HttpRequest&,
                              std::shared_ptr<HttpExchange> exchange) {
                         std::this_thread::sleep_for(request_cost_);
                         exchange->SetObserver(this);
                         exchanges_.push_back(std::move(exchange));
                       },
                   .make_error_response =
                       [](int status, const std::string& message) {
                         return HttpResponse{.status = status, .body = message};
                       }})
                  .value();
  }

  tcp::socket Connect(const std::string& bytes) {
    tcp::socket socket(event_loop_, tcp::v4());
    socket.set_option(tcp::socket::receive_buffer_size(4096));
    socket.connect(
        {boost::asio::ip::address_v4::loopback(), server_->GetPort()});
    boost::asio::write(socket, boost::asio::buffer(bytes));
    socket.non_blocking(true);
    return socket;
  }

  std::shared_ptr<HttpExchange> TakeExchange() {
    EXPECT_TRUE(RunUntil(event_loop_, [this] { return !exchanges_.empty(); }));
    std::shared_ptr<HttpExchange> exchange = exchanges_.at(0);
    exchanges_.pop_front();
    return exchange;
  }

  // Reads up to `suffix` or, if that is empty, to the end of the connection.
  std::string Read(tcp::socket& socket, const std::string& suffix = "") {
    std::string text;
    EXPECT_TRUE(RunUntil(event_loop_, [&] {
      std::array<char, 65536> buffer;
      boost::system::error_code error;
      text.append(buffer.data(),
                  socket.read_some(boost::asio::buffer(buffer), error));
      if (error) return error != boost::asio::error::would_block;
      return !suffix.empty() && text.ends_with(suffix);
    }));
    return text;
  }

  // Returns the end offset of the first write that the kernel did not take.
  static uint64_t WriteUntilBlocked(HttpExchange& exchange) {
    exchange.StartStream({});
    uint64_t offset = 0;
    while (!exchange.IsWriteBlocked()) {
      offset = exchange.WriteStream(std::string(1000, 'x'), false);
    }
    return offset;
  }

  // Makes the kernel of `socket` delay its next acknowledgement.
  static void DelayAcknowledgement(tcp::socket& socket) {
    const int is_quick = 0;
    ASSERT_EQ(setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_QUICKACK,
                         &is_quick, sizeof is_quick),
              0);
  }

  static void Reset(tcp::socket& socket) {
    socket.set_option(boost::asio::socket_base::linger(true, 0));
    socket.close();
  }

  void HandleDisconnect() override { is_disconnected_ = true; }
  void HandleWritable() override { is_writable_ = true; }
  void HandleDelivery() override { is_delivered_ = true; }

  boost::asio::io_context event_loop_;
  std::unique_ptr<HttpServer> server_;
  std::deque<std::shared_ptr<HttpExchange>> exchanges_;
  Duration request_cost_{};
  bool is_disconnected_ = false;
  bool is_writable_ = false;
  bool is_delivered_ = false;
};

TEST_F(HttpServerTest, SendsCorkedWritesTogetherWithAnOffsetForEach) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  exchange->StartStream({});
  const size_t head_size = Read(client, "\r\n\r\n").size();

  exchange->Cork();
  EXPECT_EQ(exchange->WriteStream("a", /*is_urgent=*/false), head_size + 4);
  EXPECT_EQ(exchange->WriteStream("b", /*is_urgent=*/false), head_size + 10);
  EXPECT_FALSE(exchange->IsWriteBlocked());
  EXPECT_EQ(client.available(), 0);
  EXPECT_LE(exchange->GetDeliveredOffset(), head_size);
  exchange->Uncork();

  EXPECT_EQ(Read(client, "b\r\n"), "1\r\na\r\n1\r\nb\r\n");
}

TEST_F(HttpServerTest, CorkKeepsBlockedConnectionBlocked) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  WriteUntilBlocked(*exchange);

  exchange->Cork();

  EXPECT_TRUE(exchange->IsWriteBlocked());
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  StartServer();
  tcp::socket client = Connect(std::string(kRequest) + kRequest);

  TakeExchange()->SendResponse({.body = "first"});
  {
    const auto exchange = TakeExchange();
    exchange->StartStream({});
    exchange->WriteStream("a", /*is_urgent=*/false);
    exchange->WriteStream("bc", /*is_urgent=*/true);
    exchange->EndStream("d");
  }

  const std::string text = Read(client, "0\r\n\r\n");
  EXPECT_THAT(text, HasSubstr("Content-Length: 5\r\n\r\nfirstHTTP/1.1 200 OK"));
  EXPECT_THAT(text,
              EndsWith("\r\n\r\n1\r\na\r\n2\r\nbc\r\n1\r\nd\r\n0\r\n\r\n"));
}

TEST_F(HttpServerTest, LeavesPipelinedRequestsInKernel) {
  constexpr size_t kRequestCount = 1000;
  constexpr size_t kMaxBufferedBytes = size_t{80} << 10;
  StartServer();
  std::string requests;
  for (size_t index = 0; index < kRequestCount; ++index) {
    requests += "GET / HTTP/1.1\r\nX: " + std::string(1000, 'x') + "\r\n\r\n";
  }
  tcp::socket client = Connect("");
  boost::asio::async_write(client, boost::asio::buffer(requests),
                           [](auto, auto) {});

  for (size_t index = 0; index < kRequestCount; ++index) {
    const auto exchange = TakeExchange();
    event_loop_.poll();
    ASSERT_LE(server_->buffered_byte_count(), kMaxBufferedBytes);
    exchange->SendResponse({.body = "end"});
    Read(client, "end");
  }
}

TEST_F(HttpServerTest, NoticesCloseBehindPipelinedRequests) {
  StartServer({.max_header_bytes = 100});
  tcp::socket client = Connect(kRequest + std::string(1000, 'x'));
  const auto exchange = TakeExchange();

  client.close();

  EXPECT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
}

TEST_F(HttpServerTest, RunsOtherHandlersBetweenExpensiveRequests) {
  constexpr size_t kClientCount = 20;
  request_cost_ = std::chrono::milliseconds(6);  // Above the time slice.
  StartServer();
  std::vector<tcp::socket> clients;
  while (clients.size() < kClientCount) clients.push_back(Connect(""));
  ASSERT_TRUE(RunUntil(event_loop_, [this] {
    return server_->connection_count() == kClientCount;
  }));
  for (tcp::socket& client : clients) {
    boost::asio::write(client, boost::asio::buffer(std::string(kRequest)));
  }

  while (exchanges_.size() < kClientCount) {
    const size_t previous_count = exchanges_.size();
    bool has_run = false;
    boost::asio::post(event_loop_, [&] { has_run = true; });
    ASSERT_TRUE(RunUntil(event_loop_, [&] { return has_run; }));
    ASSERT_LE(exchanges_.size(), previous_count + 1);
  }
}

TEST_F(HttpServerTest, EndsHttp10StreamByClosing) {
  StartServer();
  tcp::socket client =
      Connect("GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
  {
    const auto exchange = TakeExchange();
    exchange->StartStream({});
    exchange->WriteStream("a", /*is_urgent=*/true);
    exchange->EndStream("b");
  }

  EXPECT_THAT(Read(client), EndsWith("Connection: close\r\n\r\nab"));
}

TEST_F(HttpServerTest, ClosesWithoutLingeringIfClientRequestsClose) {
  StartServer();
  // The kernel takes only the first of these bodies in one write.
  for (const size_t body_size : {10, 200'000}) {
    tcp::socket client = Connect(kClosingRequest);
    const std::string body(body_size, 'x');
    {
      const auto exchange = TakeExchange();
      exchange->SetObserver(nullptr);
      exchange->SendResponse({.body = body});
    }

    EXPECT_THAT(Read(client), EndsWith("\r\n\r\n" + body));
    EXPECT_EQ(server_->connection_count(), 0);
  }
}

TEST_F(HttpServerTest, LingersIfMoreInputCanArrive) {
  StartServer();
  server_->SetKeepAliveAllowed(false);
  tcp::socket keep_alive_client = Connect(kRequest);
  tcp::socket pipelining_client = Connect(std::string(kClosingRequest) + "GET");

  TakeExchange()->SendResponse({.body = "end"});
  TakeExchange()->SendResponse({.body = "end"});

  EXPECT_THAT(Read(keep_alive_client), EndsWith("end"));
  EXPECT_THAT(Read(pipelining_client), EndsWith("end"));
  EXPECT_EQ(server_->connection_count(), 2);
}

TEST_F(HttpServerTest, ReportsDeliveryOnlyAfterClientReads) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  WriteUntilBlocked(*exchange);
  const uint64_t offset = exchange->WriteStream("end", /*is_urgent=*/false);
  exchange->WatchDelivery(offset);
  event_loop_.poll();
  EXPECT_LT(exchange->GetDeliveredOffset(), offset);
  EXPECT_FALSE(is_delivered_);

  EXPECT_EQ(Read(client, "end\r\n").rfind("\r\n"), offset);

  EXPECT_TRUE(
      RunUntil(event_loop_, [this] { return is_delivered_ && is_writable_; }));
}

TEST_F(HttpServerTest, AcknowledgementBeforeTheResetRevokesAnAbort) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  auto exchange = TakeExchange();
  exchange->StartStream({});
  Read(client, "\r\n\r\n");
  DelayAcknowledgement(client);
  const uint64_t offset = exchange->WriteStream("a", /*is_urgent=*/false);
  exchange->WatchDelivery(offset);

  exchange->AbortUnlessDelivered(offset);

  ASSERT_TRUE(RunUntil(event_loop_,
                       [this] { return is_delivered_ || is_disconnected_; }));
  exchange->EndStream("end");
  exchange.reset();
  EXPECT_EQ(Read(client), "1\r\na\r\n3\r\nend\r\n0\r\n\r\n");
}

TEST_F(HttpServerTest, MapsEachPrefixOfBodyToItsDelivery) {
  constexpr size_t kBodySize = 200'000;
  constexpr size_t kPieceSize = 100;
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  std::vector<uint64_t> offsets(kBodySize - 1);
  std::iota(offsets.begin(), offsets.end(), 1);
  exchange->StartBody({.body = std::string(kPieceSize, 'x')}, kBodySize,
                      std::span(offsets).first(kPieceSize));
  for (size_t index = kPieceSize; index < offsets.size(); ++index)
    offsets[index] -= kPieceSize;
  exchange->ContinueBody(std::string(kBodySize - kPieceSize, 'x'),
                         std::span(offsets).subspan(kPieceSize));

  exchange->Abort();

  ASSERT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
  const std::string text = Read(client);
  EXPECT_EQ(std::ranges::upper_bound(offsets, exchange->GetDeliveredOffset()) -
                offsets.begin(),
            text.size() - text.find("\r\n\r\n") - 4);
}

TEST_F(HttpServerTest, DiscardsBacklogIfSocketsCloseWithoutAbort) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  WriteUntilBlocked(*exchange);

  server_.reset();  // Closes as the kernel does for a dead process.

  pollfd request{.fd = client.native_handle()};
  EXPECT_TRUE(RunUntil(event_loop_, [&] { return poll(&request, 1, 0) > 0; }));
  EXPECT_TRUE(request.revents & POLLERR);
}

TEST_F(HttpServerTest, DoesNotCountResetAsDelivery) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  SetSegmentsDropped(client.native_handle(), true);
  exchange->SendResponse({.body = "lost"});

  Reset(client);

  ASSERT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
  EXPECT_EQ(exchange->GetDeliveredOffset(), 0);
}

TEST_F(HttpServerTest, CountsResponseThatWasReadBeforeResetAsDelivered) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  DelayAcknowledgement(client);
  const uint64_t end_offset = exchange->SendResponse({.body = "read"});
  Read(client, "read");

  Reset(client);

  ASSERT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
  EXPECT_EQ(exchange->GetDeliveredOffset(), end_offset);
  EXPECT_GT(exchange->WriteStream("late", false), end_offset);
  EXPECT_EQ(exchange->GetDeliveredOffset(), end_offset);
}

TEST_F(HttpServerTest, CountsBytesInFlightAtHalfCloseAsDelivered) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  client.shutdown(tcp::socket::shutdown_send);
  DelayAcknowledgement(client);

  exchange->StartStream({});

  ASSERT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
  EXPECT_EQ(Read(client).size(), exchange->GetDeliveredOffset());
}

TEST_F(HttpServerTest, CountsBytesInFlightAtAbortAsDelivered) {
  StartServer();
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  DelayAcknowledgement(client);
  exchange->StartStream({});

  exchange->Abort();
  const uint64_t late_offset = exchange->WriteStream("late", false);

  ASSERT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
  EXPECT_EQ(Read(client).size(), exchange->GetDeliveredOffset());
  EXPECT_LT(exchange->GetDeliveredOffset(), late_offset);
}

TEST_F(HttpServerTest, DisconnectsClientThatStopsReading) {
  StartServer({.send_timeout = kShortTimeout});
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  const uint64_t offset = WriteUntilBlocked(*exchange);

  ASSERT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));

  EXPECT_LT(exchange->GetDeliveredOffset(), offset);
  EXPECT_GE(Read(client).size(), exchange->GetDeliveredOffset());
  EXPECT_EQ(server_->buffered_byte_count(), 0);
}

TEST_F(HttpServerTest, StartsSendTimeoutAtFirstCheck) {
  const HttpLimits limits;
  StartServer(limits);
  tcp::acceptor acceptor(event_loop_,
                         {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client(event_loop_);
  client.connect(acceptor.local_endpoint());
  boost::asio::write(client, boost::asio::buffer(std::string(kRequest)));
  const auto connection =
      std::make_shared<HttpConnection>(*server_, acceptor.accept());
  connection->Start();
  const auto exchange = TakeExchange();
  exchange->SetObserver(nullptr);  // An abort then closes at once.
  const TimePoint start_time = Clock::now();
  connection->CheckTimeout(start_time);
  SetSegmentsDropped(client.native_handle(), true);
  exchange->StartStream({});

  const TimePoint stall_time = start_time + std::chrono::seconds(1);
  connection->CheckTimeout(stall_time);
  connection->CheckTimeout(stall_time + limits.send_timeout - kShortTimeout);
  EXPECT_TRUE(exchange->IsConnected());
  connection->CheckTimeout(stall_time + limits.send_timeout);
  EXPECT_FALSE(exchange->IsConnected());
}

TEST_F(HttpServerTest, TimesOutIncompleteRequest) {
  StartServer({.request_timeout = kShortTimeout});
  tcp::socket slow_client = Connect("GET / HTTP/1.1\r\n");
  tcp::socket silent_client = Connect("");

  EXPECT_THAT(Read(slow_client), StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(Read(silent_client), "");
}

TEST_F(HttpServerTest, EvictsOnlyIdleConnectionsAtLimit) {
  StartServer({.max_connection_count = 2});
  tcp::socket busy_client = Connect(kRequest);
  const auto first_exchange = TakeExchange();
  tcp::socket idle_client = Connect("");
  tcp::socket new_client = Connect(kRequest);
  const auto second_exchange = TakeExchange();
  tcp::socket excess_client = Connect(kRequest);

  EXPECT_EQ(Read(idle_client), "");
  EXPECT_EQ(Read(excess_client), "");
  EXPECT_TRUE(first_exchange->IsConnected() && second_exchange->IsConnected());
}

TEST_F(HttpServerTest, DropsSmallerRequestBeforeThePieceOfAResponse) {
  StartServer({.max_buffered_bytes = 1500});
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();
  exchange->StartStream({});
  exchange->Cork();
  exchange->WriteStream(std::string(exchange->GetMaxPieceSize(), 'x'),
                        /*is_urgent=*/false);

  tcp::socket upload = Connect(
      "PUT / HTTP/1.1\r\nContent-Length: 9000\r\n\r\n" + std::string(700, 'x'));

  EXPECT_THAT(Read(upload, "full"), HasSubstr("503"));
  EXPECT_TRUE(exchange->IsConnected());
}

TEST_F(HttpServerTest, PendingBytesCountTowardTheMemoryLimit) {
  StartServer({.max_buffered_bytes = 3000});
  tcp::socket client = Connect(kRequest);
  const auto exchange = TakeExchange();

  exchange->SetPendingByteCount(3001);

  EXPECT_TRUE(RunUntil(event_loop_, [this] { return is_disconnected_; }));
  EXPECT_EQ(server_->buffered_byte_count(), 0);
}

TEST_F(HttpServerTest, RefusesLargestRequestAtMemoryLimit) {
  StartServer({.max_buffered_bytes = 3000});
  const std::string head = "PUT / HTTP/1.1\r\nContent-Length: 9000\r\n\r\n";
  tcp::socket small_client = Connect(head + std::string(1000, 'x'));
  tcp::socket large_client = Connect(head + std::string(2500, 'x'));

  EXPECT_THAT(Read(large_client), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(server_->buffered_byte_count(), head.size() + 1000);
}

}  // namespace
}  // namespace moeserve
