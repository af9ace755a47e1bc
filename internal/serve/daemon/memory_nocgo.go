//go:build !cgo

package daemon

const cHeapBytes = 0
