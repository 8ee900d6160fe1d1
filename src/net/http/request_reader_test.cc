#include "net/http/request_reader.h"

#include <string>

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using Complete = RequestReader::Complete;
using Invalid = RequestReader::Invalid;

class RequestReaderTest : public testing::Test {
 protected:
  RequestReader::Result Parse(const std::string& bytes) {
    reader_.Append(bytes);
    return reader_.Parse();
  }

  const HttpLimits limits_{.max_header_bytes = 200, .max_body_bytes = 10};
  RequestReader reader_{limits_};
};

TEST_F(RequestReaderTest, ReadsChunkedBodyByteByByte) {
  const std::string bytes =
      "POST /a?b HTTP/1.1\r\nX-Name: Value\r\nTransfer-Encoding: "
      "chunked\r\n\r\n"
      "2\r\nab\r\n1;x=y\r\nc\r\n0\r\n\r";
  for (const char byte : bytes) {
    ASSERT_TRUE(
        std::holds_alternative<RequestReader::Incomplete>(Parse({byte})));
  }
  EXPECT_EQ(reader_.GetBufferedByteCount(), bytes.size());

  const HttpRequest request = std::get<Complete>(Parse("\n")).request;

  EXPECT_EQ(request.method, "POST");
  EXPECT_EQ(request.target, "/a?b");
  EXPECT_EQ(request.GetHeader("x-name"), "Value");
  EXPECT_EQ(request.body, "abc");
  EXPECT_EQ(reader_.GetBufferedByteCount(), 0);
}

TEST_F(RequestReaderTest, SplitsPipelinedRequestsAndSkipsEmptyLines) {
  const auto first =
      std::get<Complete>(Parse("PUT /1 HTTP/1.1\r\nContent-Length: "
                               "1\r\n\r\nx\r\nGET /2 HTTP/1.0\r\n\r\n"));
  const auto second = std::get<Complete>(Parse(""));

  EXPECT_EQ(first.request.body, "x");
  EXPECT_TRUE(first.is_keep_alive && first.supports_chunks);
  EXPECT_EQ(second.request.target, "/2");
  EXPECT_FALSE(second.is_keep_alive || second.supports_chunks);
}

TEST_F(RequestReaderTest, ReportsExpectHeaderOnce) {
  EXPECT_TRUE(std::holds_alternative<RequestReader::ContinueExpected>(Parse(
      "PUT / HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: 2\r\n\r\n")));
  EXPECT_TRUE(std::holds_alternative<RequestReader::Incomplete>(Parse("a")));
  EXPECT_EQ(std::get<Complete>(Parse("b")).request.body, "ab");
}

TEST_F(RequestReaderTest, ReadsEmptyChunkedBodyByteByByte) {
  for (const char byte : std::string_view(
           "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r")) {
    ASSERT_TRUE(
        std::holds_alternative<RequestReader::Incomplete>(Parse({byte})));
  }

  EXPECT_EQ(std::get<Complete>(Parse("\n")).request.body, "");
}

TEST_F(RequestReaderTest, RefusesInvalidAndOversizedRequests) {
  const std::string chunked =
      "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::pair<std::string, int> cases[] = {
      {"PUT / HTTP/1.1\r\nContent-Length: 11\r\n\r\n", 413},
      {chunked + "6\r\nabcdef\r\n5\r\n", 413},
      {chunked + "1;" + std::string(300, 'x'), 431},
      {"GET / HTTP/1.1\r\nX: " + std::string(300, 'x'), 431},
      {"PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: "
       "chunked\r\n\r\n",
       400},
      {"\x16\x03\x01\r\n\r\n", 400}};
  for (const auto& [bytes, status] : cases) {
    reader_.Reset();
    const RequestReader::Result result = Parse(bytes);
    ASSERT_TRUE(std::holds_alternative<Invalid>(result)) << bytes;
    EXPECT_EQ(std::get<Invalid>(result).status, status) << bytes;
  }
}

TEST_F(RequestReaderTest, RefusesLongTrailerThatIsCompleteInOneRead) {
  for (const size_t value_size : {300, 70'000}) {
    reader_.Reset();
    Parse("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: x");

    const auto result = Parse(std::string(value_size, 'x') + "\r\n\r\n");

    EXPECT_EQ(std::get<Invalid>(result).status, 431);
  }
}

TEST_F(RequestReaderTest, IgnoresTrailerFields) {
  const auto complete = std::get<Complete>(
      Parse("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
            "0\r\nAuthorization: x\r\n\r\n"));

  EXPECT_EQ(complete.request.GetHeader("authorization"), "");
}

TEST_F(RequestReaderTest, LimitsWholeHeadAtEveryReadSize) {
  std::string start = "GET /" + std::string(80, 'x') + " HTTP/1.1\r\n";
  for (int index = 0; index < 10; ++index) start += "A: b\r\n";
  start += "X: ";
  for (const size_t head_size : {200, 201}) {
    const std::string head =
        start + std::string(head_size - start.size() - 4, 'x') + "\r\n\r\n";
    for (size_t read_size = 1; read_size <= head_size; ++read_size) {
      reader_.Reset();
      RequestReader::Result result;
      for (size_t offset = 0;
           offset < head_size && !std::holds_alternative<Invalid>(result);
           offset += read_size) {
        result = Parse(head.substr(offset, read_size));
      }
      if (head_size == limits_.max_header_bytes) {
        EXPECT_TRUE(std::holds_alternative<Complete>(result)) << read_size;
      } else {
        EXPECT_EQ(std::get<Invalid>(result).status, 431) << read_size;
      }
    }
  }
}

}  // namespace
}  // namespace moeserve
