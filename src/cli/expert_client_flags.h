#ifndef MOESERVE_CLI_EXPERT_CLIENT_FLAGS_H_
#define MOESERVE_CLI_EXPERT_CLIENT_FLAGS_H_

#include <CLI/CLI.hpp>

#include "orchestrator/expert_client/expert_client_options.h"

namespace moeserve {

// Declares the flags of an orchestrator's calls to expert hosts. Changes the
// default option group of `app`, so call it last.
void AddExpertClientFlags(CLI::App& app, ExpertClientOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_CLI_EXPERT_CLIENT_FLAGS_H_
