#ifndef MOESERVE_NET_RPC_NAME_LOOKUP_H_
#define MOESERVE_NET_RPC_NAME_LOOKUP_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "net/rpc/endpoint.h"

namespace moeserve {

// Resolves an endpoint: a host name on a thread of its own, and an IP address
// without one. async_resolve() would run all lookups of an event loop on one
// thread, where a slow lookup delays the others.
//
// Destroying it cancels the handler, and does not wait for the thread.
class NameLookup {
 public:
  using Addresses = std::vector<boost::asio::ip::tcp::endpoint>;
  using Handler =
      std::function<void(boost::system::error_code, const Addresses&)>;

  // `handler` runs on `event_loop`, which must outlive this object.
  NameLookup(boost::asio::io_context& event_loop, const Endpoint& endpoint,
             Handler handler);
  NameLookup(const NameLookup&) = delete;
  NameLookup& operator=(const NameLookup&) = delete;
  ~NameLookup();

 private:
  class Completion;

  std::shared_ptr<Completion> completion_;  // Shared with the thread.
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_NAME_LOOKUP_H_
