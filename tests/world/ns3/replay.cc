// Plays a list of broadcasts through ns-3's 802.11a model, and prints every reception.
//
// Input:  radios, range, pairs; then "a b metres" for each pair; then "sender microsecond bytes" for each frame.
// Output: "frame receiver microsecond" for each reception.
//
// Everything is ns-3's default, except what the scenario format fixes: 6 Mbit/s, the queue, and a path loss at
// which a frame can just be detected at the range. The path loss exponent is ns-3's default of 3.

#include <ns3/constant-position-mobility-model.h>
#include <ns3/config.h>
#include <ns3/double.h>
#include <ns3/propagation-delay-model.h>
#include <ns3/propagation-loss-model.h>
#include <ns3/simulator.h>
#include <ns3/string.h>
#include <ns3/wifi-mac-helper.h>
#include <ns3/yans-wifi-channel.h>
#include <ns3/yans-wifi-helper.h>

#include <cmath>
#include <iostream>

using namespace ns3;

const double TX_DBM = 16, DETECTED_DBM = -82, EXPONENT = 3;
const int IP_AND_UDP_BYTES = 28;

bool Print(Ptr<NetDevice> device, Ptr<const Packet> packet, uint16_t, const Address&) {
  uint32_t frame;
  packet->CopyData(reinterpret_cast<uint8_t*>(&frame), sizeof frame);
  std::cout << frame << ' ' << device->GetNode()->GetId() << ' ' << Simulator::Now().GetMicroSeconds() << '\n';
  return true;
}

void Send(Ptr<NetDevice> device, uint32_t frame, int bytes) {
  Ptr<Packet> packet = Create<Packet>(reinterpret_cast<uint8_t*>(&frame), sizeof frame);
  packet->AddPaddingAtEnd(bytes + IP_AND_UDP_BYTES - sizeof frame);
  device->Send(packet, device->GetBroadcast(), 0x0800);
}

int main() {
  int radios, pairs;
  double range_m;
  std::cin >> radios >> range_m >> pairs;
  Config::SetDefault("ns3::WifiMacQueue::MaxSize", StringValue("64p"));
  Config::SetDefault("ns3::WifiMacQueue::MaxDelay", StringValue("500ms"));

  NodeContainer nodes(radios);
  for (int i = 0; i < radios; i++) nodes.Get(i)->AggregateObject(CreateObject<ConstantPositionMobilityModel>());
  auto loss = CreateObject<MatrixPropagationLossModel>();
  loss->SetDefaultLoss(200);
  for (int i = 0; i < pairs; i++) {
    int a, b;
    double metres;
    std::cin >> a >> b >> metres;
    loss->SetLoss(nodes.Get(a)->GetObject<MobilityModel>(), nodes.Get(b)->GetObject<MobilityModel>(),
                  TX_DBM - DETECTED_DBM - 0.001 + 10 * EXPONENT * std::log10(metres / range_m));
  }
  auto channel = CreateObject<YansWifiChannel>();
  channel->SetPropagationLossModel(loss);
  channel->SetPropagationDelayModel(CreateObject<ConstantSpeedPropagationDelayModel>());

  YansWifiPhyHelper phy;
  phy.SetChannel(channel);
  phy.Set("TxPowerStart", DoubleValue(TX_DBM));
  phy.Set("TxPowerEnd", DoubleValue(TX_DBM));
  WifiMacHelper mac;
  mac.SetType("ns3::AdhocWifiMac");
  WifiHelper wifi;
  wifi.SetStandard(WIFI_STANDARD_80211a);
  wifi.SetRemoteStationManager("ns3::ConstantRateWifiManager", "NonUnicastMode", StringValue("OfdmRate6Mbps"));
  NetDeviceContainer devices = wifi.Install(phy, mac, nodes);
  for (int i = 0; i < radios; i++) devices.Get(i)->SetReceiveCallback(MakeCallback(&Print));

  int sender, bytes;
  int64_t at_us;
  for (uint32_t frame = 0; std::cin >> sender >> at_us >> bytes; frame++)
    Simulator::ScheduleWithContext(sender, MicroSeconds(at_us), &Send, devices.Get(sender), frame, bytes);
  Simulator::Run();
  Simulator::Destroy();
}
