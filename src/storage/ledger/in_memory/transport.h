#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_TRANSPORT_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_TRANSPORT_H_

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "storage/ledger/ledger_callback.h"

namespace moeserve::in_memory {

// A gateway's connections to the ledger, which can fail separately.
enum class Channel { kClaims, kProgress, kQueries, kTenants };

// Runs `transaction` at most once, and later `on_reply` on the gateway's event
// loop. Without `is_confirmed`, the transaction may or may not have run.
using Transport =
    std::function<void(Channel channel, std::function<void()> transaction,
                       std::function<void(bool is_confirmed)> on_reply)>;

// Sends transactions through a Transport.
class Client {
 public:
  explicit Client(Transport transport) : transport_(std::move(transport)) {}

  // `transaction` may outlive the client. `callback` does not run then.
  template <typename Value>
  void Call(Channel channel, std::function<Value()> transaction,
            LedgerCallback<Value> callback) {
    const auto result = std::make_shared<std::optional<Value>>();
    const auto entry = callbacks_->emplace(
        callbacks_->end(),
        [result, callback = std::move(callback)](bool is_confirmed) {
          if (is_confirmed) return callback(std::move(result->value()));
          callback(absl::UnavailableError("the ledger did not reply"));
        });
    transport_(
        channel,
        [result, transaction = std::move(transaction)] {
          *result = transaction();
        },
        [entry, weak_callbacks = std::weak_ptr(callbacks_)](bool is_confirmed) {
          const auto callbacks = weak_callbacks.lock();
          if (!callbacks) return;
          const auto on_reply = std::move(*entry);
          callbacks->erase(entry);
          on_reply(is_confirmed);
        });
  }

 private:
  using CallbackList = std::list<std::function<void(bool)>>;

  const Transport transport_;
  // Owned here, because they can hold objects of the gateway.
  const std::shared_ptr<CallbackList> callbacks_ =
      std::make_shared<CallbackList>();
};

// The items that arrive while a transaction runs, or while the batcher is
// corked, form the next transaction.
template <typename Item, typename Output>
class Batcher {
 public:
  using Outputs = std::vector<absl::StatusOr<Output>>;
  using Statement = std::function<Outputs(std::span<const Item>)>;

  Batcher(Client& client, Channel channel, Statement statement)
      : client_(client), channel_(channel), statement_(std::move(statement)) {}

  void Add(Item item, LedgerCallback<Output> callback) {
    items_.push_back(std::move(item));
    callbacks_.push_back(std::move(callback));
    SubmitBatch();
  }

  void SetCorked(bool is_corked) {
    is_corked_ = is_corked;
    SubmitBatch();
  }

  bool IsIdle() const { return !is_in_flight_ && items_.empty(); }

 private:
  void SubmitBatch() {
    if (is_corked_ || is_in_flight_ || items_.empty()) return;
    is_in_flight_ = true;
    client_.Call<Outputs>(
        channel_, std::bind_front(statement_, std::exchange(items_, {})),
        std::bind_front(&Batcher::FinishBatch, this,
                        std::exchange(callbacks_, {})));
  }

  // As in postgres::Batcher, a failure also fails the queued items.
  void FinishBatch(std::vector<LedgerCallback<Output>> callbacks,
                   absl::StatusOr<Outputs> outputs) {
    is_in_flight_ = false;
    if (!outputs.ok()) {
      items_.clear();
      for (auto& callback : std::exchange(callbacks_, {}))
        callbacks.push_back(std::move(callback));
      for (const auto& callback : callbacks) callback(outputs.status());
      return;
    }
    SubmitBatch();
    for (size_t index = 0; index < callbacks.size(); ++index)
      callbacks[index](std::move((*outputs)[index]));
  }

  Client& client_;
  const Channel channel_;
  const Statement statement_;
  std::vector<Item> items_;
  std::vector<LedgerCallback<Output>> callbacks_;
  bool is_corked_ = false;
  bool is_in_flight_ = false;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_TRANSPORT_H_
