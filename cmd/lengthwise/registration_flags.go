package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/config"
)

// registrationFlags are those with which a sidecar lists itself in a pool.
type registrationFlags struct {
	adminAddresses    []string
	advertisedAddress string
	trust             config.UpstreamTLS
	lease             registration.Lease
}

func (values *registrationFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&values.adminAddresses, "register", nil,
		"join --pool through these admin `addresses` or URLs of replicas, separated by commas")
	flags.StringVar(&values.lease.Model, "pool", "", "`model` of a pool with the source {registration: true}")
	flags.StringVar(&values.advertisedAddress, "advertise", "", "`host` or HOST:PORT to register (default: that of --listen)")
	flags.StringVar(&values.trust.CAFile, "ca-file", "", "PEM `file` with the authority of the admin certificate; implies HTTPS")
	flags.IntVar(&values.lease.Slots, "slots", 0, "concurrent generations to register (default: those of the source)")
	flags.StringVar(&values.lease.Zone, "zone", "", "`zone` to register")
	flags.BoolVar(&values.lease.IsPreemptible, "preemptible", false, "register a server that may be reclaimed at short notice")
	command.MarkFlagsRequiredTogether("register", "pool")
}

// buildRegistrar returns one without leases unless --register is set. The caller must set its Logger.
func (values *registrationFlags) buildRegistrar(listenAddresses []string, secret string) (registrar registration.Registrar, err error) {
	if len(values.adminAddresses) == 0 {
		if values.lease != (registration.Lease{}) || values.advertisedAddress+values.trust.CAFile != "" {
			err = errors.New("--pool, --advertise, --ca-file, --slots, --zone and --preemptible need --register")
		}
		return registrar, err
	}
	if secret == "" {
		return registrar, fmt.Errorf("--register needs %s, with the same value as on the replicas", config.SidecarSecretVariable)
	}
	if registrar.Leases, err = values.buildLeases(listenAddresses); err == nil {
		registrar.Replicas, err = values.listReplicas(secret)
	}
	return registrar, err
}

func (values *registrationFlags) buildLeases(listenAddresses []string) (leases []registration.Lease, err error) {
	addresses := listenAddresses
	if first := trimSidecarURL(values.advertisedAddress); first != "" {
		if _, _, err := net.SplitHostPort(first); err != nil {
			_, port, _ := net.SplitHostPort(listenAddresses[0])
			first = net.JoinHostPort(strings.Trim(first, "[]"), port)
		}
		if addresses, err = listConsecutiveAddresses(first, len(listenAddresses)); err != nil {
			return nil, fmt.Errorf("--advertise: %w", err)
		}
	}
	if config.IsWildcardAddress(addresses[0]) {
		return nil, fmt.Errorf("cannot register the address %s; set --advertise to a host that the replicas can reach", addresses[0])
	}
	lease := values.lease
	lease.Model, lease.Instance = strings.TrimSpace(lease.Model), rand.Text()
	for _, address := range addresses {
		lease.URL = "sidecar://" + address
		if err := lease.Normalize(); err != nil {
			return nil, fmt.Errorf("--register: %w", err)
		}
		leases = append(leases, lease)
	}
	return leases, nil
}

func (values *registrationFlags) listReplicas(secret string) (replicas []registration.SendFunc, err error) {
	tlsConfig, tlsError := values.trust.LoadConfig()
	token, tokenError := registration.DeriveToken(secret)
	if err := errors.Join(tlsError, tokenError); err != nil {
		return nil, err
	}
	for _, address := range strings.Fields(strings.Join(values.adminAddresses, " ")) {
		client, err := admin.NewClient(address, token, tlsConfig)
		if err == nil {
			err = client.CheckEncryption(os.Getenv)
		}
		if err != nil {
			return nil, fmt.Errorf("--register: %w", err)
		}
		replicas = append(replicas, client.SendLeases)
	}
	if len(replicas) == 0 {
		return nil, fmt.Errorf("--register=%q, expected at least one admin address", values.adminAddresses)
	}
	return replicas, nil
}
