package packfile

import "sync"

// maxGapBytes is the distance up to which copying the bytes between two records costs less than another read.
const maxGapBytes = 8 << 10

var readBuffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// VisitIntact reads the records at locations, with one open for each file and one read for each run of neighbors, and
// passes the data of the intact ones to visit, during which it is valid. It returns the others, for which ReadRecord
// has the verdict. It sorts locations.
func (directory Directory) VisitIntact(locations []Location, visit func(data []byte)) (doubtful []Location) {
	sortLocations(locations)
	pooled := readBuffers.Get().(*[bufferBytes]byte)
	defer readBuffers.Put(pooled)
	_ = visitByFile(locations, func(file uint32, locations []Location) error {
		handle, err := directory.FS.Open(directory.buildPath(file))
		if err != nil {
			doubtful = append(doubtful, locations...)
			return nil
		}
		defer handle.Close()
		for len(locations) > 0 {
			run := locations[:countNeighbors(locations)]
			start, buffer := run[0].Offset, pooled[:]
			size := int(run[len(run)-1].getEnd() - start)
			if size > len(buffer) {
				buffer = make([]byte, size)
			}
			byteCount, _ := handle.ReadAt(buffer[:size], int64(start)) // After an error the rest is doubtful.
			for _, location := range run {
				if end := int(location.getEnd() - start); end > byteCount || !isIntact(buffer[location.Offset-start:end]) {
					doubtful = append(doubtful, location)
				} else {
					visit(buffer[location.Offset-start+HeaderSize : end])
				}
			}
			locations = locations[len(run):]
		}
		return nil
	})
	return doubtful
}

func (location Location) getEnd() uint32 { return location.Offset + location.Size }

// countNeighbors returns the number of leading locations, at least 1, that one read covers.
func countNeighbors(sorted []Location) (count int) {
	for count = 1; count < len(sorted); count++ {
		if next := sorted[count]; next.Offset > sorted[count-1].getEnd()+maxGapBytes || next.getEnd()-sorted[0].Offset > bufferBytes {
			break
		}
	}
	return count
}
