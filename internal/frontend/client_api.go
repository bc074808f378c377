package frontend

import (
	"context"
	"crypto/tls"
	"time"

	"lengthwise/internal/alias"
	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
)

const streamLoadInterval = 100 * time.Millisecond

func (frontend *frontend) newClientAPI(backend *backend) *api.Server {
	getSettings := frontend.settings.Load
	fixed := frontend.fixedSettings
	server := api.NewServer(api.Options{
		Backend:             backend,
		Objects:             backend,
		FileRetention:       fixed.FileRetention,
		CheckReplicaReady:   backend.checkRoutable,
		CountPromptTokens:   backend.countPromptTokens,
		GetModels:           func() []string { return getSettings().models },
		GetContextLength:    func(model string) int { return getSettings().findPool(model).ContextLength },
		NeedsCacheIsolation: func(model string) bool { return getSettings().findPool(model).NeedsCacheIsolation },
		GetAliases:          func() *alias.Table { return getSettings().aliases },
		RecordsEndUser:      fixed.RecordsEndUser,
		GetAnnouncement:     directory.CacheAnnouncement(backend.buildAnnouncement),
		AllowedOrigins:      fixed.CORS.Origins,
		TLS:                 config.FollowListenerTLS(func() *tls.Config { return frontend.credentials.Load().listenerTLS }),
		KeepAliveInterval:   fixed.Streams.KeepAlive,
		Descriptors:         frontend.options.Descriptors,
		Gate:                frontend.options.Gate,
		Limits:              api.ConvertLimits(fixed.Limits),
		Observer:            frontend.recorder.RecordCall,
		Logger:              frontend.options.Logger,
	})
	server.SetKeyDigests(getSettings().APIKeys)
	frontend.clientAPI.Store(server)
	frontend.registerStateMetrics(backend)
	return server
}

func (frontend *frontend) getAPIStatus() api.Status {
	if server := frontend.clientAPI.Load(); server != nil {
		return server.GetStatus()
	}
	return api.Status{}
}

// countPromptTokens has a replica ask a server.
func (backend *backend) countPromptTokens(ctx context.Context, model string, chatBody []byte) (int, bool) {
	call := protocol.EncodePromptCountCall(model, chatBody)
	// Without a reply, the client gets the estimate.
	reply, _ := backend.frontend.links.CallAnyBulk(ctx, backend.listReplicas(model), transport.KindCountPrompt, call)
	return protocol.DecodePromptCount(reply)
}

// reportStreamLoad lets the gate refuse new requests before the accepted streams exceed the CPU.
func (frontend *frontend) reportStreamLoad(ctx context.Context) {
	if gate := frontend.options.Gate; gate != nil {
		timing.RunPeriodically(ctx, streamLoadInterval, func() {
			gate.SetStreamLoad(overload.StreamLoad{Count: int(frontend.readerCount.Load())}, false)
		})
	}
}
