#include "base/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include "base/status_macros.h"

namespace moeserve {
namespace {

absl::StatusOr<File> OpenThreadNamespace() {
  return File::Open("/proc/thread-self/ns/net", O_RDONLY);
}

}  // namespace

NetworkNamespaceGuard::~NetworkNamespaceGuard() {
  if (initial_namespace_) setns(initial_namespace_->descriptor(), CLONE_NEWNET);
}

absl::Status NetworkNamespaceGuard::Enter(const File& network_namespace) {
  RETURN_IF_ERROR(SaveInitialNamespace());
  if (setns(network_namespace.descriptor(), CLONE_NEWNET) != 0)
    return absl::ErrnoToStatus(errno, "cannot enter a network namespace");
  return absl::OkStatus();
}

absl::StatusOr<File> NetworkNamespaceGuard::EnterNewNamespace() {
  RETURN_IF_ERROR(SaveInitialNamespace());
  if (unshare(CLONE_NEWNET) != 0) {
    return absl::ErrnoToStatus(
        errno, "cannot create a network namespace, which requires root");
  }
  return OpenThreadNamespace();
}

absl::Status NetworkNamespaceGuard::SaveInitialNamespace() {
  if (!initial_namespace_) {
    ASSIGN_OR_RETURN(initial_namespace_, OpenThreadNamespace());
  }
  return absl::OkStatus();
}

}  // namespace moeserve
