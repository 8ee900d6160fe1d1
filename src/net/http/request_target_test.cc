#include "net/http/request_target.h"

#include "base/status_testing.h"

namespace moeserve {
namespace {

using testing::ElementsAre;
using testing::Optional;

TEST(RequestTargetTest, DecodesPathAndQuery) {
  ASSERT_OK_AND_ASSIGN(const RequestTarget target,
                       RequestTarget::Parse("//v1/a%2Fb/end/?x=%31&x=2&y"));

  EXPECT_THAT(target.Match("/v1/*/end"), Optional(ElementsAre("a/b")));
  EXPECT_EQ(target.Match("/v1/*"), std::nullopt);
  EXPECT_EQ(target.Match("/v1/*/end/*"), std::nullopt);
  EXPECT_EQ(target.GetParameter("x"), "1");
  EXPECT_EQ(target.GetParameter("z"), "");
}

TEST(RequestTargetTest, AcceptsAbsoluteForm) {
  ASSERT_OK_AND_ASSIGN(const RequestTarget target,
                       RequestTarget::Parse("http://host:80/health"));

  EXPECT_THAT(target.segments, ElementsAre("health"));
}

TEST(RequestTargetTest, RejectsInvalidEscape) {
  EXPECT_THAT(RequestTarget::Parse("/a%zz"),
              HasError(absl::StatusCode::kInvalidArgument, "request target"));
}

}  // namespace
}  // namespace moeserve
