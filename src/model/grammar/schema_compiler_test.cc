#include <initializer_list>
#include <string>

#include "base/status_testing.h"
#include "fmt/format.h"
#include "gtest/gtest.h"
#include "model/grammar/grammar_testing.h"

namespace moeserve {
namespace {

using Texts = std::initializer_list<std::string_view>;

bool MatchesText(const std::shared_ptr<const Grammar>& grammar,
                 std::string_view text) {
  static const TokenIndex index(MakeTestVocabulary(0));
  GrammarMatcher matcher(grammar, index);
  std::vector<TokenId> tokens;
  for (const unsigned char byte : text) {
    if (!IsTokenAllowed(matcher.ComputeMask(tokens), byte)) return false;
    tokens.push_back(byte);
  }
  return IsTokenAllowed(matcher.ComputeMask(tokens), kTestEndToken);
}

void ExpectLanguage(std::string_view schema, Texts accepted, Texts rejected,
                    const OutputBounds& bounds = {}) {
  SCOPED_TRACE(schema);
  ASSERT_OK_AND_ASSIGN(const auto grammar, CompileTestSchema(schema, bounds));
  for (const auto text : accepted)
    EXPECT_TRUE(MatchesText(grammar, text)) << text;
  for (const auto text : rejected)
    EXPECT_FALSE(MatchesText(grammar, text)) << text;
}

void ExpectSchemaError(const std::string& schema, const char* text) {
  EXPECT_THAT(CompileTestSchema(schema),
              HasError(absl::StatusCode::kInvalidArgument, text))
      << schema.substr(0, 200);
}

std::string JoinCopies(int count, const char* format) {
  std::string text;
  for (int index = 0; index < count; ++index)
    text += (index > 0 ? "," : "") +
            fmt::format(fmt::runtime(format), index, index + 1);
  return text;
}

TEST(SchemaCompilerTest, KeepsPropertyOrderAndSkipsOnlyOptionalOnes) {
  ExpectLanguage(
      R"({"properties": {"b": {"const": 1}, "a": {"type": "null"},
                         "c\"": {"type": "boolean"}}, "required": ["a"]})",
      {R"({"a":null})", R"({"b": 1, "a": null,"c\"":true})"},
      {"{}", R"({"a":null,"b":1})", R"({"a":null,})", R"({,"a":null})",
       R"({"a":  null})", R"( {"a":null})", R"({"a":null,"d":1})"});
  ExpectLanguage(R"({"type": "object", "properties": {}})", {"{}"},
                 {R"({"a":1})"});
}

TEST(SchemaCompilerTest, AllowsAnyJsonInAnObjectWithoutProperties) {
  ExpectLanguage(
      R"({"type": "object"})",
      {"{}", R"({"a": [1.5e-7, -0.25, {"": null}], "b": "c"})"},
      {"[]", R"({"a":01})", R"({"a":1.})", R"({"a":[1,]})", "{1:2}"});
  ExpectLanguage(R"({"additionalProperties": {"type": "integer"},
                     "propertyNames": {"enum": ["k"]}})",
                 {R"({"k":1})"}, {R"({"k":"1"})", R"({"j":1})"});
}

TEST(SchemaCompilerTest, CountsArrayItems) {
  ExpectLanguage(
      R"({"items": {"type": "integer"}, "minItems": 1, "maxItems": 2})",
      {"[1]", "[1, -2]"}, {"[]", "[1,2,3]", "[1.5]"});
  ExpectLanguage(R"({"prefixItems": [{"const": 1}, {"const": "a"}],
                     "items": {"const": 2}, "minItems": 3})",
                 {R"([1,"a",2])", R"([1,"a",2,2])"}, {R"([1,"a"])", "[2,2,2]"});
}

TEST(SchemaCompilerTest, CountsCharactersAndRejectsInvalidEncodings) {
  ExpectLanguage(
      R"({"type": "string", "minLength": 1, "maxLength": 2})",
      {R"("é語")", R"("\n\u00E9")", R"("😀")"},
      {R"("")", R"("abc")", "\"\n\"", R"("\ud800")", R"("\x")", "\"\xc0\x80\"",
       "\"\xed\xa0\x80\"", "\"\xf4\x90\x80\x80\"", "\"\xe8\""});
}

TEST(SchemaCompilerTest, MatchesPatternsAnywhereUnlessAnchored) {
  ExpectLanguage(R"({"pattern": "a\\d"})", {R"("xa1y")"}, {R"("a")"});
  ExpectLanguage(R"({"pattern": "^(?:ab|[^a-y]\"){1,2}$|^é$"})",
                 {R"("ab")", R"("z\"ab")", R"("\u00e9")"},
                 {R"("")", R"("ababab")", R"("c\"")"});
  ExpectLanguage(R"({"pattern": "^(ab)+$", "minLength": 3, "maxLength": 5})",
                 {R"("abab")"}, {R"("ab")", R"("ababab")"});
  ExpectLanguage(R"({"format": "date", "pattern": "^2"})", {R"("2024-02-29")"},
                 {R"("2023-02-29")", R"("1999-01-01")"});
}

