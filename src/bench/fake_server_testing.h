#ifndef MOESERVE_BENCH_FAKE_SERVER_TESTING_H_
#define MOESERVE_BENCH_FAKE_SERVER_TESTING_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <string>

#include "net/client/deployment.h"

namespace moeserve::bench {

// A loopback server that a test drives step by step, with blocking calls.
class FakeServer {
 public:
  class Connection {
   public:
    explicit Connection(boost::asio::ip::tcp::socket socket);

    const ClientRequest& request() const { return request_; }

    // Starts a chunked event stream with the request id "cmpl-1".
    void SendHeader();
    void SendToken(int position);
    void SendEnd(int token_count);
    void Send(const std::string& bytes);

   private:
    void SendEvent(const std::string& data);

    boost::asio::ip::tcp::socket socket_;
    ClientRequest request_;
  };

  RemoteServer GetAddress() const;

  // Waits for a connection and reads its request.
  Connection Accept() { return Connection(acceptor_.accept()); }

 private:
  boost::asio::io_context event_loop_;
  boost::asio::ip::tcp::acceptor acceptor_{
      event_loop_, {boost::asio::ip::address_v4::loopback(), 0}};
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_FAKE_SERVER_TESTING_H_
