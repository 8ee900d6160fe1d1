#ifndef MOESERVE_GATEWAY_MODEL_ROUTES_H_
#define MOESERVE_GATEWAY_MODEL_ROUTES_H_

#include "gateway/body_worker.h"
#include "gateway/router.h"
#include "model/text/tokenizer.h"

namespace moeserve {

// Adds /v1/models, /tokenize and /detokenize. The references must outlive
// `router`.
void AddModelRoutes(Router& router, const ModelConfig& config,
                    const Tokenizer& tokenizer, BodyWorker& worker);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_MODEL_ROUTES_H_
