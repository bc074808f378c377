package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/partition"
)

// The stored form of a catalog is a table with these keys and JSON values.
//
//	h model 0x00      PoolHeader
//	p model 0x00 ID   Profile
//	s model 0x00 URL  Server
//	l                 partition.Layout
const (
	layoutKey     = "l"
	headerPrefix  = "h"
	profilePrefix = "p"
	serverPrefix  = "s"
	keySeparator  = "\x00"
)

var errInvalidKey = errors.New("expected a kind, a model and a separator")

// EncodeRows returns the rows of the stored table that delta changes, by key. An empty value deletes its row.
func (delta Delta) EncodeRows() map[string][]byte {
	rows := map[string][]byte{}
	if delta.Layout != nil {
		rows[layoutKey] = encodeValue(delta.Layout)
	}
	for model, change := range delta.Pools {
		if change.Header != nil || change.IsDeleted {
			rows[headerPrefix+model+keySeparator] = encodeValue(change.Header)
		}
		for id, changed := range change.Profiles {
			rows[profilePrefix+model+keySeparator+id.String()] = encodeValue(changed)
		}
		for url, server := range change.Servers {
			rows[serverPrefix+model+keySeparator+url] = encodeValue(server)
		}
	}
	return rows
}

func encodeValue[Value any](value *Value) []byte {
	if value == nil {
		return nil
	}
	data, _ := json.Marshal(value) // The types have only strings, integers and Booleans.
	return data
}

// DecodeRows reverses EncodeRows. For all rows of a table it returns the delta from an empty catalog.
func DecodeRows(version uint64, rows map[string][]byte) (Delta, error) {
	delta := Delta{Version: version, Pools: map[string]*PoolDelta{}}
	for key, value := range rows {
		if err := delta.decodeRow(key, value); err != nil {
			return Delta{}, fmt.Errorf("decode row %q of catalog version %d: %w", key, version, err)
		}
	}
	return delta, nil
}

func (delta *Delta) decodeRow(key string, value []byte) (err error) {
	if key == layoutKey {
		delta.Layout, err = decodeValue[partition.Layout](value)
		return err
	}
	end := strings.LastIndex(key, keySeparator)
	if end < 1 {
		return errInvalidKey
	}
	model, name := key[1:end], key[end+1:]
	if delta.Pools[model] == nil {
		delta.Pools[model] = newPoolDelta()
	}
	switch change := delta.Pools[model]; key[:1] {
	case headerPrefix:
		change.Header, err = decodeValue[PoolHeader](value)
		change.IsDeleted = change.Header == nil
	case serverPrefix:
		change.Servers[name], err = decodeValue[Server](value)
	case profilePrefix:
		var id uint64
		if id, err = strconv.ParseUint(name, 16, 64); err == nil {
			change.Profiles[profile.ID(id)], err = decodeValue[Profile](value)
		}
	default:
		err = errInvalidKey
	}
	return err
}

func decodeValue[Value any](data []byte) (value *Value, err error) {
	if len(data) > 0 {
		err = json.Unmarshal(data, &value)
	}
	return value, err
}
