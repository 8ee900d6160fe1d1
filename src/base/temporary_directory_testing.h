#ifndef MOESERVE_BASE_TEMPORARY_DIRECTORY_TESTING_H_
#define MOESERVE_BASE_TEMPORARY_DIRECTORY_TESTING_H_

#include <filesystem>

namespace moeserve {

// Creates a unique directory and removes it recursively on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_TEMPORARY_DIRECTORY_TESTING_H_