TEST(SchemaCompilerTest, SupportsTheLeadingLookaheadsOfZodAndPydantic) {
  ExpectLanguage(
      R"({"format": "email", "pattern": "^(?!\\.)(?!.*\\.\\.)([A-Za-z0-9_'+\\-\\.]*))"
      R"([A-Za-z0-9_+-]@([A-Za-z0-9][A-Za-z0-9\\-]*\\.)+[A-Za-z]{2,}$"})",
      {R"("a.b@c.de")"}, {R"("a..b@c.de")"});
  ExpectLanguage(R"({"pattern": "^(?!^[-+.]*$)[+-]?0*\\d*\\.?\\d*$"})",
                 {R"("-.5")"}, {R"("")", R"("-.")"});
  ExpectLanguage(R"({"pattern": "^(?=.*a)(?!b).{2}$"})", {R"("ca")"},
                 {R"("ba")", R"("cc")"});
}

TEST(SchemaCompilerTest, TagsOfOneOfMayBeIntegersOrEnums) {
  const auto make_schema = [](const char* tag) {
    return fmt::format(R"({{"oneOf": [
        {{"type": "object", "properties": {{"a": {{"enum": [1, "x"]}}}}}},
        {{"type": "object", "properties": {{"a": {}}}}}]}})",
                       tag);
  };
  ExpectLanguage(make_schema(R"({"const": 2})"),
                 {R"({"a":1})", R"({"a":"x"})", R"({"a":2})"}, {"{}"});
  ExpectSchemaError(make_schema(R"({"enum": [2, "x"]})"), "oneOf");
  ExpectSchemaError(make_schema(R"({"const": 1.0})"), "oneOf");
}

TEST(SchemaCompilerTest, SetHasDistinctElementsInAnyOrder) {
  ExpectLanguage(R"({"uniqueItems": true, "items": {"type": "string"}})",
                 {"[]", R"(["ab", "a","","a\n\u0001\"",",]"])"},
                 {R"(["a","b", "a"])", R"(["a","\u0061"])", R"(["a",])"});
  ExpectLanguage(
      R"({"uniqueItems": true, "items": {"type": "integer"}, "minItems": 2, "maxItems": 3})",
      {"[10,1]", "[1,10, -1]"}, {"[1]", "[0,0]", "[1,2,3,4]", "[1,2,1]"});
  ExpectLanguage(R"({"uniqueItems": true, "items": {"enum": [1, 12, [1, 2]]}})",
                 {"[12,[1,2],1]"}, {"[1,1]", "[[1,2],[1,2]]"});
  for (
      const char* rest :
      {R"("items": {"type": "number"})", R"("items": {"type": "object"})",
       R"("items": {"type": "boolean"}, "minItems": 3)",
       R"("items": {"type": "integer", "minimum": -3, "maximum": 3, "multipleOf": 2}, "minItems": 4)",
       R"("items": {"type": "string", "pattern": "^a{100}$"})"}) {
    ExpectSchemaError(fmt::format(R"({{"uniqueItems": true, {}}})", rest),
                      "uniqueItems");
  }
}

TEST(SchemaCompilerTest, GeneratesExactlyOneBranchOfOneOf) {
  ExpectLanguage(
      R"({"oneOf": [{"const": "a"}, {"enum": ["b"]}, {"type": "null"},
      {"type": "object", "properties": {"kind": {"const": "cat"}}},
      {"type": "object", "properties": {"kind": {"const": "dog"}}}]})",
      {R"("b")", "null", R"({"kind":"dog"})"}, {"{}"});
  ExpectSchemaError(R"({"oneOf": [{"const": "a"}, {"enum": ["a"]}]})", "oneOf");
  ExpectSchemaError(R"({"oneOf": [{"const": "a"}, {"type": "string"}]})",
                    "oneOf");
}

TEST(SchemaCompilerTest, AppliesNumericKeywordsExactly) {
  ExpectLanguage(
      R"({"type": "integer", "minimum": -12, "exclusiveMaximum": 120})",
      {"-12", "0", "119"}, {"-13", "120", "-0", "007", "1.0", "-"});
  ExpectLanguage(R"({"exclusiveMinimum": 0, "maximum": 0.3})",
                 {"0.000001", "0.3", "0.30"}, {"0", "0.0", "0.300001", "0."});
  ExpectLanguage(R"({"multipleOf": 0.25, "maximum": 1})", {"-100.75", "1"},
                 {"0.2", "1.25"});
  ExpectLanguage(R"({"type": "integer", "multipleOf": 1.5})", {"3"},
                 {"1", "2"});
  ExpectLanguage(R"({"minimum": 1e-9, "maximum": 2e-9})", {"0.0000000015"},
                 {"0"});
  ExpectLanguage(R"({"minimum": 1e14})", {"100000000000001"},
                 {"99999999999999"});
}

