#include "base/supervisor/port_allocator.h"

#include "base/status_testing.h"

namespace moeserve {
namespace {

TEST(PortAllocatorTest, AReservationExcludesOthersUntilItsAllocatorIsGone) {
  std::optional<PortAllocator> first(std::in_place);
  PortAllocator second;
  ASSERT_OK_AND_ASSIGN(const uint16_t port, first->ReserveAny());

  EXPECT_THAT(second.Reserve(port),
              HasError(absl::StatusCode::kAlreadyExists, std::to_string(port)));
  first.reset();
  EXPECT_OK(second.Reserve(port));
}

}  // namespace
}  // namespace moeserve
