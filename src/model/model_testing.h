#ifndef MOESERVE_MODEL_MODEL_TESTING_H_
#define MOESERVE_MODEL_MODEL_TESTING_H_

#include <filesystem>

namespace moeserve {

// Returns a directory that holds the `tiny` preset with seed 1. It is generated
// on the first call and removed when the process exits. Do not modify it.
const std::filesystem::path& GetTinyModelDirectory();

}  // namespace moeserve

#endif  // MOESERVE_MODEL_MODEL_TESTING_H_
