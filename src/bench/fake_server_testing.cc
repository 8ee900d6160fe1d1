#include "bench/fake_server_testing.h"

#include <fmt/format.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>

namespace moeserve::bench {

FakeServer::Connection::Connection(boost::asio::ip::tcp::socket socket)
    : socket_(std::move(socket)) {
  socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  boost::beast::flat_buffer buffer;
  http::read(socket_, buffer, request_);
}

void FakeServer::Connection::SendHeader() {
  Send(
      "HTTP/1.1 200 OK\r\nx-request-id: cmpl-1\r\nTransfer-Encoding: "
      "chunked\r\n\r\n");
}

void FakeServer::Connection::SendToken(int position) {
  SendEvent(fmt::format(
      R"({{"id":"cmpl-1","object":"text_completion","created":1800000000,)"
      R"("model":"moe-tiny","position":{0},"choices":[{{"index":0,"text":" a",)"
      R"("token_ids":[{0}],"logprobs":{{"tokens":[" a"],"text_offset":[0],)"
      R"("token_logprobs":[-4.1234565],"top_logprobs":[{{" a":-4.1234565}}]}},)"
      R"("finish_reason":null}}],"usage":null}})",
      position));
}

void FakeServer::Connection::SendEnd(int token_count) {
  SendEvent(
      fmt::format(R"({{"id":"cmpl-1","choices":[{{"finish_reason":"length"}}],)"
                  R"("usage":{{"completion_tokens":{}}}}})",
                  token_count));
  SendEvent("[DONE]");
}

void FakeServer::Connection::Send(const std::string& bytes) {
  boost::asio::write(socket_, boost::asio::buffer(bytes));
}

void FakeServer::Connection::SendEvent(const std::string& data) {
  const std::string event = fmt::format("data: {}\n\n", data);
  Send(fmt::format("{:x}\r\n{}\r\n", event.size(), event));
}

RemoteServer FakeServer::GetAddress() const {
  return RemoteServer::Resolve(fmt::format("http://127.0.0.1:{}",
                                           acceptor_.local_endpoint().port()))
      .value();
}

}  // namespace moeserve::bench
