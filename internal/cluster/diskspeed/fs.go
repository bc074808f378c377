package diskspeed

import "github.com/cockroachdb/pebble/v2/vfs"

// WrapFS returns fs with the syncs of its writable files and its directories reported to the monitor.
func (monitor *Monitor) WrapFS(fs vfs.FS) vfs.FS { return timedFS{fs, monitor} }

type timedFS struct {
	vfs.FS
	monitor *Monitor
}

func (fs timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{file, fs.monitor}, nil
}

func (fs timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs timedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs timedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs timedFS) OpenDir(name string) (vfs.File, error) { return fs.wrapFile(fs.FS.OpenDir(name)) }

func (fs timedFS) Unwrap() vfs.FS { return fs.FS }

type timedFile struct {
	vfs.File
	monitor *Monitor
}

func (file timedFile) Sync() error {
	defer file.monitor.endSync(file.monitor.beginSync())
	return file.File.Sync()
}

func (file timedFile) SyncData() error {
	defer file.monitor.endSync(file.monitor.beginSync())
	return file.File.SyncData()
}
