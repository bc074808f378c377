package transport

// Marshaler is a generated protobuf message.
type Marshaler interface{ MarshalVT() ([]byte, error) }

// MustMarshal encodes a payload or a log entry. The generated encoders have no failure path.
func MustMarshal(message Marshaler) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
