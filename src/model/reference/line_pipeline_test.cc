#include "model/reference/line_pipeline.h"

#include <latch>
#include <sstream>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(LinePipelineTest, SkipsBlankLinesAndStripsLineEndings) {
  std::istringstream input(
      "\xef\xbb\xbf"
      "a\r\n\r\n \t\nb b\nc");
  std::ostringstream output;

  TransformLines(input, output, 3, [](std::string_view line, int64_t number) {
    return std::to_string(number) + ":" + std::string(line);
  });

  EXPECT_EQ(output.str(), "1:a\n4:b b\n5:c\n");
}

TEST(LinePipelineTest, KeepsOrderWhenFirstLineFinishesLast) {
  constexpr int kLineCount = 3000;
  constexpr int kOvertakingLineCount = 1000;
  std::string text;
  for (int i = 0; i < kLineCount; ++i) text += std::to_string(i) + "\n";
  std::istringstream input(text);
  std::ostringstream output;
  std::latch overtaken(1);

  TransformLines(input, output, 4, [&](std::string_view line, int64_t number) {
    if (number == 1) overtaken.wait();
    if (number == kOvertakingLineCount) overtaken.count_down();
    return std::string(line);
  });

  EXPECT_EQ(output.str(), text);
}

TEST(LinePipelineTest, StopsWhenOutputFails) {
  std::istringstream input("a\nb\nc\n");
  std::ostringstream output;
  output.setstate(std::ios::badbit);
  int call_count = 0;

  TransformLines(input, output, 1, [&](std::string_view line, int64_t) {
    ++call_count;
    return std::string(line);
  });

  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace moeserve
