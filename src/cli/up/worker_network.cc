#include "cli/up/worker_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <deque>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kHostByteOffset = 19;  // Of an IPv4 packet's destination.
constexpr Duration kStopCheckInterval = std::chrono::milliseconds(100);

absl::Status RunIpCommands(const std::string& commands) {
  ASSIGN_OR_RETURN(
      const auto shell,
      ChildProcess::Start(
          {{"/bin/sh", "-c", "echo \"$0\" | ip -batch -", commands}}));
  if (shell->WaitForExit() == 0) return absl::OkStatus();
  return absl::InternalError("ip, of iproute2, failed in: " + commands);
}

absl::StatusOr<File> OpenTunnel() {
  ASSIGN_OR_RETURN(File tunnel,
                   File::Open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{.ifr_ifrn = {"eth0"}};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (ioctl(tunnel.descriptor(), TUNSETIFF, &request) != 0)
    return absl::ErrnoToStatus(errno, "cannot create a TUN device");
  return tunnel;
}

}  // namespace

absl::StatusOr<std::unique_ptr<WorkerNetwork>> WorkerNetwork::Create(
    int worker_count, const WorkerNetworkOptions& options) {
  CoreSet cores = GetAffinity(0);
  const ptrdiff_t other_core_count =
      std::ssize(cores) - ptrdiff_t{worker_count} * options.core_count;
  if (worker_count > kMaxWorkerCount || other_core_count < 1) {
    return absl::InvalidArgumentError(fmt::format(
        "--worker-cores needs at most {} --workers, which leave one of the {} "
        "cores; got {} workers of {} cores",
        kMaxWorkerCount, cores.size(), worker_count, options.core_count));
  }
  auto network = std::make_unique<WorkerNetwork>();
  network->options_ = options;
  for (int index = 0; index <= worker_count; ++index) {
    const auto end = std::next(
        cores.begin(), index == 0 ? other_core_count : options.core_count);
    ASSIGN_OR_RETURN(File file, network->namespace_guard_.EnterNewNamespace());
    network->machines_.push_back({{cores.begin(), end}, std::move(file)});
    cores.erase(cores.begin(), end);
    RETURN_IF_ERROR(network->ConnectMachine());
  }
  RETURN_IF_ERROR(
      network->namespace_guard_.Enter(network->machines_[0].network_namespace));
  for (int index = 0; index <= worker_count; ++index) {
    if (!network->machines_[index].tunnel) break;
    network->forwarders_.emplace_back(
        [self = network.get(), index](const std::stop_token& stop) {
          self->ForwardPackets(stop, index);
        });
  }
  return network;
}

std::string WorkerNetwork::GetHost(int machine_index) {
  return fmt::format("10.88.0.{}", machine_index + 1);
}

absl::StatusOr<std::unique_ptr<ChildProcess>> WorkerNetwork::StartProcess(
    int machine_index, const ProcessOptions& options) const {
  const AffinityGuard affinity_guard;
  NetworkNamespaceGuard namespace_guard;
  const Machine& machine = machines_[machine_index];
  RETURN_IF_ERROR(SetAffinity(machine.cores));
  RETURN_IF_ERROR(namespace_guard.Enter(machine.network_namespace));
  return ChildProcess::Start(options);
}

absl::Status WorkerNetwork::ConnectMachine() {
  const int index = machines_.size() - 1;
  // A kernel may lack netem, so a delay needs a forwarder in user space.
  if (options_.round_trip_time + options_.packet_cost > Duration{}) {
    ASSIGN_OR_RETURN(machines_.back().tunnel, OpenTunnel());
  } else if (index == 0) {
    // Without an address of its own, a bridge changes it as ports are added.
    RETURN_IF_ERROR(
        RunIpCommands("link add eth0 address 02:00:00:00:00:01 type bridge"));
  } else {
    NetworkNamespaceGuard guard;
    RETURN_IF_ERROR(guard.Enter(machines_[0].network_namespace));
    RETURN_IF_ERROR(RunIpCommands(
        fmt::format("link add veth{} mtu {} master eth0 up type veth "
                    "peer name eth0 netns /proc/{}/fd/{}",
                    index, options_.mtu, getpid(),
                    machines_.back().network_namespace.descriptor())));
  }
  return RunIpCommands(
      fmt::format("link set lo up\nlink set eth0 mtu {} txqueuelen 10000 up\n"
                  "address add {}/24 dev eth0",
                  options_.mtu, GetHost(index)));
}

void WorkerNetwork::ForwardPackets(const std::stop_token& stop,
                                   int machine_index) const {
  SetAffinity(GetCores(machine_index)).IgnoreError();
  pollfd source = {machines_[machine_index].tunnel->descriptor(), POLLIN};
  std::string buffer(options_.mtu, '\0');
  std::deque<std::pair<TimePoint, std::string>> queue;
  while (!stop.stop_requested()) {
    for (; !queue.empty() && queue.front().first <= Clock::now();
         queue.pop_front()) {
      const std::string& packet = queue.front().second;
      const size_t index = static_cast<uint8_t>(packet[kHostByteOffset]) - 1;
      if (index >= machines_.size()) continue;
      // A failure is a lost packet.
      std::ignore = write(machines_[index].tunnel->descriptor(), packet.data(),
                          packet.size());
    }
    const ssize_t size = read(source.fd, buffer.data(), buffer.size());
    const TimePoint now = Clock::now();
    if (size > ssize_t{kHostByteOffset} && (buffer[0] >> 4) == 4) {
      queue.emplace_back(now + options_.round_trip_time / 2,
                         buffer.substr(0, size));
      while (Clock::now() < now + options_.packet_cost) {
      }
    } else if (size < 0) {
      const timespec timeout = {
          0, std::clamp(
                 queue.empty() ? kStopCheckInterval : queue.front().first - now,
                 Duration{}, kStopCheckInterval)
                 .count()};
      ppoll(&source, 1, &timeout, nullptr);
    }
  }
}

}  // namespace moeserve
