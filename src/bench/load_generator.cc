#include "bench/load_generator.h"

#include <boost/asio/post.hpp>
#include <deque>
#include <list>
#include <thread>
#include <unordered_map>

#include "absl/hash/hash.h"
#include "net/rpc/periodic_timer.h"

namespace moeserve::bench {

namespace {

constexpr std::chrono::milliseconds kScanInterval(200);
// Keeps a closed-loop client from spinning on a server that refuses it.
constexpr double kFailureBackoffSeconds = 0.1;
// A thread that waits in epoll is woken for every token, which on loopback
// costs the gateway too. With many streams it reads in batches instead, and
// times events late by up to one interval. See journal/design/many-streams.md.
constexpr size_t kMinBatchedStreamCount = 500;
constexpr std::chrono::microseconds kReadIntervalPerStream(1);
constexpr Duration kMaxReadInterval = std::chrono::milliseconds(2);

}  // namespace

// One event loop and its share of the requests.
class LoadGenerator::Worker {
 public:
  explicit Worker(LoadGenerator& owner) : owner_(owner) {}

  void AddRequest(TraceRequest request) {
    const auto position =
        std::upper_bound(queue_.begin(), queue_.end(), request.arrival_s,
                         [](double time_s, const TraceRequest& queued) {
                           return time_s < queued.arrival_s;
                         });
    queue_.insert(position, std::move(request));
  }

  void Start() {
    SendDueRequests();
    thread_ = std::thread([this] {
      RunEventLoop();
      owner_.cpu_seconds_ += ToSeconds(GetThreadCpuTime());
    });
  }

  bool IsIdle() const { return is_idle_; }

  void RequestStop() {
    boost::asio::post(event_loop_, [this] {
      is_stopping_ = true;
      while (!active_.empty()) {
        const std::shared_ptr<RequestStream> stream = active_.front().stream;
        stream->Stop();
      }
      event_loop_.stop();
    });
  }

  void Join(std::vector<RequestRecord>& records) {
    if (!thread_.joinable()) return;
    thread_.join();
    std::move(records_.begin(), records_.end(), std::back_inserter(records));
  }

 private:
  struct ActiveRequest {
    std::shared_ptr<RequestStream> stream;
    int server_index = 0;
    size_t counted_token_count = 0;
    bool is_miss_counted = false;
  };
  using ActiveIterator = std::list<ActiveRequest>::iterator;
  struct Conversation {
    const RequestRecord* last_turn = nullptr;
    bool is_active = false;
    std::list<TraceRequest> due_turns;  // They wait for the active one.
  };

  void RunEventLoop() {
    while (event_loop_.run_one() > 0) {
      event_loop_.poll();
      if (active_.size() >= kMinBatchedStreamCount) {
        std::this_thread::sleep_for(std::min<Duration>(
            kMaxReadInterval, kReadIntervalPerStream * active_.size()));
      }
    }
  }

  double GetElapsedSeconds() const {
    return ToSeconds(Clock::now() - owner_.start_time_);
  }

  bool HasQueuedRequest() const {
    return !queue_.empty() &&
           (!owner_.is_arrival_stopped_ ||
            queue_.front().arrival_s < owner_.options_.window.end_s);
  }

  bool IsMeasured(const RequestRecord& record) const {
    return owner_.options_.window.Contains(record.request.arrival_s);
  }

