package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/frontend"
)

const frontendSecret = "simulation-frontend-secret"

// frontendHost runs one front end at a time.
type frontendHost struct {
	// entry has only the host's name and client address, for the calls that scripts make to a replica.
	entry     *replica
	terminate context.CancelFunc
	exited    chan struct{}
	isKilled  *atomic.Bool
	// reloadSignals is SIGHUP.
	reloadSignals chan os.Signal
}

// readFrontendSecret returns the value of either variable for the front ends' secrets, and "" for any other.
func (c *cluster) readFrontendSecret(variable string) string {
	pair := cmp.Or(c.frontendSecrets.Load(), &config.SecretPair{Primary: frontendSecret})
	return map[string]string{
		config.FrontendSecretVariable: pair.Primary, config.FrontendSecondarySecretVariable: pair.Secondary,
	}[variable]
}

// startFrontends returns once count more front ends are ready.
func (c *cluster) startFrontends(count int) {
	for range count {
		name := fmt.Sprint("frontend", len(c.frontends))
		host := &frontendHost{entry: &replica{Replica: config.Replica{Name: name, Listen: name + ":8080"}, cluster: c}}
		host.reloadSignals = make(chan os.Signal, 1)
		c.frontends = append(c.frontends, host)
		host.startProcess()
		c.requireNoError(waitUntilSuccess(host.entry.checkReady))
	}
}

func (host *frontendHost) buildOptions() frontend.Options {
	c, name, isKilled := host.entry.cluster, host.entry.Name, host.isKilled
	environment := map[string]string{config.AllowPlaintextVariable: "true"}
	options := frontend.Options{
		HostName: name, ListenAddress: host.entry.Listen, AdminAddress: name + adminPort, Logger: c.logger.With("host", name),
		ReloadSignals: host.reloadSignals,
		Getenv:        func(name string) string { return cmp.Or(c.readFrontendSecret(name), environment[name]) },
		Listen: func(address string) (net.Listener, error) {
			if isKilled.Load() {
				return nil, net.ErrClosed
			}
			return c.network.Listen(address)
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := c.network.NewDialer(name)(ctx, network, address)
			if err == nil && isKilled.Load() {
				return nil, errors.Join(net.ErrClosed, connection.Close())
			}
			return connection, err
		},
	}
	for _, r := range c.replicas {
		options.URLs = append(options.URLs, "http://"+r.Listen)
	}
	return options
}

func (host *frontendHost) startProcess() {
	c, isKilled, exited := host.entry.cluster, new(atomic.Bool), make(chan struct{})
	ctx, terminate := context.WithCancel(c.ctx)
	host.terminate, host.exited, host.isKilled = terminate, exited, isKilled
	options := host.buildOptions()
	c.processes.Go(func() {
		defer close(exited)
		if err := frontend.Run(ctx, options); !isKilled.Load() {
			c.checkNoError(err)
		}
	})
}

func (host *frontendHost) killProcess(*rand.Rand) repairFunc {
	host.isKilled.Store(true)
	host.entry.cluster.network.Crash(host.entry.Name)
	host.terminate()
	return host.startProcess
}

func (host *frontendHost) terminateProcess(*rand.Rand) repairFunc {
	host.terminate()
	<-host.exited
	return host.startProcess
}

func (host *frontendHost) pauseProcess(*rand.Rand) repairFunc {
	network := host.entry.cluster.network
	network.SetPaused(host.entry.Name, true)
	return func() { network.SetPaused(host.entry.Name, false) }
}

// disconnectFromSomeReplicas cuts the links to one, several or all replicas.
func (host *frontendHost) disconnectFromSomeReplicas(random *rand.Rand) repairFunc {
	names := host.entry.listPeerNames()
	random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return host.entry.disconnectFrom(names[:1+random.IntN(len(names))]...)
}

// runFrontendFault returns once the front end is repaired.
func (c *cluster) runFrontendFault(seed uint64) {
	random := newRandom(seed)
	target := drawElement(random, c.frontends...)
	faults := map[string]func(*rand.Rand) repairFunc{
		"crash": target.killProcess, "graceful-restart": target.terminateProcess,
		"pause": target.pauseProcess, "partition": target.disconnectFromSomeReplicas,
	}
	kind := drawElement(random, "crash", "graceful-restart", "pause", "partition")
	time.Sleep(time.Second + drawDuration(random, roundDuration/2))
	c.firstFaultTime.CompareAndSwap(nil, new(time.Now()))
	c.faultCount.Add(1)
	c.logger.Info("INJECTED", "kind", kind, "target", target.entry.Name)
	repair := faults[kind](random)
	time.Sleep(drawDuration(random, drawElement(random, time.Second, roundDuration)))
	c.logger.Info("REPAIRING", "kind", kind, "target", target.entry.Name)
	repair()
}

// listEntries returns the hosts that clients call: the replicas, or else the front ends and one replica.
func (c *cluster) listEntries() []*replica {
	if len(c.frontends) == 0 {
		return c.replicas
	}
	var entries []*replica
	for _, host := range c.frontends {
		entries = append(entries, host.entry)
	}
	return append(entries, c.replicas[0])
}
