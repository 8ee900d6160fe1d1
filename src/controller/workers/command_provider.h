#ifndef MOESERVE_CONTROLLER_WORKERS_COMMAND_PROVIDER_H_
#define MOESERVE_CONTROLLER_WORKERS_COMMAND_PROVIDER_H_

#include <string>

#include "controller/workers/worker_provider.h"

namespace moeserve {

// Runs the commands with /bin/sh, which gets the machine's name as $1. Their
// output goes to this process's stderr, and a nonzero exit code is a failure.
// A failure or a cancellation kills all descendants of the command.
WorkerProvider MakeCommandProvider(std::string start_command,
                                   std::string stop_command);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_COMMAND_PROVIDER_H_
