package api

import (
	"net/http"
	"net/url"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/openai"
)

// getAnnouncement returns false unless the call comes from `lengthwise proxy` and the replica knows its cluster.
func (call *call) getAnnouncement() (directory.Announcement, bool) {
	getAnnouncement := call.server.options.GetAnnouncement
	if getAnnouncement == nil || call.request.Header.Get(directory.ProxyHeader) == "" {
		return directory.Announcement{}, false
	}
	announcement := getAnnouncement()
	return announcement, announcement.MemberID != ""
}

// announceDirectory must follow authentication, because the directory holds the replicas' addresses.
func (call *call) announceDirectory() {
	announcement, ok := call.getAnnouncement()
	if !ok {
		return
	}
	header := call.writer.Header()
	header.Set(directory.CallerHeader, url.QueryEscape(call.observation.Caller))
	if call.request.Header.Get(directory.ProxyHeader) != announcement.Version {
		header.Set(directory.DirectoryHeader, announcement.Encoded)
	}
}

func (call *call) announceMemberID() {
	if announcement, ok := call.getAnnouncement(); ok {
		call.writer.Header().Set(directory.ReplicaHeader, announcement.MemberID)
		call.writer.Header().Set(directory.ClusterHeader, announcement.ClusterID)
	}
}

// checkProxyCluster refuses the call of another cluster's proxy, whose keys and request IDs this cluster lacks.
func (call *call) checkProxyCluster() error {
	expected := call.request.Header.Get(directory.ClusterHeader)
	if expected == "" {
		return nil
	}
	if announcement, _ := call.getAnnouncement(); announcement.ClusterID != expected {
		return newError(http.StatusServiceUnavailable, "unavailable",
			"This replica does not belong to the cluster that the proxy uses.")
	}
	return nil
}

// announceAcceptance gives a proxy the ID of a non-streaming request, which it needs to cancel the request.
func (call *call) announceAcceptance() {
	if call.request.Header.Get("Connection") == directory.InterimOption {
		call.endDelivery(true)
		call.extendWriteDeadline()
		call.writer.WriteHeader(http.StatusProcessing)
	}
}

// NewError returns an error with the type that belongs to status, so that a proxy's own errors equal a replica's.
func NewError(status int, code, format string, arguments ...any) *openai.Error {
	return newError(status, code, format, arguments...)
}
