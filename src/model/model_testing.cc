#include "model/model_testing.h"

#include <stdexcept>

#include "base/temporary_directory_testing.h"
#include "model/generator/generator.h"

namespace moeserve {
namespace {

struct TinyModel {
  TinyModel() {
    const absl::Status status =
        GenerateModel({.preset = "tiny", .thread_count = 2}, directory.path());
    if (!status.ok()) throw std::runtime_error(status.ToString());
  }

  TemporaryDirectory directory;
};

}  // namespace

const std::filesystem::path& GetTinyModelDirectory() {
  static const TinyModel model;
  return model.directory.path();
}

}  // namespace moeserve
