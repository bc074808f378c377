package gateway

import (
	"slices"

	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
)

// startRegistrationRelay must precede the start of the transports.
func (replica *replica) startRegistrationRelay() *registration.Relay {
	relay := registration.NewRelay(registration.RelayOptions{
		Table: &replica.leases, AllowsRegistration: replica.allowsRegistration, CheckReady: replica.checkReplicaReady,
		ReachesAllPartitions: replica.reachesAllPartitions, Broadcast: replica.broadcastLeases,
	})
	replica.transport.HandleMessage(transport.KindLeases, relay.HandleMessage)
	replica.links.HandleMessage(transport.KindLeases, relay.HandleMessage)
	replica.startWorker(relay.Run)
	return relay
}

func (replica *replica) allowsRegistration(model string) bool {
	return slices.ContainsFunc(replica.getConfig().Pools, func(pool config.Pool) bool {
		return pool.Model == model && slices.ContainsFunc(pool.Sources, func(source config.Source) bool { return source.Registration })
	})
}

func (replica *replica) reachesAllPartitions() bool {
	isConnected := func(name string) bool { return replica.links.GetPeerState(name) == transport.Connected }
	layout := replica.catalog.GetCatalog().GetLayout()
	for partitionName, names := range replica.listOtherPartitions() {
		if member, _ := layout.FindName(partitionName); !member.HasLeft() && !slices.ContainsFunc(names, isConnected) {
			return false
		}
	}
	return true
}

func (replica *replica) broadcastLeases(payload []byte) {
	for _, peers := range []*transport.Transport{replica.transport, replica.links} {
		for _, peer := range peers.GetStatus() {
			peers.Send(peer.Name, transport.KindLeases, slices.Clone(payload))
		}
	}
}
