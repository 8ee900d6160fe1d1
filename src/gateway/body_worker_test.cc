#include "gateway/body_worker.h"

#include <optional>
#include <stdexcept>

#include "gmock/gmock.h"
#include "net/rpc/event_loop_testing.h"

namespace moeserve {
namespace {

TEST(BodyWorkerTest, AnswersExceptionWith500) {
  boost::asio::io_context event_loop;
  BodyWorker worker(event_loop);
  // The first body is parsed inline, and the second on a thread.
  for (const size_t body_size : {10, 10'000}) {
    std::optional<HttpResponse> response;

    worker.Submit(
        {.body_size = body_size,
         .precedes_first_token = true,
         .work = [] { throw std::length_error("too long"); },
         .on_done =
             [] {
               ADD_FAILURE() << "on_done ran after an exception";
               return Duration::zero();
             },
         .on_refusal = [&](const HttpResponse& error) { response = error; }});

    ASSERT_TRUE(RunUntil(event_loop, [&] { return response.has_value(); }));
    EXPECT_EQ(response->status, 500);
    EXPECT_THAT(response->body, testing::HasSubstr("too long"));
  }
}

}  // namespace
}  // namespace moeserve
