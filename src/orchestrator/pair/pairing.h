#ifndef MOESERVE_ORCHESTRATOR_PAIR_PAIRING_H_
#define MOESERVE_ORCHESTRATOR_PAIR_PAIRING_H_

#include <optional>
#include <string>

#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// The addresses of a machine that runs both roles.
struct PairMember {
  bool operator==(const PairMember&) const = default;

  std::string orchestrator;
  std::string expert_host;
};

struct Pairing {
  bool operator==(const Pairing&) const = default;

  // Of the layers whose experts the partner's host runs, modulo 2.
  int GetPartnerLayerParity() const {
    return self.orchestrator < partner.orchestrator ? 0 : 1;
  }

  PairMember self;
  PairMember partner;
};

// Returns the pair of the orchestrator at `address`, on which both members
// agree. A worker that joins or leaves changes few other pairs.
std::optional<Pairing> FindPairing(const wire::ClusterTable& table,
                                   const std::string& address);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_PAIRING_H_
