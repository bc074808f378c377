package gateway

import (
	"lengthwise/internal/alias"
	"lengthwise/internal/api"
	"lengthwise/internal/config"
	"lengthwise/internal/executor"
)

// clientBackend is the executor with the readiness of the whole replica.
type clientBackend struct {
	*executor.Service
	replica *replica
}

func (backend clientBackend) CheckReady() error { return backend.replica.CheckReady() }

func (replica *replica) startClientAPI() error {
	listener, err := replica.listen("listen", replica.addresses.Listen)
	if err != nil {
		return err
	}
	limits := replica.config.Limits
	replica.reloads.aliases.Store(alias.NewTable(replica.config))
	replica.clientAPI = api.NewServer(api.Options{
		Backend:           clientBackend{Service: replica.executor, replica: replica},
		Predict:           replica.pools.predict,
		CountPromptTokens: replica.pools.countPromptTokens,
		GetModels:         replica.pools.getModels,
		GetAliases:        replica.reloads.aliases.Load,
		RecordsEndUser:    replica.usage.log != nil,
		GetAnnouncement:   (&announcer{replica: replica}).getAnnouncement,
		APIKeys:           replica.GetSecrets().APIKeys,
		AllowedOrigins:    replica.config.CORS.Origins,
		TLS:               replica.buildListenerTLS(),
		KeepAliveInterval: replica.config.Streams.KeepAlive,
		Descriptors:       replica.options.Descriptors,
		Gate:              replica.options.Gate,
		CheckReplicaReady: replica.checkReplicaReady,
		Limits: api.Limits{
			MaxBodyBytes:         int64(limits.MaxBodyBytes),
			MaxBufferedBodyBytes: int64(limits.MaxBufferedBytes),
			MaxReaderBytes:       int64(limits.MaxReaderBytes),
			MaxConnections:       limits.MaxConnections,
		},
		Observer: replica.recorder.RecordCall,
		Logger:   replica.options.Logger,
	})
	if replica.config.Streams.Coalescing != config.CoalescingNever {
		replica.clientAPI.SetWriteRate(clientWriteRate)
	}
	replica.addCloser("client API", replica.clientAPI.Close)
	go func() { replica.serveErrors <- replica.clientAPI.Serve(listener) }()
	return nil
}
