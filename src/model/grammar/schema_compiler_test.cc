#include <initializer_list>
#include <string>

#include "base/status_testing.h"
#include "fmt/format.h"
#include "gtest/gtest.h"
#include "model/grammar/grammar_testing.h"

namespace moeserve {
namespace {

using Texts = std::initializer_list<std::string_view>;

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

TEST(SchemaCompilerTest, AllowsAnyOrderIfAPropertyIsOptional) {
  ExpectLanguage(
      R"({"properties": {"b": {"const": 1}, "a": {"type": "null"},
                         "c\"": {"type": "boolean"}},
          "required": ["a"], "additionalProperties": false})",
      {R"({"a":null})", R"({"b": 1, "a": null,"c\"":true})",
       R"({"c\u0022":true,"a":null,"b":1})"},
      {"{}", R"({"b":1})", R"({"a":null,})", R"({,"a":null})",
       R"({"a":null,"a":null})", R"({"a":null,"d":1})"});
}

TEST(SchemaCompilerTest, KeepsTheOrderIfAllPropertiesAreRequired) {
  ExpectLanguage(
      R"({"properties": {"b": {}, "a": {}}, "required": ["a", "b"],
          "additionalProperties": true})",
      {R"({"b":1,"a":2})", R"({"b":1,"a":2,"c":3})"},
      {R"({"a":2,"b":1})", R"({"c":3,"b":1,"a":2})", R"({"b":1,"a":2,"b":1})"});
}

TEST(SchemaCompilerTest, AllowsUnlistedKeysOnlyIfTheSchemaAsksForThem) {
  ExpectLanguage(R"({"properties": {"a": {}}})", {"{}", R"({"a":1})"},
                 {R"({"b":1})", R"({"a":1,"b":1})"});
  ExpectLanguage(R"({"type": "object", "properties": {}})", {"{}"},
                 {R"({"a":1})"});
  ExpectLanguage(R"({"properties": {"a": {}}, "minProperties": 2})",
                 {R"({"a":1,"b":1})"}, {R"({"a":1})"});
}

TEST(SchemaCompilerTest, SeededModelWritesOnlyWhatTheSchemaLists) {
  ExpectLanguage(R"({"type": "object", "properties": {}})", {"{}"},
                 {R"({"a":1})"}, kSeededOutputBounds);
  ExpectLanguage(
      R"({"properties": {"a": {"prefixItems": [{"type": "integer"}]}}})",
      {R"({"a": [1]})"},
      {R"({"b":1})", R"({"\u0061":[1]})", R"({"a":  [1]})", R"({"a":[1.0]})",
       R"({"a":[]})", R"({"a":[1,2]})"},
      kSeededOutputBounds);
}

TEST(SchemaCompilerTest, AllowsBoundedWhitespace) {
  ExpectLanguage(
      R"({"type": "object"})",
      {"\n{\r\n\t\"a\" : [\n    1 ,\n\n    { }\n  ]\n}\n",
       "{" + std::string(64, ' ') + "}"},
      {"{" + std::string(65, ' ') + "}", "{\n\n\n}", "{\f}", R"({"a":1 2})"});
  ExpectLanguage(R"({"uniqueItems": true, "items": {"type": "integer"}})",
                 {"[\n  1 ,\n  2\n]", "[ ]"}, {"[1 2]", "[1 , 1 ]", "[1, ]"});
}

TEST(SchemaCompilerTest, AllowsSurrogatePairs) {
  for (const char* schema : {R"({"maxLength": 1})", R"({"pattern": "^[🎉-🎊]$"})",
                             R"({"enum": ["🎉", "a"]})"}) {
    ExpectLanguage(schema, {R"("\ud83c\udf89")", R"("\uD83C\uDF89")", R"("🎉")"},
                   {R"("\ud83c")", R"("\udf89")", R"("\ud83c\u0041")",
                    R"("\ud83c\n")", R"("\ud83c\ud83c")", R"("\ud83cx")"});
  }
}

