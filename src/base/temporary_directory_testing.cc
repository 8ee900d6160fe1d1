#include "base/temporary_directory_testing.h"

#include "base/crypto.h"

namespace moeserve {

TemporaryDirectory::TemporaryDirectory()
    : path_(std::filesystem::temp_directory_path() /
            ("moeserve-test-" + GenerateRandomHex(8))) {
  std::filesystem::create_directory(path_);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

}  // namespace moeserve
