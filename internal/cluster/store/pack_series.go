package store

import (
	"errors"
	"maps"
	"slices"

	"lengthwise/internal/cluster/packfile"
)

// packSeries is a series of pack files. A file is removed once no live request and no hold refers to it.
type packSeries struct {
	packfile.Directory
	tails [2]packTail
	state *SeriesState
	// files lists the files on disk in ascending order.
	files []uint32
	// needed holds the files that the last checkpoint refers to.
	needed map[uint32]bool
}

// requestFiles names the pack files that a stored request needs.
type requestFiles struct {
	resultFiles []uint32
	// writeClock is the shard clock at which the first segment was written or loaded.
	writeClock int64
	// promptFile is 0 if the body is not in a prompt file.
	promptFile uint32
	// hasBodyKey reports a body that was stored in format 1.
	hasBodyKey bool
}

func (files *requestFiles) addSegment(segment *Segment) {
	for _, encoded := range [...][]byte{segment.KeptBodyLocation, segment.SummaryLocation, segment.OutputLocation} {
		if file := decodeFile(encoded); file != 0 && !slices.Contains(files.resultFiles, file) {
			files.resultFiles = append(files.resultFiles, file)
		}
	}
	files.promptFile = max(files.promptFile, decodeFile(segment.PromptLocation))
}

// decodeFile returns 0 for an empty location and for lostLocation.
func decodeFile(encodedLocation []byte) uint32 {
	if isLost(encodedLocation) {
		return 0
	}
	return packfile.DecodeLocation(encodedLocation).File
}

func (series *packSeries) loadFiles(byteCount *packByteCount) (err error) {
	if series.files, _, err = series.splitFiles(); err != nil {
		return err
	}
	for _, file := range series.files {
		size, err := series.GetFileSize(file)
		if err != nil {
			return err
		}
		byteCount.addBytes(file, size)
	}
	return nil
}

// removeTail removes what a crash left behind. The log is applied again, and a deletion would not find the first copy.
func (series *packSeries) removeTail() error {
	_, uncommitted, err := series.splitFiles()
	err = errors.Join(err, series.RemoveFiles(uncommitted...))
	for _, tail := range series.tails {
		err = errors.Join(err, series.EraseTail(*tail.endFile, *tail.endOffset))
	}
	return err
}

// expandHolds converts holds that also cover all later files to one hold per file.
func (series *packSeries) expandHolds() {
	for firstFile, expiryClock := range maps.Clone(series.state.Holds) {
		start, _ := slices.BinarySearch(series.files, firstFile)
		series.addHolds(series.files[start:], expiryClock)
	}
}

func (series *packSeries) addRecord(data []byte, isResponse bool) packfile.Location {
	location := series.getTail(isResponse).Add(data)
	if location.File != 0 && location.Offset == 0 {
		index, _ := slices.BinarySearch(series.files, location.File)
		series.files = slices.Insert(series.files, index, location.File)
	}
	return location
}

func (series *packSeries) resetNeeded() {
	series.needed = make(map[uint32]bool, len(series.state.Holds))
	for file := range series.state.Holds {
		series.needed[file] = true
	}
}

// commit follows packSet.markNeeded.
func (series *packSeries) commit() error {
	return errors.Join(series.tails[0].commit(series.needed), series.tails[1].commit(series.needed))
}

func (series *packSeries) syncFiles() error {
	return errors.Join(series.tails[0].Sync(), series.tails[1].Sync())
}

// addHolds keeps files until the shard clock has reached expiryClock.
func (series *packSeries) addHolds(files []uint32, expiryClock int64) {
	for _, file := range files {
		if series.state.Holds == nil {
			series.state.Holds = map[uint32]int64{}
		}
		series.state.Holds[file] = max(series.state.Holds[file], expiryClock)
	}
}

func (series *packSeries) getLastHoldClock() (lastClock int64) {
	for _, expiryClock := range series.state.Holds {
		lastClock = max(lastClock, expiryClock)
	}
	return lastClock
}

func (series *packSeries) releaseHolds(clock int64) {
	maps.DeleteFunc(series.state.Holds, func(_ uint32, expiryClock int64) bool { return hasExpired(expiryClock, clock) })
}

func (series *packSeries) addErasures(encodedLocations ...[]byte) {
	for _, encoded := range encodedLocations {
		if decodeFile(encoded) != 0 {
			series.state.Erasures = append(series.state.Erasures, encoded)
		}
	}
}

func (series *packSeries) cleanUp(byteCount *packByteCount) error {
	var removed []uint32
	for _, file := range series.files {
		if series.needed[file] {
			continue
		}
		size, err := series.GetFileSize(file)
		if err != nil {
			return err
		}
		byteCount.addBytes(file, -size)
		removed = append(removed, file)
	}
	series.files = slices.DeleteFunc(series.files, func(file uint32) bool { return !series.needed[file] })
	locations := make([]packfile.Location, len(series.state.Erasures))
	for index, encoded := range series.state.Erasures {
		locations[index] = packfile.DecodeLocation(encoded)
	}
	series.state.Erasures = nil
	return errors.Join(series.RemoveFiles(removed...), series.Erase(locations))
}
