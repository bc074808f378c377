package admin

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/transport"
)

// backupIdleTimeout ends a backup that makes no progress, because its snapshots postpone erasure.
const backupIdleTimeout = 2 * time.Minute

// deadlineWriter gives each write backupIdleTimeout.
type deadlineWriter struct {
	io.Writer
	setDeadline func(time.Time) error
}

func (writer deadlineWriter) Write(data []byte) (int, error) {
	_ = writer.setDeadline(time.Now().Add(backupIdleTimeout)) // A closed connection also fails the write.
	return writer.Writer.Write(data)
}

// backupSender streams the data of any replica of the cluster.
type backupSender struct {
	options *Options
	ctx     context.Context
	cancel  context.CancelFunc
	// readers is read-locked while a backup reads this replica's store.
	readers sync.RWMutex
}

func newBackupSender(options *Options) *backupSender {
	sender := &backupSender{options: options}
	sender.ctx, sender.cancel = context.WithCancel(context.Background())
	options.Transport.HandleStream(transport.KindBackup, sender.handleStream)
	options.Links.HandleStream(transport.KindBackup, sender.handleStream)
	return sender
}

// close ends the running backups, and waits for them.
func (sender *backupSender) close() {
	sender.cancel()
	sender.readers.Lock()
	defer sender.readers.Unlock()
}

// ServeHTTP takes a POST, which the read token does not allow.
func (sender *backupSender) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	name, network := call.PathValue("name"), sender.options.Links
	sender.options.Logger.Info("operator requested a backup", "source", name, "client", call.RemoteAddr)
	writer.Header().Set("Content-Type", "application/octet-stream")
	output := deadlineWriter{writer, http.NewResponseController(writer).SetWriteDeadline}
	if name == sender.options.Transport.GetName() {
		sender.writeBackup(output)
		return
	}
	if slices.ContainsFunc(sender.options.Node.GetMembers(), func(member replication.Member) bool { return member.Name == name }) {
		network = sender.options.Transport
	}
	stream, err := network.OpenStream(call.Context(), name, transport.KindBackup)
	if err != nil {
		writeError(writer, newError(http.StatusServiceUnavailable, "%v", err))
		return
	}
	defer stream.Close()
	defer context.AfterFunc(call.Context(), func() { stream.Close() })()
	_, _ = io.Copy(output, stream) // The client notices a stream without its end.
}

func (sender *backupSender) handleStream(_ string, stream net.Conn) {
	defer context.AfterFunc(sender.ctx, func() { stream.Close() })()
	sender.writeBackup(deadlineWriter{stream, stream.SetWriteDeadline})
}

func (sender *backupSender) writeBackup(output io.Writer) {
	sender.readers.RLock()
	defer sender.readers.RUnlock()
	if sender.ctx.Err() != nil {
		return
	}
	if err := sender.options.Backup.WriteStream(sender.ctx, output); err != nil {
		sender.options.Logger.Warn("a backup failed", "error", err)
	}
}

// idleTimeoutReader cancels its call once a read has taken backupIdleTimeout.
type idleTimeoutReader struct {
	body   io.ReadCloser
	cancel func()
}

func (reader idleTimeoutReader) Read(destination []byte) (int, error) {
	defer time.AfterFunc(backupIdleTimeout, reader.cancel).Stop()
	return reader.body.Read(destination)
}

func (reader idleTimeoutReader) Close() error {
	defer reader.cancel()
	return reader.body.Close()
}

// OpenBackup returns the input of backup.Save from the named replica.
func (client *Client) OpenBackup(ctx context.Context, replica string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	abort := func() { cancel(fmt.Errorf("nothing arrived for %s", backupIdleTimeout)) }
	defer time.AfterFunc(backupIdleTimeout, abort).Stop()
	path := "replicas/" + url.PathEscape(replica) + "/backup"
	response, err := client.openResponse(ctx, http.MethodPost, path, nil) //nolint:bodyclose // The result closes it.
	if err != nil {
		abort()
		return nil, err
	}
	return idleTimeoutReader{response.Body, abort}, nil
}
