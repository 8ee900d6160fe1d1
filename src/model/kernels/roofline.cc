#include "model/kernels/roofline.h"

#include <atomic>
#include <barrier>
#include <cstring>
#include <thread>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/clock.h"
#include "base/mapped_memory.h"
#include "base/status_macros.h"
#include "model/kernels/layout.h"
#include "model/kernels/random.h"

namespace moeserve {
namespace {

constexpr int kBatchSize = 48;
constexpr size_t kStreamSize = size_t{256} << 20;
constexpr size_t kReadSize = size_t{4} << 20;

// Returns the calls of `step` per second.
double MeasureRate(std::chrono::milliseconds duration,
                   absl::FunctionRef<void()> step) {
  const auto start_time = Clock::now();
  for (int64_t count = 1;; ++count) {
    step();
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    if (elapsed >= duration) return count / elapsed.count();
  }
}

// Random values, because the clock rate of a core depends on its power draw.
std::vector<int8_t> GenerateValues(size_t size) {
  std::vector<int8_t> values(size);
  for (size_t i = 0; i < size; ++i)
    values[i] = static_cast<int8_t>(GetRandomBits(0, i));
  return values;
}

double MeasureExpertRate(ExpertShape shape, std::byte* memory,
                         std::chrono::milliseconds duration,
                         std::barrier<>& start) {
  constexpr float kScale = 1.0F / 256;
  const size_t weight_count =
      size_t{3} * shape.hidden_size * shape.intermediate_size;
  const std::vector<int8_t> values = GenerateValues(weight_count);
  const std::vector<float> scales(
      2 * shape.intermediate_size + shape.hidden_size, kScale);
  PackExpert(shape, values.data(), scales.data(), memory);
  std::vector<QuantizedVector*> records;
  for (int i = 0; i < 2 * kBatchSize; ++i) {
    records.push_back(reinterpret_cast<QuantizedVector*>(
        memory + shape.GetPackedByteSize() +
        i * QuantizedVector::GetByteSize(shape.hidden_size)));
    records[i]->scale = kScale;
    std::memcpy(records[i]->values(), &values[i * shape.hidden_size],
                shape.hidden_size);
  }
  start.arrive_and_wait();
  return static_cast<double>(weight_count) * kBatchSize *
         MeasureRate(duration, [&] {
           RunExpert(shape, memory, std::span(records).first(kBatchSize),
                     std::span(records).last(kBatchSize));
         });
}

double MeasureReadRate(const std::byte* memory,
                       std::chrono::milliseconds duration) {
  size_t offset = 0;
  return kReadSize * MeasureRate(duration, [&] {
           const volatile std::byte* bytes = memory + offset;
           for (size_t i = 0; i < kReadSize; i += kCacheLineSize)
             static_cast<void>(std::byte{bytes[i]});
           offset = (offset + kReadSize) % kStreamSize;
         });
}

}  // namespace

absl::StatusOr<CoreLimits> MeasureCoreLimits(
    ExpertShape shape, int thread_count, std::chrono::milliseconds duration) {
  const size_t thread_memory_size =
      kStreamSize +
      RoundUp(
          shape.GetPackedByteSize() +
              2 * kBatchSize * QuantizedVector::GetByteSize(shape.hidden_size),
          kHugePageSize);
  ASSIGN_OR_RETURN(const MappedMemory memory,
                   MappedMemory::Reserve(thread_count * thread_memory_size,
                                         MappedMemory::PageSize::kHuge));
  std::barrier<> start(thread_count);
  std::atomic<double> expert_rate = 0;
  std::atomic<double> read_rate = 0;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int i = 0; i < thread_count; ++i) {
    threads.emplace_back([&, stream = memory.data() + i * thread_memory_size] {
      std::memset(stream, 1, kStreamSize);
      expert_rate +=
          MeasureExpertRate(shape, stream + kStreamSize, duration, start);
      start.arrive_and_wait();
      read_rate += MeasureReadRate(stream, duration);
    });
  }
  threads.clear();
  return CoreLimits{.expert_macs_per_second = expert_rate / thread_count,
                    .memory_bytes_per_second = read_rate / thread_count};
}

}  // namespace moeserve
