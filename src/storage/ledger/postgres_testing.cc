#include "storage/ledger/postgres_testing.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "base/supervisor/port_allocator.h"
#include "base/supervisor/postgres_server.h"
#include "base/temporary_directory_testing.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

class PrivatePostgres : public TestPostgres {
 public:
  absl::Status Start() {
    ASSIGN_OR_RETURN(options_.port, ports_.ReserveAny());
    return Restart();
  }

  absl::StatusOr<std::string> CreateDatabase() override {
    const std::string name = fmt::format("test_{}", ++database_count_);
    ASSIGN_OR_RETURN(postgres::Connection connection, Connect());
    RETURN_IF_ERROR(connection.ExecuteScript("CREATE DATABASE " + name));
    return GetUrl(name);
  }

  void Kill() override { process_.reset(); }

  absl::Status Restart() override {
    ASSIGN_OR_RETURN(process_, StartPostgres(options_));
    while (!Connect().ok()) {
      if (process_->PollExitCode()) return process_->DescribeExit();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return absl::OkStatus();
  }

  void Freeze() override { process_->SignalTree(SIGSTOP); }
  void Unfreeze() override { process_->SignalTree(SIGCONT); }

 private:
  std::string GetUrl(const std::string& database) const {
    return FormatPostgresUrl({&options_.port, 1}, options_.password, database);
  }

  absl::StatusOr<postgres::Connection> Connect() const {
    return postgres::Connection::Open(GetUrl("postgres"), "test");
  }

  TemporaryDirectory directory_;
  PortAllocator ports_;
  PostgresOptions options_{.directory = directory_.path() / "postgres",
                           .log_file = directory_.path() / "postgres.log",
                           .password = GenerateRandomHex(16),
                           .is_durable = false};
  std::unique_ptr<ChildProcess> process_;
  int database_count_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<TestPostgres>> TestPostgres::Create() {
  auto server = std::make_unique<PrivatePostgres>();
  RETURN_IF_ERROR(server->Start());
  return server;
}

absl::StatusOr<PutTenantResult> PutTestTenant(const std::string& url,
                                              const TenantUpdate& update) {
  ASSIGN_OR_RETURN(postgres::Connection connection, OpenLedger(url));
  return WriteTenant(connection, update, GenerateApiKey());
}

}  // namespace moeserve
