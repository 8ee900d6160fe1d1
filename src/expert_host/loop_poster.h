#ifndef MOESERVE_EXPERT_HOST_LOOP_POSTER_H_
#define MOESERVE_EXPERT_HOST_LOOP_POSTER_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <memory>
#include <utility>

namespace moeserve {

// Runs handlers on an event loop, unless it is destroyed first. As a member, it
// makes it safe for handlers to capture `this`. The methods are thread-safe.
class LoopPoster {
 public:
  explicit LoopPoster(boost::asio::io_context& event_loop)
      : event_loop_(event_loop) {}

  // Returns `handler`, made to do nothing after the destructor.
  template <typename Handler>
  auto GuardHandler(Handler handler) const {
    return [token = std::weak_ptr(token_),
            handler = std::move(handler)](auto... arguments) mutable {
      if (!token.expired()) handler(arguments...);
    };
  }

  template <typename Handler>
  void Post(Handler handler) const {
    boost::asio::post(event_loop_, GuardHandler(std::move(handler)));
  }

 private:
  boost::asio::io_context& event_loop_;
  const std::shared_ptr<int> token_ = std::make_shared<int>();
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_LOOP_POSTER_H_
