// Package devcluster runs gateway replicas and simulated servers as real
// processes on one machine, for `lengthwise dev` and for tests. Clusters do not
// collide with each other, also across processes, and no child outlives its parent.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
	"lengthwise/internal/tools/simserver"
)

// Defaults of Options.
const (
	DefaultGatewayCount = 3
	DefaultServerCount  = 8
)

// The ports of the first gateway and the first server under Options.PreferDefaultPorts.
const (
	defaultListenPort   = 8081
	defaultFrontendPort = 8181
	defaultPeerPort     = 7081
	defaultAdminPort    = 9081
	defaultServerPort   = 10001
	defaultSidecarPort  = 11001
)

const (
	startTimeout = time.Minute
	// maxPartitionCount is the number of names from a to z.
	maxPartitionCount = 26
)

// Options configures a Cluster. Zero values select the defaults.
type Options struct {
	// Binary is the lengthwise executable. The default is FindBinary.
	Binary string
	// GatewayBinary, if set, replaces Binary for the gateways and the sidecars, such as with an older version.
	GatewayBinary string
	// Directory holds the configuration, data and logs. The default is a temporary directory that Close removes.
	Directory    string
	GatewayCount int
	// PartitionCount, if set, deals the gateways in turn to the partitions a, b and so on. The pool is then divided even
	// if it has only one server for each.
	PartitionCount int
	// FrontendCount is the number of front end processes.
	FrontendCount int
	// ServerCount is the number of simulated servers, one process each. Its default is 0 if ServerURLs is set.
	ServerCount int
	// SidecarCount is the number of simulated servers, the first ones, that get a sidecar process.
	SidecarCount int
	// ServerURLs are external servers of the pool.
	ServerURLs []string
	// ServerHost is the IP address of the simulated servers. The default is loopback.
	ServerHost string
	Model      string
	SlotCount  int
	// TimeScale speeds up the simulated servers. It does not affect the gateways.
	TimeScale float64
	// ServerArguments are additional flags of `lengthwise sim-server`.
	ServerArguments []string
	// PreferDefaultPorts uses the documented ports (8081, 7081, 9081, 10001, 11001 and up) where they are free.
	PreferDefaultPorts bool
	// BasePort, if set, is the first gateway's client port. The other documented ports keep their distance from it,
	// and a busy one is an error.
	BasePort int
	// ClusterSecret, SidecarSecret, FrontendSecret and APIKeys replace the inherited environment variables, even when empty.
	ClusterSecret, SidecarSecret, FrontendSecret, APIKeys string
	// Environment holds additional NAME=value pairs for every process.
	Environment []string
	// EditConfig may change the generated configuration, including the replicas' addresses.
	EditConfig func(*config.Config)
	// PrepareGatewayThread runs before each start of a gateway, on a dedicated thread
	// that then forks it. The gateway inherits that thread's namespaces and filters.
	PrepareGatewayThread func(gatewayIndex int) error
}

// Cluster is a set of running gateways and simulated servers.
type Cluster struct {
	Gateways   []*Gateway
	Servers    []*Server
	Sidecars   []*Sidecar
	Frontends  []*Frontend
	Directory  string
	ConfigPath string
	// Config is what WriteConfig writes to ConfigPath.
	Config *config.Config

	options    Options
	ports      portReservations
	httpClient *http.Client
}

// Start starts a cluster and waits until every process is ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.startProcesses(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("start cluster: %w", err), c.Close())
	}
	return c, nil
}

func newCluster(options Options) (c *Cluster, err error) {
	options.GatewayCount = cmp.Or(options.GatewayCount, DefaultGatewayCount*max(1, options.PartitionCount))
	if maxCount := min(options.GatewayCount, maxPartitionCount); options.PartitionCount < 0 || options.PartitionCount > maxCount {
		return nil, fmt.Errorf("partition count=%d with %d gateways, expected 0 to %d", options.PartitionCount, options.GatewayCount, maxCount)
	}
	if options.PartitionCount > 0 {
		options.Environment = append([]string{config.TestMinServerCountVariable + "=1"},
			options.Environment...)
	}
	if len(options.ServerURLs) == 0 {
		options.ServerCount = cmp.Or(options.ServerCount, DefaultServerCount)
	}
	options.ServerHost = cmp.Or(options.ServerHost, loopbackHost)
	options.Model = cmp.Or(options.Model, simserver.DefaultModel)
	options.TimeScale = cmp.Or(options.TimeScale, 1)
	options.SlotCount = cmp.Or(options.SlotCount, simserver.DefaultSlotCount)
	if options.Binary == "" {
		if options.Binary, err = FindBinary(); err != nil {
			return nil, err
		}
	}
	c = &Cluster{Directory: options.Directory, options: options, httpClient: newControlClient()}
	if c.Directory == "" {
		c.Directory, err = os.MkdirTemp("", "lengthwise-")
	} else {
		err = os.MkdirAll(c.Directory, 0o700)
	}
	c.ConfigPath = filepath.Join(c.Directory, "lengthwise.yaml")
	return c, err
}

