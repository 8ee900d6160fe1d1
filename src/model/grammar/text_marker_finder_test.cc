#include "model/grammar/text_marker_finder.h"

#include <initializer_list>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

// Returns the match at which the calls start, or "" if they never do.
std::string FindTextMarker(bool has_free_text,
                           std::initializer_list<std::string_view> tokens,
                           int version = 0) {
  wire::Grammar grammar;
  grammar.set_version(version);
  grammar.set_tool_call_opening("<call>[{");
  grammar.set_text_marker_size(6);
  grammar.add_other_text_markers("<function>");
  grammar.set_has_free_text(has_free_text);
  TextMarkerFinder finder(grammar);
  for (const std::string_view bytes : tokens) {
    if (finder.ConsumeBytes(bytes)) return finder.match();
  }
  return "";
}

TEST(TextMarkerFinderTest, FindsEachSpelling) {
  EXPECT_EQ(FindTextMarker(true, {"<call<", "function", ">["}), "<function>[");
  EXPECT_EQ(FindTextMarker(false, {"<", "function>"}), "<function>");
}

TEST(TextMarkerFinderTest, QuotedMarkerAndEmptyListStartNoCall) {
  EXPECT_EQ(FindTextMarker(true, {"<call", ">", " tag"}, /*version=*/1), "");
  EXPECT_EQ(FindTextMarker(true, {"<call>", "[", "]"}, /*version=*/1), "");
  EXPECT_EQ(FindTextMarker(true, {"<call>", "[", "{"}, /*version=*/1),
            "<call>[{");
}

TEST(TextMarkerFinderTest, FreeTextNeedsATokenThatTheGrammarAllows) {
  EXPECT_EQ(FindTextMarker(true, {"a <<c", "", "all", ">["}), "<call>[");
  EXPECT_EQ(FindTextMarker(true, {"<call", "> ", "[{"}), "");
  EXPECT_EQ(FindTextMarker(true, {"<call>[{x"}), "");
  EXPECT_EQ(FindTextMarker(true, {"<call>x<", "call>"}), "<call>");
}

TEST(TextMarkerFinderTest, ConstrainedOutputHasAMarkerOnlyAtItsStart) {
  EXPECT_EQ(FindTextMarker(false, {"<ca", "ll>[{add"}), "<call>[{add");
  EXPECT_EQ(FindTextMarker(false, {"\"", "<call>", "["}), "");
}

}  // namespace
}  // namespace moeserve
