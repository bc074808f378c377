package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
)

// statusLifetime is just under a dashboard's polling interval, so that one dashboard always gets new data.
const statusLifetime = 900 * time.Millisecond

// encodedStatus is an immutable ClusterStatus in both content encodings.
type encodedStatus struct {
	plain, compressed []byte
	expiryTime        time.Time
}

// statusCache makes the cost of the cluster status independent of the number of its readers.
type statusCache struct {
	// permit guards the other fields. It is held across the calls to the peers.
	permit     chan struct{}
	latest     encodedStatus
	compressor *gzip.Writer
}

func (cache *statusCache) getStatus(gather func() *ClusterStatus) (encodedStatus, error) {
	cache.permit <- struct{}{}
	defer func() { <-cache.permit }()
	now := time.Now()
	if now.Before(cache.latest.expiryTime) {
		return cache.latest, nil
	}
	plain, err := json.Marshal(gather())
	if err != nil {
		return encodedStatus{}, err
	}
	var compressed bytes.Buffer
	if cache.compressor == nil {
		cache.compressor = gzip.NewWriter(nil)
	}
	cache.compressor.Reset(&compressed)
	_, err = cache.compressor.Write(plain)
	if err = errors.Join(err, cache.compressor.Close()); err != nil {
		return encodedStatus{}, err
	}
	cache.latest = encodedStatus{plain, compressed.Bytes(), now.Add(statusLifetime)}
	return cache.latest, nil
}

func (server *Server) serveClusterStatus(writer http.ResponseWriter, call *http.Request) {
	if call.URL.Query().Has("fresh") {
		server.statusCache.discardStatus()
	}
	status, err := server.statusCache.getStatus(server.gatherClusterStatus)
	if err != nil {
		writeError(writer, err)
		return
	}
	header, body := writer.Header(), status.plain
	if strings.Contains(call.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		body = status.compressed
	}
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body) // A failed write means that the client is gone.
}

// discardStatus lets an operator see a change in the next status.
func (cache *statusCache) discardStatus() {
	cache.permit <- struct{}{}
	cache.latest = encodedStatus{}
	<-cache.permit
}
