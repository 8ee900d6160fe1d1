#include "storage/ledger/in_memory/contract_fixture_testing.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace moeserve::in_memory {

void ContractFixture::UseBackend(Backend backend) {
  backend_ = backend;
  options_.spool_slot_count = 1024;
  if (backend == Backend::kPostgres) return;
  const PutTenantResult created = store.tenants().PutTenant({.name = "a"});
  tenant_id_ = created.tenant.id;
  key_id_ = GetApiKeyId(created.api_key.value_or(""));
}

std::unique_ptr<Ledger> ContractFixture::CreateLedger(
    boost::asio::io_context& event_loop, Ledger::Listener listener) {
  if (backend_ == Backend::kPostgres)
    return LedgerTest::CreateLedger(event_loop, std::move(listener));
  const auto transport = [this, &event_loop](
                             Channel /*channel*/,
                             const std::function<void()>& transaction,
                             std::function<void(bool)> on_reply) {
    if (!is_down_) transaction();
    boost::asio::post(event_loop,
                      std::bind_front(std::move(on_reply), !is_down_));
  };
  return std::make_unique<InMemoryRequestLog>(
      event_loop, store, spool, options_, transport, std::move(listener));
}

NewRequest ContractFixture::MakeKeyedRequest(
    const std::string& idempotency_key) const {
  NewRequest request = MakeRequest();
  request.idempotency_key = idempotency_key;
  request.key_id = key_id_;
  request.max_tokens = kMaxTokens;
  return request;
}

void ContractFixture::UpdateTenant(Gateway& gateway, TenantUpdate update) {
  update.name = "a";
  EXPECT_OK(Call<PutTenantResult>(gateway, &Ledger::PutTenant, update));
}

absl::StatusOr<Grant> ContractFixture::RenewGrant(Gateway& gateway,
                                                  const Ownership& ownership,
                                                  GrantRequest request) {
  return Call<Grant>(gateway, &Ledger::RenewGrant, ownership, request);
}

void ContractFixture::StartOutage() {
  is_down_ = true;
  if (backend_ == Backend::kPostgres) postgres_->Kill();
}

void ContractFixture::EndOutage() {
  is_down_ = false;
  if (backend_ == Backend::kPostgres) {
    ASSERT_OK(postgres_->Restart());
  }
}

}  // namespace moeserve::in_memory
