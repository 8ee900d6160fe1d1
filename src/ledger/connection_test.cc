#include "postgres/connection.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "absl/strings/str_replace.h"
#include "ledger/ledger_fixture_testing.h"

namespace moeserve {
namespace {

class PostgresConnectionTest : public LedgerTest {
 protected:
  // Returns the URL of the test database, with `silent_host_` listed first.
  std::string GetUrlWithSilentHost() const {
    return absl::StrReplaceAll(
        options_.url,
        {{"@", fmt::format("@127.0.0.1:{},",
                           silent_host_.local_endpoint().port())}});
  }

  boost::asio::io_context listener_context_;
  boost::asio::ip::tcp::acceptor silent_host_{
      listener_context_, {boost::asio::ip::address_v4::loopback(), 0}};
};

TEST_F(PostgresConnectionTest, DoesNotWaitForASilentHost) {
  auto connection = postgres::Connection::Open(
      GetUrlWithSilentHost() + "&connect_timeout=100000", "test");
  silent_host_.close();  // Ends the other attempt.

  ASSERT_OK(connection);
  EXPECT_TRUE(connection->ExecuteScript("SELECT 1").ok());
}

TEST_F(PostgresConnectionTest, ReportsTheErrorOfEveryHost) {
  const std::string url =
      GetUrlWithSilentHost() + "&options=--default_transaction_read_only%3Don";
  silent_host_.close();

  const auto connection = postgres::Connection::Open(url, "test");

  EXPECT_THAT(connection, HasError(absl::StatusCode::kUnavailable, "refused"));
  EXPECT_THAT(connection,
              HasError(absl::StatusCode::kUnavailable, "read-only"));
}

}  // namespace
}  // namespace moeserve
