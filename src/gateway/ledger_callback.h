#ifndef MOESERVE_GATEWAY_LEDGER_CALLBACK_H_
#define MOESERVE_GATEWAY_LEDGER_CALLBACK_H_

#include <utility>

#include "gateway/http_responses.h"
#include "gateway/request_errors.h"
#include "gateway/router.h"

namespace moeserve {

// Returns a ledger callback that answers `call` with the ledger's error, or
// with the HttpResponse that `make_response` returns for the ledger's value.
template <typename MakeResponse>
auto MakeLedgerCallback(const HttpCall& call, MakeResponse make_response) {
  return [exchange = call.exchange,
          make_response = std::move(make_response)](const auto& result) {
    exchange->SendResponse(
        result.ok() ? make_response(*result)
                    : MakeErrorResponse(ConvertLedgerError(result.status())));
  };
}

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_LEDGER_CALLBACK_H_
