#ifndef MOESERVE_NET_RPC_SOCKET_OPTIONS_H_
#define MOESERVE_NET_RPC_SOCKET_OPTIONS_H_

#include <boost/asio/ip/tcp.hpp>
#include <string>

namespace moeserve {

// Whether `host` is "localhost" or a loopback address.
bool IsLoopbackHost(const std::string& host);

// Whether the peer has a loopback address or the socket's own address.
bool IsPeerLocal(const boost::asio::ip::tcp::socket& socket);

// Makes a connected socket non-blocking and tunes it for calls between nodes.
// journal/design/transport.md has the gain of each option.
void ConfigureSocket(boost::asio::ip::tcp::socket& socket, bool is_local);

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_SOCKET_OPTIONS_H_