TEST(SchemaCompilerTest, KeysOfAMapAreDistinct) {
  ExpectLanguage(R"({"type": "object"})", {R"({"a":{"a":1},"ab":2,"":3})"},
                 {R"({"a":1,"b":2,"a":3})", R"({"é":1,"\u00e9":2})"});
}

TEST(SchemaCompilerTest, ConstrainsTheKeysAndSizeOfAMap) {
  ExpectLanguage(R"({"minProperties": 1, "maxProperties": 2})",
                 {R"({"a":1})", R"({"a":1,"b":2})"},
                 {"{}", R"({"a":1,"b":2,"c":3})"});
  ExpectLanguage(
      R"({"patternProperties": {"^a": {"type": "integer"}, "^x": false},
          "properties": {"ab": {"maximum": 3}},
          "additionalProperties": {"type": "null"}})",
      {R"({"ac":9,"b":null,"ab":3})"},
      {R"({"a":null})", R"({"b":1})", R"({"ab":4})", R"({"ab":0.5})",
       R"({"x":null})"});
  ExpectLanguage(
      R"({"propertyNames": {"enum": ["low", "high"]}, "required": ["low", "high"],
          "additionalProperties": {"type": "integer"}})",
      {R"({"low":1,"high":2})", R"({"high":2,"low":1})"},
      {R"({"low":1})", R"({"low":1,"high":2,"a":3})"});
  ExpectSchemaError(
      R"({"propertyNames": {"pattern": "^[ab]$"}, "minProperties": 3})",
      "minProperties");
  ExpectSchemaError(R"({"required": ["a", "b"], "maxProperties": 1})",
                    "maxProperties");
  ExpectSchemaError(
      R"({"required": ["ab"], "propertyNames": {"maxLength": 1}})", "required");
}

TEST(SchemaCompilerTest, ExcludesDeclaredKeysFromAKeyPattern) {
  ExpectLanguage(
      R"({"properties": {"a.": false, "é": false, "": false},
          "propertyNames": {"maxLength": 2}, "additionalProperties": true})",
      {R"({"ab":1,"a":2})"}, {R"({"a.":1})", R"({"é":1})", R"({"":1})"});
  ExpectLanguage(R"({"uniqueItems": true, "minItems": 2, "items": {"anyOf": [
                     {"const": "a"}, {"pattern": "^a$"}, {"pattern": "^[ab]$"}]}})",
                 {R"(["b","a"])"}, {R"(["a","a"])"});
}

