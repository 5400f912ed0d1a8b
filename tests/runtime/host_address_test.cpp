#include "runtime/host_address.h"

#include <gtest/gtest.h>

#include <sstream>

namespace rollfs {
namespace {

TEST(HostAddressTest, FindsTheDefaultRouteWithTheLowestMetric) {
  std::istringstream table(
      "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n"
      "san0\t0001A8C0\t00000000\t0001\t0\t0\t0\t00FFFFFF\t0\t0\t0\n"
      "wlan0\t00000000\t0102A8C0\t0003\t0\t0\t600\t00000000\t0\t0\t0\n"
      "eth0\t00000000\t0103A8C0\t0003\t0\t0\t100\t00000000\t0\t0\t0\n");
  EXPECT_EQ(find_default_interface(table), "eth0");
  EXPECT_EQ(find_default_interface(table), "");
}

TEST(HostAddressTest, PrefersTheDefaultInterfaceAndThenIpv4) {
  const std::vector<InterfaceAddress> addresses{{"eth1", "2001:db8::1", true},
                                                {"san0", "192.0.2.1", false},
                                                {"eth0", "2001:db8::2", true},
                                                {"eth0", "192.0.2.2", false}};
  EXPECT_EQ(select_host_address(addresses, "eth0"), "192.0.2.2");
  EXPECT_EQ(select_host_address(addresses, "eth1"), "2001:db8::1");
  EXPECT_EQ(select_host_address(addresses, ""), "192.0.2.1");
  EXPECT_EQ(select_host_address({}, ""), "127.0.0.1");
}

}  // namespace
}  // namespace rollfs
