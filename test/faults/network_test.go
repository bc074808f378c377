//go:build faults && linux

package faults

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Each gateway has its own network namespace and a veth link to the test's
// namespace, which holds the clients and the servers and routes between the
// gateways. A partition is a blackhole rule there, so packets vanish silently.
const serverHost = "10.78.0.1"

// routerCommands moves local delivery after the partition rules, so that they also apply to the servers.
const routerCommands = `link set dev lo up
address add ` + serverHost + `/32 dev lo
rule add priority 1000 lookup local
rule delete priority 0
`

func formatGatewayHost(index int) string { return fmt.Sprintf("10.77.%d.2", index+1) }
func formatRouterHost(index int) string  { return fmt.Sprintf("10.77.%d.1", index+1) }

func runIPCommands(commands string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run ip (iproute2) with %q: %w: %s", commands, err, output)
	}
	return nil
}

// createNetwork returns each gateway's network namespace.
func createNetwork(gatewayCount int) ([]*os.File, error) {
	// The reverse path filter would turn a one-way partition into a two-way partition.
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	if err := runIPCommands(routerCommands); err != nil {
		return nil, err
	}
	namespaces := make([]*os.File, gatewayCount)
	var group errgroup.Group
	for index := range namespaces {
		group.Go(func() (err error) {
			namespaces[index], err = createGatewayNamespace(index)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var commands strings.Builder
	for index := range namespaces {
		fmt.Fprintf(&commands, "address add %s/24 dev veth%d\nlink set dev veth%[2]d up\n", formatRouterHost(index), index)
	}
	return namespaces, runIPCommands(commands.String())
}

// createGatewayNamespace leaves its goroutine locked to a thread in the new namespace.
func createGatewayNamespace(index int) (*os.File, error) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, fmt.Errorf("create network namespace: %w", err)
	}
	if err := runIPCommands(fmt.Sprintf(`link add name eth0 type veth peer name veth%d netns %d
address add %s/24 dev eth0
link set dev lo up
link set dev eth0 up
route add default via %s
`, index, os.Getpid(), formatGatewayHost(index), formatRouterHost(index))); err != nil {
		return nil, err
	}
	return os.Open("/proc/thread-self/ns/net")
}

func enterNamespace(namespace *os.File) error {
	return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
}

func (h *harness) listHosts(gateways gatewaySet) (hosts []string) {
	for _, gateway := range gateways {
		hosts = append(hosts, formatGatewayHost(slices.Index(h.Gateways, gateway)))
	}
	return hosts
}

func formatDropRules(sources, destinations []string) string {
	var rules strings.Builder
	for _, source := range sources {
		for _, destination := range destinations {
			fmt.Fprintf(&rules, "rule add priority 10 from %s to %s blackhole\n", source, destination)
		}
	}
	return rules.String()
}

func (h *harness) addRules(rules string) repairFunc {
	h.requireNoError(runIPCommands(rules))
	return func() { h.requireNoError(runIPCommands(strings.ReplaceAll(rules, "rule add", "rule delete"))) }
}

func (h *harness) partitionHosts(left, right []string) repairFunc {
	return h.addRules(formatDropRules(left, right) + formatDropRules(right, left))
}

func (h *harness) isolateGateways(targets gatewaySet) repairFunc {
	return h.partitionHosts(h.listHosts(targets), h.listHosts(h.selectOthers(targets)))
}

func (h *harness) dropInboundPackets(targets gatewaySet) repairFunc {
	return h.addRules(formatDropRules(h.listHosts(h.selectOthers(targets)), h.listHosts(targets)))
}

func (h *harness) dropOutboundPackets(targets gatewaySet) repairFunc {
	return h.addRules(formatDropRules(h.listHosts(targets), h.listHosts(h.selectOthers(targets))))
}

func (h *harness) cutOneLink(targets gatewaySet) repairFunc {
	return h.partitionHosts(h.listHosts(targets), h.listHosts(selectRandom(h.random, h.selectOthers(targets), 1)))
}

func (h *harness) cutAllLinks(targets gatewaySet) repairFunc {
	return h.addRules(formatDropRules(h.listHosts(targets), h.listHosts(targets)))
}

func (h *harness) isolateFromServers(targets gatewaySet) repairFunc {
	return h.partitionHosts(h.listHosts(targets), []string{serverHost})
}
