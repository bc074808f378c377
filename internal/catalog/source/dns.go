package source

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/config"
)

const (
	lookupTimeout = 5 * time.Second
	// absenceTimeout is the time after which a name that does not exist counts as an empty list. That is the answer for
	// a headless Service without ready pods, but also that of a name server which is starting.
	absenceTimeout = 15 * time.Second
)

// dnsSource is a URL whose host name has one address for each server.
type dnsSource struct {
	config.Source
	lookupHost LookupHost
}

func (source dnsSource) GetName() string { return "dns " + source.DNS }

func (source dnsSource) Watch(ctx context.Context, report func(Update)) {
	template, err := url.Parse(source.DNS)
	if err != nil {
		report(Update{Err: err})
		return
	}
	var (
		lastAddresses []string
		absenceTime   time.Time
	)
	pollList(ctx, report, func() ([]config.Server, error) {
		lookupContext, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		addresses, err := source.lookupHost(lookupContext, template.Hostname())
		if failure, isDNSError := errors.AsType[*net.DNSError](err); !isDNSError || !failure.IsNotFound {
			absenceTime = time.Time{}
		} else if absenceTime = cmp.Or(absenceTime, time.Now()); time.Since(absenceTime) >= absenceTimeout {
			err = nil
		}
		if err != nil {
			return nil, err
		}
		addresses = slices.Sorted(slices.Values(addresses))
		if len(addresses) > 0 && slices.Equal(addresses, lastAddresses) {
			return nil, errUnchanged
		}
		servers, err := buildServers(*template, selectAddressFamily(addresses))
		if err == nil {
			lastAddresses = addresses
		}
		return source.ApplyDefaults(servers), err
	})
}

func buildServers(template url.URL, addresses []string) (servers []config.Server, err error) {
	port := template.Port()
	servers = make([]config.Server, len(addresses))
	for index, address := range addresses {
		template.Host = strings.TrimSuffix(net.JoinHostPort(address, port), ":")
		if servers[index].URL, err = config.NormalizeServerURL(template.String()); err != nil {
			return nil, err
		}
	}
	return servers, nil
}

// selectAddressFamily returns the IPv4 addresses if there are any, and otherwise all. A dual-stack name lists each
// server in both families.
func selectAddressFamily(addresses []string) []string {
	ipv4Addresses := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return net.ParseIP(address).To4() == nil
	})
	if len(ipv4Addresses) == 0 {
		return addresses
	}
	return ipv4Addresses
}