TEST(SchemaCompilerTest, LimitsTheDeclaredKeysThatAKeyPatternAllows) {
  const auto make_schema = [](const std::string& properties,
                              const char* pattern) {
    return fmt::format(
        R"({{"properties": {{{}}}, "patternProperties": {{"{}": true}}, )"
        R"("additionalProperties": false}})",
        properties, pattern);
  };
  const std::string long_key = '"' + std::string(200'000, 'a') + R"(b": true)";
  const std::string many_keys = JoinCopies(3000, R"("a{}": true)");
  for (const std::string& properties : {long_key, many_keys}) {
    ExpectSchemaError(make_schema(properties, "^a"), "listed names");
    EXPECT_OK(CompileTestSchema(make_schema(properties, "^x-")));
  }
}

TEST(SchemaCompilerTest, ReadsTuplesOfDraft7) {
  ExpectLanguage(R"({"items": [{"const": 1}, {"const": 2}], "minItems": 1})",
                 {"[1]", "[1,2]", "[1,2,null]"}, {"[]", "[2]"});
  ExpectLanguage(R"({"items": [{"const": 1}], "additionalItems": false})",
                 {"[1]"}, {"[1,1]"});
  ExpectLanguage(R"({"items": {"const": 1}, "additionalItems": false})",
                 {"[1,1]"}, {"[2]"});
}

TEST(SchemaCompilerTest, DropsBranchesAndPropertiesWithoutAValue) {
  ExpectLanguage(
      R"({"anyOf": [{"anyOf": [{"not": {}}, {"type": "string"}]}, false, {"type": "null"}]})",
      {R"("a")", "null"}, {"1"});
  ExpectLanguage(R"({"properties": {"a": {"not": {}}, "b": {}}})",
                 {R"({"b":1})"}, {R"({"a":1})"});
  ExpectSchemaError(R"({"anyOf": [{"not": {}}]})", "anyOf");
}

TEST(SchemaCompilerTest, SeparatesNestedUnions) {
  const auto make_schema = [](const char* method) {
    return fmt::format(
        R"({{"type": "object", "oneOf": [{{"$ref": "#/$defs/card"}},
        {{"properties": {{"method": {{"const": "{}"}}}}}}],
      "$defs": {{"card": {{"oneOf": [
        {{"properties": {{"method": {{"const": "card"}}, "kind": {{"const": 1}}}}}},
        {{"properties": {{"method": {{"const": "card"}}, "kind": {{"const": 2}}}}}}]}}}}}})",
        method);
  };
  ExpectLanguage(make_schema("cash"),
                 {R"({"method":"cash"})", R"({"kind":2,"method":"card"})"},
                 {"{}", R"({"method":"card"})", R"({"kind":1})"});
  ExpectSchemaError(make_schema("card"), "oneOf");
  ExpectLanguage(R"({"oneOf": [{"const": 1}, {"const": 2}]})", {"1", "2"},
                 {"3"});
}

TEST(SchemaCompilerTest, ResolvesAReferenceInItsOwnResource) {
  ExpectLanguage(
      R"({"items": {"$id": "urn:a", "$ref": "#/$defs/a", "$defs": {"a": {"const": 1}}},
          "$defs": {"a": {"const": 2}}})",
      {"[1]"}, {"[2]"});
}

TEST(SchemaCompilerTest, AllowsTheWholeOfEachFormat) {
  const auto expect_format = [](const char* name, Texts valid, Texts invalid) {
    ASSERT_OK_AND_ASSIGN(
        const auto grammar,
        CompileTestSchema(fmt::format(R"({{"format": "{}"}})", name)));
    for (const auto text : valid)
      EXPECT_TRUE(MatchesText(grammar, fmt::format(R"("{}")", text))) << text;
    for (const auto text : invalid)
      EXPECT_FALSE(MatchesText(grammar, fmt::format(R"("{}")", text))) << text;
  };
  expect_format("date", {"1066-10-14", "1600-02-29", "2004-02-29"},
                {"1900-02-29", "0000-01-01", "2026-04-31"});
  expect_format("date-time",
                {"2026-01-02t03:04:05.123456789z", "2016-12-31T23:59:60Z"},
                {"2026-01-02T03:04:05", "2026-01-02T03:04:60Z"});
  expect_format("duration", {"PT86400S", "P1Y2D", "PT1H30S", "P2W"},
                {"P", "PT", "P1DT", "P1W2D"});
  expect_format("email",
                {"O'Neil=x@Example.COM", "a@a.b.c.d.xn--p1ai", "root@localhost",
                 R"(\"a b\"@[192.0.2.7])"},
                {"a", "a..b@c.de", "a@-b.de"});
  expect_format("hostname", {"localhost", "DB-1.a.b.c.Example.com"},
                {"a-", "a..b", std::string(64, 'a')});
  expect_format("ipv6",
                {"::", "2001:DB8::1", "::ffff:192.0.2.7",
                 "1:2:3:4:5:6:7::", "1:2:3:4:5:6:7:8", "1:2:3:4:5:6:1.2.3.4"},
                {"1::2::3", "1:2:3:4:5:6:7", "1::3:4:5:6:7:8:9", ":1"});
  expect_format("uri",
                {"https://u:p@Example.com:8443/@a,b%20?c=/d#e", "s3://a/b.txt",
                 "http://[::1]:80", "mailto:a@b.de", "file:///a", "urn:a:b"},
                {"example.com", "http://a b", "http://a/%2", "http://a:b"});
  expect_format("uuid", {"00000000-0000-0000-0000-00000000000A"},
                {"00000000-0000-0000-0000-00000000000"});
}

