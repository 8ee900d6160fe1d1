#include "model/text/nfc_normalizer.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <vector>

namespace moeserve {
namespace {

using CodePoint = utf8proc_int32_t;

struct CodePointRange {
  CodePoint first;
  CodePoint last;
};

// Normalization leaves these in place, but utf8proc 2.8 does not: it deletes
// U+11A7 after a Hangul syllable, and the others are newer than Unicode 9.
constexpr CodePointRange kInertRanges[] = {
    {0x7fd, 0x7fd},     {0x898, 0x89f},     {0x8ca, 0x8d3},
    {0x9fe, 0x9fe},     {0xc3c, 0xc3c},     {0xd3b, 0xd3c},
    {0xeba, 0xeba},     {0x11a7, 0x11a7},   {0x1715, 0x1715},
    {0x1abf, 0x1ace},   {0x1df6, 0x1dfa},   {0xa82c, 0xa82c},
    {0x10d24, 0x10d27}, {0x10eab, 0x10eac}, {0x10efd, 0x10eff},
    {0x10f46, 0x10f50}, {0x10f82, 0x10f85}, {0x11070, 0x11070},
    {0x1133b, 0x1133b}, {0x1145e, 0x1145e}, {0x11839, 0x1183a},
    {0x11930, 0x11930}, {0x11938, 0x11938}, {0x1193d, 0x1193e},
    {0x11943, 0x11943}, {0x119e0, 0x119e0}, {0x11a34, 0x11a34},
    {0x11a47, 0x11a47}, {0x11a99, 0x11a99}, {0x11d42, 0x11d42},
    {0x11d44, 0x11d45}, {0x11d97, 0x11d97}, {0x11f41, 0x11f42},
    {0x16ff0, 0x16ff1}, {0x1e08f, 0x1e08f}, {0x1e130, 0x1e136},
    {0x1e2ae, 0x1e2ae}, {0x1e2ec, 0x1e2ef}, {0x1e4ec, 0x1e4ef}};

constexpr auto kNfcOptions =
    static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE);

bool IsInert(CodePoint code_point) {
  const auto* range = std::ranges::lower_bound(kInertRanges, code_point, {},
                                               &CodePointRange::last);
  return range != std::end(kInertRanges) && range->first <= code_point;
}

int GetCombiningClass(CodePoint code_point) {
  return utf8proc_get_property(code_point)->combining_class;
}

// Composes `decomposed`, appends it to `output`, and clears it.
void AppendComposed(std::vector<CodePoint>& decomposed, std::string& output) {
  // utf8proc_decompose() would order the marks in quadratic time.
  for (auto end = decomposed.begin(); end != decomposed.end();) {
    const auto begin = std::find_if(end, decomposed.end(), GetCombiningClass);
    end = std::find_if_not(begin, decomposed.end(), GetCombiningClass);
    std::ranges::stable_sort(begin, end, {}, GetCombiningClass);
  }
  const auto count = std::ssize(decomposed);
  decomposed.push_back(0);  // For the terminator that utf8proc writes.
  const auto size = utf8proc_reencode(decomposed.data(), count, kNfcOptions);
  output.append(reinterpret_cast<const char*>(decomposed.data()), size);
  decomposed.clear();
}

}  // namespace

std::string NormalizeToNfc(std::string_view text) {
  std::string output;
  std::vector<CodePoint> decomposed;
  while (!text.empty()) {
    CodePoint code_point = 0;
    const utf8proc_ssize_t size =
        utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                         std::ssize(text), &code_point);
    const size_t byte_count = std::max<utf8proc_ssize_t>(size, 1);
    if (size < 0 || IsInert(code_point)) {
      AppendComposed(decomposed, output);
      output += text.substr(0, byte_count);
    } else {
      std::array<CodePoint, 4> parts;  // The longest canonical decomposition.
      const auto count = utf8proc_decompose_char(
          code_point, parts.data(), parts.size(), kNfcOptions, nullptr);
      decomposed.insert(decomposed.end(), parts.begin(), parts.begin() + count);
    }
    text.remove_prefix(byte_count);
  }
  AppendComposed(decomposed, output);
  return output;
}

}  // namespace moeserve
