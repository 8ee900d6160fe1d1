#include <boost/json.hpp>
#include <iostream>
#include <map>
#include <memory>

#include "base/status_macros.h"
#include "cli/admin_flags.h"
#include "cli/command.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

struct RequestsFlags {
  AdminFlags admin;
  std::string tenant_name;
  RequestListQuery query{.limit = RequestListQuery::kMaxLimit};
  bool should_sum_by_key = false;
};

// Each page is a transaction, so a long export holds no snapshot.
absl::Status VisitRequestPages(
    const RequestsFlags& flags,
    const std::function<void(const RequestPage&)>& visit_page) {
  ASSIGN_OR_RETURN(postgres::Connection connection, flags.admin.Connect());
  ASSIGN_OR_RETURN(const Tenant tenant,
                   ReadTenant(connection, flags.tenant_name));
  RequestListQuery query = flags.query;
  query.tenant_id = tenant.id;
  RequestPage page{.has_more = true};
  while (page.has_more && std::cout) {
    connection.set_deadline(Clock::now() + std::chrono::minutes(1));
    ASSIGN_OR_RETURN(page, ReadRequestPage(connection, query));
    visit_page(page);
    if (page.has_more) query.after_id = page.requests.back().id;
  }
  if (page.deleted_before)
    std::cerr << "warning: " << page.FormatRetentionWarning() << "\n";
  return absl::OkStatus();
}

absl::Status PrintUsageByKey(const RequestsFlags& flags) {
  std::map<std::string, Usage> usage_by_key;
  RETURN_IF_ERROR(VisitRequestPages(flags, [&](const RequestPage& page) {
    for (const RequestRecord& record : page.requests)
      usage_by_key[record.key_id] += record.usage;
  }));
  boost::json::array rows;
  for (const auto& [key_id, usage] : usage_by_key) {
    rows.push_back(
        boost::json::object{{"key_id", key_id.empty() ? "unknown" : key_id},
                            {"requests", usage.requests},
                            {"prompt_tokens", usage.prompt_tokens},
                            {"cached_tokens", usage.cached_tokens},
                            {"completion_tokens", usage.completion_tokens},
                            {"expert_calls", usage.expert_calls}});
  }
  std::cout << FormatReport(rows, flags.admin.format);
  return absl::OkStatus();
}

// Prints page by page, since a month may not fit in memory. A table repeats its
// header for each page.
absl::Status PrintRequests(const RequestsFlags& flags) {
  const ReportFormat format = flags.admin.format;
  bool is_first_page = true;
  const char* separator = "";
  RETURN_IF_ERROR(VisitRequestPages(flags, [&](const RequestPage& page) {
    if (std::exchange(is_first_page, false)) {
      if (format == ReportFormat::kCsv)
        std::cout << FormatCsvHeader(BuildRequestRow({}));
      if (format == ReportFormat::kJson) std::cout << "[";
    }
    boost::json::array table_rows;
    for (const RequestRecord& record : page.requests) {
      boost::json::object row = BuildRequestRow(record);
      if (format == ReportFormat::kCsv) {
        std::cout << FormatCsvRow(row);
      } else if (format == ReportFormat::kJson) {
        std::cout << std::exchange(separator, ",") << row;
      } else {
        table_rows.push_back(std::move(row));
      }
    }
    std::cout << FormatReport(table_rows, ReportFormat::kTable);
  }));
  if (format == ReportFormat::kJson) std::cout << "]\n";
  return absl::OkStatus();
}

CommandAction ConfigureRequests(CLI::App& app) {
  auto flags = std::make_shared<RequestsFlags>();
  AddAdminFlags(app, flags->admin);
  app.add_option("--tenant", flags->tenant_name,
                 "The tenant whose requests to list")
      ->type_name("NAME")
      ->required();
  AddPeriodFlags(app, flags->query.period);
  app.add_option("--key-id", flags->query.key_id,
                 "Only requests created with this key, which may be revoked")
      ->type_name("ID");
  app.add_flag("--sum-by-key", flags->should_sum_by_key,
               "Print each key's totals instead of the requests");
  return [flags] {
    return flags->should_sum_by_key ? PrintUsageByKey(*flags)
                                    : PrintRequests(*flags);
  };
}

const CommandRegistration kRequestsCommand(
    "requests", {"List a tenant's requests and their bills, newest first",
                 ConfigureRequests});

}  // namespace
}  // namespace moeserve
