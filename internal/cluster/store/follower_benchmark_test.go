package store

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

var (
	followerScale      = flag.Int("scale", 1, "BenchmarkFollower: multiple of the reference load")
	followerSeconds    = flag.Int("seconds", 300, "BenchmarkFollower: duration of the log")
	fragmentTokens     = flag.Int("fragment-tokens", 1, "BenchmarkFollower: tokens per fragment")
	checkpointInterval = flag.Duration("checkpoint-interval", defaultCheckpointInterval, "BenchmarkFollower: log time")
	retention          = flag.Duration("retention", time.Hour,
		"BenchmarkFollower: retention of results; keys are kept 24 times as long")
)

const (
	benchmarkShardCount = 20
	benchmarkTokenTime  = 30 * time.Millisecond
)

// loadGenerator produces one shard's entries of the reference mix, one per token time.
type loadGenerator struct {
	shard      int
	random     *rand.Rand
	text       []byte
	textOffset int
	codec      request.EntryCodec
	streams    []generatedStream
	lastSerial uint64
	// fragments is reused, so that the generator's garbage is about that of a replica's peer connections.
	fragments []byte
	// arrivalCredit is the fraction of an arrival that earlier entries left over.
	arrivalCredit float64
}

type generatedStream struct {
	serial              uint64
	remainingTokenCount int
}

func (generator *loadGenerator) drawText(size int) []byte {
	// Sequential reads keep the generator from evicting the store's data from the processor's caches.
	if generator.textOffset += size; generator.textOffset+size > len(generator.text) {
		generator.textOffset = 0
	}
	return generator.text[generator.textOffset:][:size]
}

func (generator *loadGenerator) buildAccept(clock time.Duration, tokenCount int) *request.Record {
	generator.lastSerial++
	generator.streams = append(generator.streams, generatedStream{generator.lastSerial, tokenCount})
	id := request.NewID(generator.shard, time.UnixMilli(clock.Milliseconds()))
	spec := &request.Spec{Caller: testCaller, Model: "model", Body: generator.drawText(3000), Fingerprint: id[8:], Survival: make([]float32, 16)}
	accept := &request.Accept{Id: id[:], Spec: spec, KeyDigest: id[8:], KeyLookupIndex: uint64(clock / benchmarkTokenTime), Server: "http://10.0.0.1:8000"}
	return &request.Record{Operation: &request.Record_Accept{Accept: accept}}
}

func (generator *loadGenerator) buildEntry(step int) (data []byte, tokenCount int) {
	clock, random := time.Duration(step)*benchmarkTokenTime, generator.random
	arrivalRate := 833 * float64(*followerScale) / benchmarkShardCount
	var records, finishes []*request.Record
	if step == 0 { // The long replies that are running in the steady state.
		for range int(arrivalRate * 0.05 * 180) {
			records = append(records, generator.buildAccept(clock, 1+random.IntN(6000)))
		}
	}
	for generator.arrivalCredit += arrivalRate * benchmarkTokenTime.Seconds(); generator.arrivalCredit >= 1; generator.arrivalCredit-- {
		length := 20 + random.IntN(180)
		if random.IntN(20) == 0 {
			length = 4000 + random.IntN(4000)
		}
		records = append(records, generator.buildAccept(clock, length))
	}
	outputs := request.Outputs{Fragments: generator.fragments[:0]}
	var events request.Output
	for index := range generator.streams {
		stream := &generator.streams[index]
		if (int(stream.serial)+step)%*fragmentTokens != 0 {
			continue
		}
		events = events[:0]
		for range *fragmentTokens {
			events = events.Append(request.TextEvent, generator.drawText(6))
		}
		outputs.Append(request.Fragment{Serial: stream.serial, Attempt: 1, TokenCount: *fragmentTokens, Events: events})
		tokenCount += *fragmentTokens
		if stream.remainingTokenCount -= *fragmentTokens; stream.remainingTokenCount <= 0 {
			finishes = append(finishes, &request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{
				Serial: stream.serial, Attempt: 1, Result: &request.Result{FinishReason: "stop"},
				ResultRetention: retention.Microseconds(), KeyRetention: 24 * retention.Microseconds(),
			}}})
		}
	}
	generator.fragments = outputs.Fragments
	generator.streams = slices.DeleteFunc(generator.streams, func(stream generatedStream) bool { return stream.remainingTokenCount <= 0 })
	records = append(append(records, &request.Record{Operation: &request.Record_Outputs{Outputs: &outputs}}), finishes...)
	data, _ = generator.codec.Encode(&request.Entry{Sequence: 1, WallTime: clock.Microseconds() + 1, Clock: clock.Microseconds(), Records: records})
	return data, tokenCount
}

