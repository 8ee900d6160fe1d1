#include "bench/scenarios/core_partition.h"

#include <gtest/gtest.h>

namespace moeserve::bench {
namespace {

CorePartition ParsePartition(const std::string& server_cores,
                             const std::string& client_cores) {
  return {*ParseCoreList(server_cores), *ParseCoreList(client_cores)};
}

TEST(CorePartitionTest, LoadGeneratorTakesAnEighthOfEachPartition) {
  const CoreSet cores = *ParseCoreList("0-31");
  EXPECT_EQ(PartitionCores(cores, {}, 1),
            std::vector{ParsePartition("0-27", "28-31")});
  EXPECT_EQ(PartitionCores(cores, {}, 2),
            (std::vector{ParsePartition("0-13", "14-15"),
                         ParsePartition("16-29", "30-31")}));
}

TEST(CorePartitionTest, OddCoreCountGivesEqualPartitions) {
  EXPECT_EQ(PartitionCores({0, 2, 4, 6, 8}, {}, 2),
            (std::vector{ParsePartition("0", "2"), ParsePartition("4", "6")}));
}

TEST(CorePartitionTest, DividesExplicitClientCores) {
  EXPECT_EQ(
      PartitionCores(*ParseCoreList("0-7"), {0, 1}, 2),
      (std::vector{ParsePartition("2-4", "0"), ParsePartition("5-7", "1")}));
}

TEST(CorePartitionTest, SharesCoresIfThereAreTooFew) {
  EXPECT_EQ(PartitionCores({3}, {}, 2),
            std::vector(2, ParsePartition("3", "3")));
  EXPECT_EQ(PartitionCores({0, 1}, {}, 2),
            (std::vector{ParsePartition("0", "0"), ParsePartition("1", "1")}));
  EXPECT_EQ(PartitionCores({0, 1, 2}, {2}, 2),
            (std::vector{ParsePartition("0", "2"), ParsePartition("1", "2")}));
}

}  // namespace
}  // namespace moeserve::bench
