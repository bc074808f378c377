package gateway

import (
	"lengthwise/internal/alias"
	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
)

// clientBackend is the router, or the routing among partitions, with the readiness of the whole replica.
type clientBackend struct {
	api.Operations
	replica *replica
}

func (backend clientBackend) CheckReady() error {
	return backend.replica.addSlowDisk(backend.replica.CheckReady())
}

func (replica *replica) startClientAPI() error {
	listener, err := replica.listen("listen", replica.addresses.Listen)
	if err != nil {
		return err
	}
	predict := replica.pools.predict
	if replica.addresses.Partition != "" {
		predict = nil // Only the partition that runs a request learns from it.
	}
	replica.reloads.aliases.Store(alias.NewTable(replica.config))
	replica.clientAPI = api.NewServer(api.Options{
		Backend:             clientBackend{Operations: api.Selector(replica.selectStorage), replica: replica},
		Objects:             api.Selector(replica.selectStorage),
		FileRetention:       replica.config.Retention.Files,
		Predict:             predict,
		CountPromptTokens:   replica.countPromptTokensAnywhere,
		GetModels:           replica.pools.getModels,
		GetContextLength:    replica.findContextLength,
		GetAliases:          replica.reloads.aliases.Load,
		RecordsEndUser:      replica.usage.log != nil,
		GetAnnouncement:     directory.CacheAnnouncement(replica.buildAnnouncement),
		APIKeys:             replica.GetSecrets().APIKeys,
		AllowedOrigins:      replica.config.CORS.Origins,
		TLS:                 replica.buildListenerTLS(),
		KeepAliveInterval:   replica.config.Streams.KeepAlive,
		Descriptors:         replica.options.Descriptors,
		Gate:                replica.options.Gate,
		CheckReplicaReady:   func() error { return replica.addSlowDisk(replica.checkReplicaReady()) },
		Limits:              api.ConvertLimits(replica.config.Limits),
		NeedsCacheIsolation: replica.needsCacheIsolation,
		DiscoverReplicas:    replica.discoverReplicas,
		Observer:            replica.recorder.RecordCall,
		Logger:              replica.options.Logger,
	})
	replica.addCloser("client API", replica.clientAPI.Close)
	go func() { replica.serveErrors <- replica.clientAPI.Serve(listener) }()
	return nil
}