func (c *Cluster) startProcesses(ctx context.Context) error {
	if err := c.checkGatewayCount(); err != nil {
		return err
	}
	if err := c.generateConfig(); err != nil {
		return err
	}
	if err := startAndWait(ctx, c.Servers); err != nil {
		return err
	}
	if err := startAndWait(ctx, c.Sidecars); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var founding sync.WaitGroup
	defer founding.Wait()
	defer cancel()
	founding.Go(func() { c.foundClusterIfAwaited(ctx) })
	if err := startAndWait(ctx, c.Gateways); err != nil {
		return err
	}
	return startAndWait(ctx, c.Frontends)
}

// foundClusterIfAwaited calls init once the first gateway asks for it, which only those off loopback do.
// Like the command, it repeats the call until it succeeds, because a failed one may have founded only some partitions.
// It ignores the errors, because the wait for the gateways reports why they are not ready.
func (c *Cluster) foundClusterIfAwaited(ctx context.Context) {
	for first, isAwaited := c.Gateways[0], false; timing.Sleep(ctx, pollInterval); {
		var err error
		if isAwaited {
			_, err = c.sendRequest(ctx, http.MethodPost, first.AdminURL+"/admin/v1/init", c.options.ClusterSecret, nil)
		} else if _, err = c.sendRequest(ctx, http.MethodGet, first.URL+"/readyz", "", nil); err != nil {
			isAwaited = strings.Contains(err.Error(), "`lengthwise init`")
		}
		if err == nil {
			return
		}
	}
}

// checkGatewayCount refuses a directory with the data of another number of gateways, because that holds the membership.
func (c *Cluster) checkGatewayCount() error {
	directories, err := fs.Glob(os.DirFS(c.Directory), "gw*/data")
	storedCount := 0
	for _, directory := range directories {
		number, _ := strconv.Atoi(strings.TrimPrefix(filepath.Dir(directory), "gw"))
		storedCount = max(storedCount, number)
	}
	// The configuration also lists the last gateways if their data was deleted.
	if previous, loadError := config.Load(c.ConfigPath); loadError == nil && storedCount > 0 {
		storedCount = max(storedCount, len(previous.Replicas))
	}
	if storedCount > 0 && storedCount != c.options.GatewayCount {
		return fmt.Errorf("directory %s holds a cluster with a gateway count of %d, but %d was requested; "+
			"use --gateways %[2]d or an empty directory", c.Directory, storedCount, c.options.GatewayCount)
	}
	return err
}

