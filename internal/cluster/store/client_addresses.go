package store

import (
	"maps"
	"strings"

	"lengthwise/internal/request"
)

// GetClientAddresses returns the last applied address of each replica. The caller must not change the map.
func (shard *Shard) GetClientAddresses() map[string]string {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.clientAddresses
}

func (shard *Shard) applyClientAddress(record *request.ClientAddress) {
	addresses := map[string]string{}
	maps.Copy(addresses, shard.clientAddresses)
	// The record may refer to the buffer of a whole entry.
	addresses[strings.Clone(record.Replica)] = strings.Clone(record.Address)
	shard.clientAddresses = addresses
}
