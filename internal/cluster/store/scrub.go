package store

import (
	"maps"
	"slices"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

// runScrubs finds damage in records that nobody reads, while the peers' copies are still intact.
func (store *Store) runScrubs() {
	// The list of pending repairs does not survive a restart, and a record that a snapshot lacked is in no file.
	for _, shard := range store.shards {
		shard.inspectSuspects(shard.getReader(), nil, nil)
	}
	for timing.Sleep(store.failure, packfile.ScrubInterval) {
		for _, shard := range store.shards {
			shard.scrubPacks()
		}
	}
}

// scrubPacks reads the files in sequence, and the index only if one of them is not clean.
func (shard *Shard) scrubPacks() {
	reader := shard.getReader()
	resultFiles := shard.listUncleanFiles(&reader.packs.results)
	promptFiles := shard.listUncleanFiles(&reader.packs.prompts)
	if len(resultFiles)+len(promptFiles) == 0 {
		return
	}
	shard.inspectSuspects(reader, resultFiles, promptFiles)
}

// inspectSuspects reports the damaged ones of the requests that lack a record or have one in the given files.
func (shard *Shard) inspectSuspects(reader requestReader, resultFiles, promptFiles map[uint32]bool) {
	suspects := map[request.ID]bool{}
	prefixSize := len(reader.space.buildPrefix())
	lower, upper := reader.space.buildTableKey(requestTable), reader.space.buildTableKey(requestTable+1)
	// A read or the next pass finds what a failure here leaves out.
	_ = shard.store.guardRead(func() error {
		return scanRange(reader.database, lower, upper, func(key, value []byte) error {
			var segment Segment
			if isSegmentKey(key[prefixSize:]) && segment.UnmarshalVT(value) == nil {
				var files requestFiles
				files.addSegment(&segment)
				isUnclean := func(file uint32) bool { return resultFiles[file] }
				if segment.hasLostRecord() || promptFiles[files.promptFile] || slices.ContainsFunc(files.resultFiles, isUnclean) {
					suspects[parseSegmentKey(key[prefixSize:]).id] = true
				}
			}
			return shard.store.Err()
		})
	})
	for id := range suspects {
		if inlined, _ := shard.inspectRequest(id); inlined.damage != nil {
			shard.store.damage.report(shard.index, id, inlined.damage)
		}
	}
}

func (shard *Shard) listUncleanFiles(series *packSeries) map[uint32]bool {
	shard.writePermit <- struct{}{}
	files, endOffsets := slices.Sorted(maps.Keys(series.needed)), map[uint32]uint32{}
	for _, tail := range series.tails {
		endOffsets[*tail.endFile] = *tail.endOffset
	}
	<-shard.writePermit
	unclean := map[uint32]bool{}
	for _, file := range files {
		if shard.store.Err() != nil {
			return nil
		}
		offset, isEnd := endOffsets[file]
		if !isEnd {
			offset = packfile.WholeFile
		}
		byteCount, isClean := series.Scrub(shard.store.failure, file, offset)
		if shard.store.damage.scrubbedByteCount.Add(byteCount); !isClean {
			unclean[file] = true
		}
	}
	// A cleanup may have removed a file since.
	shard.writePermit <- struct{}{}
	maps.DeleteFunc(unclean, func(file uint32, _ bool) bool { return !series.needed[file] })
	<-shard.writePermit
	return unclean
}
