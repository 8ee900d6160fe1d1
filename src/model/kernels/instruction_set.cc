#include "model/kernels/instruction_set.h"

#include <cstdlib>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/instruction_set.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

int64_t GetTarget() { return HWY_TARGET; }

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {
namespace {

HWY_EXPORT(GetTarget);

std::string GetTargetName(int64_t target) {
  switch (target) {
    case HWY_AVX3_DL:
      return "avx512-vnni";
    case HWY_AVX3:
      return "avx512";
    case HWY_AVX2:
      return "avx2";
    case HWY_SSE4:
      return "sse4";
    case HWY_EMU128:
    case HWY_SCALAR:
      return "portable";
    default:
      return absl::AsciiStrToLower(hwy::TargetName(target));
  }
}

// Detects only once, because detection resets Highway's chosen target.
const std::vector<int64_t>& GetSupportedTargets() {
  static const std::vector<int64_t> targets =
      hwy::SupportedAndGeneratedTargets();
  return targets;
}

thread_local double overriding_macs_per_second = 0;

}  // namespace

const std::vector<std::string>& GetSupportedInstructionSets() {
  static const std::vector<std::string> names = [] {
    std::vector<std::string> result;
    for (const int64_t target : GetSupportedTargets())
      result.push_back(GetTargetName(target));
    return result;
  }();
  return names;
}

std::string GetInstructionSet() {
  return GetTargetName(HWY_DYNAMIC_DISPATCH(GetTarget)());
}

void OverrideNominalMacsPerSecond(double macs_per_second) {
  overriding_macs_per_second = macs_per_second;
}

double GetNominalMacsPerSecond() {
  if (overriding_macs_per_second > 0) return overriding_macs_per_second;
  switch (HWY_DYNAMIC_DISPATCH(GetTarget)()) {
    case HWY_AVX3_DL:
      return 255e9;
    case HWY_AVX3:
      return 125e9;
    case HWY_AVX2:
      return 65e9;
    default:
      return 25e9;
  }
}

absl::Status SelectInstructionSet(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  for (const int64_t target : GetSupportedTargets()) {
    if (GetTargetName(target) == lowercase_name) {
      hwy::GetChosenTarget().Update(target);
      return absl::OkStatus();
    }
  }
  return absl::InvalidArgumentError(
      absl::StrCat("MOESERVE_INSTRUCTION_SET must be one of ",
                   absl::StrJoin(GetSupportedInstructionSets(), ", "),
                   " on this CPU; got '", std::string(name), "'"));
}

absl::Status SelectInstructionSetFromEnvironment() {
  const char* name = std::getenv("MOESERVE_INSTRUCTION_SET");
  if (name == nullptr || *name == '\0') return absl::OkStatus();
  return SelectInstructionSet(name);
}

}  // namespace moeserve
#endif  // HWY_ONCE
