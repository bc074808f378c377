package predictor

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// An encoded model or state is a magic string, a version byte and a gzip stream of fixed-size,
// little-endian fields. Increase formatVersion when the fields or the features change.
const (
	modelMagic    = "lengthwise model"
	stateMagic    = "lengthwise predictor state"
	formatVersion = 1
)

// ErrModelMismatch reports a saved state that was learned on top of a different model.
var ErrModelMismatch = errors.New("predictor state belongs to a different model")

// docs/predictor.md credits the training data and has the command that regenerates this file.
//
//go:embed embedded.model
var embeddedModelData []byte

var loadEmbeddedModel = sync.OnceValues(func() (*Model, error) { return ParseModel(embeddedModelData) })

// Model is the immutable result of training. Predictors may share one.
type Model struct {
	parameters *modelParameters
	encoded    []byte
}

type modelParameters struct {
	Network network
	Context contextWeights
	// Marginal is the length distribution of the whole training set.
	Marginal Distribution
}

func newModel(parameters *modelParameters) (*Model, error) {
	encoded, err := encodeFields(modelMagic, parameters, gzip.DefaultCompression)
	if err != nil {
		return nil, err
	}
	return &Model{parameters, encoded}, nil
}

// ParseModel decodes the result of Model.GetBytes. It retains data.
func ParseModel(data []byte) (*Model, error) {
	parameters, err := decodeFields[modelParameters](modelMagic, data)
	if err != nil {
		return nil, err
	}
	return &Model{parameters, data}, nil
}

// GetBytes returns the contents of the model's file. The caller must not modify them.
func (m *Model) GetBytes() []byte {
	return m.encoded
}

type savedState struct {
	ModelChecksum uint64
	Weights       hazardWeights
	Users         userTable
}

// MarshalBinary encodes what the predictor has learned, in at most 2 MiB. It holds no prompt text.
func (p *Predictor) MarshalBinary() ([]byte, error) {
	state := &savedState{ModelChecksum: xxhash.Sum64(p.model.encoded)}
	p.updateMutex.Lock()
	state.Weights = p.hazards.weights
	state.Users = p.users
	p.updateMutex.Unlock()
	return encodeFields(stateMagic, state, gzip.BestSpeed)
}

// UnmarshalBinary restores the result of MarshalBinary. On an error the predictor is unchanged
// and still usable.
func (p *Predictor) UnmarshalBinary(data []byte) error {
	state, err := decodeFields[savedState](stateMagic, data)
	if err != nil {
		return err
	}
	if state.ModelChecksum != xxhash.Sum64(p.model.encoded) {
		return ErrModelMismatch
	}
	p.updateMutex.Lock()
	defer p.updateMutex.Unlock()
	for row := range contextRowCount {
		storeWeights(p.hazards.weights.Context[row][:], state.Weights.Context[row][:])
	}
	for row := range nGramRowCount {
		storeWeights(p.hazards.weights.NGrams[row][:], state.Weights.NGrams[row][:])
	}
	for slot, entry := range &state.Users {
		atomic.StoreUint64(&p.users[slot], entry)
	}
	return nil
}

func storeWeights(target, source []atomicWeight) {
	for index := range target {
		target[index].store(source[index].load())
	}
}

func encodeFields[T modelParameters | savedState](magic string, fields *T, compressionLevel int) ([]byte, error) {
	buffer := bytes.NewBuffer(append([]byte(magic), formatVersion))
	writer, err := gzip.NewWriterLevel(buffer, compressionLevel)
	if err == nil {
		err = errors.Join(binary.Write(writer, binary.LittleEndian, fields), writer.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", magic, err)
	}
	return buffer.Bytes(), nil
}

func decodeFields[T modelParameters | savedState](magic string, data []byte) (*T, error) {
	body, found := bytes.CutPrefix(data, []byte(magic))
	if !found || len(body) == 0 {
		return nil, fmt.Errorf("data is not a %s", magic)
	}
	if body[0] != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", magic, body[0], formatVersion)
	}
	fields := new(T)
	reader, err := gzip.NewReader(bytes.NewReader(body[1:]))
	if err == nil {
		err = binary.Read(reader, binary.LittleEndian, fields)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is corrupt: %w", magic, err)
	}
	// Reading past the fields makes gzip verify its checksum.
	if extraCount, err := reader.Read(make([]byte, 1)); extraCount > 0 || !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s is corrupt: wrong checksum or length", magic)
	}
	return fields, nil
}
