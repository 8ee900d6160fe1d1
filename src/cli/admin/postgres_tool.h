#ifndef MOESERVE_CLI_ADMIN_POSTGRES_TOOL_H_
#define MOESERVE_CLI_ADMIN_POSTGRES_TOOL_H_

#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/supervisor/child_process.h"
#include "storage/postgres/primary_search.h"

namespace moeserve {

// A running client program of PostgreSQL, such as psql. The destructor kills
// it.
class PostgresTool {
 public:
  // Finds command[0] in PATH. It connects with `settings`, which appear neither
  // on its command line nor on a disk. Its --file is `file_descriptor`.
  static absl::StatusOr<PostgresTool> Start(
      std::vector<std::string> command, int file_descriptor,
      const postgres::ConnectionSettings& settings = {});

  // Returns an error with the program's output unless its exit code is 0.
  absl::Status WaitForSuccess();

  // Returns its standard output and standard error.
  absl::StatusOr<std::string> ReadOutput() const;

 private:
  PostgresTool(std::string name, File service_file, File log_file,
               std::unique_ptr<ChildProcess> process)
      : name_(std::move(name)),
        service_file_(std::move(service_file)),
        log_file_(std::move(log_file)),
        process_(std::move(process)) {}

  std::string name_;
  File service_file_;
  File log_file_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_POSTGRES_TOOL_H_
