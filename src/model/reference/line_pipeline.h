#ifndef MOESERVE_MODEL_REFERENCE_LINE_PIPELINE_H_
#define MOESERVE_MODEL_REFERENCE_LINE_PIPELINE_H_

#include <cstdint>
#include <functional>
#include <istream>
#include <ostream>
#include <string>
#include <string_view>

namespace moeserve {

using LineFunction =
    std::function<std::string(std::string_view line, int64_t line_number)>;

// Calls `transform` concurrently on the non-blank lines of `input`, and writes
// one line per result to `output`, in input order. A result is flushed as soon
// as those before it are. Stops at the end of `input` or when `output` fails.
void TransformLines(std::istream& input, std::ostream& output, int thread_count,
                    const LineFunction& transform);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_LINE_PIPELINE_H_
