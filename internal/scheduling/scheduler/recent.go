package scheduler

// recentEntriesPerSlot sizes one generation of a recentTable that covers the cell's arrivals.
const recentEntriesPerSlot = 16

// recentTable is a map of bounded size that keeps its two most recent generations of entries.
type recentTable[Value any] struct{ current, previous map[uint64]Value }

// findValue returns the value of key, or the zero value.
func (table *recentTable[Value]) findValue(key uint64) Value {
	if value, isFound := table.current[key]; isFound {
		return value
	}
	return table.previous[key]
}

// storeValue ignores the key 0. generationSize is the number of entries of one generation.
func (table *recentTable[Value]) storeValue(key uint64, value Value, generationSize int) {
	if key == 0 {
		return
	}
	if table.current == nil || len(table.current) >= generationSize {
		table.previous, table.current = table.current, make(map[uint64]Value)
	}
	table.current[key] = value
}
