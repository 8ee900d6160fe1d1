#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_WRITE_BATCHER_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_WRITE_BATCHER_H_

#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "storage/ledger/request_store.h"
#include "storage/ledger/row_lock_filter.h"

namespace moeserve {

// A postgres::Batcher for writes to existing requests.
// An item whose request is locked by another session is repeated apart
// from its group, and fails with postgres::IsLockTimeout() after the worker's
// timeout. `Item` is a RequestReference.
template <typename Item>
class RequestWriteBatcher {
 public:
  using Statement =
      std::function<BatchResult(postgres::Connection&, std::span<const Item>)>;
  using Callback = std::function<void(ItemResult)>;

  RequestWriteBatcher(postgres::Worker& worker, Statement statement)
      : worker_(worker),
        batcher_(worker, std::bind_front(RunStatement, std::move(statement),
                                         std::make_shared<RowLockFilter>())) {}

  void set_interval(Duration interval) { batcher_.set_interval(interval); }

  void Add(Item item, Callback callback, int64_t fairness_key = 0) {
    AddAttempt(
        {std::move(item), std::move(callback), fairness_key, Clock::now()});
  }

  void AddGroup(absl::FunctionRef<void()> add_items) {
    batcher_.AddGroup(add_items);
  }

  // Call every 100 ms.
  void Tick() {
    for (const Call& call : std::exchange(locked_calls_, {})) AddAttempt(call);
  }

  bool IsIdle() const { return batcher_.IsIdle() && locked_calls_.empty(); }

 private:
  struct Call {
    Item item;
    Callback callback;
    int64_t fairness_key = 0;
    TimePoint start_time;
  };

  struct Output {
    bool is_locked = true;
    std::optional<Claim> claim;
  };

  static absl::StatusOr<std::vector<Output>> RunStatement(
      const Statement& statement, const std::shared_ptr<RowLockFilter>& filter,
      postgres::Connection& connection, std::span<const Item> items) {
    std::vector<absl::string_view> ids;
    for (const Item& item : items)
      ids.push_back(IsValidRequestId(item.id) ? item.id : absl::string_view());
    std::vector<Output> outputs(items.size());
    const auto write_items = [&](std::span<const int> indices) -> absl::Status {
      std::vector<Item> selected_items;
      for (const int index : indices) selected_items.push_back(items[index]);
      ASSIGN_OR_RETURN(auto claims, statement(connection, selected_items));
      for (size_t index = 0; index < indices.size(); ++index)
        outputs[indices[index]] = {false, std::move(claims[index])};
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(
        filter->RunUnlockedItems(connection, ids, write_items).status());
    return outputs;
  }

  void AddAttempt(const Call& call) {
    batcher_.Add(
        call.item,
        [this, call](absl::StatusOr<Output> output) {
          if (!output.ok()) return call.callback(output.status());
          if (!output->is_locked)
            return call.callback(std::move(output->claim));
          if (Clock::now() >= call.start_time + worker_.GetTimeout())
            return call.callback(postgres::MakeLockTimeoutError());
          locked_calls_.push_back(call);
        },
        call.fairness_key);
  }

  postgres::Worker& worker_;
  postgres::Batcher<Item, Output> batcher_;
  std::vector<Call> locked_calls_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_WRITE_BATCHER_H_
