#include "base/logging.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "absl/strings/escaping.h"

namespace moeserve {
namespace {

class EscapedMessageFormatter : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& destination) override {
    destination.append(absl::Utf8SafeCEscape(
        {message.payload.data(), message.payload.size()}));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EscapedMessageFormatter>();
  }
};

}  // namespace

void InitializeLogging(const std::string& role) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(
      spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFormatter>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l role=%n message=\"%*\"");
  spdlog::set_default_logger(spdlog::stderr_logger_mt(role));
  spdlog::set_formatter(std::move(formatter));
  spdlog::cfg::load_env_levels();
}

}  // namespace moeserve