  void SendDueRequests() {
    while (HasQueuedRequest() &&
           queue_.front().arrival_s <= GetElapsedSeconds()) {
      TraceRequest request = std::move(queue_.front());
      queue_.pop_front();
      SendRequest(std::move(request));
    }
    if (!HasQueuedRequest()) return;
    arrival_timer_.expires_at(owner_.start_time_ +
                              FromSeconds(queue_.front().arrival_s));
    arrival_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) SendDueRequests();
    });
  }

  Conversation* GetConversation(const TraceRequest& request) {
    return request.conversation < 0 ? nullptr
                                    : &conversations_[request.conversation];
  }

  void FinishTurn(Conversation& conversation) {
    conversation.is_active = false;
    if (conversation.due_turns.empty()) return;
    TraceRequest next = std::move(conversation.due_turns.front());
    conversation.due_turns.pop_front();
    next.arrival_s = GetElapsedSeconds();
    SendRequest(std::move(next));
  }

  void SendRequest(TraceRequest request) {
    Conversation* conversation = GetConversation(request);
    if (conversation && std::exchange(conversation->is_active, true)) {
      return conversation->due_turns.push_back(std::move(request));
    }
    RequestRecord& record = records_.emplace_back();
    record.request = std::move(request);
    if (conversation) {
      const RequestRecord* previous =
          std::exchange(conversation->last_turn, &record);
      if (previous)
        record.request.PrependTurn(previous->request, previous->tokens);
    }
    const ActiveIterator entry = active_.emplace(active_.end());
    entry->server_index = owner_.selector_.AcquireServer(record.request.tenant);
    entry->stream = std::make_shared<RequestStream>(
        event_loop_, owner_.deployment_, owner_.options_.client,
        owner_.start_time_, record);
    ++owner_.progress_.sent_count;
    ++owner_.progress_.active_count;
    owner_.progress_.active_measured_count += IsMeasured(record);
    entry->stream->Start(entry->server_index,
                         [this, entry] { HandleFinish(entry); });
  }

  void HandleFinish(ActiveIterator entry) {
    const RequestRecord& record = entry->stream->record();
    const Verdict verdict =
        ClassifyRequest(record, owner_.options_.mean_gap_limit_s);
    UpdateProgress(
        *entry, verdict != Verdict::kGood && verdict != Verdict::kUnfinished);
    owner_.selector_.ReleaseServer(entry->server_index);
    --owner_.progress_.active_count;
    owner_.progress_.active_measured_count -= IsMeasured(record);
    active_.erase(entry);
    if (is_stopping_) return;
    if (Conversation* conversation = GetConversation(record.request)) {
      FinishTurn(*conversation);
    }
    if (!owner_.generate_request_) return;

    TraceRequest next = owner_.generate_request_(owner_.next_request_index_++);
    next.arrival_s = GetElapsedSeconds();
    if (record.outcome != Outcome::kCompleted) {
      next.arrival_s +=
          std::max<double>(kFailureBackoffSeconds, record.retry_after_s);
    }
    AddRequest(std::move(next));
    SendDueRequests();
  }

  void UpdateProgress(ActiveRequest& entry, bool is_miss) {
    const RequestRecord& record = entry.stream->record();
    const size_t token_count = record.token_times_s.size();
    owner_.progress_.token_count +=
        token_count - std::exchange(entry.counted_token_count, token_count);
    if (is_miss && !std::exchange(entry.is_miss_counted, true)) {
      ++owner_.progress_.miss_count;
      owner_.progress_.measured_miss_count += IsMeasured(record);
    }
  }

  void ScanActiveRequests() {
    const TimePoint now = Clock::now();
    const double now_s = ToSeconds(now - owner_.start_time_);
    for (ActiveRequest& entry : active_) {
      entry.stream->CheckTimeout(now);
      UpdateProgress(
          entry, HasMissedDeadline(entry.stream->record(),
                                   owner_.options_.mean_gap_limit_s, now_s));
    }
    is_idle_ = active_.empty() && !HasQueuedRequest();
  }

  LoadGenerator& owner_;
  std::deque<RequestRecord> records_;  // Appending keeps references valid.
  boost::asio::io_context event_loop_{/*concurrency_hint=*/1};
  boost::asio::steady_timer arrival_timer_{event_loop_};
  PeriodicTimer scan_timer_{event_loop_, kScanInterval,
                            [this] { ScanActiveRequests(); }};
  std::deque<TraceRequest> queue_;  // In order of arrival.
  std::list<ActiveRequest> active_;
  std::unordered_map<int64_t, Conversation> conversations_;
  bool is_stopping_ = false;
  std::atomic<bool> is_idle_ = false;
  std::thread thread_;
};

LoadGenerator::LoadGenerator(const Deployment& deployment, Load load,
                             const LoadOptions& options, TimePoint start_time)
    : deployment_(deployment),
      options_(options),
      start_time_(start_time),
      generate_request_(std::move(load.generate_request)),
      selector_(static_cast<int>(deployment.servers.size()), options.routing) {
  for (int i = 0; i < options.thread_count; ++i) {
    workers_.push_back(std::make_unique<Worker>(*this));
  }
  for (int client = 0; client < load.concurrency; ++client) {
    load.trace.push_back(generate_request_(next_request_index_++));
    load.trace.back().arrival_s =
        options.window.start_s / 2 * client / load.concurrency;
  }
  for (size_t i = 0; i < load.trace.size(); ++i) {
    const int64_t conversation = load.trace[i].conversation;
    const size_t key =
        conversation < 0 ? i : absl::Hash<int64_t>()(conversation);
    workers_[key % workers_.size()]->AddRequest(std::move(load.trace[i]));
  }
  for (const auto& worker : workers_) worker->Start();
}

LoadGenerator::~LoadGenerator() { Finish(); }

bool LoadGenerator::IsIdle() const {
  return std::all_of(workers_.begin(), workers_.end(),
                     [](const auto& worker) { return worker->IsIdle(); });
}

std::vector<RequestRecord> LoadGenerator::Finish() {
  std::vector<RequestRecord> records;
  for (const auto& worker : workers_) worker->RequestStop();
  for (const auto& worker : workers_) worker->Join(records);
  return records;
}

}  // namespace moeserve::bench