TEST(SchemaCompilerTest, RareStartOfAFormatNeedsAnotherKeyword) {
  ExpectLanguage(R"({"format": "uri"})", {},
                 {R"("www.a.org:b")", R"("acme:")"});
  ExpectLanguage(R"({"format": "uri", "pattern": "^acme:"})", {R"("acme:a")"},
                 {R"("acme: a")"});
  ExpectLanguage(R"({"format": "uri", "const": "acme:a"})", {R"("acme:a")"},
                 {});
  ExpectLanguage(R"({"format": "date", "pattern": "-"})", {R"("2026-03-05")"},
                 {R"("0326-05-20")"});
  ExpectLanguage(R"({"format": "date", "const": "0476-09-04"})",
                 {R"("0476-09-04")"}, {});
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
                 {"[]", R"(["\u00e9", "\ud83c\udf89"])",
                  R"(["ab", "a","","a\n\u0001\"",",]"])"},
                 {R"(["a","b", "a"])", R"(["a","\u0061"])", R"(["a",])"});
  ExpectLanguage(
      R"({"uniqueItems": true, "items": {"type": "integer"}, "minItems": 2, "maxItems": 3})",
      {"[10,12345678901234567890123]", "[1,10, -1]"},
      {"[1]", "[0,0]", "[1,2,3,4]", "[1,2,1]"});
  ExpectLanguage(R"({"uniqueItems": true, "items": {"enum": [1, 12, [1, 2]]}})",
                 {"[12,[1,2],1]"}, {"[1,1]", "[[1,2],[1,2]]"});
  for (
      const char* rest :
      {R"("items": {"type": "number"})", R"("items": {"type": "object"})",
       R"("items": {"type": "boolean"}, "minItems": 3)",
       R"("items": {"type": "integer", "minimum": -3, "maximum": 3, "multipleOf": 2}, "minItems": 4)",
       R"("items": {"enum": [1, 1.0, {"a": 1, "b": 2}, {"b": 2, "a": 1}]}, "minItems": 3)",
       R"("items": {"type": "string", "pattern": "^a{100}$"}, "minItems": 2)"}) {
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
      {"-12", "0", "119", "-0", "1e2"},
      {"1.0", "-13", "120", "007", "1.5", "-"});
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
      {"1", "0.5", "1.0", "0.5e0"}, {"12", R"("a")", "null"});
  ExpectLanguage(R"({"enum": ["2026-01-01", "never"], "format": "date"})",
                 {R"("2026-01-01")"}, {R"("never")"});
  ExpectLanguage(
      R"({"enum": ["09:00", "9"], "format": "time", "minLength": 2})",
      {R"("09:00")"}, {R"("9")", R"("09:00:00Z")"});
  ExpectLanguage(R"({"enum": ["09:00", null], "format": "time"})",
                 {R"("09:00")", "null"}, {R"("9")"});
  ExpectLanguage(R"({"const": {"a": [1, "é"], "b": null}})",
                 {R"({ "b": null, "a": [1.0, "\u00e9"] })"},
                 {R"({"a":[1],"b":null})", R"({"a":[1,"é"]})"});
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
  ExpectSchemaError(
      R"({"properties": {"a": {"items": {"not": {"const": 1}}}}})",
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
  ASSERT_OK_AND_ASSIGN(
      const auto grammar,
      CompileTestSchema(
          R"({"title": "a", "unit": "m", "items": {"format": "color"}})", {},
          false));
  EXPECT_THAT(grammar->ignored_keywords(),
              testing::ElementsAre("schema#/items/format", "schema#/unit"));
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
