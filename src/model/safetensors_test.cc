#include "model/safetensors.h"

#include <fcntl.h>

#include <array>

#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;

TEST(SafetensorsTest, ReadsTensorsThatWereWrittenInAnyOrder) {
  const TemporaryDirectory directory;
  const auto path = directory.path() / "file.safetensors";
  const std::vector<TensorSpec> specs = {{"a", TensorType::kInt8, {2, 2}},
                                         {"b", TensorType::kFloat32, {2}}};
  const std::array<int8_t, 4> integers = {1, -2, 3, -4};
  const std::array<float, 2> floats = {0.5, -8};
  ASSERT_OK_AND_ASSIGN(auto writer, SafetensorsWriter::Create(path, specs));
  EXPECT_THAT(writer.WriteTensor(0, std::as_bytes(std::span(floats))),
              HasError(StatusCode::kInvalidArgument, "4 bytes; got 8"));
  ASSERT_OK(writer.WriteTensor(1, std::as_bytes(std::span(floats))));
  ASSERT_OK(writer.WriteTensor(0, std::as_bytes(std::span(integers))));
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_OK_AND_ASSIGN(const uint64_t checksum, writer.Commit());

  ASSERT_OK_AND_ASSIGN(const File file, File::Open(path, O_RDONLY));
  ASSERT_OK_AND_ASSIGN(const auto index,
                       ReadTensorIndex(file, checksum, specs));
  std::array<float, 2> actual{};
  ASSERT_OK(ReadTensor(file, "b", index[1],
                       std::as_writable_bytes(std::span(actual))));

  EXPECT_EQ(actual, floats);
  EXPECT_EQ(index[0].offset, 4096);
}

TEST(SafetensorsTest, RejectsTensorThatDiffersFromItsSpec) {
  const auto parse = [](const TensorSpec& spec) {
    return ParseTensorIndex(R"({"__metadata__": {"a": "1f"},
        "a": {"shape": [2, 3], "dtype": "I8", "data_offsets": [4, 10]}})",
                            {&spec, 1});
  };

  ASSERT_OK_AND_ASSIGN(const auto index,
                       parse({"a", TensorType::kInt8, {2, 3}}));
  EXPECT_EQ(index[0].checksum, 0x1f);
  EXPECT_THAT(parse({"a", TensorType::kInt8, {3, 2}}),
              HasError(StatusCode::kInvalidArgument, "tensor a must be"));
  EXPECT_THAT(parse({"a", TensorType::kUint8, {2, 3}}),
              HasError(StatusCode::kInvalidArgument, "tensor a must be"));
  EXPECT_THAT(parse({"b", TensorType::kInt8, {2, 3}}),
              HasError(StatusCode::kInvalidArgument, "b is missing"));
}

}  // namespace
}  // namespace moeserve
