#include "net/rpc/name_lookup.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <mutex>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

}  // namespace

class NameLookup::Completion : public std::enable_shared_from_this<Completion> {
 public:
  Completion(boost::asio::io_context& event_loop, Handler handler)
      : work_guard_(event_loop.get_executor()), handler_(std::move(handler)) {}

  // May run on any thread.
  void PostResult(error_code error, const Addresses& addresses) {
    const std::lock_guard lock(mutex_);
    if (!handler_) return;  // The event loop may have been destroyed.
    boost::asio::post(work_guard_.get_executor(),
                      [self = shared_from_this(), error, addresses] {
                        if (const Handler handler = self->TakeHandler())
                          handler(error, addresses);
                      });
  }

  Handler TakeHandler() {
    const std::lock_guard lock(mutex_);
    work_guard_.reset();
    return std::exchange(handler_, nullptr);
  }

 private:
  std::mutex mutex_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type>
      work_guard_;
  Handler handler_;
};

NameLookup::NameLookup(boost::asio::io_context& event_loop,
                       const Endpoint& endpoint, Handler handler)
    : completion_(
          std::make_shared<Completion>(event_loop, std::move(handler))) {
  error_code parse_error;
  const auto address =
      boost::asio::ip::make_address(endpoint.host, parse_error);
  if (!parse_error) {
    completion_->PostResult({}, {tcp::endpoint(address, endpoint.port)});
    return;
  }
  try {
    std::thread([completion = completion_, endpoint] {
      boost::asio::io_context context;
      error_code error;
      const auto results = tcp::resolver(context).resolve(
          endpoint.host, std::to_string(endpoint.port),
          tcp::resolver::numeric_service, error);
      completion->PostResult(error, Addresses(results.begin(), results.end()));
    }).detach();
  } catch (const std::system_error& error) {  // The thread limit is reached.
    completion_->PostResult(
        {error.code().value(), boost::system::system_category()}, {});
  }
}

NameLookup::~NameLookup() { completion_->TakeHandler(); }

}  // namespace moeserve
