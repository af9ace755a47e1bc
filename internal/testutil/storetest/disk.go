// Package storetest provides the faulty disks and small clusters that the tests
// of the segment, payload and blob packages share. Use it under testing/synctest.
package storetest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Directory is where the tests keep a store's files.
const Directory = "/data/store"

// Disk is a crashable in-memory file system with fault injection.
type Disk struct {
	// FS is subject to the injected faults, and Memory is not.
	FS     vfs.FS
	Memory *vfs.MemFS
	fault  atomic.Pointer[errorfs.InjectorFunc]
}

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	return wrapMemory(vfs.NewCrashableMem())
}

func wrapMemory(memory *vfs.MemFS) *Disk {
	d := &Disk{Memory: memory}
	d.FS = errorfs.Wrap(CloneSafeFS{memory}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if inject := *d.fault.Load(); inject != nil {
			return inject(op)
		}
		return nil
	}))
	d.SetFault(nil)
	return d
}

// SetFault calls inject before every operation, which fails with its error. nil removes the fault.
func (d *Disk) SetFault(inject errorfs.InjectorFunc) {
	d.fault.Store(&inject)
}

// FailOperations makes all operations of the given kinds fail.
func (d *Disk) FailOperations(kinds ...errorfs.OpKind) {
	d.SetFault(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			return syscall.EIO
		}
		return nil
	})
}

// Crash returns the disk after a power loss that keeps unsyncedPercent of the unsynced blocks.
func (d *Disk) Crash(unsyncedPercent int, seed uint64) *Disk {
	return wrapMemory(d.Memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

// GetContents returns the buffers of the files in Directory. A change to them corrupts the disk.
func (d *Disk) GetContents(t testing.TB) (contents [][]byte) {
	t.Helper()
	names, err := d.Memory.List(Directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		content, err := d.Memory.UnsafeGetFileDataBuffer(d.Memory.PathJoin(Directory, name))
		if err != nil {
			t.Fatal(err)
		}
		contents = append(contents, content)
	}
	return contents
}

// GetUsedBytes returns the total size of the files in Directory.
func (d *Disk) GetUsedBytes(t testing.TB) int {
	return len(bytes.Join(d.GetContents(t), nil))
}

// ContainsBytes reports whether a file in Directory contains data.
func (d *Disk) ContainsBytes(t testing.TB, data []byte) bool {
	return slices.ContainsFunc(d.GetContents(t), func(content []byte) bool { return bytes.Contains(content, data) })
}

// FlipBit inverts the bit that is distance bytes after each file's first occurrence of data.
func (d *Disk) FlipBit(t testing.TB, data []byte, distance int) {
	for _, content := range d.GetContents(t) {
		if offset := bytes.Index(content, data); offset >= 0 {
			content[offset+distance] ^= 1
		}
	}
}

// GenerateBytes returns size pseudo-random bytes that depend only on seed.
func GenerateBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}