func startAndWait[Service interface {
	Start() error
	WaitUntilReady(context.Context) error
}](ctx context.Context, services []Service) error {
	for _, service := range services {
		if err := service.Start(); err != nil {
			return err
		}
	}
	// Waiting concurrently reports a process that exits at once, although its peers then never become ready.
	group, ctx := errgroup.WithContext(ctx)
	for _, service := range services {
		group.Go(func() error { return service.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

func (c *Cluster) generateConfig() error {
	pool := config.Pool{Model: c.options.Model, Slots: c.options.SlotCount, Continuation: "prefill"}
	pool.ReasoningContinuation = "field"
	if len(c.options.ServerURLs) == 0 && c.options.GatewayBinary == "" { // Release 0.4 refuses the key.
		pool.CacheIsolation = "assume" // The simulated servers are no recognized engine.
	}
	for index := range c.options.ServerCount {
		port, err := c.reservePort(defaultServerPort + index)
		if err != nil {
			return err
		}
		c.Servers = append(c.Servers, c.newServer(index, port))
		if index < c.options.SidecarCount {
			if err := c.addSidecar(index, c.Servers[index]); err != nil {
				return err
			}
		}
		pool.Servers = append(pool.Servers, config.Server{URL: c.Servers[index].GetPoolURL()})
	}
	for _, url := range c.options.ServerURLs {
		pool.Servers = append(pool.Servers, config.Server{URL: url})
	}
	c.Config = &config.Config{Pools: []config.Pool{pool}}
	for range c.options.GatewayCount {
		if err := c.appendReplica(); err != nil {
			return err
		}
	}
	if c.options.EditConfig != nil {
		c.options.EditConfig(c.Config)
	}
	for index := range c.Config.Replicas {
		c.Gateways = append(c.Gateways, c.newGateway(index))
	}
	for range c.options.FrontendCount {
		if err := c.addFrontend(); err != nil {
			return err
		}
	}
	return c.WriteConfig()
}

func (c *Cluster) appendReplica() error {
	index := len(c.Config.Replicas)
	var addresses []string
	for _, firstPort := range []int{defaultListenPort, defaultPeerPort, defaultAdminPort} {
		port, err := c.reservePort(firstPort + index)
		if err != nil {
			return err
		}
		addresses = append(addresses, formatAddress(loopbackHost, port))
	}
	replica := config.Replica{Name: "gw" + strconv.Itoa(index+1), Listen: addresses[0], Peer: addresses[1], Admin: addresses[2]}
	if count := c.options.PartitionCount; count > 0 {
		replica.Partition = string(rune('a' + index%count))
	}
	c.Config.Replicas = append(c.Config.Replicas, replica)
	return nil
}

func (c *Cluster) reservePort(defaultPort int) (int, error) {
	if c.options.BasePort != 0 && defaultPort != 0 {
		port := defaultPort - defaultListenPort + c.options.BasePort
		if err := c.ports.tryPort(port); err != nil {
			return 0, fmt.Errorf("reserve port %d for base port %d: %w", port, c.options.BasePort, err)
		}
		return port, nil
	}
	if !c.options.PreferDefaultPorts {
		defaultPort = 0
	}
	return c.ports.reservePort(defaultPort)
}

func (c *Cluster) newProcess(name string, arguments ...string) *Process {
	secrets := []string{
		config.ClusterSecretVariable + "=" + c.options.ClusterSecret, config.APIKeysVariable + "=" + c.options.APIKeys,
		config.SidecarSecretVariable + "=" + c.options.SidecarSecret,
		config.FrontendSecretVariable + "=" + c.options.FrontendSecret,
	}
	// An operator's shell may hold another cluster's read token or secret files, which would keep a replica from starting.
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.Contains([]string{
			config.ClusterSecretVariable, config.SecondarySecretVariable, config.ReadTokenVariable, config.APIKeysVariable,
			config.SidecarSecretVariable, config.SidecarSecondarySecretVariable,
			config.FrontendSecretVariable, config.FrontendSecondarySecretVariable,
		}, strings.TrimSuffix(name, config.FileVariableSuffix))
	})
	return &Process{
		Name: name, LogPath: filepath.Join(c.Directory, name+".log"),
		arguments:   append([]string{c.options.Binary}, arguments...),
		environment: slices.Concat(inherited, secrets, c.options.Environment),
	}
}

// WriteConfig atomically replaces the file at ConfigPath with Config.
func (c *Cluster) WriteConfig() error {
	data, err := c.Config.Marshal()
	if err != nil {
		return err
	}
	temporaryPath := c.ConfigPath + ".tmp"
	if err := os.WriteFile(temporaryPath, data, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, c.ConfigPath)
}

// StartGateways starts the gateways that are not running and waits until all are ready.
func (c *Cluster) StartGateways(ctx context.Context) error { return startAndWait(ctx, c.Gateways) }

// GetURLs returns the base URL of each gateway's client API, without /v1.
func (c *Cluster) GetURLs() []string {
	urls := make([]string, len(c.Gateways))
	for index, gateway := range c.Gateways {
		urls[index] = gateway.URL
	}
	return urls
}

// ListProcesses returns the gateways' processes, then the servers', the sidecars' and the front ends'.
func (c *Cluster) ListProcesses() []*Process {
	var processes []*Process
	for _, gateway := range c.Gateways {
		processes = append(processes, gateway.Process)
	}
	for _, server := range c.Servers {
		processes = append(processes, server.Process)
	}
	for _, sidecar := range c.Sidecars {
		processes = append(processes, sidecar.Process)
	}
	for _, frontend := range c.Frontends {
		processes = append(processes, frontend.Process)
	}
	return processes
}

// Close kills every process, releases the ports and removes a temporary directory.
func (c *Cluster) Close() error {
	for _, process := range c.ListProcesses() {
		process.Kill()
	}
	c.ports.releasePorts()
	if c.options.Directory == "" {
		for _, gateway := range c.Gateways {
			_ = gateway.SimulateReboot() // A later start removes a marker that remains.
		}
		return os.RemoveAll(c.Directory)
	}
	return nil
}
