package storetest

import (
	"cmp"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const largeDiskBytes = 1 << 40

// SmallDisk is a file system whose writes fail with ENOSPC once its files would exceed GetTotalBytes.
// While that is 0, the disk is large and empty.
type SmallDisk struct {
	vfs.FS
	GetTotalBytes func() int64
}

// CountFileBytes returns the size of the files under path. It skips those that are removed meanwhile.
func CountFileBytes(fs vfs.FS, path string) (byteCount int64) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		byteCount += CountFileBytes(fs, fs.PathJoin(path, name))
	}
	return byteCount
}

func (d SmallDisk) countAvailableBytes() int64 {
	if totalBytes := d.GetTotalBytes(); totalBytes != 0 {
		return max(0, totalBytes-CountFileBytes(d.FS, "/"))
	}
	return largeDiskBytes
}

// GetDiskUsage implements vfs.FS.
func (d SmallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(cmp.Or(d.GetTotalBytes(), largeDiskBytes)), AvailBytes: uint64(d.countAvailableBytes())}, nil
}

// Create implements vfs.FS.
func (d SmallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(name, category))
}

// ReuseForWrite implements vfs.FS.
func (d SmallDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.ReuseForWrite(oldName, newName, category))
}

func (d SmallDisk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &smallDiskFile{File: file, disk: d}, nil
}

type smallDiskFile struct {
	vfs.File
	disk   SmallDisk
	offset int64
}

func (f *smallDiskFile) Write(data []byte) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if f.offset+int64(len(data))-info.Size() > f.disk.countAvailableBytes() {
		return 0, syscall.ENOSPC
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}
