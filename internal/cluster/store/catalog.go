package store

import (
	"bytes"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/request"
)

// CatalogWatcher receives the rows of a shard's catalog that version has changed, or all rows if isWhole is set. It
// must not block, call the store or retain the map. An error stops the store.
type CatalogWatcher func(version uint64, rows map[string][]byte, isWhole bool) error

// catalogState is a shard's catalog of servers. The store does not interpret its rows.
type catalogState struct {
	version uint64
	rows    map[string][]byte
	// unwrittenRows holds the changes since the last checkpoint. An empty value is a deletion.
	unwrittenRows map[string][]byte
}

// WatchCatalog passes the whole catalog to watcher, and then every change, before its entry counts as applied.
func (shard *Shard) WatchCatalog(watcher CatalogWatcher) error {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.catalogWatcher = watcher
	return shard.publishCatalog()
}

// publishCatalog passes the whole catalog to the watcher. The caller holds mutex.
func (shard *Shard) publishCatalog() error {
	if shard.catalogWatcher == nil {
		return nil
	}
	return shard.catalogWatcher(shard.catalog.version, shard.catalog.rows, true)
}

func (shard *Shard) applyCatalogChange(change *request.CatalogChange) error {
	catalog := &shard.catalog
	if change.Version != catalog.version+1 {
		return nil
	}
	catalog.version = change.Version
	for key, value := range change.Rows {
		value = bytes.Clone(value) // The record may refer to the buffer of a whole entry.
		if catalog.unwrittenRows[key], catalog.rows[key] = value, value; len(value) == 0 {
			delete(catalog.rows, key)
		}
	}
	if shard.catalogWatcher == nil {
		return nil
	}
	return shard.catalogWatcher(change.Version, change.Rows, false)
}

func (catalog *catalogState) load(reader pebble.Reader, space keyspace, version uint64) error {
	*catalog = catalogState{version: version, rows: map[string][]byte{}, unwrittenRows: map[string][]byte{}}
	prefix := space.buildTableKey(catalogTable)
	return scanRange(reader, prefix, space.buildTableKey(catalogTable+1), func(key, value []byte) error {
		catalog.rows[string(key[len(prefix):])] = bytes.Clone(value)
		return nil
	})
}

func (catalog *catalogState) takeUnwrittenRows() (version uint64, rows map[string][]byte) {
	rows = maps.Clone(catalog.unwrittenRows)
	clear(catalog.unwrittenRows)
	return catalog.version, rows
}

func (captured *capture) writeCatalogRows(writer *writeBatch) {
	for name, value := range captured.catalogRows {
		if key := append(captured.space.buildTableKey(catalogTable), name...); len(value) == 0 {
			writer.deleteKey(key)
		} else {
			writer.setBytes(key, value)
		}
	}
}