// generateProse returns text of 2,000 distinct words with Zipf frequencies.
func generateProse() (text []byte) {
	random := rand.New(rand.NewPCG(1, 0))
	for words := rand.NewZipf(random, 1.05, 2, 2000); len(text) < 8<<20; {
		word := words.Uint64()*2654435761 + 1
		text = fmt.Appendf(text, " %.*s", 2+word%7, fmt.Sprintf("%x", word*word))
	}
	return text
}

func readCPUTime(clockID int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // Both clocks exist on every supported system.
	return time.Duration(value.Nano())
}

func readAllocatedBytes() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.TotalAlloc
}

func openFollower(b *testing.B, options Options) (*Store, []loadGenerator) {
	options.Directory, options.ShardCount, options.Logger = b.TempDir(), benchmarkShardCount, slog.New(slog.DiscardHandler)
	opened, err := Open(options)
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _ = opened.Close() })
	generators, text := make([]loadGenerator, benchmarkShardCount), generateProse()
	for shard := range generators {
		generators[shard] = loadGenerator{shard: shard, random: rand.New(rand.NewPCG(uint64(shard), 1)), text: text}
		generators[shard].textOffset = shard * len(text) / benchmarkShardCount
	}
	return opened, generators
}

// BenchmarkFollower applies and checkpoints the log of a replica without readers, on a real disk.
// "other" is all CPU time but that of Apply and of the generator: checkpoints, compactions and garbage collection.
func BenchmarkFollower(b *testing.B) {
	opened, generators := openFollower(b, Options{CheckpointInterval: time.Hour, MemoryBytes: 256 << 20})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	entryByteCount := 0
	startAllocatedBytes := readAllocatedBytes()
	var generateTime, applyTime time.Duration
	entries, tokenCount, startTime := make([][]byte, benchmarkShardCount), 0, readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	for step := range int(time.Duration(*followerSeconds) * time.Second / benchmarkTokenTime) {
		generateStart := readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		for shard := range generators {
			data, count := generators[shard].buildEntry(step)
			entries[shard], tokenCount = data, tokenCount+count
			entryByteCount += len(data)
		}
		applyStart := readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		for shard, data := range entries {
			testutil.RequireNoError(b, opened.shards[shard].Apply(uint64(step+1), 1, data))
		}
		generateTime += applyStart - generateStart
		applyTime += readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - applyStart
		if (step+1)%int(*checkpointInterval/benchmarkTokenTime) == 0 {
			testutil.RequireNoError(b, opened.checkpointShards(func(*Shard) {}))
		}
	}
	reportPerToken := func(value float64, unit string) { b.ReportMetric(value/float64(tokenCount), unit+"/token") }
	reportPerToken(float64(applyTime), "apply-ns")
	reportPerToken(float64(readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-startTime-applyTime-generateTime), "other-ns")
	reportPerToken(float64(readAllocatedBytes()-startAllocatedBytes), "allocated-B")
	reportPerToken(float64(entryByteCount), "entry-B")
	reportPerToken(float64(generateTime), "generate-ns")
	reportPerToken(float64(opened.GetDiskBytes()), "stored-B")
	b.ReportMetric(float64(opened.database.Metrics().DiskSpaceUsage())/1e6, "index-MB")
	if process, err := procfs.Self(); err == nil {
		counters, _ := process.IO() // Zero where the kernel does not count.
		reportPerToken(float64(counters.WChar), "written-B")
	}
}
