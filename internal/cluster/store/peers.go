package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	// copyTimeout ends a transfer that makes no progress.
	copyTimeout = 30 * time.Second
)

// ServeCopies lets the peers repair their damaged records from this store.
func (store *Store) ServeCopies(peers *transport.Transport) {
	peers.HandleStream(transport.KindDamagedParts, store.sendDamagedParts)
	peers.HandleStream(transport.KindRequestCopy, func(_ string, socket net.Conn) {
		stream := &transport.IdleTimeoutConn{Conn: socket, Timeout: copyTimeout}
		var query [2 + len(request.ID{})]byte
		_, err := io.ReadFull(stream, query[:])
		if index := int(binary.BigEndian.Uint16(query[:])); err == nil && index < len(store.shards) {
			if segment, err := store.shards[index].ReadCopy(request.ID(query[2:])); err == nil {
				_, _ = protodelim.MarshalTo(stream, segment) // After an error the peer asks another replica.
			}
		}
	})
}

// FetchCopies is a CopySource that asks the connected peers in random order.
func FetchCopies(ctx context.Context, peers *transport.Transport, shard int, id request.ID) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		statuses := peers.GetStatus()
		for _, index := range rand.Perm(len(statuses)) {
			if statuses[index].State != transport.Connected {
				continue
			}
			if segment, err := fetchCopy(ctx, peers, statuses[index].Name, shard, id); err == nil && !yield(segment) {
				return
			}
		}
	}
}

func fetchCopy(
	ctx context.Context, peers *transport.Transport, peer string, shard int, id request.ID,
) (*Segment, error) {
	segment, query := &Segment{}, append(binary.BigEndian.AppendUint16(nil, uint16(shard)), id[:]...)
	// A call would limit the size of the reply.
	return segment, queryPeer(ctx, peers, peer, transport.KindRequestCopy, query, func(stream io.Reader) error {
		return protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(bufio.NewReader(stream), segment)
	})
}

// queryPeer sends query on a new stream, and calls readReply with that stream.
func queryPeer(ctx context.Context, peers *transport.Transport, peer string,
	kind transport.Kind, query []byte, readReply func(io.Reader) error,
) error {
	socket, err := peers.OpenStream(ctx, peer, kind)
	if err != nil {
		return err
	}
	stream := &transport.IdleTimeoutConn{Conn: socket, Timeout: copyTimeout}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if _, err := stream.Write(query); err != nil {
		return err
	}
	return readReply(stream)
}