TEST(SchemaCompilerTest, FiltersEnumsByTheOtherKeywords) {
  ExpectLanguage(
      R"({"enum": [1, 12, 0.5, "a", null], "type": "number", "maximum": 5})",
      {"1", "0.5"}, {"12", R"("a")", "null"});
}

TEST(SchemaCompilerTest, FollowsRecursiveReferencesAndBranches) {
  ExpectLanguage(
      R"({"properties": {"n": {"anyOf": [{"$ref": "#"}, {"$ref": "#/$defs/a%20b"}]}},
          "required": ["n"], "$defs": {"a b": {"type": ["null", "boolean"]}}})",
      {R"({"n":{"n":{"n":null}}})"}, {R"({"n":{}})"});
  ExpectLanguage(
      R"({"maximum": 3, "oneOf": [{"type": "integer"}, {"type": "null"}]})",
      {"3", "null"}, {"4"});
}

TEST(SchemaCompilerTest, KeepsAlternativesInALongAmbiguousArray) {
  ExpectLanguage(
      R"({"items": {"anyOf": [{"type": "integer"}, {"type": "number"}, {"const": "a"}]}})",
      {"[" + JoinCopies(100, "{}") + R"(,"a"])"}, {});
}

TEST(SchemaCompilerTest, AppliesTheBoundsOfTheModel) {
  ExpectLanguage(
      R"({"items": {"type": "string", "minLength": 1}})", {R"(["abc","a"])"},
      {R"(["abcd"])", R"(["a","a","a"])"},
      {.max_extra_character_count = 2, .max_extra_element_count = 2});
  ExpectLanguage(R"({"properties": {"a": {"$ref": "#"}}})", {R"({"a":{}})"},
                 {R"({"a":{"a":{}}})"}, {.closing_size = 4});
}

TEST(SchemaCompilerTest, NamesTheKeywordAndItsLocation) {
  ExpectSchemaError(R"({"properties": {"a": {"items": {"not": {}}}}})",
                    R"(schema: at #/properties/a/items, the keyword "not")");
  for (const auto& [schema, text] : {
           std::pair(R"({"$ref": "#/$defs/a"})", R"("$ref")"),
           {R"({"anyOf": [{"$ref": "#"}, {}]})", "$ref that refers to itself"},
           {R"({"properties": {"a": {"$ref": "#"}}, "required": ["a"]})",
            "no finite value"},
           {R"({"pattern": "(a"})", R"("pattern" has an unmatched)"},
           {R"({"pattern": "(?=a)b"})", "lookahead"},
           {R"({"pattern": "(a)\\1"})", "escape \\1"},
           {R"({"pattern": "^a{3}$", "maxLength": 2})", "maxLength"},
           {R"({"format": "color"})", R"("format")"},
           {R"({"minLenght": 1})", R"("minLenght")"},
           {R"({"type": "text"})", R"("type")"},
           {R"({"enum": []})", R"("enum")"},
           {R"({"minItems": 2, "maxItems": 1})", R"("minItems")"},
           {R"({"type": "integer", "minimum": 0.2, "maximum": 0.8})",
            R"("minimum")"},
           {R"({"oneOf": [{"type": "integer"}, {"type": "number"}]})",
            R"("oneOf")"},
           {R"({"allOf": [{}, {}]})", R"("allOf")"},
           {R"({"uniqueItems": true})", R"("uniqueItems")"},
       }) {
    ExpectSchemaError(schema, text);
  }
}

TEST(SchemaCompilerTest, IgnoresOnlyAnnotationsUnlessStrict) {
  EXPECT_OK(
      CompileTestSchema(R"({"unit": "m", "format": "color"})", {}, false));
  EXPECT_FALSE(CompileTestSchema(R"({"not": {}})", {}, false).ok());
}

TEST(SchemaCompilerTest, NamesTheLimit) {
  ExpectSchemaError(
      R"({"anyOf": [)" + JoinCopies(257, R"({{"const": {}}})") + "]}",
      "256 alternatives");
  ExpectSchemaError(R"({"pattern": "a.{20}$"})", "limit of");
  ExpectSchemaError(R"({"pattern": "((a{999}){999}){999}"})",
                    "compilation steps");
  ExpectSchemaError(R"({"$ref": "#/$defs/0", "$defs": {)" +
                        JoinCopies(200, R"("{}": {{"$ref": "#/$defs/{}"}})") +
                        "}}",
                    "100 levels");
}

TEST(SchemaCompilerTest, AcceptsTheLargestSchemaThatOpenAiDocuments) {
  EXPECT_OK(CompileTestSchema(
      R"({"properties": {)" +
      JoinCopies(5000, R"("property_{}": {{"type": "string"}})") +
      R"(}, "required": [)" + JoinCopies(5000, R"("property_{}")") + "]}"));
}

}  // namespace
}  // namespace moeserve
