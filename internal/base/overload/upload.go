package overload

// InitialUploadBytes is the most memory that an upload holds before it has sent any data.
const InitialUploadBytes = 4 << 10

// TryGrowUpload returns a copy of data with free capacity, or false if the budget has no room. The capacity follows
// the data that has arrived, up to one byte past maxBytes. An upload whose declaredBytes exceed SmallBytes never uses
// the share of small holders.
func (reservation *Reservation) TryGrowUpload(data []byte, declaredBytes, maxBytes int64) ([]byte, bool) {
	growthFactor := int64(2)
	if len(data) >= SmallBytes || declaredBytes > SmallBytes { // Larger steps save copies.
		growthFactor = 8
	}
	capacity := maxBytes + 1
	for capacity > max(InitialUploadBytes, growthFactor*int64(len(data))) { // Steps that divide the final size copy the least.
		capacity = (capacity + growthFactor - 1) / growthFactor
	}
	if !reservation.tryResize(capacity, max(capacity, declaredBytes) > SmallBytes) {
		return nil, false
	}
	return append(make([]byte, 0, capacity), data...), true
}
