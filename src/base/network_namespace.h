#ifndef MOESERVE_BASE_NETWORK_NAMESPACE_H_
#define MOESERVE_BASE_NETWORK_NAMESPACE_H_

#include <optional>

#include "base/file.h"

namespace moeserve {

// Moves the calling thread, and so the threads and processes that it starts,
// to other network namespaces, and back on destruction. Requires root.
class NetworkNamespaceGuard {
 public:
  NetworkNamespaceGuard() = default;
  NetworkNamespaceGuard(const NetworkNamespaceGuard&) = delete;
  NetworkNamespaceGuard& operator=(const NetworkNamespaceGuard&) = delete;
  ~NetworkNamespaceGuard();

  absl::Status Enter(const File& network_namespace);

  // Returns the file that keeps the new namespace alive.
  absl::StatusOr<File> EnterNewNamespace();

 private:
  absl::Status SaveInitialNamespace();

  std::optional<File> initial_namespace_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_NETWORK_NAMESPACE_H_
