#include "bench/scenarios/work_directory.h"

#include <cstdlib>
#include <string>

namespace moeserve::bench {

absl::StatusOr<std::unique_ptr<WorkDirectory>> WorkDirectory::Create() {
  std::string path =
      std::filesystem::temp_directory_path() / "moeserve-bench-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return absl::ErrnoToStatus(errno, "cannot create " + path);
  }
  return std::make_unique<WorkDirectory>(path);
}

WorkDirectory::WorkDirectory(std::filesystem::path path)
    : path_(std::move(path)) {
  signals_.async_wait([this](boost::system::error_code, int signal_number) {
    Remove();
    std::_Exit(128 + signal_number);  // Child processes die with this one.
  });
  thread_ = std::thread([this] { event_loop_.run(); });
}

WorkDirectory::~WorkDirectory() {
  event_loop_.stop();
  thread_.join();
  Remove();
}

void WorkDirectory::Remove() const {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace moeserve::bench
