#include "model/reference/line_pipeline.h"

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "absl/strings/ascii.h"
#include "base/task_pool.h"

namespace moeserve {
namespace {

// Reading pauses while this many results wait for an earlier one.
constexpr size_t kMaxPendingResultCount = 1024;

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

class LinePipeline {
 public:
  LinePipeline(std::istream& input, std::ostream& output)
      : input_(input), output_(output) {}

  void RunWorker(const LineFunction& transform) {
    while (const std::optional<Line> line = ReadLine()) {
      if (!WriteResult(line->index, transform(line->text, line->number))) break;
    }
  }

 private:
  struct Line {
    std::string text;
    int64_t number = 0;
    int64_t index = 0;  // Among the non-blank lines.
  };

  std::optional<Line> ReadLine() {
    const std::lock_guard lock(input_mutex_);
    std::string text;
    while (std::getline(input_, text)) {
      ++line_count_;
      if (text.starts_with(kByteOrderMark))
        text.erase(0, kByteOrderMark.size());
      absl::StripAsciiWhitespace(&text);
      if (!text.empty()) return Line{text, line_count_, read_count_++};
    }
    return std::nullopt;
  }

  // Returns false if the output has failed.
  bool WriteResult(int64_t index, std::string result) {
    std::unique_lock lock(output_mutex_);
    pending_results_.emplace(index, std::move(result));
    while (const auto entry = pending_results_.extract(written_count_)) {
      output_ << entry.mapped() << '\n' << std::flush;
      ++written_count_;
    }
    has_capacity_.notify_all();
    has_capacity_.wait(lock, [this] {
      return pending_results_.size() < kMaxPendingResultCount;
    });
    return output_.good();
  }

  std::mutex input_mutex_;
  std::istream& input_;
  int64_t line_count_ = 0;
  int64_t read_count_ = 0;

  std::mutex output_mutex_;
  std::condition_variable has_capacity_;
  std::ostream& output_;
  std::map<int64_t, std::string> pending_results_;
  int64_t written_count_ = 0;
};

}  // namespace

void TransformLines(std::istream& input, std::ostream& output, int thread_count,
                    const LineFunction& transform) {
  input.tie(nullptr);  // A read would flush `output` without its mutex.
  LinePipeline pipeline(input, output);
  TaskPool(thread_count, "reference").RunAndWait(thread_count, [&](int) {
    pipeline.RunWorker(transform);
  });
}

}  // namespace moeserve
