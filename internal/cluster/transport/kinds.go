package transport

// Kind identifies a handler. The values are part of the peer format, so a new kind goes to the end of its group.
type Kind uint8

// Replication. Each message but the restart notice begins with an envelope.
const (
	KindRaftBatch        Kind = 1 + iota // message: Raft messages
	KindRecoveryPoll                     // message: a schema.Poll
	KindRecoveryReport                   // message: a schema.Report
	KindMembershipChange                 // message: a schema.MembershipChange
	KindSnapshot                         // stream: a shard's snapshot
	KindRestartNotice                    // message: pairs of a Raft ID and an incarnation
)

// Cells.
const (
	KindSessionMessage   Kind = 32 + iota // message: from a shard leader to a cell
	KindCellMessage                       // message: from a cell to a shard leader
	KindCellAnnouncement                  // message: a replica's role as a host of cells
	KindServerSample                      // call: a server's state, as the recipient sees it
	KindReadinessQuery                    // message: a ReadinessQuery, or its answer
)

// Shard leaders.
const (
	KindCommand      Kind = 64 + iota // call: a Command; the reply is a Reply
	KindReaderReport                  // message: a ReaderReport of the requests that were read
	KindPollReport                    // message: a ReaderReport of the requests that were only polled
	KindDiskFull                      // message: the sender's disk is nearly full
	KindFindKeys                      // call: key digests; the reply has one KeyState for each, and a TermReport
	KindCPUOverload                   // message: the sender has more streams than its CPU carries
)

// Retries without an idempotency key.
const (
	KindDeliveryQuery   Kind = 80 + iota // call: request IDs; the reply has one state for each
	KindDeliveryTake                     // call: a request ID; a handover is one byte and the claim
	KindCheckPeer                        // call: a replica's name; the reply is not empty if it is connected
	KindListUndelivered                  // call: the reply has the held and abandoned requests
)

// The admin API.
const (
	KindAdminReport      Kind = 96 + iota // call: a replica's part of the status
	KindReload                            // call: reload the configuration
	KindDeliveryTimeline                  // call: a request's delivery to the replica's clients
	KindRelease                           // call: vouch for the log of a waiting replica
	KindBackup                            // stream, also in the PartitionNetwork: it returns the input of backup.Save
)

// Gateways.
const (
	KindDataReport     Kind = 128 + iota // stream: it returns a dataReport
	KindRunner                           // stream: a leader attaches to the attempts of the replica's runner
	KindCatalogCommand                   // call: outages or a change of servers, for the leader that maintains the catalog
	KindCellReport                       // call: the use of the draining servers in the replica's cells
	KindLeases                           // message, also in the PartitionNetwork: the registration.Lease values that the sender has received
)

// The body store.
const (
	KindPutChunks        Kind = 160 + iota // call: records; the reply lists the digests that are still missing
	KindFetchChunks                        // call: digests; the reply holds the first records that exist
	KindRepairChunks                       // call: the reply follows a complete repair
	KindBodyStoreRestart                   // call: the sender may have lost the chunks that it confirmed
	KindRenewChunks                        // call: digests; the reply lists those that are not indexed
)

// The store.
const (
	KindRequestCopy  Kind = 176 + iota // stream: a shard index of 2 bytes and a request ID; it returns a Segment or nothing
	KindShardClocks                    // message: the cluster ID as text, and a clockReport for each shard
	KindDamagedParts                   // stream: a request ID; it returns one byte of RequestParts
)

// Remote backends, in the PartitionNetwork and the FrontendNetwork.
const (
	KindRemoteCall     Kind = 192 + iota // call: a remote.Call; the reply is a remote.Answer
	KindRemoteControl                    // link: a remote.Control from a client
	KindRemoteUpdates                    // link: a replica's status, and the updates of a client's feeds
	KindFrontendReport                   // call: a protocol.Report; the reply has the front end's settings if they have changed
	KindCountPrompt                      // call: a model and a chat body; the reply has a server's count of its tokens
)

// Partitions.
const (
	KindPartitionSummary Kind = 208 + iota // call: a layout's digest; the reply is the partition's summary
	KindPartitionAdmin                     // call: a call of the admin API that concerns only the recipient's partition
)

// kindBulk is the stream that carries the calls of CallBulk.
const kindBulk Kind = 255
