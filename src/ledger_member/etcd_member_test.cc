#include "ledger_member/etcd_member.h"

#include <atomic>

#include "base/status_testing.h"
#include "base/supervisor/port_allocator.h"
#include "base/temporary_directory_testing.h"
#include "gmock/gmock.h"
#include "ledger_member/io/background_server.h"
#include "ledger_member/io/subprocess.h"
#include "ledger_member/rules/etcd_rule.h"

namespace moeserve::ledger_member {
namespace {

// Serves the etcd ports of three members from one server.
class EtcdMemberTest : public testing::Test {
 protected:
  void SetUp() override {
    config_.key_file = directory_.path() / "etcd.key";
    config_.authority_file = config_.certificate_file =
        directory_.path() / "etcd.crt";
    ASSERT_OK(
        ReadProgramOutput(
            {{"/usr/bin/openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
              "ec_paramgen_curve:P-256", "-nodes", "-subj", "/O=test",
              "-addext", "subjectAltName=IP:127.0.0.1", "-keyout",
              config_.key_file, "-out", config_.certificate_file}})
            .status());
    const uint16_t port = ports_.ReserveAny().value();
    for (const char* name : {"a", "b", "c"}) {
      config_.members.push_back({.name = name,
                                 .host = "127.0.0.1",
                                 .etcd_port = port,
                                 .etcd_peer_port = port});
    }
    server_ =
        StartBackgroundServer(config_, port, true, [this](const HttpRequest&) {
          ++request_count_;
          return HttpResponse{.headers = {{"Moeserve-Etcd-Data-Lost", "true"}}};
        }).value();
  }

  bool MustRebuild() {
    return MustRebuildCluster("a", ListEtcdSurvivors(config_), 3);
  }

  const TemporaryDirectory directory_;
  PortAllocator ports_;
  MemberConfig config_{.name = "a"};
  std::atomic<int> request_count_ = 0;
  std::shared_ptr<void> server_;
};

TEST_F(EtcdMemberTest, UnreadableKeyCausesNoRebuildAndNoError) {
  EXPECT_TRUE(MustRebuild());

  fs::remove(config_.key_file);

  EXPECT_FALSE(MustRebuild());
}

TEST_F(EtcdMemberTest, EmptyStatisticsOnlyPostponeTransfer) {
  EXPECT_OK(AcquireEtcdLeadership(config_));
  EXPECT_EQ(request_count_, 1);
}

}  // namespace
}  // namespace moeserve::ledger_member
